package dev.quorate.transaction.versions;

import dev.quorate.storage.rows.Keys;
import dev.quorate.transaction.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * The snapshot reads of a statement, or of a transaction's finished statements. Its size is
 * bounded: past a limit, reads merge into one range for each table or index.
 */
final class ReadSet {
  private static final int MAX_KEY_READS = 16_384;
  private static final int MAX_RANGE_READS = 1_024;

  private static final int READ_OVERHEAD_BYTES = 100;

  /** Merging drops the keys and the predicates, with the values that those retain. */
  private static final long MAX_MERGEABLE_BYTES = 8 << 20;

  private record KeyRead(Key key, long columnMask) {}

  private final List<KeyRead> keyReads = new ArrayList<>();
  private final List<RangeRead> rangeReads = new ArrayList<>();
  private final List<SkippingRead> skippingScans = new ArrayList<>();

  private long[] tableIds = new long[8];
  private int tableCount;
  private int maxRangeReads = MAX_RANGE_READS;

  /**
   * The size of what has entered {@link #keyReads} and {@link #rangeReads} since the last merge.
   */
  private long mergeableBytes;

  private long otherBytes;

  boolean isEmpty() {
    return keyReads.isEmpty() && rangeReads.isEmpty() && tableCount == 0;
  }

  void addKey(Key key, long columnMask) {
    keyReads.add(new KeyRead(key, columnMask));
    mergeableBytes += READ_OVERHEAD_BYTES + key.bytes.length;
    mergeIfTooLarge();
  }

  void addRange(RangeRead read) {
    mergeIfTooLarge();
    rangeReads.add(read);
    mergeableBytes += READ_OVERHEAD_BYTES + read.estimateBytes();
  }

  /** Past the limit, {@code scan} is validated as an ordinary read. */
  void addSkippingScan(SkippingRead scan) {
    if (skippingScans.size() < MAX_RANGE_READS) {
      skippingScans.add(scan);
      otherBytes += READ_OVERHEAD_BYTES + scan.range().estimateBytes();
    } else {
      addRange(scan.range());
    }
  }

  long estimateBytes() {
    return mergeableBytes + otherBytes;
  }

  /** Returns false if {@code tableId} was already recorded. */
  boolean addTable(long tableId) {
    if (hasTable(tableId)) {
      return false;
    }
    if (tableCount == tableIds.length) {
      tableIds = Arrays.copyOf(tableIds, 2 * tableCount);
    }
    tableIds[tableCount++] = tableId;
    return true;
  }

  /** Returns whether an object is recorded, and not only a name, whose ID is negative. */
  boolean hasObject() {
    return Arrays.stream(tableIds, 0, tableCount).anyMatch(id -> id >= 0);
  }

  LongStream streamTableIds() {
    return Arrays.stream(tableIds, 0, tableCount);
  }

  private boolean hasTable(long tableId) {
    for (int index = 0; index < tableCount; index++) {
      if (tableIds[index] == tableId) {
        return true;
      }
    }
    return false;
  }

  void addAll(ReadSet other) {
    // ArrayList.addAll copies its argument to an array first, even if it is empty.
    for (int index = 0; index < other.keyReads.size(); index++) {
      keyReads.add(other.keyReads.get(index));
    }
    for (int index = 0; index < other.rangeReads.size(); index++) {
      rangeReads.add(other.rangeReads.get(index));
    }
    mergeableBytes += other.mergeableBytes;
    for (int index = 0; index < other.tableCount; index++) {
      addTable(other.tableIds[index]);
    }
    for (int index = 0; index < other.skippingScans.size(); index++) {
      addSkippingScan(other.skippingScans.get(index));
    }
    mergeIfTooLarge();
  }

  /** Keeps only the uses of tables. */
  void moveRowReadsTo(ReadSet target) {
    target.addAll(this);
    int keptTableCount = tableCount;
    clear();
    tableCount = keptTableCount;
  }

  void clear() {
    keyReads.clear();
    rangeReads.clear();
    tableCount = 0;
    skippingScans.clear();
    mergeableBytes = 0;
    otherBytes = 0;
  }

  /**
   * Returns whether every read, known to hold at {@code from}, would give the same result at {@code
   * to}. Where the history between them is gone, any write to a table or index is a conflict.
   */
  boolean holdsBetween(Commit from, Commit to, RowTable rows, History history) {
    return holdsExceptSkippingScans(from, to, rows, history)
        && SkippingRead.holdBetween(skippingScans, from, to, rows, history);
  }

