package dev.quorate.storage.rows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Changes that are written atomically. The last change of a key wins, and range deletions apply
 * after all other changes.
 */
public final class RowBatch {
  /** A put, or with a null value a deletion. */
  static final class Write extends SearchKey {
    final byte @Nullable [] value;

    /** Set by {@link #appendTo}. */
    long address;

    /** Set by {@link MaxKeyCache#markAppendedKeys}. */
    boolean isAppended;

    Write(byte[] key, byte @Nullable [] value) {
      super(key);
      this.value = value;
    }

    void appendTo(EntryPages pages) {
      address = pages.append(bytes, value);
    }
  }

  record KeyRange(byte[] from, byte[] to) {
    boolean contains(byte[] key) {
      return Arrays.compareUnsigned(from, key) <= 0 && Arrays.compareUnsigned(key, to) < 0;
    }

    boolean overlaps(byte[] otherFrom, byte[] otherTo) {
      return Arrays.compareUnsigned(from, otherTo) < 0 && Arrays.compareUnsigned(otherFrom, to) < 0;
    }
  }

  private static final int MIN_BULK_WRITE_COUNT = 128;

  final List<Write> writes = new ArrayList<>();
  final List<KeyRange> deletedRanges = new ArrayList<>();

  /** Changes that precede {@link #writes}, oldest first. */
  final List<StagedWrites.Segment> stagedSegments;

  final boolean cachesStagedWrites;

  /** The size of the widest row of each table that has a wide one in {@link #writes}. */
  private final Map<Long, Integer> wideRowBytesByPrefix = new HashMap<>();

  /** The {@link RowCache#getTableSlot slots} of the tables that the row cache forgets, if any. */
  @Nullable BitSet uncachedTableSlots;

  private long sizeBytes;
  private int bulkWriteCount;

  /** Changes that precede all others. */
  @Nullable SortedFiles sortedFiles;

  public RowBatch() {
    stagedSegments = List.of();
    cachesStagedWrites = false;
  }

  /**
   * Creates a batch that starts with {@code staged}, which must not be modified afterwards.
   *
   * @param cachesStagedWrites whether each staged key updates the row cache. Otherwise the cache
   *     forgets their tables, in constant time.
   */
  public RowBatch(StagedWrites staged, boolean cachesStagedWrites) {
    this.cachesStagedWrites = cachesStagedWrites;
    stagedSegments = staged.finishSegments();
  }

  /** Makes {@code files} the first changes. The caller discards them after the batch's write. */
  public void setSortedFiles(SortedFiles files) {
    files.finish();
    sortedFiles = files;
  }

  /** The caller must not modify {@code key} or {@code value} until the batch is written. */
  public void put(byte[] key, byte[] value) {
    writes.add(new Write(key, value));
    sizeBytes += key.length + value.length;
    if (value.length >= WideRows.MIN_WIDE_BYTES) {
      wideRowBytesByPrefix.merge(Keys.getTablePrefix(key), value.length, Math::max);
    }
  }

  /** Is {@link #put}, but the row cache forgets the key's table instead of storing the value. */
  public void putUncached(byte[] key, byte[] value) {
    put(key, value);
    if (uncachedTableSlots == null) {
      uncachedTableSlots = new BitSet(RowCache.TABLE_SLOT_COUNT);
    }
    uncachedTableSlots.set(RowCache.getTableSlot(writes.getLast().high));
  }

  public void delete(byte[] key) {
    writes.add(new Write(key, null));
    sizeBytes += key.length;
  }

  /**
   * Deletes [{@code from}, {@code to}). Scans miss its keys, but point reads may still find them.
   */
  public void deleteRange(byte[] from, byte[] to) {
    deletedRanges.add(new KeyRange(from, to));
  }

  /** Returns the number of puts and deletions that are not staged. */
  public int getWriteCount() {
    return writes.size();
  }

  /**
   * Ends a transaction that made the writes from {@code firstWriteIndex} on. The store writes a
   * stream of large ones straight to table files.
   */
  public void endTransaction(int firstWriteIndex) {
    int writeCount = writes.size() - firstWriteIndex;
    bulkWriteCount += writeCount >= MIN_BULK_WRITE_COUNT ? writeCount : 0;
  }

