package dev.quorate.transaction.engine;

import dev.quorate.transaction.StorageLoader;
import dev.quorate.transaction.apply.Change;
import dev.quorate.transaction.apply.Payload;
import dev.quorate.transaction.control.Cleanup;
import dev.quorate.transaction.control.StatementControl;
import dev.quorate.transaction.versions.Commit;
import dev.quorate.transaction.versions.Snapshot;
import dev.quorate.transaction.versions.WriteSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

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

  /** Encoding and compression are a quarter of a load's work, so other threads do them. */
  private static final int MAX_ENCODING_BATCH_COUNT = 2;

  private final Coordinator coordinator;
  private final StatementControl control;
  private final Snapshot snapshot;
  private final Commit publishingCommit;
  private final ArrayDeque<CompletableFuture<byte[]>> payloads = new ArrayDeque<>();
  private final ArrayDeque<Commit> unappliedBatches = new ArrayDeque<>();
  private List<Change> batch = new ArrayList<>();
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
      // No memory budget covers further copies of a wide row.
      int maxPendingCount = batchBytes > 2 * BATCH_BYTES ? 0 : MAX_ENCODING_BATCH_COUNT;
      encodeBatch();
      commitPayloads(maxPendingCount);
    }
  }

  @Override
  public void flush() {
    snapshot.forgetReadsIfReadCommitted();
    if (!batch.isEmpty()) {
      encodeBatch();
    }
    commitPayloads(0);
    if (!unappliedBatches.isEmpty()) {
      publishingCommit.minViewSequence = unappliedBatches.getLast().sequence;
      awaitApplied(unappliedBatches.getLast());
      unappliedBatches.clear();
    }

    snapshot.advancePastSchemaChanges();
    snapshot.requireView(publishingCommit.minViewSequence);
  }

  private void encodeBatch() {
    control.countWork(batch.size());
    List<Change> changes = batch;
    batch = new ArrayList<>(changes.size());
    batchBytes = 0;
    payloads.addLast(
        CompletableFuture.supplyAsync(
            () -> coordinator.encodeInternalCommit(Payload.COMMIT, changes), Cleanup.EXECUTOR));
  }

  /** Only the statement's thread commits, so that no batch follows the end of a failed load. */
  private void commitPayloads(int maxPendingCount) {
    while (payloads.size() > maxPendingCount) {
      commitPayload(payloads.removeFirst().join());
    }
  }

  private void commitPayload(byte[] payload) {
    coordinator.awaitStoreCapacity(control);
    coordinator.awaitLogCapacity(control, true);
    unappliedBatches.addLast(coordinator.commitEncoded(payload));
    if (unappliedBatches.size() > MAX_UNAPPLIED_BATCH_COUNT) {
      awaitApplied(unappliedBatches.removeFirst());
    }
    snapshot.catchUpIfLagging();
  }

  private void awaitApplied(Commit commit) {
    coordinator.history.waitForView(commit.sequence, control);
  }
}
