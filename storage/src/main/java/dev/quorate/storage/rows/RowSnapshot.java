package dev.quorate.storage.rows;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;

/** The row store between two batches. Any thread that holds a reference may read it. */
public final class RowSnapshot extends ReferenceCounted {
  private static final int MAX_SIZE_SAMPLE_BYTES = 64 << 10;

  /** An iterator keeps every file that compaction replaces, so a long scan uses many in turn. */
  private static final int MAX_BYTES_PER_ITERATOR = 8 << 20;

  private static final int MAX_SKIPPED_KEY_COUNT = 64;
  private static final byte[] FIRST_KEY = {};

  /** Every replicated key is below it. */
  static final byte[] KEY_LIMIT = {-1, -1, -1, -1, -1, -1, -1, -1};

  /** The snapshot's rows: {@code runs}, oldest first, over {@code base}. */
  record Layers(SortedRun[] runs, StoredSnapshot base) {}

  private final RowStore store;
  private final RocksDB rocksDb;
  private final RowCache cache;
  private final long batchNumber;

  /** Replaced by equivalent layers as the write buffers drain. Null once the snapshot is freed. */
  private volatile @Nullable Layers layers;

  RowSnapshot(RowStore store, RocksDB rocksDb, RowCache cache, long batchNumber) {
    store.retain();
    this.store = store;
    this.rocksDb = rocksDb;
    this.cache = cache;
    this.batchNumber = batchNumber;
  }

  /** Takes a reference to {@code base}, unless this snapshot has been freed. */
  void setLayers(SortedRun[] runs, StoredSnapshot base) {
    base.retain();
    replaceLayers(new Layers(runs, base));
  }

  /** An earlier base would keep compaction from dropping the rows that were deleted since. */
  private void replaceLayers(@Nullable Layers newLayers) {
    Layers unused = newLayers;
    synchronized (this) {
      if (newLayers == null || !isFreed()) {
        unused = layers;
        layers = newLayers;
      }
    }
    if (unused != null) {
      unused.base().close();
    }
  }

  public byte @Nullable [] get(byte[] key) {
    return get(key, DiskPolicy.ALWAYS);
  }

  public byte @Nullable [] get(byte[] key, DiskPolicy policy) {
    long hash = RowCache.hashKey(key);
    byte[] value = cache.get(hash, key, batchNumber);
    if (value == null && !store.maxKeyCache.isAboveMaxKey(key, batchNumber)) {
      PrefixRows siblings = store.prefixCache.findRowsAround(key, batchNumber);
      if (siblings != null) {
        return siblings.getValue(key);
      }
      WideRows wideRows = store.wideRows;
      int width = wideRows.getWidth(key);
      wideRows.acquirePermits(width, policy);
      try {
        value = readLayers(key, cache.getLastWrite(hash), policy);
        if (value != null) {
          wideRows.reserveRow(key, value.length, policy);
          cache.offer(hash, key, value, batchNumber);
        }
      } finally {
        wideRows.releasePermits(width);
      }
    }
    return value;
  }

  /** No batch after {@code lastWrite} wrote {@code key}, which spares most searches of runs. */
  private byte @Nullable [] readLayers(byte[] key, long lastWrite, DiskPolicy policy) {
    Layers current = getLayers();
    for (int number = current.runs().length - 1; number >= 0; number--) {
      SortedRun run = current.runs()[number];
      if (run.firstBatchNumber <= lastWrite) {
        SearchKey searchKey = new SearchKey(key);
        int index = run.findLowerBound(searchKey);
        if (index < run.size && run.compare(index, searchKey) == 0) {
          return run.getValue(index);
        }
      }
    }
    if (current.runs().length > 0
        && store.maxKeyCache.isAboveMaxKeyBefore(key, current.runs()[0].firstBatchNumber)) {
      return null;
    }
    // A newer base has the same value, since the runs that it absorbed lack the key.
    try (StoredSnapshot base = acquireLayers().base();
        var _ = startRead()) {
      DiskPolicy filePolicy = tryStartResidentRead(policy) ? DiskPolicy.ALWAYS : policy;
      return BlockSeparators.filterValue(key, base.get(key, filePolicy, store.lookupHitRates));
    } catch (RocksDBException e) {
      throw recordReadFailure(e, policy);
    }
  }

