package dev.quorate.server.execution;

import java.util.concurrent.TimeUnit;

/** The one deadline of all queues that a transaction passes before it starts. */
final class QueueDeadline {
  private static final long PROMISED_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** With the grace of two more queues, a saturated node holds no request for 2 s. */
  static final long DEADLINE_NANOS = TimeUnit.MILLISECONDS.toNanos(1_700);

  /** Added where few wait. The node is then not saturated, and a refusal would relieve nothing. */
  static final long EXTENSION_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

  /** Each queue gets this much, in which a burst after an election can start. */
  private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private QueueDeadline() {}

  /** Returns the timeout of a queue that has none of its own. */
  static long getRemainingNanos(long waitedNanos) {
    return limitTimeout(DEADLINE_NANOS, waitedNanos);
  }

  /** Returns the same timeout for a deadline that has {@link #EXTENSION_NANOS}. */
  static long getExtendedRemainingNanos(long waitedNanos) {
    return Math.max(getRemainingNanos(waitedNanos), DEADLINE_NANOS + EXTENSION_NANOS - waitedNanos);
  }

  /**
   * Returns the limit, in an overload, of a request's {@code queuedNanos} and its waits for rows. A
   * waiter keeps its other locks, so a longer wait would spread one row's queue to other rows. One
   * that has used up the deadline before its start still gets the extension, as a batch needs.
   */
  static long getRowDeadlineNanos(long queuedNanos) {
    return Math.clamp(
        queuedNanos + EXTENSION_NANOS, DEADLINE_NANOS, DEADLINE_NANOS + EXTENSION_NANOS);
  }

  /** Cuts a queue's {@code timeoutNanos} to what remains after {@code waitedNanos} elsewhere. */
  static long limitTimeout(long timeoutNanos, long waitedNanos) {
    // After a lost quorum, an early refusal could no longer keep the promise.
    return waitedNanos >= PROMISED_NANOS
        ? timeoutNanos
        : Math.min(timeoutNanos, Math.max(DEADLINE_NANOS - waitedNanos, GRACE_NANOS));
  }
}
