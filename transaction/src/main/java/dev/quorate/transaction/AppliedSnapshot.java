package dev.quorate.transaction;

import dev.quorate.storage.rows.RowSnapshot;

/**
 * The rows at one applied LSN.
 *
 * @param commitCount the number of commit records applied since the term's opening event
 */
record AppliedSnapshot(RowSnapshot rows, AppliedState state, long schemaVersion, long commitCount) {
  Outcome getOutcome(long transactionId) {
    return OutcomeBitmaps.read(rows, state.appliedTerm(), transactionId);
  }
}
