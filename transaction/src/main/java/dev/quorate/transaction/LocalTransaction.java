package dev.quorate.transaction;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A read-write transaction that runs on any node, against that node's replica. It takes no lock and
 * logs nothing: it buffers its writes, and records each statement's accesses so that a {@link
 * CoordinatedTransaction} can repeat them. Ending it only releases its snapshot.
 *
 * <p>What it cannot do fails with {@link NeedsCoordinatorException}.
 */
public interface LocalTransaction extends Transaction {
  /**
   * A request for {@code count} consecutive draws from a sequence, or with 0 for its state, in the
   * form of {@link SequenceState#encode}.
   */
  record SequenceDemand(long sequenceId, SequenceRange range, int count) {
    public static SequenceDemand createForState(long sequenceId) {
      return new SequenceDemand(sequenceId, new SequenceRange(1, 1, 1, 1, false), 0);
    }
  }

  /**
   * What one statement did.
   *
   * @param accessLog the argument of {@link CoordinatedTransaction#repeatAccesses}, or null if the
   *     statement must be executed again instead, as one that scanned must
   * @param workCount about how many rows it handled
   * @param locksStoredRow whether it would have excluded other writers from a row that exists
   * @param sequenceDemands the draws that were given placeholder values. Unless there are none, the
   *     statement must be undone.
   * @param needsId whether it was given a placeholder for the transaction's ID; likewise
   */
  record StatementEffects(
      byte @Nullable [] accessLog,
      int workCount,
      boolean readsRows,
      boolean locksKeys,
      boolean locksStoredRow,
      boolean writesRows,
      List<SequenceDemand> sequenceDemands,
      boolean needsId) {
    public boolean hasPlaceholders() {
      return needsId || !sequenceDemands.isEmpty();
    }
  }

  /**
   * Starts to record the running attempt. What precedes this call, such as loading the catalog, may
   * be long; what follows it must fit on an event loop, unless {@code mayBeLong} is set and it only
   * reads.
   */
  void startRecording(boolean mayBeLong);

  /** Lets the running attempt, which only reads, send output. It then has no access log. */
  void stopRecording();

  /** Returns what {@link CoordinatedTransaction#getRowLockDigest} would for the last statement. */
  long getRowLockDigest();

  /** Returns the effects of the last statement, whether it succeeded or not. */
  StatementEffects getStatementEffects();

  /**
   * Returns the key whose absence from the caches failed a {@link LocalStatementMode#CACHED} read.
   */
  byte @Nullable [] findUncachedKey();

  /** Discards the writes of the last statement. */
  void undoStatement();

  /** Makes this, which has no writes, a read-only transaction. It then needs no coordinator. */
  void forbidWrites();

  /** Supplies the result of {@link #getRewindCount}, which came with the sequence's last values. */
  void supplyRewindCount(long sequenceId, int rewindCount);

  /** Discards every write, and moves the snapshot to what this replica has applied by now. */
  void restart();

  /** Supplies the result of {@link #revealId}. */
  void setId(long transactionId);

  /** Returns the term of the last event in the snapshot. */
  long getSnapshotTerm();
}
