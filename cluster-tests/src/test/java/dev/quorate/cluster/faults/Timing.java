package dev.quorate.cluster.faults;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Sleeping and polling for threads that are interrupted only when the test is abandoned. */
final class Timing {
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(60);

  private Timing() {}

  static void sleepMillis(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted", e);
    }
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > WAIT_TIMEOUT.toNanos()) {
        throw new IllegalStateException("timed out after " + WAIT_TIMEOUT + ": " + description);
      }
      sleepMillis(2);
    }
  }
}
