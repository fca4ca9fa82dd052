package dev.quorate.server.execution;

import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.transaction.CoordinatedTransaction;
import dev.quorate.transaction.Transaction;

/**
 * What a replay must know of the locks of a statement's earlier execution.
 *
 * @param locksThroughView whether it locked rows although its text has no locking clause
 * @param absentKeyStamp see {@link CoordinatedTransaction#getAbsentKeyStamp}
 * @param absentKeyLsn see {@link CoordinatedTransaction#getAbsentKeyLsn}
 * @param rowLockDigest see {@link CoordinatedTransaction#getRowLockDigest}. It is 0 before cluster
 *     version 5, and after {@link CoordinatedTransaction#hasRecheckedRow}.
 */
public record LockSummary(
    boolean locksThroughView, long absentKeyStamp, long absentKeyLsn, long rowLockDigest) {
  public static final LockSummary NONE = new LockSummary(false, 0, 0, 0);

  /** Summarizes the running attempt of {@code transaction}. */
  static LockSummary create(
      boolean locksThroughView, Transaction transaction, ClusterVersion version) {
    return transaction instanceof CoordinatedTransaction coordinated
        ? new LockSummary(
            locksThroughView,
            coordinated.getAbsentKeyStamp(),
            transaction.getAbsentKeyLsn(),
            version.isAtLeast(ClusterVersion.V5) && !coordinated.hasRecheckedRow()
                ? coordinated.getRowLockDigest()
                : 0)
        : new LockSummary(locksThroughView, 0, transaction.getAbsentKeyLsn(), 0);
  }
}
