package dev.quorate.storage.rows;

import static dev.quorate.storage.rows.Keys.TABLE_PREFIX_BYTES;

import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/**
 * An upper bound on the keys of each table and index that is being written. Most inserts have a key
 * above it, so their uniqueness check needs no lookup. See journal/throughput.md.
 */
final class MaxKeyCache {
  /** Bounds the writer's search for a table's last key. Past it, the table gets no maximum key. */
  private static final int MAX_SKIPPED_KEY_COUNT = 10_000;

  private static final int MAX_ENTRY_COUNT = 65_536;

  /** The maximum key until the batch {@code endBatchNumber} raised it. */
  private record EarlierMaxKey(long endBatchNumber, long bufferNumber, byte[] key) {}

  /**
   * No snapshot from {@code batchNumber} on has a key of the table above {@code key}. {@code newer}
   * and {@code older} are its values at the start of the last two write buffers that raised it.
   */
  private record MaxKey(
      long batchNumber,
      byte @Nullable [] key,
      @Nullable EarlierMaxKey newer,
      @Nullable EarlierMaxKey older) {
    MaxKey(long batchNumber, byte @Nullable [] key) {
      this(batchNumber, key, null, null);
    }

    byte @Nullable [] getKeyBefore(long bufferNumber) {
      return newer != null && newer.bufferNumber() == bufferNumber ? newer.key() : key;
    }

    MaxKey raiseTo(byte[] higherKey, long raisingBatchNumber, long bufferNumber) {
      if (newer != null && newer.bufferNumber() == bufferNumber) {
        return new MaxKey(batchNumber, higherKey, newer, older);
      }
      EarlierMaxKey replaced =
          new EarlierMaxKey(raisingBatchNumber, bufferNumber, Objects.requireNonNull(key));
      return new MaxKey(batchNumber, higherKey, replaced, newer);
    }
  }

  private final RocksDB rocksDb;
  private final WritePipeline pipeline;
  private final Map<Long, MaxKey> maxKeysByPrefix = new ConcurrentHashMap<>();

  MaxKeyCache(RocksDB rocksDb, WritePipeline pipeline) {
    this.pipeline = pipeline;
    this.rocksDb = rocksDb;
  }

  /** Returns true only if the snapshot at {@code batchNumber} lacks {@code key}. */
  boolean isAboveMaxKey(byte[] key, long batchNumber) {
    MaxKey maxKey = findMaxKey(key);
    return maxKey != null && maxKey.batchNumber() <= batchNumber && isAbove(key, maxKey);
  }

  /**
   * Returns true only if {@code key} was absent just before the batch {@code batchNumber}. Keys
   * from a sequence commit out of order, but are still above all that precede the write buffers.
   */
  boolean isAboveMaxKeyBefore(byte[] key, long batchNumber) {
    MaxKey maxKey = findMaxKey(key);
    return maxKey != null
        && maxKey.batchNumber() < batchNumber
        && (isAboveEarlier(key, maxKey.older(), batchNumber)
            || isAboveEarlier(key, maxKey.newer(), batchNumber));
  }

  private static boolean isAboveEarlier(
      byte[] key, @Nullable EarlierMaxKey earlier, long batchNumber) {
    return earlier != null
        && batchNumber <= earlier.endBatchNumber()
        && Arrays.compareUnsigned(key, earlier.key()) > 0;
  }

  private @Nullable MaxKey findMaxKey(byte[] key) {
    return key.length < TABLE_PREFIX_BYTES ? null : maxKeysByPrefix.get(Keys.getTablePrefix(key));
  }

  /**
   * Marks the writes of {@code batch}, which is sorted, whose keys are above all that their table
   * had before the active write buffer.
   */
  void markAppendedKeys(RowBatch batch) {
    long prefix = -1;
    SearchKey earlierMaxKey = null;
    for (RowBatch.Write write : batch.writes) {
      if (Keys.getTablePrefix(write.high) != prefix) {
        prefix = Keys.getTablePrefix(write.high);
        MaxKey maxKey = maxKeysByPrefix.get(prefix);
        byte[] key = maxKey == null ? null : maxKey.getKeyBefore(pipeline.getSealedCount());
        earlierMaxKey = key == null ? null : new SearchKey(key);
      }
      write.isAppended = earlierMaxKey != null && write.compareTo(earlierMaxKey) > 0;
    }
  }

  /** Raises the maximum keys to cover {@code batch}, which is sorted, before it becomes visible. */
  void update(RowBatch batch, long batchNumber) {
    if (maxKeysByPrefix.size() > MAX_ENTRY_COUNT) {
      maxKeysByPrefix.clear();
    }
    for (RowBatch.KeyRange range : batch.deletedRanges) {
      // A dropped table would otherwise keep its entry.
      maxKeysByPrefix.remove(Keys.getTablePrefix(range.from()));
    }
    batch.forEachLastPutOfTable(key -> {
      long prefix = Keys.getTablePrefix(key);
      MaxKey maxKey = maxKeysByPrefix.computeIfAbsent(prefix, _ -> readMaxKey(prefix, batchNumber));
      if (isAbove(key, maxKey)) {
        maxKeysByPrefix.put(prefix, maxKey.raiseTo(key, batchNumber, pipeline.getSealedCount()));
      }
    });
  }

  private MaxKey readMaxKey(long prefix, long batchNumber) {
    byte[] start = Keys.encodeTablePrefix(prefix);
    byte[] end = Keys.encodeTablePrefix(prefix + 1);
    if (Arrays.compareUnsigned(start, end) > 0) {
      return new MaxKey(batchNumber, null);
    }
    // The buffer is read first, so that a key that drains meanwhile is found in RocksDB.
    SortedRun[] runs = pipeline.getRuns();
    RunCursor buffered = new RunCursor(runs, start, end, true);
    try (Slice lowerBound = new Slice(start);
        Slice upperBound = new Slice(end);
        ReadOptions options =
            new ReadOptions()
                .setIterateLowerBound(lowerBound)
                .setIterateUpperBound(upperBound)
                .setMaxSkippableInternalKeys(MAX_SKIPPED_KEY_COUNT);
        RocksIterator iterator = rocksDb.newIterator(options)) {
      // RocksDB searches backward past the lower bound, through every dropped table before it.
      if (!isEmpty(iterator)) {
        iterator.seekToLast();
        if (iterator.isValid()
            && iterator.key().length == BlockSeparators.ROW_KEY_BYTES
            && BlockSeparators.isSeparatorRow(iterator.key(), iterator.value())) {
          iterator.prev();
        }
        iterator.status();
      }
      byte[] storedKey = iterator.isValid() ? iterator.key() : start;
      boolean isBufferedHigher = buffered.hasEntry() && buffered.compareTo(runs, storedKey) < 0;
      return new MaxKey(batchNumber, isBufferedHigher ? buffered.getKey(runs) : storedKey);
    } catch (RocksDBException e) {
      // The search met too many tombstones, or damage that a reader of those keys will report.
      return new MaxKey(batchNumber, null);
    }
  }

  private static boolean isEmpty(RocksIterator iterator) {
    iterator.seekToFirst();
    try {
      iterator.status();
      return !iterator.isValid();
    } catch (RocksDBException _) {
      // The table starts with many tombstones, as a queue does.
      return false;
    }
  }

  private static boolean isAbove(byte[] key, MaxKey maxKey) {
    return maxKey.key() != null && Arrays.compareUnsigned(key, maxKey.key()) > 0;
  }
}
