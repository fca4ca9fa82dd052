package dev.quorate.server.execution;

import java.util.concurrent.TimeUnit;

/** The one deadline of all queues that a transaction passes before it starts. */
final class QueueDeadline {
  private static final long PROMISED_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long DEADLINE_NANOS = TimeUnit.MILLISECONDS.toNanos(2_500);

  /** Each queue gets this much, in which a burst after an election can start. */
  private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private QueueDeadline() {}

  /** Returns the timeout of a queue that has none of its own. */
  static long getRemainingNanos(long waitedNanos) {
    return limitTimeout(DEADLINE_NANOS, waitedNanos);
  }

  /** Cuts a queue's {@code timeoutNanos} to what remains after {@code waitedNanos} elsewhere. */
  static long limitTimeout(long timeoutNanos, long waitedNanos) {
    // After a lost quorum, an early refusal could no longer keep the promise.
    return waitedNanos >= PROMISED_NANOS
        ? timeoutNanos
        : Math.min(timeoutNanos, Math.max(DEADLINE_NANOS - waitedNanos, GRACE_NANOS));
  }
}
