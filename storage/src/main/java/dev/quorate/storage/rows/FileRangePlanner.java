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

  /** The bounds on the share of one thread. A table with more keys is divided. */
  private static final int MIN_SHARE_KEY_COUNT = 1 << 17;

  private static final int MAX_SHARE_KEY_COUNT = 1 << 20;

  private static final int SAMPLE_INTERVAL = 4_096;

  /** Above every key, those beyond {@link RowSnapshot#KEY_LIMIT} included. */
  private static final byte[] END_KEY = Keys.getSuccessor(PendingDeletions.KEY);

  /** For each large table of the last ingestion, a key above all that were ingested. */
  private Map<Long, byte[]> endKeysByPrefix = Map.of();

  /** Returns adjacent ranges that cover every key of {@code runs}, in key order. */
  List<RowBatch.KeyRange> planRanges(SortedRun[] runs, int threadCount) {
    long totalKeyCount = Arrays.stream(runs).mapToLong(run -> run.size).sum();
    int shareKeyCount =
        Math.clamp(
            Math.ceilDiv(totalKeyCount, threadCount), MIN_SHARE_KEY_COUNT, MAX_SHARE_KEY_COUNT);
    NavigableSet<byte[]> bounds = new TreeSet<>(Arrays::compareUnsigned);
    Map<Long, byte[]> newEndKeys = new HashMap<>();
    // The first byte of a table's key is never 0xFF, so each has a next prefix.
    byte[] tablesEnd = {-1};
    RunCursor cursor = new RunCursor(runs, new byte[0], tablesEnd, false);
    while (cursor.hasEntry()) {
      byte[] start = cursor.getKey(runs);
      long prefix = Keys.getTablePrefix(start);
      byte[] end = Keys.encodeTablePrefix(prefix + 1);
      if (countKeys(runs, start, end) >= MIN_RANGE_KEY_COUNT) {
        // The table's own bounds leave room for the separators of its wide rows.
        byte[] tableStart = Keys.getMin(start, Keys.encodeTablePrefix(prefix));
        byte[] previousEnd = endKeysByPrefix.getOrDefault(prefix, tableStart);
        addBounds(runs, tableStart, previousEnd, shareKeyCount, bounds);
        addBounds(runs, previousEnd, end, shareKeyCount, bounds);
        RunCursor appended = new RunCursor(runs, previousEnd, end, true);
        newEndKeys.put(
            prefix, appended.hasEntry() ? Keys.getSuccessor(appended.getKey(runs)) : previousEnd);
      }
      cursor = new RunCursor(runs, end, tablesEnd, false);
    }
    endKeysByPrefix = newEndKeys;

    bounds.add(new byte[0]);
    bounds.add(END_KEY);
    List<byte[]> keys = List.copyOf(bounds);
    return IntStream.range(1, keys.size())
        .mapToObj(index -> new RowBatch.KeyRange(keys.get(index - 1), keys.get(index)))
        .toList();
  }

  private static void addBounds(
      SortedRun[] runs, byte[] from, byte[] to, int shareKeyCount, NavigableSet<byte[]> bounds) {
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
