package dev.quorate.transaction;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes any amount of data to a key range that no other transaction can name yet, such as the
 * storage of a new index. It is used within one statement, in blocking mode.
 *
 * <p>The keys take no lock and get no version. They are committed in batches, apart from the
 * statement's transaction, so its rollback leaves them for the caller to discard. Since only the
 * row store has them, every snapshot that includes the transaction's commit is held to a view that
 * includes the last batch; see {@link Commit#minViewSequence}.
 */
public final class StorageLoader {
  private static final int BATCH_BYTES = 256 << 10;
  private static final int BATCH_KEY_COUNT = 4_096;

  /** Keeps the applier busy, and bounds how far the load delays other transactions' commits. */
  private static final int MAX_UNAPPLIED_BATCH_COUNT = 16;

  private final Coordinator coordinator;
  private final StatementControl control;
  private final Snapshot snapshot;
  private final Commit publishingCommit;
  private final List<Change> batch = new ArrayList<>();
  private final ArrayDeque<Commit> unappliedBatches = new ArrayDeque<>();
  private int batchBytes;

  StorageLoader(
      Coordinator coordinator,
      StatementControl control,
      Snapshot snapshot,
      Commit publishingCommit) {
    this.coordinator = coordinator;
    this.control = control;
    this.snapshot = snapshot;
    this.publishingCommit = publishingCommit;
  }

  /** Writes {@code key}, which the transaction must not have locked or written. */
  public void put(byte[] key, byte[] value) {
    WriteSet.checkRowSize(key, value);
    batch.add(Change.put(key, value));
    batchBytes += key.length + value.length;
    if (batchBytes >= BATCH_BYTES || batch.size() == BATCH_KEY_COUNT) {
      commitBatch();
    }
  }

  /**
   * Makes the keys so far visible to the statement, and moves its snapshot to the last commit. The
   * statement must have read all its input, which at READ COMMITTED then needs no validation.
   */
  public void flush() {
    snapshot.forgetReadsIfReadCommitted();
    if (!batch.isEmpty()) {
      commitBatch();
    }
    if (!unappliedBatches.isEmpty()) {
      publishingCommit.minViewSequence = unappliedBatches.getLast().sequence;
      awaitApplied(unappliedBatches.getLast());
      unappliedBatches.clear();
    }
    // The load of a temporary table does not hold the schema lock.
    snapshot.advancePastSchemaChanges();
    snapshot.requireView(publishingCommit.minViewSequence);
  }

  private void commitBatch() {
    control.countWork(batch.size());
    coordinator.awaitLogCapacity(control, true);
    unappliedBatches.addLast(coordinator.commitInternal(Payload.COMMIT, batch));
    batch.clear();
    batchBytes = 0;
    if (unappliedBatches.size() > MAX_UNAPPLIED_BATCH_COUNT) {
      awaitApplied(unappliedBatches.removeFirst());
    }
    snapshot.catchUpIfLagging();
  }

  private void awaitApplied(Commit commit) {
    control.awaitShared(coordinator.history.awaitView(commit.sequence));
  }
}
