package dev.quorate.server.execution;

import dev.quorate.transaction.CoordinatedTransaction;

/**
 * What a replay must know of the locks of a statement's earlier execution.
 *
 * @param locksThroughView whether it locked rows although its text has no locking clause
 * @param absentKeyStamp see {@link CoordinatedTransaction#getAbsentKeyStamp}
 * @param absentKeyLsn see {@link CoordinatedTransaction#getAbsentKeyLsn}
 */
public record LockSummary(boolean locksThroughView, long absentKeyStamp, long absentKeyLsn) {
  public static final LockSummary NONE = new LockSummary(false, 0, 0);
}