  /** Returns whether a reader that may not wait for the disk can make one read of files anyway. */
  private boolean tryStartResidentRead(DiskPolicy policy) {
    return !policy.mayReadDisk()
        && store.fileResidency.isResident()
        && policy.tryChargeResidentRead();
  }

  /** Returns a bound on the known wide rows of all tables, or 0 if there is none. */
  public long getMaxRowBytes() {
    return store.wideRows.getMaxRowBytes();
  }

  WideRows getWideRows() {
    return store.wideRows;
  }

  /** Must enclose each call of RocksDB that may read a file. */
  ReadMonitor.Reader startRead() {
    return store.getReadMonitor().startRead();
  }

  /** Returns the ranges that are known to be empty in the table of {@code key}. */
  RangeSet getEmptyRanges(byte[] key) {
    return store.emptyRanges.getRanges(key, batchNumber);
  }

  void recordEmptyRange(RowBatch.KeyRange range) {
    store.emptyRanges.record(range, batchNumber);
  }

  /** Returns whether {@code range} starts with a long run of tombstones in {@code base}. */
  boolean startsWithTombstones(StoredSnapshot base, RowBatch.KeyRange range) {
    try (Slice upperBound = new Slice(range.to());
        RocksIterator iterator = createSkipLimitedIterator(base, upperBound);
        var _ = startRead()) {
      iterator.seek(range.from());
      iterator.status();
      return false;
    } catch (RocksDBException _) {
      return true;
    }
  }

  RowStoreException recordReadFailure(RocksDBException cause, DiskPolicy policy) {
    if (cause.getStatus() != null && cause.getStatus().getCode() == Status.Code.Incomplete) {
      policy.requireDiskAccess();
    }
    return store.recordReadFailure(cause);
  }

  /** Returns an iterator over [{@code from}, {@code to}), which holds its own reference. */
  public RowIterator iterate(byte[] from, byte[] to, boolean reverse) {
    return iterate(from, to, reverse, DiskPolicy.ALWAYS);
  }

  /** The iterator must not be used after {@code policy} has changed. */
  public RowIterator iterate(byte[] from, byte[] to, boolean reverse, DiskPolicy policy) {
    PrefixRows cached = store.prefixCache.findOrLoadRows(this, batchNumber, from, to);
    return cached == null
        ? iterate(from, to, reverse, policy, policy.fillsBlockCache())
        : new RowIterator(this, from, to, cached.createCursor(reverse), reverse, policy);
  }

  /** Bypasses the {@link PrefixCache}. */
  RowIterator iterate(
      byte[] from, byte[] to, boolean reverse, DiskPolicy policy, boolean fillCache) {
    if (store.pipeline.hasPendingDeletion(from, to)) {
      policy.requireDiskAccess();
      store.pipeline.drain();
    }
    if (!policy.mayReadDisk()
        && !store.fileResidency.isResident()
        && getLayers().base().exceedsBlockCache
        && !store.seekHitRates.shouldAttemptRead(from)) {
      policy.requireDiskAccess();
    }
    return new RowIterator(this, from, to, reverse, policy, fillCache);
  }

  StoredCursor createStoredCursor(
      StoredSnapshot base,
      RowBatch.KeyRange range,
      boolean reverse,
      DiskPolicy policy,
      boolean fillCache) {
    return store.iteratorCount.get() < store.maxIteratorCount
        ? createStoredIterator(base, range, reverse, policy, fillCache)
        : new ChunkedCursor(
            range, reverse, rest -> createStoredIterator(base, rest, reverse, policy, fillCache));
  }

  private StoredIterator createStoredIterator(
      StoredSnapshot base,
      RowBatch.KeyRange range,
      boolean reverse,
      DiskPolicy policy,
      boolean fillCache) {
    ReadOptions readOptions = base.createIteratorOptions(policy, tryStartResidentRead(policy));
    if (!fillCache) {
      readOptions.setFillCache(false);
    }
    return new StoredIterator(
        this, rocksDb, readOptions, policy, range.from(), range.to(), reverse);
  }

  AtomicInteger getIteratorCount() {
    return store.iteratorCount;
  }

  void recordSeek(byte[] from, DiskPolicy policy, boolean isHit) {
    if (!policy.mayReadDisk()) {
      store.seekHitRates.recordAttempt(from, isHit);
    }
  }

