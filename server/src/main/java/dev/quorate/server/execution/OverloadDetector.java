package dev.quorate.server.execution;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Detects that a coordinator's transactions arrive faster than they end: hundreds are open, their
 * number does not fall, and those that end have been slow. Waiters behind one idle holder are no
 * overload, since none ends, and neither is their queue while it drains. It is thread-safe. See
 * journal/overload.md.
 */
public final class OverloadDetector {
  static final int MIN_OPEN_COUNT = 500;
  static final long SLOW_TRANSACTION_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** For how long slow transactions must keep ending. */
  static final long ONSET_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How long the evidence lasts. Refusals remove it, although their clients will retry. */
  static final long DURATION_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * This many statements that wait for rows make an overload a congestion. Think time looks like an
   * overload too, but causes no such number.
   */
  static final int MIN_ROW_WAITER_COUNT = MIN_OPEN_COUNT / 2;

  private static final long MAX_GAP_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int DRAINING_PERCENT = 95;

  private final AtomicInteger openCount = new AtomicInteger();
  private final AtomicInteger rowWaiterCount = new AtomicInteger();

  // The present series of slow transactions. Guarded by this monitor.
  private int seriesOpenCount;
  private long seriesStartNanos;
  private long seriesEndNanos;
  private boolean wasOverloaded;
  private long overloadEndNanos;
  private boolean wasCongested;
  private long congestionEndNanos;

  void recordStart() {
    openCount.incrementAndGet();
  }

  void recordEnd(long durationNanos, long nowNanos) {
    int count = openCount.getAndDecrement();
    if (count >= MIN_OPEN_COUNT && durationNanos >= SLOW_TRANSACTION_NANOS) {
      recordSlowEnd(count, nowNanos);
    }
  }

  private synchronized void recordSlowEnd(int count, long nowNanos) {
    if (seriesOpenCount == 0
        || nowNanos - seriesEndNanos > MAX_GAP_NANOS
        || count * 100L < (long) seriesOpenCount * DRAINING_PERCENT) {
      seriesOpenCount = count;
      seriesStartNanos = nowNanos;
    }
    seriesEndNanos = nowNanos;
    if (nowNanos - seriesStartNanos >= ONSET_NANOS || isOverloaded(nowNanos)) {
      wasOverloaded = true;
      overloadEndNanos = nowNanos + DURATION_NANOS;
    }
  }

  void addRowWaiters(int delta) {
    rowWaiterCount.addAndGet(delta);
  }

  /**
   * Returns whether this is an overload in which a call has found {@link #MIN_ROW_WAITER_COUNT}
   * waiters within {@link #DURATION_NANOS}.
   */
  synchronized boolean detectCongestion(long nowNanos) {
    if (!isOverloaded(nowNanos)) {
      return false;
    }
    if (rowWaiterCount.get() >= MIN_ROW_WAITER_COUNT) {
      wasCongested = true;
      congestionEndNanos = nowNanos + DURATION_NANOS;
    }
    return wasCongested && nowNanos - congestionEndNanos < 0;
  }

  synchronized boolean isOverloaded(long nowNanos) {
    return wasOverloaded && nowNanos - overloadEndNanos < 0;
  }
}
