package dev.quorate.transaction;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Scanner;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The switches of the experiments in journal/admission-control.md. They follow the file that
 * -Dquorate.experimentFile names, which holds "POLICY LIMIT fifo|oldest KEEP_ALIVE_MILLIS", so that
 * one warm cluster can compare them.
 */
public final class LoadExperiment {
  public static final AtomicInteger LOCK_WAITER_COUNT = new AtomicInteger();
  public static volatile String policy = "fixed";
  public static volatile int limit = 4_096;
  public static volatile boolean grantsOldestFirst;
  public static volatile int keepAliveMillis = 250;

  static {
    String file = System.getProperty("quorate.experimentFile");
    if (file != null) {
      var _ =
          Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory())
              .scheduleWithFixedDelay(() -> load(Path.of(file)), 0, 100, TimeUnit.MILLISECONDS);
    }
  }

  private LoadExperiment() {}

  private static void load(Path file) {
    try (Scanner words = new Scanner(Files.readString(file))) {
      policy = words.next();
      limit = words.nextInt();
      grantsOldestFirst = words.next().equals("oldest");
      keepAliveMillis = words.nextInt();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
