package dev.quorate.storage.rows;

import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Spreads the writes of flushes and compactions over time, because a burst of them delays the log's
 * fdatasync on the same disk. The rate doubles with each step of backlog, so that pacing never
 * becomes the limit on throughput.
 */
final class BackgroundPacer implements AutoCloseable {
  private static final long BASE_BYTES_PER_SECOND = Long.getLong("pace", 48) << 20;
  private static final long REFILL_MICROS = 10_000;
  private static final long ADJUST_INTERVAL_NANOS = 200_000_000;
  private static final long NORMAL_LEVEL0_FILES = 5;
  private static final long PENDING_BYTES_PER_STEP = 1L << 30;
  private static final int MAX_STEPS = 8;

  private final RateLimiter rateLimiter = new RateLimiter(BASE_BYTES_PER_SECOND, REFILL_MICROS);
  private long lastAdjustNanos = System.nanoTime();

  RateLimiter getRateLimiter() {
    return rateLimiter;
  }

  /** Called by the writing thread before each batch. */
  void adjust(RocksDB rocksDb) throws RocksDBException {
    if (System.nanoTime() - lastAdjustNanos < ADJUST_INTERVAL_NANOS) {
      return;
    }
    lastAdjustNanos = System.nanoTime();
    long level0Files = Long.parseLong(rocksDb.getProperty("rocksdb.num-files-at-level0"));
    long stepCount =
        Math.max(0, level0Files - NORMAL_LEVEL0_FILES)
            + 3 * Math.max(0, rocksDb.getLongProperty("rocksdb.num-immutable-mem-table") - 1)
            + rocksDb.getLongProperty("rocksdb.estimate-pending-compaction-bytes")
                / PENDING_BYTES_PER_STEP;
    rateLimiter.setBytesPerSecond(BASE_BYTES_PER_SECOND << Math.min(stepCount, MAX_STEPS));
  }

  @Override
  public void close() {
    rateLimiter.close();
  }
}
