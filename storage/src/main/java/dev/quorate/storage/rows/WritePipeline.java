package dev.quorate.storage.rows;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Collects batches in a {@link WriteBuffer}, while a thread drains the earlier, sealed buffers into
 * RocksDB in key order. See journal/write-buffer.md.
 *
 * <p>Invariant: {@link #base}, then the sealed buffers, then the active one hold every batch. A
 * drain moves each open snapshot off the drained buffer, so an old snapshot keeps none in memory.
 *
 * <p>Normally at most one buffer is sealed. A batch with staged writes becomes a sealed buffer of
 * its own, whose drain may take seconds, so later buffers of up to the same size may queue behind
 * it. See journal/large-commits.md.
 *
 * <p>During a load, sealed buffers accumulate until a group of them is ingested as table files. See
 * journal/bulk-loads.md.
 */
final class WritePipeline implements AutoCloseable {
  /** A load has ended when no bulk batch has arrived for this long. */
  private static final long LOAD_IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The pause between the statements of a restore, or while a build sorts, is often shorter. */
  private static final long LOAD_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A snapshot that is freed signals nothing. */
  private static final long GROUP_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final RocksDB rocksDb;
  private final long bufferBytes;
  private final long maxSealedBytes;
  private final long groupBytes;
  private final long minGroupBytes;
  private final FileIngester ingester;
  private final BufferDrainer drainer;
  final ReentrantLock lock = new ReentrantLock();
  private final Condition drainEnded = lock.newCondition();
  private final Condition bufferSealed = lock.newCondition();

  // Guarded by the lock.
  private WriteBuffer active = new WriteBuffer();
  private final ArrayDeque<WriteBuffer> sealed = new ArrayDeque<>();
  private long sealedBytes;
  private StoredSnapshot base;
  private long drainedCount;
  private long requestedDrainCount;
  private long lastBulkNanos = System.nanoTime() - LOAD_IDLE_NANOS;
  private boolean closed;

  /** Below this value of {@link #sealedBytes}, a full buffer is sealed although others are. */
  private long queueLimitBytes;

  /** Written under the lock. */
  private volatile long sealedCount;

  private volatile @Nullable CompletableFuture<Void> backpressure;

  /** The range deletions that RocksDB does not hold yet. The runs do not reflect them. */
  private volatile RangeUnion pendingRanges = RangeUnion.EMPTY;

  private volatile @Nullable Throwable failure;

  private volatile long lastLoadedNanos = System.nanoTime() - LOAD_PAUSE_NANOS;

  WritePipeline(
      RocksDB rocksDb,
      FileIngester ingester,
      BlockSeparators separators,
      long bufferBytes,
      long maxSealedBytes,
      long minGroupBytes) {
    this.rocksDb = rocksDb;
    this.bufferBytes = bufferBytes;
    this.maxSealedBytes = maxSealedBytes;
    this.minGroupBytes = minGroupBytes;
    this.ingester = ingester;
    groupBytes = maxSealedBytes / 8;
    drainer = new BufferDrainer(rocksDb, ingester, separators, 2 * bufferBytes);
    base = new StoredSnapshot(rocksDb);
    Thread.ofPlatform().name("row-writer").daemon().start(this::drainSealedBuffers);
  }

  /** Adds a sorted batch. Waits while the buffers are full. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // It holds the lock.
  void add(RowBatch batch, long batchNumber) {
    lock.lock();
    try {
      while (failure == null && !hasCapacityFor(batch)) {
        drainEnded.awaitUninterruptibly();
      }
      checkNoFailure();
      if (batch.isBulk()) {
        lastBulkNanos = System.nanoTime();
      }
      if (batch.uncachedTableSlots != null) {
        lastLoadedNanos = System.nanoTime();
      }
      if (batch.hasStagedWrites()) {
        sealActive();
        WriteBuffer staged = WriteBuffer.createSealed(batch, batchNumber);
        enqueue(staged);
        long allowanceBytes = Math.min(staged.getSizeBytes(), maxSealedBytes);
        queueLimitBytes = Math.max(queueLimitBytes, sealedBytes + allowanceBytes);
      } else {
        active.add(batch, batchNumber);
      }
      if (batch.hasRangeDeletion()) {
        pendingRanges = pendingRanges.unite(batch.deletedRanges);
        requestedDrainCount = sealedCount + 1;
      }
      sealIfDue();
      if (batch.sortedFiles != null) {
        // Readers merge only the runs, so no snapshot may have the batch until it is drained.
        requestedDrainCount = Math.max(requestedDrainCount, sealedCount);
        awaitDrainCount(sealedCount);
        checkNoFailure();
      }
    } finally {
      lock.unlock();
    }
  }

  private void awaitDrainCount(long targetCount) {
    while (failure == null && drainedCount < targetCount) {
      drainEnded.awaitUninterruptibly();
    }
  }

  private boolean hasCapacityFor(RowBatch batch) {
    return batch.hasStagedWrites()
        ? sealedBytes < maxSealedBytes
        : active.getSizeBytes() < bufferBytes;
  }

  /** Returns null, or a future for the end of a backlog that more staged writes would overfill. */
  @Nullable CompletableFuture<?> getBackpressure() {
    return backpressure;
  }

  /** Returns whether recent batches have filled new storage, which arrives as table files. */
  boolean isIngestingLoad() {
    return groupBytes >= minGroupBytes && System.nanoTime() - lastLoadedNanos < LOAD_PAUSE_NANOS;
  }

  /** Returns the number of buffers sealed so far, which identifies the active one. */
  long getSealedCount() {
    return sealedCount;
  }

  long getBufferedBytes() {
    lock.lock();
    try {
      return sealedBytes + active.getSizeBytes();
    } finally {
      lock.unlock();
    }
  }

  /** Returns the runs of all buffers, oldest first. */
  SortedRun[] getRuns() {
    lock.lock();
    try {
      SortedRun[] runs = WriteBuffer.NO_RUNS;
      for (WriteBuffer buffer : sealed) {
        runs = concatenateRuns(runs, buffer.getRuns());
      }
      return concatenateRuns(runs, active.getRuns());
    } finally {
      lock.unlock();
    }
  }

  private static SortedRun[] concatenateRuns(SortedRun[] older, SortedRun[] newer) {
    if (older.length == 0) {
      return newer;
    }
    SortedRun[] runs = Arrays.copyOf(older, older.length + newer.length);
    System.arraycopy(newer, 0, runs, older.length, newer.length);
    return runs;
  }

  /** Makes {@code snapshot} read the batches that have been added so far. */
  void attach(RowSnapshot snapshot) {
    lock.lock();
    try {
      snapshot.setLayers(getRuns(), base);
      active.addSnapshot(snapshot);
    } finally {
      lock.unlock();
    }
  }

  /** Returns whether a scan of [{@code from}, {@code to}) must {@link #drain} first. */
  boolean hasPendingDeletion(byte[] from, byte[] to) {
    return pendingRanges.overlaps(from, to);
  }

  /** Waits until RocksDB holds every batch that was added before the call. */
  void drain() {
    drainUnlessFailed();
    checkNoFailure();
  }

  /** Throws if a drain has failed, after which nothing more is written. */
  void checkNoFailure() {
    switch (failure) {
      case null -> {}
      case RocksDBException e -> throw new RowStoreException(e);
      case IOException e -> throw new RowStoreException(e);
      case Throwable e -> throw new IllegalStateException("cannot drain the write buffer", e);
    }
  }

  /** Drains what is buffered, unless that fails: the log then supplies it at the next start. */
  @Override
  public void close() {
    drainUnlessFailed();
    lock.lock();
    try {
      closed = true;
      bufferSealed.signal();
      base.close();
      drainer.close();
    } finally {
      lock.unlock();
    }
  }

  private void drainUnlessFailed() {
    lock.lock();
    try {
      long targetCount = sealedCount + 1;
      requestedDrainCount = targetCount;
      sealIfDue();
      awaitDrainCount(targetCount);
    } finally {
      lock.unlock();
    }
  }

  private void sealIfDue() {
    boolean isFull = active.getSizeBytes() >= bufferBytes;
    if (sealed.isEmpty()
        ? isFull || sealedCount < requestedDrainCount
        : isFull && (sealedBytes < queueLimitBytes || mayJoinGroup())) {
      sealActive();
    }
  }

  private boolean mayJoinGroup() {
    return groupBytes >= minGroupBytes
        && sealedBytes < maxSealedBytes / 2
        && isMostlyBulk(List.of(active));
  }

  private static boolean isMostlyBulk(Collection<WriteBuffer> buffers) {
    return 2 * buffers.stream().mapToLong(WriteBuffer::getBulkBytes).sum() > sumSizes(buffers);
  }

  private static long sumSizes(Collection<WriteBuffer> buffers) {
    return buffers.stream().mapToLong(WriteBuffer::getSizeBytes).sum();
  }

  private void sealActive() {
    active.seal();
    enqueue(active);
    active = new WriteBuffer();
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // The caller holds the lock.
  private void enqueue(WriteBuffer buffer) {
    sealed.addLast(buffer);
    sealedBytes += buffer.getSizeBytes();
    sealedCount++;
    if (backpressure == null && hasBacklog()) {
      backpressure = new CompletableFuture<>();
    }
    bufferSealed.signal();
  }

  /** Leaves capacity for the transactions that have already logged their writes. */
  private boolean hasBacklog() {
    return sealedBytes >= maxSealedBytes / 4;
  }

  private void drainSealedBuffers() {
    try {
      for (int count = drainNextBuffers(); count > 0; count = drainNextBuffers()) {
        replaceBase(count);
      }
    } catch (RocksDBException | IOException | InterruptedException | RuntimeException | Error e) {
      lock.lock();
      try {
        failure = e;
        drainEnded.signalAll();
      } finally {
        lock.unlock();
      }
    }
  }

  /**
   * Returns the number of buffers drained, or 0 once closed. It is a separate method, so that no
   * stack frame refers to a drained buffer during the next wait.
   */
  private int drainNextBuffers() throws RocksDBException, IOException, InterruptedException {
    WriteBuffer first;
    List<WriteBuffer> group;
    lock.lock();
    try {
      while (sealed.isEmpty() && !closed) {
        bufferSealed.awaitUninterruptibly();
      }
      while (sumSizes(findGroup()) < groupBytes && mayGroupGrow()) {
        var _ = bufferSealed.awaitNanos(GROUP_POLL_NANOS);
      }
      first = sealed.peekFirst();
      group = findGroup();
    } finally {
      lock.unlock();
    }

    if (first == null) {
      return 0;
    }
    if (sumSizes(group) < minGroupBytes || !isMostlyBulk(group)) {
      drainer.drain(first, groupBytes >= minGroupBytes && first.isMostlyLoaded());
      return 1;
    }
    ingester.ingestRuns(
        null,
        group.stream().flatMap(buffer -> Stream.of(buffer.getRuns())).toArray(SortedRun[]::new),
        List.of());
    return group.size();
  }

  /** Returns the oldest sealed buffers, as far as one atomic write can cover them. */
  private List<WriteBuffer> findGroup() {
    return sealed.stream().takeWhile(buffer -> !buffer.needsBoundary()).toList();
  }

  private boolean mayGroupGrow() {
    return groupBytes >= minGroupBytes
        && drainedCount >= requestedDrainCount
        && !hasBacklog()
        && active.getSizeBytes() < bufferBytes
        && System.nanoTime() - lastBulkNanos < LOAD_IDLE_NANOS
        && isMostlyBulk(sealed);
  }

  private void replaceBase(int bufferCount) {
    CompletableFuture<Void> endedBackpressure = null;
    lock.lock();
    try {
      base.close();
      base = new StoredSnapshot(rocksDb);
      for (int number = 0; number < bufferCount; number++) {
        sealedBytes -= sealed.removeFirst().getSizeBytes();
      }
      if (sealed.isEmpty()) {
        queueLimitBytes = 0;
      }
      if (!hasBacklog()) {
        endedBackpressure = backpressure;
        backpressure = null;
      }
      rebaseRemainingBuffers();
      drainedCount += bufferCount;
      sealIfDue();
      drainEnded.signalAll();
    } finally {
      lock.unlock();
    }
    if (endedBackpressure != null) {
      endedBackpressure.complete(null);
    }
  }

  /** Moves the snapshots of the undrained buffers to the base, and lists their range deletions. */
  private void rebaseRemainingBuffers() {
    SortedRun[] earlierRuns = WriteBuffer.NO_RUNS;
    List<RowBatch.KeyRange> ranges = new ArrayList<>();
    for (WriteBuffer buffer : Stream.concat(sealed.stream(), Stream.of(active)).toList()) {
      for (WriteBuffer.Boundary boundary : buffer.getBoundaries()) {
        ranges.addAll(boundary.deletedRanges().getRanges());
        if (boundary.snapshot() != null) {
          boundary.snapshot().setLayers(concatenateRuns(earlierRuns, boundary.runs()), base);
        }
      }
      earlierRuns = concatenateRuns(earlierRuns, buffer.getRuns());
    }
    pendingRanges = RangeUnion.of(ranges);
  }
}