  private boolean holdsExceptSkippingScans(Commit from, Commit to, RowTable rows, History history) {
    if (from.sequence == to.sequence || isEmpty()) {
      return true;
    }
    if (keyReads.isEmpty()
        && rangeReads.isEmpty()
        && (from.schemaVersion == to.schemaVersion
            || Arrays.stream(tableIds, 0, tableCount)
                .noneMatch(tableId -> history.mayBeAlteredAfter(from.sequence, tableId)))) {
      // The use of a table needs no history while that table's definition is unchanged.
      return true;
    }
    for (KeyRead read : keyReads) {
      RowEntry entry = rows.find(read.key());
      if (entry != null && isChangedBetween(entry, read.columnMask(), from, to)) {
        return false;
      }
    }
    if (to.spilledSequence > from.sequence && conflictsWithSpilledCommits(from, rows)) {
      return false;
    }
    boolean needsCommits = !rangeReads.isEmpty() || from.schemaVersion != to.schemaVersion;
    return !(needsCommits && conflictsWithCommits(from, to, history))
        // Last, because a commit enters the summary before it leaves the history.
        && (!history.isPrunedAfter(from) || !conflictsWithPrunedCommits(from, history));
  }

  private boolean conflictsWithSpilledCommits(Commit from, RowTable rows) {
    SpilledCommits spilled = rows.spilledCommits;
    return keyReads.stream()
            .anyMatch(read -> spilled.findWriter(read.key().bytes, from.sequence) != 0)
        || rangeReads.stream()
            .anyMatch(read -> spilled.mayBeWrittenAfter(from.sequence, read.from, read.to));
  }

  private boolean conflictsWithPrunedCommits(Commit from, History history) {
    PrunedWrites writes = history.prunedWrites;
    return Arrays.stream(tableIds, 0, tableCount)
            .anyMatch(tableId -> writes.mayBeAlteredAfter(from, tableId))
        || keyReads.stream()
            .map(read -> read.key().bytes)
            .anyMatch(key -> writes.mayBeWrittenAfter(from, key, key))
        || rangeReads.stream().anyMatch(read -> writes.mayBeWrittenAfter(from, read.from, read.to));
  }

  private static boolean isChangedBetween(RowEntry entry, long columnMask, Commit from, Commit to) {
    for (Version version = entry.newest; version != null; version = version.older) {
      long sequence = version.commit.sequence;
      if (sequence <= from.sequence) {
        return false;
      }
      if (sequence <= to.sequence && version.conflictsWith(columnMask)) {
        return true;
      }
    }
    return false;
  }

  private boolean conflictsWithCommits(Commit from, Commit to, History history) {
    List<Version> scratch = new ArrayList<>();
    for (Commit commit = from; commit.sequence < to.sequence; ) {
      CommitSpan span = commit.findNextSpan(to);
      if (span != null && !span.mayConflictWith(rangeReads, scratch)) {
        commit = span.last;
        continue;
      }
      commit = history.findRetainedSuccessor(commit);
      if (altersUsedTable(commit)) {
        return true;
      }
      for (RangeRead read : rangeReads) {
        if (read.conflictsWith(commit, scratch)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean altersUsedTable(Commit commit) {
    return !commit.alteredTableIds.isEmpty()
        && commit.alteredTableIds.stream().anyMatch(this::hasTable);
  }

  private void mergeIfTooLarge() {
    if (keyReads.size() <= MAX_KEY_READS
        && rangeReads.size() <= maxRangeReads
        && mergeableBytes <= MAX_MERGEABLE_BYTES) {
      return;
    }
    Map<Key, RangeRead> merged = new HashMap<>();
    for (KeyRead read : keyReads) {
      byte[] key = read.key().bytes;
      merge(merged, key, Keys.getSuccessor(key), read.columnMask());
    }
    for (RangeRead read : rangeReads) {
      merge(merged, read.from, read.to, read.columnMask);
    }
    keyReads.clear();
    rangeReads.clear();
    rangeReads.addAll(merged.values());
    mergeableBytes = 0;
    maxRangeReads = rangeReads.size() + MAX_RANGE_READS;
  }

  private static void merge(Map<Key, RangeRead> merged, byte[] from, byte[] to, long columnMask) {
    RangeRead range =
        merged.computeIfAbsent(
            new Key(Arrays.copyOf(from, Keys.TABLE_PREFIX_BYTES)),
            prefix -> new RangeRead(from, to, columnMask, null));
    range.from = Arrays.compareUnsigned(from, range.from) < 0 ? from : range.from;
    range.to = Arrays.compareUnsigned(to, range.to) > 0 ? to : range.to;
    range.columnMask |= columnMask;
  }
}
