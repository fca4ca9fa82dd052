package dev.quorate.transaction;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Turns off one part of local execution in a running node. See journal/local-execution.md. */
public final class Ablation {
  private static volatile String disabledPart = "";

  static {
    String file = System.getProperty("quorate.ablationFile");
    if (file != null) {
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory())
          .scheduleWithFixedDelay(() -> readFile(Path.of(file)), 0, 200, TimeUnit.MILLISECONDS);
    }
  }

  private Ablation() {}

  public static boolean isDisabled(String part) {
    return disabledPart.equals(part);
  }

  private static void readFile(Path file) {
    try {
      disabledPart = Files.readString(file).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
