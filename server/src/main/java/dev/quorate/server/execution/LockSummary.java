package dev.quorate.server.execution;

import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.transaction.CoordinatedTransaction;
import dev.quorate.transaction.RowLockSet;
import dev.quorate.transaction.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * What a replay must know of the locks of a statement's earlier execution.
 *
 * @param locksThroughView whether it locked rows although its text has no locking clause
 * @param absentKeyStamp see {@link CoordinatedTransaction#getAbsentKeyStamp}
 * @param absentKeyLsn see {@link CoordinatedTransaction#getAbsentKeyLsn}
 * @param rowLockDigest see {@link CoordinatedTransaction#getRowLockDigest}. It is 0 before cluster
 *     version 5, and if there is a {@code rowLockSet}.
 * @param absentKeyDigest see {@link CoordinatedTransaction#getAbsentKeyDigest}; 0 before version 5
 * @param rowLockSet replaces the digest after {@link CoordinatedTransaction#hasRecheckedRow},
 *     unless the rows are too many
 */
public record LockSummary(
    boolean locksThroughView,
    long absentKeyStamp,
    long absentKeyLsn,
    long rowLockDigest,
    long absentKeyDigest,
    @Nullable RowLockSet rowLockSet) {
  public static final LockSummary NONE = new LockSummary(false, 0, 0, 0, 0, null);

  /** Summarizes the running attempt of {@code transaction}. */
  static LockSummary create(
      boolean locksThroughView, Transaction transaction, ClusterVersion version) {
    if (!(transaction instanceof CoordinatedTransaction coordinated)) {
      return new LockSummary(locksThroughView, 0, transaction.getAbsentKeyLsn(), 0, 0, null);
    }
    boolean describesRows = version.isAtLeast(ClusterVersion.V5);
    RowLockSet rows =
        describesRows && coordinated.hasRecheckedRow() ? coordinated.findRowLockSet() : null;
    return new LockSummary(
        locksThroughView,
        coordinated.getAbsentKeyStamp(),
        transaction.getAbsentKeyLsn(),
        describesRows && rows == null ? coordinated.getRowLockDigest() : 0,
        describesRows ? coordinated.getAbsentKeyDigest() : 0,
        rows);
  }

  public LockSummary withRowLockDigest(long digest) {
    return new LockSummary(
        locksThroughView, absentKeyStamp, absentKeyLsn, digest, absentKeyDigest, rowLockSet);
  }

  boolean hasOtherAbsentKeysThan(CoordinatedTransaction replay) {
    return absentKeyDigest != 0 && absentKeyDigest != replay.getAbsentKeyDigest();
  }

  /** Returns whether the running attempt of {@code replay} is known to have locked other rows. */
  boolean hasOtherRowsThan(CoordinatedTransaction replay) {
    if (rowLockSet == null) {
      return rowLockDigest != 0 && rowLockDigest != replay.getRowLockDigest();
    }
    RowLockSet rows = replay.findRowLockSet();
    return rows == null || !rows.isCompatibleWith(rowLockSet);
  }
}
