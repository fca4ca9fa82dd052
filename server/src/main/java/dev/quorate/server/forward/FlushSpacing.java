package dev.quorate.server.forward;

import java.util.concurrent.TimeUnit;

/**
 * Chooses the minimum time between two writes of a forwarding channel: a fraction of its median
 * request latency. A coordinator that is short of CPU answers later, and so receives more requests
 * in each packet, which costs it less for each. It is confined to the channel's event loop. See
 * journal/scale-out.md.
 */
final class FlushSpacing {
  static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** A coordinator that answers sooner than this implies has CPU to spare, so nothing waits. */
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final int LATENCY_DIVISOR = 4;

  /** A sample moves the estimate by this fraction of it, so a few lock waits have no effect. */
  private static final int STEP_DIVISOR = 32;

  /** Bounded, so that it recovers from any period within about a hundred samples. */
  private long medianLatencyNanos = MIN_INTERVAL_NANOS;

  void recordLatency(long latencyNanos) {
    long stepNanos = medianLatencyNanos / STEP_DIVISOR;
    medianLatencyNanos =
        Math.clamp(
            medianLatencyNanos + (latencyNanos > medianLatencyNanos ? stepNanos : -stepNanos),
            MIN_INTERVAL_NANOS,
            LATENCY_DIVISOR * MAX_INTERVAL_NANOS);
  }

  long getIntervalNanos() {
    long intervalNanos = medianLatencyNanos / LATENCY_DIVISOR;
    return intervalNanos < MIN_INTERVAL_NANOS ? 0 : intervalNanos;
  }
}
