package dev.quorate.cli.bench;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Arrival times that a group of clients takes in turn. Arrivals do not depend on replies: while the
 * server stalls they queue, and the time in the queue counts as latency.
 */
final class ArrivalSchedule {
  private final double meanGapNanos;
  private final boolean poisson;
  private final double rampNanos;
  private final AtomicLong nextArrivalNanos = new AtomicLong();

  /**
   * A {@code rate} of 0 is a closed loop, in which a transaction arrives when a client is free. Any
   * other rises linearly from zero for {@code rampSeconds}.
   */
  ArrivalSchedule(double rate, int rampSeconds, boolean poisson) {
    this.rampNanos = rampSeconds * 1e9;
    this.meanGapNanos = rate == 0 ? 0 : 1e9 / rate;
    this.poisson = poisson;
  }

  /** Takes the next arrival. Both times count from the start of the run. */
  long takeArrival(long nowNanos) {
    if (meanGapNanos == 0) {
      return nowNanos;
    }
    double scale = poisson ? ThreadLocalRandom.current().nextExponential() : 1;
    long fullRateNanos = nextArrivalNanos.addAndGet(Math.round(meanGapNanos * scale));
    return Math.round(
        fullRateNanos < rampNanos / 2
            ? Math.sqrt(2 * rampNanos * fullRateNanos)
            : fullRateNanos + rampNanos / 2);
  }
}