  /**
   * Declares that more batches wait behind this one, so the store treats it like one large
   * transaction.
   */
  public void markAsBacklog() {
    bulkWriteCount = 0;
    endTransaction(0);
  }

  /** Returns whether large transactions made most of the writes, or it is part of a backlog. */
  boolean isBulk() {
    return hasStagedWrites() || bulkWriteCount > writes.size() / 2;
  }

  public boolean hasRangeDeletion() {
    return !deletedRanges.isEmpty();
  }

  public boolean hasStagedWrites() {
    return !stagedSegments.isEmpty() || sortedFiles != null;
  }

  /** Returns false if {@link #writes} has all changes to the table with {@code prefix}. */
  boolean mayChangeTableIndirectly(long prefix) {
    if (!hasStagedWrites() && !hasRangeDeletion()) {
      return false;
    }
    int slot = RowCache.getTableSlot(ByteStringCodec.readWord(Keys.encodeTablePrefix(prefix), 0));
    return stagedSegments.stream().anyMatch(segment -> segment.tableSlots.get(slot))
        || (sortedFiles != null && sortedFiles.rangesByPrefix.containsKey(prefix))
        || deletedRanges.stream()
            .anyMatch(range ->
                Keys.getTablePrefix(range.from()) <= prefix
                    && prefix <= Keys.getTablePrefix(range.to()));
  }

  /** Returns the size of the keys and values that are not staged. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the memory that {@link #writes} take as a sorted run. */
  long getRunBytes() {
    return sizeBytes + (long) writes.size() * SortedRun.ELEMENT_BYTES;
  }

  /** Orders the writes by key and keeps the last of each key, as every later step requires. */
  void sort() {
    writes.sort(null);
    int keptCount = 0;
    for (int index = 0; index < writes.size(); index++) {
      Write write = writes.get(index);
      // The sort is stable, so the last of equal keys is the newest.
      if (index + 1 == writes.size() || write.compareTo(writes.get(index + 1)) != 0) {
        writes.set(keptCount++, write);
      }
    }
    writes.subList(keptCount, writes.size()).clear();
  }

  /** Passes the highest key that the batch puts in each table or index, and some staged keys. */
  void forEachLastPutOfTable(Consumer<byte[]> action) {
    stagedSegments.forEach(segment -> segment.lastPuts.forEach(action));
    if (sortedFiles != null) {
      sortedFiles.rangesByPrefix.values().forEach(range -> action.accept(range.lastKey));
    }
    long lastPrefix = -1;
    for (int index = writes.size() - 1; index >= 0; index--) {
      Write write = writes.get(index);
      long prefix = Keys.getTablePrefix(write.high);
      if (prefix != lastPrefix && write.value != null) {
        lastPrefix = prefix;
        action.accept(write.bytes);
      }
    }
  }

  /** Passes the prefix of each table in which the batch puts wide rows, with the largest size. */
  void forEachWideTable(BiConsumer<Long, Integer> action) {
    stagedSegments.forEach(segment -> segment.wideRowBytesByPrefix.forEach(action));
    if (sortedFiles != null) {
      sortedFiles.wideRowBytesByPrefix.forEach(action);
    }
    wideRowBytesByPrefix.forEach(action);
  }

  /** Returns the lowest key at or above {@code from} that the batch puts or has staged, if any. */
  byte @Nullable [] findFirstPut(byte[] from) {
    SearchKey fromKey = new SearchKey(from);
    int result = Collections.binarySearch(writes, fromKey);
    int index = result < 0 ? -1 - result : result;
    while (index < writes.size() && writes.get(index).value == null) {
      index++;
    }
    SearchKey first = index < writes.size() ? writes.get(index) : null;
    for (StagedWrites.Segment segment : stagedSegments) {
      SortedRun run = segment.run;
      int runIndex = run.findLowerBound(fromKey);
      if (runIndex < run.size && (first == null || run.compare(runIndex, first) < 0)) {
        first = new SearchKey(run.pages.getKey(run.getAddress(runIndex)));
      }
    }
    byte[] firstInFiles = sortedFiles == null ? null : sortedFiles.findCeiling(from);
    if (firstInFiles != null
        && (first == null || new SearchKey(firstInFiles).compareTo(first) < 0)) {
      return firstInFiles;
    }
    return first == null ? null : first.bytes;
  }
}
