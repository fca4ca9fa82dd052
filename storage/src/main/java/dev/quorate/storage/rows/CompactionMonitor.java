package dev.quorate.storage.rows;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Adapts RocksDB's {@link CompactionLimits} to a store that grows, applies the {@link
 * CompactionPacer}'s rate, and makes bulk writers wait for an overfull base level. See
 * journal/compaction-space.md.
 *
 * <p>Each compaction of level 0 rewrites the whole base level, and keeps others from draining it.
 * Under a load, the base level would grow without bound, and so would the copy that is being
 * written. RocksDB's own limits count the files of level 0, which stay few, or the estimated
 * backlog, which a dropped table inflates.
 */
final class CompactionMonitor implements AutoCloseable {
  /** Of the base level's target. Above 100, so that a compaction is always due. */
  private static final int MAX_BASE_LEVEL_PERCENT = 150;

  /** Leaves the files that each ingestion adds to level 0 to the {@link Level0Merger}. */
  private static final int LOAD_LEVEL0_FILE_COUNT = 20;

  /** The lines of {@code rocksdb.levelstats} before that of level 0. */
  private static final int HEADER_LINE_COUNT = 2;

  final CompactionPacer pacer = new CompactionPacer(System.nanoTime());

  private final RocksDB rocksDb;
  private final RowStoreOptions options;
  private CompactionLimits limits;
  private boolean wasLoading;
  private volatile @Nullable CompletableFuture<Void> backpressure;

  CompactionMonitor(RocksDB rocksDb, RowStoreOptions options) {
    this.rocksDb = rocksDb;
    this.options = options;
    limits = options.getInitialLimits();
  }

  /** Returns null, or a future for the end of the backlog. */
  @Nullable CompletableFuture<?> getBackpressure() {
    CompletableFuture<?> current = backpressure;
    if (current != null) {
      pacer.requestFullSpeed();
    }
    return current;
  }

  /** One thread calls this, several times a second. */
  void checkLevels(boolean isLoading) throws RocksDBException {
    if (!isBaseLevelOverfull()) {
      close();
    } else if (backpressure == null) {
      backpressure = new CompletableFuture<>();
    }
    CompactionLimits newLimits = options.computeLimits(StoredSnapshot.getFileBytes(rocksDb));
    // Each change writes a file, so a size near a threshold must not alternate between two.
    if (newLimits.exceeds(limits) || isLoading != wasLoading) {
      limits = newLimits.exceeds(limits) ? newLimits : limits;
      wasLoading = isLoading;
      rocksDb.setOptions(
          MutableColumnFamilyOptions.builder()
              .setLevel0FileNumCompactionTrigger(
                  Math.max(
                      CompactionLimits.LEVEL0_FILE_COUNT, isLoading ? LOAD_LEVEL0_FILE_COUNT : 0))
              .setTargetFileSizeBase(limits.baseFileBytes())
              .setMaxCompactionBytes(limits.getMaxCompactionBytes())
              .build());
    }
  }

  /** The caller of {@link #checkLevels} calls it. */
  void updateRate(long cpuNanos) throws RocksDBException {
    pacer.recordProgress(options.compactionLimiter.getTotalBytesThrough(), cpuNanos);
    // A store that fits its cache has short compactions, and its reads notice each file of level 0.
    if (!StoredSnapshot.exceedsBlockCache(rocksDb)
        || Integer.parseInt(rocksDb.getProperty("rocksdb.num-files-at-level0"))
            >= 2 * CompactionLimits.LEVEL0_FILE_COUNT) {
      pacer.requestFullSpeed();
    }
    long pendingBytes =
        StoredSnapshot.getProperty(rocksDb, "rocksdb.estimate-pending-compaction-bytes");
    options.compactionLimiter.setBytesPerSecond(pacer.chooseRate(pendingBytes, System.nanoTime()));
  }

  private boolean isBaseLevelOverfull() throws RocksDBException {
    int baseLevel = (int) StoredSnapshot.getProperty(rocksDb, "rocksdb.base-level");
    if (baseLevel == options.get().numLevels() - 1) {
      return false;
    }
    // The columns are the level, its number of files, and its size in MiB.
    String line =
        rocksDb.getProperty("rocksdb.levelstats").split("\n")[HEADER_LINE_COUNT + baseLevel];
    long sizeBytes = Long.parseLong(line.substring(line.lastIndexOf(' ') + 1)) << 20;
    return sizeBytes * 100 > options.get().maxBytesForLevelBase() * MAX_BASE_LEVEL_PERCENT;
  }

  /** Releases the waiting writers. */
  @Override
  public void close() {
    CompletableFuture<Void> ended = backpressure;
    backpressure = null;
    if (ended != null) {
      ended.complete(null);
    }
  }
}
