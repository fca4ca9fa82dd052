package dev.quorate.server.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class HeapPrefaulterTest {
  private static final long MEBIBYTE = 1 << 20;

  /** Completes the reserve, prints a line, and exits when its input closes. */
  static final class PrefaultingProcess {
    static void main() throws IOException {
      countChunks(
          Objects.requireNonNull(HeapPrefaulter.findForProcess()),
          Runtime.getRuntime().totalMemory());
      System.out.println("done");
      System.in.readAllBytes();
    }
  }

  private static int countChunks(HeapPrefaulter prefaulter, long committedBytes)
      throws IOException {
    int chunkCount = 0;
    while (prefaulter.prefaultChunk(committedBytes, prefaulter.computeReserveEnd(committedBytes))) {
      chunkCount++;
    }
    return chunkCount;
  }

  @Test
  void allocatesPagesPastCommittedHeapOfZgc() throws Exception {
    Path setting = HeapPrefaulter.HUGE_PAGE_SETTING;
    assumeFalse(Files.exists(setting) && Files.readString(setting).contains("[advise]"));
    Process process =
        TestProcesses.startJvm(
            PrefaultingProcess.class,
            "-XX:+UseZGC",
            "-Xms64m",
            "-Xmx256m",
            "-XX:SoftMaxHeapSize=96m");
    try {
      assertThat(process.inputReader().readLine()).isEqualTo("done");

      String blockCount =
          TestProcesses.runCommand(
              "stat -L -c %b $(find /proc/" + process.pid() + "/fd -lname '*java_heap*')");
      assertThat(Long.parseLong(blockCount) * 512).isEqualTo(96 * MEBIBYTE);
    } finally {
      process.destroyForcibly();
    }
  }

  @ParameterizedTest
  @CsvSource({"16, 256, 0", "32, 256, 16", "112, 256, 16", "128, 256, 0", "64, 72, 8"})
  void limitsReserve(
      long committedMebibytes, long maxMebibytes, long expectedMebibytes, @TempDir Path directory)
      throws IOException {
    Path heapFile = directory.resolve("heap");
    try (RandomAccessFile file = new RandomAccessFile(heapFile.toFile(), "rw")) {
      file.setLength(maxMebibytes * MEBIBYTE);
    }
    HeapPrefaulter prefaulter = new HeapPrefaulter(heapFile, 64 * MEBIBYTE);

    assertThat(countChunks(prefaulter, committedMebibytes * MEBIBYTE) * HeapPrefaulter.CHUNK_BYTES)
        .isEqualTo(expectedMebibytes * MEBIBYTE);
  }
}
