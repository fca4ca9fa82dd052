package dev.quorate.storage.rows;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Compacts the large ranges that have been deleted. Otherwise their files stay until other writes
 * push the tombstone through every level. See journal/bulk-loads.md.
 */
final class RangeReclaimer implements AutoCloseable {
  /** About two minutes. A longer restore needs the space of the tables that it has rewritten. */
  private static final int MAX_POSTPONEMENT_COUNT = 16;

  private final RocksDB rocksDb;
  private final WritePipeline pipeline;
  private final Duration minDelay;
  private final long minRangeBytes;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("range-reclaimer").daemon().factory());
  private volatile boolean isCompacting;

  /** {@code minDelay} precedes each check of a range. */
  RangeReclaimer(RocksDB rocksDb, WritePipeline pipeline, Duration minDelay, long minRangeBytes) {
    this.rocksDb = rocksDb;
    this.pipeline = pipeline;
    this.minDelay = minDelay;
    this.minRangeBytes = minRangeBytes;
  }

  void addDeletedRanges(List<RowBatch.KeyRange> ranges) {
    ranges.forEach(range -> schedule(() -> compactAfterLoad(range, MAX_POSTPONEMENT_COUNT)));
  }

  /** The compaction would send the files of a running load to level 0. See {@link Level0Merger}. */
  private void compactAfterLoad(RowBatch.KeyRange range, int remainingCount) {
    if (remainingCount > 0 && pipeline.isIngestingLoad()) {
      schedule(() -> compactAfterLoad(range, remainingCount - 1));
    } else {
      compactIfLarge(range);
    }
  }

  boolean isCompacting() {
    return isCompacting;
  }

  private void compactIfLarge(RowBatch.KeyRange range) {
    if (pipeline.hasPendingDeletion(range.from(), range.to())) {
      schedule(() -> compactIfLarge(range));
    } else if (RangeUsage.estimateStored(rocksDb, range.from(), range.to()).fileBytes()
        >= minRangeBytes) {
      compactAfterSnapshots(range, rocksDb.getLatestSequenceNumber());
    }
  }

  /** A compaction would only rewrite the rows while a snapshot precedes {@code sequence}. */
  private void compactAfterSnapshots(RowBatch.KeyRange range, long sequence) {
    if (StoredSnapshot.getProperty(rocksDb, "rocksdb.oldest-snapshot-sequence") < sequence) {
      schedule(() -> compactAfterSnapshots(range, sequence));
      return;
    }
    isCompacting = true;
    try (CompactRangeOptions options =
        new CompactRangeOptions()
            .setExclusiveManualCompaction(false)
            // The tombstone may have reached the last level meanwhile.
            .setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized)) {
      rocksDb.compactRange(rocksDb.getDefaultColumnFamily(), range.from(), range.to(), options);
    } catch (RocksDBException _) {
      // The store is closing, or RocksDB reports the failure to the next write.
    } finally {
      isCompacting = false;
    }
  }

  private void schedule(Runnable task) {
    // Replicas should not all compact at the same moment.
    long delayNanos = minDelay.toNanos() + ThreadLocalRandom.current().nextLong(minDelay.toNanos());
    var _ = thread.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
  }

  /** It ends all of RocksDB's background work, so no write may follow. */
  @Override
  public void close() {
    thread.shutdownNow();
    rocksDb.cancelAllBackgroundWork(false);
    thread.close();
  }
}
