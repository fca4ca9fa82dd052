package dev.quorate.cli.bench;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Arrival times that a group of clients takes in turn. Arrivals do not depend on replies: while the
 * server stalls they queue, and the time in the queue counts as latency.
 */
final class ArrivalSchedule {
  private final double meanGapNanos;
  private final boolean poisson;
  private final double rampNanos;
  private final AtomicLong nextArrivalNanos = new AtomicLong();

  /** Null unless the clients take turns in a closed loop. */
  private @Nullable Turns turns;

  private volatile boolean isClosed;

  /**
   * A {@code rate} of 0 is a closed loop, in which a transaction arrives when a client is free. Any
   * other rises linearly from zero for {@code rampSeconds}.
   */
  ArrivalSchedule(double rate, int rampSeconds, boolean poisson) {
    this.rampNanos = rampSeconds * 1e9;
    this.meanGapNanos = rate == 0 ? 0 : 1e9 / rate;
    this.poisson = poisson;
  }

  /**
   * Returns the schedule that {@code load} describes, from {@code nowNanos} on. It is {@code
   * rate=PER_SECOND}, or {@code concurrency=COUNT} for a closed loop in which that many of the
   * clients run at once.
   */
  static ArrivalSchedule parse(String load, long nowNanos) {
    if (!load.matches("(rate|concurrency)=[1-9][0-9]{0,8}")) {
      throw new IllegalArgumentException(
          "the load of a phase is \"" + load + "\", expected rate=PER_SECOND or concurrency=COUNT");
    }
    int value = Integer.parseInt(load.substring(load.indexOf('=') + 1));
    boolean hasRate = load.startsWith("rate");
    ArrivalSchedule schedule = new ArrivalSchedule(hasRate ? value : 0, 0, true);
    schedule.nextArrivalNanos.set(nowNanos);
    schedule.turns = hasRate ? null : new Turns(value);
    return schedule;
  }

  /** Precedes {@link #takeArrival}. {@link #releaseTurn} must follow the transaction. */
  void acquireTurn() {
    if (turns != null) {
      turns.acquire();
    }
  }

  void releaseTurn() {
    if (turns != null) {
      turns.release();
    }
  }

  /** Cancels the arrivals that have not started. */
  void close() {
    isClosed = true;
  }

  boolean isClosed() {
    return isClosed;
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
