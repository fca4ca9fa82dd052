package dev.quorate.server.session;

import java.util.concurrent.TimeUnit;

/**
 * Tells an idle transaction from one whose client is overloaded. The former takes its deferred
 * locks. The latter would hold a busy row across its slow round trips, and all writers of that row
 * would queue. Many transactions that fall idle together are of that kind. It is thread-safe. See
 * journal/overload.md.
 */
final class DeferredLockPacer {
  static final int MAX_IDLE_COUNT = 32;
  static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** When the latest transactions fell idle, as a ring. */
  private final long[] idleNanos = new long[MAX_IDLE_COUNT];

  private long idleCount;

  /** Records that a transaction with deferred locks has become idle. */
  synchronized void recordIdleTransaction(long nowNanos) {
    idleNanos[(int) (idleCount++ % MAX_IDLE_COUNT)] = nowNanos;
  }

  /** Returns whether {@link #MAX_IDLE_COUNT} have done so within {@link #WINDOW_NANOS}. */
  synchronized boolean areClientsOverloaded(long nowNanos) {
    return idleCount >= MAX_IDLE_COUNT
        && nowNanos - idleNanos[(int) (idleCount % MAX_IDLE_COUNT)] < WINDOW_NANOS;
  }
}
