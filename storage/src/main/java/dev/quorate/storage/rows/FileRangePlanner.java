package dev.quorate.storage.rows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Divides the keys of consecutive ingestions into the ranges that get files of their own. RocksDB
 * puts a file above every level that it overlaps, so the keys that extend a table are kept apart
 * from all others, and reach the last level without a compaction. The ranges affect only speed.
 */
final class FileRangePlanner {
  /** Fewer keys of a table share a file with their neighbors. */
  private static final int MIN_RANGE_KEY_COUNT = 16_384;

  /** Writing a key takes about as long as compressing this many bytes of its value. */
  private static final int KEY_COST_BYTES = 128;

  /** The bounds on the cost of one thread's share. A table that costs more is divided. */
  private static final int MIN_SHARE_COST = 16 << 20;

  private static final int MAX_SHARE_COST = 128 << 20;

  /** The keys of a table from {@code start}, and the cost of the first, which stands for all. */
  private record TableKeys(byte[] start, byte[] end, long keyCount, long keyCost) {}

  private static final int SAMPLE_INTERVAL = 4_096;

  /** Above every key, those beyond {@link RowSnapshot#KEY_LIMIT} included. */
  private static final byte[] END_KEY = Keys.getSuccessor(PendingDeletions.KEY);

  /** For each large table of the last ingestion, a key above all that were ingested. */
  private Map<Long, byte[]> endKeysByPrefix = Map.of();

  /** Returns adjacent ranges that cover every key of {@code runs}, in key order. */
  List<RowBatch.KeyRange> planRanges(SortedRun[] runs, int threadCount) {
    List<TableKeys> tables = listLargeTables(runs);
    long totalCost = tables.stream().mapToLong(table -> table.keyCount * table.keyCost).sum();
    int shareCost =
        Math.clamp(Math.ceilDiv(totalCost, threadCount), MIN_SHARE_COST, MAX_SHARE_COST);
    NavigableSet<byte[]> bounds = new TreeSet<>(Arrays::compareUnsigned);
    Map<Long, byte[]> newEndKeys = new HashMap<>();
    for (TableKeys table : tables) {
      long prefix = Keys.getTablePrefix(table.start);
      long shareKeyCount = Math.max(shareCost / table.keyCost, MIN_RANGE_KEY_COUNT);
      // The table's own bounds leave room for the separators of its wide rows.
      byte[] tableStart = Keys.getMin(table.start, Keys.encodeTablePrefix(prefix));
      byte[] previousEnd = endKeysByPrefix.getOrDefault(prefix, tableStart);
      addBounds(runs, tableStart, previousEnd, shareKeyCount, bounds);
      addBounds(runs, previousEnd, table.end, shareKeyCount, bounds);
      RunCursor appended = new RunCursor(runs, previousEnd, table.end, true);
      newEndKeys.put(
          prefix, appended.hasEntry() ? Keys.getSuccessor(appended.getKey(runs)) : previousEnd);
    }
    endKeysByPrefix = newEndKeys;

    bounds.add(new byte[0]);
    bounds.add(END_KEY);
    List<byte[]> keys = List.copyOf(bounds);
    return IntStream.range(1, keys.size())
        .mapToObj(index -> new RowBatch.KeyRange(keys.get(index - 1), keys.get(index)))
        .toList();
  }

  private static List<TableKeys> listLargeTables(SortedRun[] runs) {
    List<TableKeys> tables = new ArrayList<>();
    // The first byte of a table's key is never 0xFF, so each has a next prefix.
    byte[] tablesEnd = {-1};
    RunCursor cursor = new RunCursor(runs, new byte[0], tablesEnd, false);
    while (cursor.hasEntry()) {
      byte[] start = cursor.getKey(runs);
      byte[] end = Keys.encodeTablePrefix(Keys.getTablePrefix(start) + 1);
      long keyCount = countKeys(runs, start, end);
      if (keyCount >= MIN_RANGE_KEY_COUNT) {
        tables.add(
            new TableKeys(
                start, end, keyCount, (long) KEY_COST_BYTES + cursor.getValueLength(runs)));
      }
      cursor = new RunCursor(runs, end, tablesEnd, false);
    }
    return tables;
  }

  private static void addBounds(
      SortedRun[] runs, byte[] from, byte[] to, long shareKeyCount, NavigableSet<byte[]> bounds) {
    long keyCount = countKeys(runs, from, to);
    if (keyCount < MIN_RANGE_KEY_COUNT) {
      return;
    }
    bounds.add(from);
    bounds.add(to);
    long rangeCount = Math.ceilDiv(keyCount, shareKeyCount);
    List<byte[]> samples = rangeCount > 1 ? sampleKeys(runs, from, to) : List.of();
    for (long number = 1; number < rangeCount; number++) {
      bounds.add(samples.get((int) (number * samples.size() / rangeCount)));
    }
  }

  /** Counts a key once for each run that has it. */
  private static long countKeys(SortedRun[] runs, byte[] from, byte[] to) {
    SearchKey fromKey = new SearchKey(from);
    SearchKey toKey = new SearchKey(to);
    return Arrays.stream(runs)
        .mapToLong(run -> run.findLowerBound(toKey) - run.findLowerBound(fromKey))
        .sum();
  }

  private static List<byte[]> sampleKeys(SortedRun[] runs, byte[] from, byte[] to) {
    List<byte[]> samples = new ArrayList<>();
    for (SortedRun run : runs) {
      int end = run.findLowerBound(new SearchKey(to));
      for (int index = run.findLowerBound(new SearchKey(from));
          index < end;
          index += SAMPLE_INTERVAL) {
        samples.add(run.getKey(index));
      }
    }
    samples.sort(Arrays::compareUnsigned);
    return samples;
  }
}
