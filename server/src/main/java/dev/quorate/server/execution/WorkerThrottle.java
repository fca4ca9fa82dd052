package dev.quorate.server.execution;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits the average number of workers that compute at once, so that hundreds of long statements
 * cannot starve the event loops and the heartbeats. It is a rate limiter on elapsed time, which
 * includes waiting for a core, so it holds on a shared host too. A worker that blocks holds
 * nothing. It is thread-safe.
 */
final class WorkerThrottle {
  /** A longer interval was spent mostly waiting for a lock or a client. */
  private static final long MAX_CHARGE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final int parallelism;

  /** The time at which the work charged so far ends at the permitted rate. */
  private final AtomicLong horizonNanos;

  WorkerThrottle(int parallelism, long nowNanos) {
    this.parallelism = parallelism;
    horizonNanos = new AtomicLong(nowNanos);
  }

  /** Returns whether so many workers compute that each pauses for several times its share. */
  boolean isSaturated(long nowNanos) {
    return horizonNanos.get() - nowNanos > 3 * BURST_NANOS;
  }

  /** Records {@code elapsedNanos} of work, and returns how long its worker is to pause. */
  long chargeTime(long elapsedNanos, long nowNanos) {
    long charge = Math.clamp(elapsedNanos, 0, MAX_CHARGE_NANOS) / parallelism;
    long horizon =
        horizonNanos.updateAndGet(
            previous -> (previous - nowNanos > 0 ? previous : nowNanos) + charge);
    return Math.max(0, horizon - nowNanos - BURST_NANOS);
  }
}
