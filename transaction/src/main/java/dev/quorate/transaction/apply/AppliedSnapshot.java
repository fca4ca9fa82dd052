package dev.quorate.transaction.apply;

import dev.quorate.storage.rows.DiskPolicy;
import dev.quorate.storage.rows.RowSnapshot;
import dev.quorate.transaction.Outcome;

/**
 * The rows at one applied LSN.
 *
 * @param commitCount the number of commit records applied since the term's opening event
 */
public record AppliedSnapshot(
    RowSnapshot rows, AppliedState state, long schemaVersion, long commitCount) {
  public Outcome getOutcome(long transactionId, DiskPolicy policy) {
    return OutcomeBitmaps.read(rows, state.appliedTerm(), transactionId, policy);
  }
}
