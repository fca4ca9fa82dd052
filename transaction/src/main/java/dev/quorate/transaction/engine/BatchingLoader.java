package dev.quorate.transaction.engine;

import dev.quorate.transaction.StorageLoader;
import dev.quorate.transaction.apply.Change;
import dev.quorate.transaction.apply.Payload;
import dev.quorate.transaction.control.StatementControl;
import dev.quorate.transaction.versions.Commit;
import dev.quorate.transaction.versions.Snapshot;
import dev.quorate.transaction.versions.WriteSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Commits keys that take no lock and get no version. Since only the row store has them, every
 * snapshot that includes the transaction's commit is held to a view that includes the last batch;
 * see {@link Commit#minViewSequence}.
 */
final class BatchingLoader implements StorageLoader {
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

  BatchingLoader(
      Coordinator coordinator,
      StatementControl control,
      Snapshot snapshot,
      Commit publishingCommit) {
    this.coordinator = coordinator;
    this.control = control;
    this.snapshot = snapshot;
    this.publishingCommit = publishingCommit;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    WriteSet.checkRowSize(key, value);
    batch.add(Change.put(key, value));
    batchBytes += key.length + value.length;
    if (batchBytes >= BATCH_BYTES || batch.size() == BATCH_KEY_COUNT) {
      commitBatch();
    }
  }

  @Override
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

    snapshot.advancePastSchemaChanges();
    snapshot.requireView(publishingCommit.minViewSequence);
  }

  private void commitBatch() {
    control.countWork(batch.size());
    coordinator.awaitStoreCapacity(control);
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
    coordinator.history.waitForView(commit.sequence, control);
  }
}
