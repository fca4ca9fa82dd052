package dev.quorate.cluster.faults;

import dev.quorate.cli.local.Launcher;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;

/** Builds {@code fault_shim.c} and controls its instance in each node. */
final class FaultShim {
  private static final int DISK_STATE_OFFSET = 0;
  private static final int CLOCK_OFFSET_OFFSET = 4;
  private static final int CONTROL_FILE_BYTES = 12;

  private final Path directory;

  enum DiskState {
    HEALTHY(0),
    SYNC_STALLED(1),
    STALLED(2),
    SYNC_FAILING(3),
    FULL(4),
    ROW_SYNC_STALLED(6);

    private final int code;

    DiskState(int code) {
      this.code = code;
    }
  }

  FaultShim(Path directory, int nodeCount) throws IOException, InterruptedException {
    this.directory = directory.toRealPath();
    String source = Launcher.getHomeDirectory() + "/cluster-tests/src/test/c/fault_shim.c";
    Process compiler =
        new ProcessBuilder("cc", "-shared", "-fPIC", "-O2", "-o", getLibrary(), source, "-ldl")
            .redirectErrorStream(true)
            .start();
    String output = compiler.inputReader().readAllAsString();
    if (compiler.waitFor() != 0) {
      throw new IOException("cannot compile " + source + ": " + output);
    }
    for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
      addNode(nodeId);
    }
  }

  void addNode(int nodeId) throws IOException {
    Files.write(getControlFile(nodeId), new byte[CONTROL_FILE_BYTES]);
  }

  Map<String, String> getEnvironment(int nodeId) {
    return Map.of(
        "LD_PRELOAD",
        getLibrary(),
        "FAULT_SHIM_CONTROL_FILE",
        getControlFile(nodeId).toString(),
        "FAULT_SHIM_DATA_DIRECTORY",
        directory.resolve("node" + nodeId) + "/");
  }

  void setDiskState(int nodeId, DiskState state) throws IOException {
    writeField(nodeId, DISK_STATE_OFFSET, state.code);
  }

  void setClockOffset(int nodeId, Duration offset) throws IOException {
    writeField(nodeId, CLOCK_OFFSET_OFFSET, Math.toIntExact(offset.toSeconds()));
  }

  private void writeField(int nodeId, int offset, int value) throws IOException {
    try (FileChannel file = FileChannel.open(getControlFile(nodeId), StandardOpenOption.WRITE)) {
      file.write(ByteBuffer.allocate(4).order(ByteOrder.nativeOrder()).putInt(0, value), offset);
    }
  }

  private String getLibrary() {
    return directory.resolve("fault_shim.so").toString();
  }

  private Path getControlFile(int nodeId) {
    return directory.resolve("node" + nodeId + ".control");
  }
}
