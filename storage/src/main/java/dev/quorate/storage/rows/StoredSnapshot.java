package dev.quorate.storage.rows;

import org.jspecify.annotations.Nullable;
import org.rocksdb.Holder;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;

/** A snapshot of RocksDB alone, which every {@link RowSnapshot} of one write buffer shares. */
final class StoredSnapshot extends ReferenceCounted {
  /**
   * Lets event loops read files. Where the page cache holds all the data, that saves a hand-off to
   * a worker for each miss of the block cache. It is off because a read from the disk would stall
   * every session of the loop. See journal/large-data.md.
   */
  private static final boolean INLINE_FILE_READS = Boolean.getBoolean("quorate.inlineFileReads");

  final ReadOptions readOptions;

  private final ReadOptions cacheOnlyOptions;
  private final RocksDB rocksDb;
  private final Snapshot snapshot;

  StoredSnapshot(RocksDB rocksDb) {
    this.rocksDb = rocksDb;
    snapshot = rocksDb.getSnapshot();
    readOptions = new ReadOptions().setSnapshot(snapshot);
    cacheOnlyOptions = new ReadOptions(readOptions).setReadTier(ReadTier.BLOCK_CACHE_TIER);
  }

  byte @Nullable [] get(byte[] key, DiskPolicy policy) throws RocksDBException {
    if (mayReadFiles(policy)) {
      return rocksDb.get(readOptions, key);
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

  /** Returns options with which a read fails as incomplete where {@code policy} forbids waiting. */
  ReadOptions getReadOptions(DiskPolicy policy) {
    return mayReadFiles(policy) ? readOptions : cacheOnlyOptions;
  }

  private static boolean mayReadFiles(DiskPolicy policy) {
    return INLINE_FILE_READS || policy.mayReadDisk();
  }

  @Override
  protected void free() {
    readOptions.close();
    cacheOnlyOptions.close();
    rocksDb.releaseSnapshot(snapshot);
  }
}
