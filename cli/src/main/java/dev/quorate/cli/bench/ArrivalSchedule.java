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
  private final AtomicLong nextArrivalNanos = new AtomicLong();

  /** A {@code rate} of 0 is a closed loop, in which a transaction arrives when a client is free. */
  ArrivalSchedule(double rate, boolean poisson) {
    this.meanGapNanos = rate == 0 ? 0 : 1e9 / rate;
    this.poisson = poisson;
  }

  /** Takes the next arrival. Both times count from the start of the run. */
  long takeArrival(long nowNanos) {
    if (meanGapNanos == 0) {
      return nowNanos;
    }
    double scale = poisson ? ThreadLocalRandom.current().nextExponential() : 1;
    return nextArrivalNanos.addAndGet(Math.round(meanGapNanos * scale));
  }
}
