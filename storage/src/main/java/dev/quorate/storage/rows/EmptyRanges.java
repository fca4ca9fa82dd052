package dev.quorate.storage.rows;

import dev.quorate.storage.rows.RowBatch.KeyRange;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Remembers ranges that hold only tombstones, so that later scans seek past them. A queue deletes
 * from the head of each of its priorities, and a scan steps over every tombstone there until a
 * compaction drops it: without this, taking n jobs costs n squared steps. See
 * journal/empty-ranges.md.
 */
final class EmptyRanges {
  private static final int MAX_TABLE_COUNT = 64;
  private static final int MAX_VERSION_COUNT = 256;

  /** Bounds the time for which {@link #record} can block the writer. */
  private static final int MAX_REPLAYED_ENTRY_COUNT = 8_192;

  /**
   * After this long without a new range, a put drops the table's ranges instead of splitting one.
   */
  private static final long EXPIRY_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** No snapshot from {@code batchNumber} up to the next version has a key in {@code ranges}. */
  private record Version(long batchNumber, RangeSet ranges) {}

  /** The versions of one table or index. */
  private static final class History {
    private final ArrayDeque<Version> newestFirst = new ArrayDeque<>();

    /** Guarded by the monitor of {@link EmptyRanges}. */
    long lastRecordNanos;

    synchronized RangeSet getRanges(long batchNumber) {
      for (Version version : newestFirst) {
        if (version.batchNumber <= batchNumber) {
          return version.ranges;
        }
      }
      return RangeSet.EMPTY;
    }

    synchronized void addVersion(long batchNumber, RangeSet ranges) {
      newestFirst.addFirst(new Version(batchNumber, ranges));
      if (newestFirst.size() > MAX_VERSION_COUNT) {
        newestFirst.removeLast();
      }
    }
  }

  private final WritePipeline pipeline;
  private final Map<Long, History> historiesByTable = new ConcurrentHashMap<>();
  private long lastBatchNumber;

  EmptyRanges(WritePipeline pipeline) {
    this.pipeline = pipeline;
  }

  /** Returns ranges of the table of {@code key} that are empty as of {@code batchNumber}. */
  RangeSet getRanges(byte[] key, long batchNumber) {
    History history =
        historiesByTable.isEmpty() ? null : historiesByTable.get(Keys.getTablePrefix(key));
    return history == null ? RangeSet.EMPTY : history.getRanges(batchNumber);
  }

  /** Notes that {@code range} is empty as of {@code batchNumber}, unless that is too long ago. */
  synchronized void record(KeyRange range, long batchNumber) {
    SortedRun[] runs = pipeline.getRuns();
    // The pipeline may already hold a batch that has not reached update().
    long newestBatchNumber =
        Math.max(lastBatchNumber, runs.length == 0 ? 0 : runs[runs.length - 1].lastBatchNumber);
    RangeSet added = RangeSet.of(range);
    if (batchNumber < newestBatchNumber) {
      NavigableSet<byte[]> puts = collectLaterPuts(runs, range, batchNumber);
      if (puts == null) {
        return;
      }
      added = added.removeKeys(puts::ceiling);
    }
    History history = findOrCreateHistory(Keys.getTablePrefix(range.from()));
    history.lastRecordNanos = System.nanoTime();
    history.addVersion(newestBatchNumber, history.getRanges(newestBatchNumber).unite(added));
  }

  /** Removes the puts of {@code batch}, once the pipeline has it and before any snapshot does. */
  synchronized void update(RowBatch batch, long batchNumber) {
    lastBatchNumber = batchNumber;
    historiesByTable.forEach((table, history) -> {
      RangeSet ranges = history.getRanges(batchNumber);
      RangeSet remaining = ranges.removeKeys(batch::findFirstPut);
      if (remaining.equals(ranges)) {
        return;
      }
      if (System.nanoTime() - history.lastRecordNanos > EXPIRY_NANOS) {
        historiesByTable.remove(table);
      } else {
        history.addVersion(batchNumber, remaining);
      }
    });
  }

  /**
   * Returns the keys of {@code range} that were put after {@code batchNumber} and still exist, or
   * null if {@code runs} lack some of those batches or hold too many entries there.
   */
  private static @Nullable NavigableSet<byte[]> collectLaterPuts(
      SortedRun[] runs, KeyRange range, long batchNumber) {
    if (runs.length == 0 || runs[0].firstBatchNumber > batchNumber + 1) {
      return null;
    }
    SortedRun[] laterRuns =
        Arrays.stream(runs)
            .filter(run -> run.lastBatchNumber > batchNumber)
            .toArray(SortedRun[]::new);
    NavigableSet<byte[]> puts = new TreeSet<>(Arrays::compareUnsigned);
    RunCursor entries = new RunCursor(laterRuns, range.from(), range.to(), false);
    for (int count = 0; entries.hasEntry() && count < MAX_REPLAYED_ENTRY_COUNT; count++) {
      if (entries.getValue(laterRuns) != null) {
        puts.add(entries.getKey(laterRuns));
      }
      entries.advance(laterRuns);
    }
    return entries.hasEntry() ? null : puts;
  }

  private History findOrCreateHistory(long table) {
    if (historiesByTable.size() == MAX_TABLE_COUNT && !historiesByTable.containsKey(table)) {
      historiesByTable.entrySet().stream()
          .min(Comparator.comparingLong(entry -> entry.getValue().lastRecordNanos))
          .ifPresent(entry -> historiesByTable.remove(entry.getKey()));
    }
    return historiesByTable.computeIfAbsent(table, _ -> new History());
  }
}
