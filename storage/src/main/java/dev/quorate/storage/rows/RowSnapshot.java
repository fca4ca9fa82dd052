package dev.quorate.storage.rows;

import java.util.List;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/** The row store between two batches. Any thread that holds a reference may read it. */
public final class RowSnapshot extends ReferenceCounted {
  private static final int TYPICAL_STORED_ROW_BYTES = 24;
  private static final int MAX_SKIPPED_KEY_COUNT = 64;
  private static final byte[] FIRST_KEY = {};
  private static final byte[] KEY_LIMIT = {-1, -1, -1, -1, -1, -1, -1, -1};

  private final RowStore store;
  private final RocksDB rocksDb;
  private final RowCache cache;
  private final long batchNumber;
  private final Snapshot snapshot;
  private final ReadOptions readOptions;

  RowSnapshot(RowStore store, RocksDB rocksDb, RowCache cache, long batchNumber) {
    store.retain();
    this.store = store;
    this.rocksDb = rocksDb;
    this.cache = cache;
    this.batchNumber = batchNumber;
    snapshot = rocksDb.getSnapshot();
    readOptions = new ReadOptions().setSnapshot(snapshot);
  }

  public byte @Nullable [] get(byte[] key) {
    byte[] value = cache.get(key, batchNumber);
    if (value != null || store.keyCeilings.isAboveCeiling(key, batchNumber)) {
      return value;
    }
    try {
      value = rocksDb.get(readOptions, key);
    } catch (RocksDBException e) {
      throw recordReadFailure(e);
    }
    if (value != null) {
      cache.offer(key, value, batchNumber);
    }
    return value;
  }

  byte[] skipEmptyPrefix(byte[] from) {
    return store.emptyPrefixes.skip(from, batchNumber);
  }

  void recordEmptyPrefix(byte[] from, byte[] end) {
    store.emptyPrefixes.record(from, end, batchNumber);
  }

  RowStoreException recordReadFailure(RocksDBException cause) {
    return store.recordReadFailure(cause);
  }

  /** Returns an iterator over [{@code from}, {@code to}), which holds its own reference. */
  public RowIterator iterate(byte[] from, byte[] to, boolean reverse) {
    return new RowIterator(this, rocksDb, new ReadOptions(readOptions), from, to, reverse);
  }

  /** Returns an iterator that fails instead of stepping over a long run of tombstones. */
  RocksIterator createSkipLimitedIterator() {
    try (ReadOptions limited = new ReadOptions(readOptions)) {
      return rocksDb.newIterator(limited.setMaxSkippableInternalKeys(MAX_SKIPPED_KEY_COUNT));
    }
  }

  /**
   * Estimates the keys now in [{@code from}, {@code to}) from file indexes and memtable samples.
   */
  public long estimateKeyCount(byte[] from, byte[] to) {
    try (Slice start = new Slice(from);
        Slice limit = new Slice(to)) {
      Range range = new Range(start, limit);
      long fileBytes =
          rocksDb.getApproximateSizes(List.of(range), SizeApproximationFlag.INCLUDE_FILES)[0];
      return fileBytes / TYPICAL_STORED_ROW_BYTES
          + rocksDb.getApproximateMemTableStats(range).count;
    }
  }

  /**
   * Returns an order-dependent checksum of every key and value. It bypasses the block cache, so it
   * does not evict the working set.
   *
   * @param onProgress called after each row with its size in bytes; it may sleep, or throw to stop
   */
  public long computeChecksum(IntConsumer onProgress) {
    ReadOptions uncached = new ReadOptions(readOptions).setFillCache(false);
    CRC32C crc = new CRC32C();
    long checksum = 0;
    try (RowIterator rows = new RowIterator(this, rocksDb, uncached, FIRST_KEY, KEY_LIMIT, false)) {
      while (rows.next()) {
        byte[] key = rows.getKey();
        byte[] value = rows.getValue();
        crc.reset();
        crc.update(key);
        crc.update(value);
        checksum = checksum * 0x9E3779B97F4A7C15L + ((long) key.length << 32 | crc.getValue());
        onProgress.accept(key.length + value.length);
      }
    }
    return checksum;
  }

  @Override
  protected void free() {
    readOptions.close();
    rocksDb.releaseSnapshot(snapshot);
    store.close();
  }
}
