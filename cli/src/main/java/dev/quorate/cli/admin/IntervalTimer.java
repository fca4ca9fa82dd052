package dev.quorate.cli.admin;

import java.time.Duration;

/** Limits an action in a loop to once in each interval. */
final class IntervalTimer {
  private final long intervalNanos;
  private long startNanos = System.nanoTime();

  IntervalTimer(Duration interval) {
    intervalNanos = interval.toNanos();
  }

  boolean restartIfElapsed() {
    long nowNanos = System.nanoTime();
    if (nowNanos - startNanos < intervalNanos) {
      return false;
    }
    startNanos = nowNanos;
    return true;
  }
}
