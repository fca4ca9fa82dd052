package dev.quorate.server.execution;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Detects that a new coordinator serves the backlog of a failover under many clients. The holders
 * of row locks are then slow too, so a wait for one gets a {@link LockWaitDeadline}. It is
 * thread-safe.
 */
public final class FailoverBacklog {
  /** From a term's first transaction. Measured backlogs have lasted up to 8 s. */
  static final long DURATION_NANOS = TimeUnit.SECONDS.toNanos(15);

  static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  static final int MIN_DELAYED_COUNT = 1_000;

  private record Term(long number, long startNanos, AtomicInteger delayedCount) {}

  /** The first term follows no failover. */
  private static final long FIRST_TERM = 1;

  private static final String REFUSAL_MESSAGE = "the cluster is overloaded after a failover";

  private static final String REPLAY_REFUSAL_MESSAGE =
      "the transaction's earlier statements took too long to repeat after a failover";

  private volatile Term latestTerm = new Term(FIRST_TERM, 0, new AtomicInteger());

  /** Its SQLSTATE is 40001, the only one that every client retries after a failover. */
  static SqlException createRefusal(long waitedNanos) {
    return new SqlException(SqlState.SERIALIZATION_FAILURE, REFUSAL_MESSAGE)
        .with(
            SqlException.Field.DETAIL,
            "The statement waited %d ms for other transactions."
                .formatted(TimeUnit.NANOSECONDS.toMillis(waitedNanos)))
        .with(SqlException.Field.HINT, "The transaction did not commit. Retry it.");
  }

  /** Returns the error of a {@link ReplayDeadline}. */
  static SqlException createReplayRefusal() {
    return new SqlException(SqlState.SERIALIZATION_FAILURE, REPLAY_REFUSAL_MESSAGE)
        .with(SqlException.Field.HINT, "The transaction did not commit. Retry it.");
  }

  /**
   * Returns whether {@code error} is one of these refusals, from any node. Unlike after a conflict,
   * the session's node must not retry, since the request's deadline has passed.
   */
  public static boolean isRefusal(SqlException error) {
    return error.getState() == SqlState.SERIALIZATION_FAILURE
        && (REFUSAL_MESSAGE.equals(error.getMessage())
            || REPLAY_REFUSAL_MESSAGE.equals(error.getMessage()));
  }

  /**
   * Records a transaction of {@code term} that starts, or is refused, after {@code waitedNanos}.
   */
  void recordStart(long term, long waitedNanos, long nowNanos) {
    if (latestTerm.number() < term) {
      startTerm(term, nowNanos);
    }
    if (waitedNanos >= MIN_DELAY_NANOS && isRecent(term, nowNanos)) {
      latestTerm.delayedCount().incrementAndGet();
    }
  }

  private synchronized void startTerm(long term, long nowNanos) {
    if (latestTerm.number() < term) {
      latestTerm = new Term(term, nowNanos, new AtomicInteger());
    }
  }

  /** Returns whether {@code term} follows a failover, and began within {@link #DURATION_NANOS}. */
  boolean isRecent(long term, long nowNanos) {
    Term latest = latestTerm;
    return term > FIRST_TERM
        && latest.number() == term
        && nowNanos - latest.startNanos() < DURATION_NANOS;
  }

  /** Returns whether the latest failover delayed at least {@link #MIN_DELAYED_COUNT} starts. */
  boolean isLarge() {
    return latestTerm.delayedCount().get() >= MIN_DELAYED_COUNT;
  }
}
