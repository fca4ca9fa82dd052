package dev.quorate.transaction.engine;

import dev.quorate.transaction.StorageLoader;
import dev.quorate.transaction.apply.Payload;
import dev.quorate.transaction.control.Cleanup;
import dev.quorate.transaction.control.StatementControl;
import dev.quorate.transaction.versions.Commit;
import dev.quorate.transaction.versions.Snapshot;
import dev.quorate.transaction.versions.WriteSet;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/**
 * Commits keys that take no lock and get no version. Since only the row store has them, every
 * snapshot that includes the transaction's commit is held to a view that includes the last batch;
 * see {@link Commit#minViewSequence}.
 */
final class BatchingLoader implements StorageLoader {
  private static final int BATCH_BYTES = 256 << 10;
  private static final int BATCH_KEY_COUNT = 4_096;
  private static final ByteBuffer NO_BATCH = ByteBuffer.allocate(0);

  /** Bounds how far the load delays the commits of other transactions. */
  private static final int SHARED_UNAPPLIED_BATCH_COUNT = 24;

  /** Without other commits, this keeps the applier busy while a build reads its next rows. */
  private static final int MAX_UNAPPLIED_BATCH_COUNT = 160;

  /** Compression takes longer than filling a batch, so other threads do it. */
  private static final int MAX_COMPRESSING_BATCH_COUNT = 6;

  private final Coordinator coordinator;
  private final StatementControl control;
  private final Snapshot snapshot;
  private final Commit publishingCommit;
  private final ArrayDeque<CompletableFuture<byte[]>> payloads = new ArrayDeque<>();
  private final ArrayDeque<Commit> unappliedBatches = new ArrayDeque<>();
  private ByteBuffer batch = NO_BATCH;
  private int batchKeyCount;
  private long seenCommitCount;

  /** The batches since another transaction last committed. */
  private long unsharedBatchCount;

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
  public void put(
      byte[] key, int keyStart, int keyEnd, byte[] value, int valueStart, int valueEnd) {
    WriteSet.checkRowSize(keyEnd - keyStart, valueEnd - valueStart);
    int sizeBytes = Payload.getPutSize(keyEnd - keyStart, valueEnd - valueStart);
    if (sizeBytes > batch.remaining() || batchKeyCount == BATCH_KEY_COUNT) {
      endBatch();
      commitPayloads(MAX_COMPRESSING_BATCH_COUNT);
      byte[] header = coordinator.encodeLoadHeader();
      batch = ByteBuffer.allocate(header.length + Math.max(sizeBytes, BATCH_BYTES)).put(header);
    }
    Payload.addPut(batch, key, keyStart, keyEnd, value, valueStart, valueEnd);
    batchKeyCount++;
    if (sizeBytes > BATCH_BYTES) {
      // No memory budget covers further copies of a wide row.
      endBatch();
      commitPayloads(0);
    }
  }

  @Override
  public void flush() {
    snapshot.forgetReadsIfReadCommitted();
    endBatch();
    commitPayloads(0);
    if (!unappliedBatches.isEmpty()) {
      publishingCommit.minViewSequence = unappliedBatches.getLast().sequence;
      awaitApplied(unappliedBatches.getLast());
      unappliedBatches.clear();
    }

    snapshot.advancePastSchemaChanges();
    snapshot.requireLoad(publishingCommit.minViewSequence);
  }

  private void endBatch() {
    ByteBuffer payload = batch;
    int keyCount = batchKeyCount;
    if (keyCount == 0) {
      return;
    }
    control.countWork(keyCount);
    batch = NO_BATCH;
    batchKeyCount = 0;
    payloads.addLast(
        CompletableFuture.supplyAsync(
            () ->
                coordinator.compressPayload(
                    payload.hasRemaining()
                        ? Arrays.copyOf(payload.array(), payload.position())
                        : payload.array(),
                    keyCount),
            Cleanup.EXECUTOR));
  }

  /** Only the statement's thread commits, so that no batch follows the end of a failed load. */
  private void commitPayloads(int maxPendingCount) {
    while (payloads.size() > maxPendingCount
        || (!payloads.isEmpty() && payloads.getFirst().isDone())) {
      commitPayload(payloads.removeFirst().join());
    }
  }

  private void commitPayload(byte[] payload) {
    coordinator.awaitStoreCapacity(control);
    coordinator.awaitLogCapacity(control, true);
    unappliedBatches.addLast(coordinator.commitEncoded(payload));
    for (int maxCount = chooseUnappliedBatchCount(); unappliedBatches.size() > maxCount; ) {
      awaitApplied(unappliedBatches.removeFirst());
    }
    snapshot.catchUpIfLagging();
  }

  private int chooseUnappliedBatchCount() {
    long commitCount = coordinator.getTransactionCommitCount();
    unsharedBatchCount = commitCount == seenCommitCount ? unsharedBatchCount + 1 : 0;
    seenCommitCount = commitCount;
    return (int)
        Math.min(SHARED_UNAPPLIED_BATCH_COUNT + unsharedBatchCount, MAX_UNAPPLIED_BATCH_COUNT);
  }

  private void awaitApplied(Commit commit) {
    coordinator.history.waitForView(commit.sequence, control);
  }
}
