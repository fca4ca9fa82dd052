package dev.quorate.storage.rows;

import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Holder;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;

/** A snapshot of RocksDB alone, which every {@link RowSnapshot} of one write buffer shares. */
final class StoredSnapshot extends ReferenceCounted {
  /** About half a millisecond of tombstones, after which a scan leaves its event loop. */
  private static final int MAX_RESIDENT_SKIPPED_KEY_COUNT = 4_096;

  /**
   * Where the files exceed the block cache, one read in this many adds its blocks to the cache.
   * Blocks that are read once would otherwise evict the indexes and the small, busy tables.
   */
  private static final int READS_PER_CACHE_FILL = 8;

  /** RocksDB would read every file for the real one. See journal/tail-latency.md. */
  private static final int ASSUMED_COMPRESSION_RATIO = 3;

  final ReadOptions readOptions;
  final boolean exceedsBlockCache;

  private final ReadOptions cacheOnlyOptions;
  private final ReadOptions noFillOptions;
  private final RocksDB rocksDb;
  private final Snapshot snapshot;

  StoredSnapshot(RocksDB rocksDb) {
    this(rocksDb, exceedsBlockCache(rocksDb));
  }

  StoredSnapshot(RocksDB rocksDb, boolean exceedsBlockCache) {
    this.rocksDb = rocksDb;
    this.exceedsBlockCache = exceedsBlockCache;
    snapshot = rocksDb.getSnapshot();
    readOptions = new ReadOptions().setSnapshot(snapshot);
    cacheOnlyOptions = new ReadOptions(readOptions).setReadTier(ReadTier.BLOCK_CACHE_TIER);
    noFillOptions = new ReadOptions(readOptions).setFillCache(false);
  }

  static boolean exceedsBlockCache(RocksDB rocksDb) {
    return getFileBytes(rocksDb) > getProperty(rocksDb, "rocksdb.block-cache-capacity");
  }

  /** The cache holds blocks uncompressed, so smaller files than its capacity can overflow it. */
  static boolean mayExceedBlockCache(RocksDB rocksDb) {
    return ASSUMED_COMPRESSION_RATIO * getFileBytes(rocksDb)
        > getProperty(rocksDb, "rocksdb.block-cache-capacity");
  }

  /** Sums all files under RocksDB's mutex. */
  static long getFileBytes(RocksDB rocksDb) {
    return getProperty(rocksDb, "rocksdb.live-sst-files-size");
  }

  static long getProperty(RocksDB rocksDb, String name) {
    try {
      return rocksDb.getLongProperty(name);
    } catch (RocksDBException e) {
      throw new RowStoreException(e);
    }
  }

  /** Reads {@code key}, and uses and updates the hit rate of its table. */
  byte @Nullable [] get(byte[] key, DiskPolicy policy, HitRates hitRates) throws RocksDBException {
    if (!exceedsBlockCache) {
      return get(key, policy);
    }
    if (policy.mayReadDisk()) {
      // Each compaction replaces the blocks of a busy table, which should then miss only once.
      return hitRates.isMostlyCached(key) ? rocksDb.get(readOptions, key) : get(key, policy);
    }
    if (!hitRates.shouldAttemptRead(key)) {
      policy.requireDiskAccess();
    }
    boolean isHit = false;
    try {
      byte[] value = get(key, policy);
      isHit = true;
      return value;
    } finally {
      hitRates.recordAttempt(key, isHit);
    }
  }

  byte @Nullable [] get(byte[] key, DiskPolicy policy) throws RocksDBException {
    if (policy.mayReadDisk()) {
      return rocksDb.get(chooseFileReadOptions(), key);
    }
    // Unlike get, this reads only caches and throws neither for an absent key nor for a miss.
    Holder<byte[]> holder = new Holder<>();
    if (!rocksDb.keyMayExist(readOptions, key, holder)) {
      return null;
    }
    byte[] value = holder.getValue();
    if (value == null) {
      policy.requireDiskAccess();
    }
    // An uncached index block also yields an empty value.
    return value == null || value.length == 0 ? rocksDb.get(cacheOnlyOptions, key) : value;
  }

  /**
   * Returns options for an iterator, which the caller closes. With them, a step fails as incomplete
   * where {@code policy} forbids its wait or its cost.
   */
  ReadOptions createIteratorOptions(DiskPolicy policy, boolean readsResidentFiles) {
    if (readsResidentFiles) {
      return new ReadOptions(chooseFileReadOptions())
          .setMaxSkippableInternalKeys(MAX_RESIDENT_SKIPPED_KEY_COUNT);
    }
    return new ReadOptions(policy.mayReadDisk() ? chooseFileReadOptions() : cacheOnlyOptions);
  }

  private ReadOptions chooseFileReadOptions() {
    return exceedsBlockCache && ThreadLocalRandom.current().nextInt(READS_PER_CACHE_FILL) > 0
        ? noFillOptions
        : readOptions;
  }

  @Override
  protected void free() {
    readOptions.close();
    cacheOnlyOptions.close();
    noFillOptions.close();
    rocksDb.releaseSnapshot(snapshot);
  }
}
