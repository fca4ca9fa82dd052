package dev.quorate.cli.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** A shell command that injects a fault, once. */
final class FaultCommand {
  private final String command;
  private volatile @Nullable Process process;

  FaultCommand(String command) {
    this.command = command;
  }

  /** Runs the command and waits for it, unless it has run. Only one thread may call this. */
  void runOnce() {
    if (process != null) {
      return;
    }
    try {
      process = new ProcessBuilder("sh", "-c", command).inheritIO().start().onExit().join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void checkSucceeded() throws IOException {
    Process finished = process;
    if (finished == null) {
      throw new IOException("--fault-command did not run: no batch ran after the warm-up");
    }
    if (finished.exitValue() != 0) {
      throw new IOException("--fault-command exited with code " + finished.exitValue());
    }
  }
}
