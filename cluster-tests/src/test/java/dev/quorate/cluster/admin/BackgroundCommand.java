package dev.quorate.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.Launcher;
import dev.quorate.cli.local.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** A command that runs against a test cluster until it is killed. */
final class BackgroundCommand implements AutoCloseable {
  private final Path outputFile;
  private final Process process;

  BackgroundCommand(LocalCluster cluster, Path outputFile, String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.add("--hosts=" + String.join(",", cluster.getSqlAddresses()));
    this.outputFile = outputFile;
    process =
        Launcher.createProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
  }

  String readOutput() {
    try {
      return Files.readString(outputFile);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  boolean isAlive() {
    return process.isAlive();
  }

  /** Waits until {@code condition} holds, and fails at once if the command has exited. */
  void waitUntil(BooleanSupplier condition) {
    PairWriters.waitUntil(() -> {
      assertThat(process.isAlive()).as(this::readOutput).isTrue();
      return condition.getAsBoolean();
    });
  }

  /** Sends SIGKILL. */
  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