  /** Returns an iterator that fails instead of stepping over a long run of tombstones. */
  RocksIterator createSkipLimitedIterator(StoredSnapshot base, Slice upperBound) {
    try (ReadOptions limited = new ReadOptions(base.readOptions)) {
      limited.setIterateUpperBound(upperBound);
      return rocksDb.newIterator(limited.setMaxSkippableInternalKeys(MAX_SKIPPED_KEY_COUNT));
    }
  }

  /** Estimates the keys in [{@code from}, {@code to}) from indexes and memtable samples. */
  public long estimateKeyCount(byte[] from, byte[] to) {
    return estimateUsage(from, to).estimateKeyCount();
  }

  /**
   * Estimates the bytes that [{@code from}, {@code to}) occupies: compressed in files, and
   * uncompressed in memory. RocksDB's estimates are too coarse for a small range, so it is read.
   */
  public long estimateSizeBytes(byte[] from, byte[] to) {
    RangeUsage usage = estimateUsage(from, to);
    long sampleBytes = 0;
    long sampleCount = 0;
    try (RowIterator rows = iterate(from, to, false, DiskPolicy.ALWAYS, false)) {
      for (; sampleBytes < MAX_SIZE_SAMPLE_BYTES && rows.next(); sampleCount++) {
        sampleBytes += (long) rows.getKey().length + rows.getValue().length;
      }
    }
    long unflushedBytes =
        sampleBytes < MAX_SIZE_SAMPLE_BYTES
            ? 0
            : usage.unflushedKeyCount() * sampleBytes / sampleCount;
    return Math.max(sampleBytes, usage.fileBytes() + unflushedBytes);
  }

  private RangeUsage estimateUsage(byte[] from, byte[] to) {
    long bufferedCount = 0;
    for (SortedRun run : getLayers().runs()) {
      int count = run.findLowerBound(new SearchKey(to)) - run.findLowerBound(new SearchKey(from));
      bufferedCount += Math.max(0, count);
    }
    try (var _ = startRead()) {
      RangeUsage stored = RangeUsage.estimateStored(rocksDb, from, to);
      return new RangeUsage(stored.fileBytes(), stored.unflushedKeyCount() + bufferedCount);
    }
  }

  public long computeChecksum(IntConsumer onProgress) {
    return computeChecksum(onProgress, _ -> {});
  }

  /**
   * Returns an order-dependent checksum of every key and value. It bypasses the block cache, so it
   * does not evict the working set.
   *
   * @param onProgress called after each row with its size in bytes; it may throw to stop
   * @param onFilesRead called after each few megabytes of rows, with their estimated size in files
   *     and no iterator open; it may sleep
   */
  public long computeChecksum(IntConsumer onProgress, LongConsumer onFilesRead) {
    CRC32C crc = new CRC32C();
    long checksum = 0;
    for (byte[] from = FIRST_KEY; from != null; ) {
      byte[] start = from;
      try (RowIterator rows = iterate(from, KEY_LIMIT, false, DiskPolicy.ALWAYS, false)) {
        from = null;
        for (long readBytes = 0; from == null && rows.next(); ) {
          byte[] key = rows.getKey();
          byte[] value = rows.getValue();
          crc.reset();
          crc.update(key);
          crc.update(value);
          checksum = checksum * 0x9E3779B97F4A7C15L + ((long) key.length << 32 | crc.getValue());
          onProgress.accept(key.length + value.length);
          readBytes += (long) key.length + value.length;
          from = readBytes < MAX_BYTES_PER_ITERATOR ? null : Keys.getSuccessor(key);
        }
      }
      if (from != null) {
        onFilesRead.accept(estimateUsage(start, from).fileBytes());
      }
    }
    return checksum;
  }

  /** Returns the layers with a reference to their base, which the caller closes. */
  Layers acquireLayers() {
    Layers current;
    do {
      current = getLayers();
    } while (!current.base().tryRetain());
    return current;
  }

  /** A drain may free the result's base at any time, so only {@link #acquireLayers} may read it. */
  Layers getLayers() {
    return Objects.requireNonNull(layers, "the snapshot is closed");
  }

  @Override
  protected void free() {
    replaceLayers(null);
    store.close();
  }
}
