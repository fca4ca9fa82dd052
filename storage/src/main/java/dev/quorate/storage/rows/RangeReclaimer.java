package dev.quorate.storage.rows;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;

/**
 * Compacts the large ranges that have been deleted. Otherwise their files stay until other writes
 * push the tombstone through every level. See journal/bulk-loads.md.
 */
final class RangeReclaimer implements AutoCloseable {
  private final RocksDB rocksDb;
  private final Duration minDelay;
  private final long minRangeBytes;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("range-reclaimer").daemon().factory());

  /** Within {@code minDelay}, a deletion reaches RocksDB, and most snapshots before it end. */
  RangeReclaimer(RocksDB rocksDb, Duration minDelay, long minRangeBytes) {
    this.rocksDb = rocksDb;
    this.minDelay = minDelay;
    this.minRangeBytes = minRangeBytes;
  }

  void addDeletedRanges(List<RowBatch.KeyRange> ranges) {
    // Replicas should not all compact at the same moment.
    long delayNanos = minDelay.toNanos() + ThreadLocalRandom.current().nextLong(minDelay.toNanos());
    for (RowBatch.KeyRange range : ranges) {
      var _ = thread.schedule(() -> compactIfLarge(range), delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void compactIfLarge(RowBatch.KeyRange range) {
    try (Slice start = new Slice(range.from());
        Slice limit = new Slice(range.to());
        CompactRangeOptions options =
            new CompactRangeOptions().setExclusiveManualCompaction(false)) {
      if (rocksDb
              .getApproximateSizes(
                  List.of(new Range(start, limit)), SizeApproximationFlag.INCLUDE_FILES)[0]
          >= minRangeBytes) {
        rocksDb.compactRange(rocksDb.getDefaultColumnFamily(), range.from(), range.to(), options);
      }
    } catch (RocksDBException _) {
      // The store is closing, or RocksDB reports the failure to the next write.
    }
  }

  /** It ends all of RocksDB's background work, so no write may follow. */
  @Override
  public void close() {
    thread.shutdownNow();
    rocksDb.cancelAllBackgroundWork(false);
    thread.close();
  }
}
