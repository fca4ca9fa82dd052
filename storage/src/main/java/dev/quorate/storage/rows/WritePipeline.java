package dev.quorate.storage.rows;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Collects batches in a {@link WriteBuffer}, while a thread drains the previous, sealed buffer into
 * RocksDB in key order. See journal/write-buffer.md.
 *
 * <p>Invariant: {@link #base}, then the sealed buffer, then the active one hold every batch. A
 * drain moves each open snapshot off the drained buffer, so at most two buffers stay in memory
 * whatever the age of the oldest snapshot.
 */
final class WritePipeline implements AutoCloseable {
  private final RocksDB rocksDb;
  private final long bufferBytes;
  private final BufferDrainer drainer;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition drainEnded = lock.newCondition();
  private final Condition bufferSealed = lock.newCondition();

  // Guarded by the lock.
  private WriteBuffer active = new WriteBuffer();
  private @Nullable WriteBuffer sealed;
  private StoredSnapshot base;
  private long sealedCount;
  private long drainedCount;
  private long requestedDrainCount;
  private boolean closed;

  /** The range deletions that RocksDB does not hold yet. The runs do not reflect them. */
  private volatile List<RowBatch.KeyRange> pendingRanges = List.of();

  private volatile @Nullable Throwable failure;

  WritePipeline(RocksDB rocksDb, long bufferBytes) {
    this.rocksDb = rocksDb;
    this.bufferBytes = bufferBytes;
    drainer = new BufferDrainer(rocksDb, 2 * bufferBytes);
    base = new StoredSnapshot(rocksDb);
    Thread.ofPlatform().name("row-writer").daemon().start(this::drainSealedBuffers);
  }

  /** Adds a sorted batch. Waits while both buffers are full. */
  void add(RowBatch batch, long batchNumber) {
    lock.lock();
    try {
      while (failure == null && active.getSizeBytes() >= bufferBytes) {
        drainEnded.awaitUninterruptibly();
      }
      checkNoFailure();
      active.add(batch, batchNumber);
      if (batch.hasRangeDeletion()) {
        pendingRanges =
            Stream.concat(pendingRanges.stream(), batch.deletedRanges.stream()).toList();
        requestedDrainCount = sealedCount + 1;
      }
      sealIfDue();
    } finally {
      lock.unlock();
    }
  }

  /** Returns the runs of both buffers, oldest first. */
  SortedRun[] getRuns() {
    lock.lock();
    try {
      SortedRun[] runs = active.getRuns();
      if (sealed != null) {
        SortedRun[] sealedRuns = sealed.getRuns();
        runs = Arrays.copyOf(sealedRuns, sealedRuns.length + runs.length);
        System.arraycopy(active.getRuns(), 0, runs, sealedRuns.length, active.getRuns().length);
      }
      return runs;
    } finally {
      lock.unlock();
    }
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
    for (RowBatch.KeyRange range : pendingRanges) {
      if (range.overlaps(from, to)) {
        return true;
      }
    }
    return false;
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
      while (failure == null && drainedCount < targetCount) {
        drainEnded.awaitUninterruptibly();
      }
    } finally {
      lock.unlock();
    }
  }

  private void sealIfDue() {
    if (sealed == null
        && (active.getSizeBytes() >= bufferBytes || sealedCount < requestedDrainCount)) {
      active.seal();
      sealed = active;
      active = new WriteBuffer();
      sealedCount++;
      bufferSealed.signal();
    }
  }

  private void drainSealedBuffers() {
    try {
      while (drainNextBuffer()) {
        replaceBase();
      }
    } catch (RocksDBException | RuntimeException | Error e) {
      lock.lock();
      try {
        failure = e;
        drainEnded.signalAll();
      } finally {
        lock.unlock();
      }
    }
  }

  /** A separate method, so that no stack frame refers to a drained buffer during the next wait. */
  private boolean drainNextBuffer() throws RocksDBException {
    WriteBuffer buffer = awaitSealedBuffer();
    if (buffer != null) {
      drainer.drain(buffer);
    }
    return buffer != null;
  }

  private @Nullable WriteBuffer awaitSealedBuffer() {
    lock.lock();
    try {
      while (sealed == null && !closed) {
        bufferSealed.awaitUninterruptibly();
      }
      return sealed;
    } finally {
      lock.unlock();
    }
  }

  private void replaceBase() {
    lock.lock();
    try {
      base.close();
      base = new StoredSnapshot(rocksDb);
      for (WriteBuffer.Boundary boundary : active.getBoundaries()) {
        if (boundary.snapshot() != null) {
          boundary.snapshot().setLayers(boundary.runs(), base);
        }
      }
      pendingRanges =
          active.getBoundaries().stream()
              .flatMap(boundary -> boundary.deletedRanges().stream())
              .toList();
      sealed = null;
      drainedCount++;
      sealIfDue();
      drainEnded.signalAll();
    } finally {
      lock.unlock();
    }
  }
}
