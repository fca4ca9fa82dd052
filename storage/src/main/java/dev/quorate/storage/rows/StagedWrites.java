package dev.quorate.storage.rows;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Changes that are sorted before their commit, and that no reader sees until a {@link RowBatch}
 * includes them. The store then adopts their runs without copying them. One thread uses an
 * instance. See journal/large-commits.md.
 */
public final class StagedWrites {
  /** Bounds one merge, and the writes that a truncation sorts again. */
  private static final long DEFAULT_SEGMENT_BYTES = 32 << 20;

  private static final int RESORT_BATCH_SIZE = 1 << 18;

  /** Consecutive batches, merged into one run with pages of its own. */
  static final class Segment {
    /** The highest key that each batch put in each table or index. */
    final List<byte[]> lastPuts = new ArrayList<>();

    final Map<Long, Integer> wideRowBytesByPrefix = new HashMap<>();

    /** The {@link RowCache#getTableSlot} of every key. */
    final BitSet tableSlots = new BitSet();

    SortedRun run = SortedRun.create(List.of(), new EntryPages(), 0);
    long sizeBytes;
    int writeCount;

    /**
     * Passes the first {@code count} writes in their original order, {@code batchSize} at a time.
     */
    void forEachBatch(int count, int batchSize, Consumer<RowBatch> action) {
      EntryPages pages = run.pages;
      RowBatch batch = new RowBatch();
      long address = 0;
      for (int index = 0; index < count; index++) {
        address = index == 0 ? 0 : pages.getNextAddress(address);
        if (pages.isDeletion(address)) {
          batch.delete(pages.getKey(address));
        } else {
          batch.put(pages.getKey(address), pages.getValue(address));
        }
        if (batch.writes.size() == batchSize || index + 1 == count) {
          action.accept(batch);
          batch = new RowBatch();
        }
      }
    }
  }

  /** Oldest first. */
  private final List<Segment> segments = new ArrayList<>();

  private final long segmentBytes;
  private int writeCount;

  /** The writes at the end of the last segment that were truncated, and are still in its run. */
  private int truncatedCount;

  public StagedWrites() {
    this(DEFAULT_SEGMENT_BYTES);
  }

  StagedWrites(long segmentBytes) {
    this.segmentBytes = segmentBytes;
  }

  /** Adds the puts and deletions of {@code batch}, which must have no range deletion. */
  public void add(RowBatch batch) {
    if (batch.hasRangeDeletion()) {
      throw new IllegalArgumentException("a range deletion cannot be staged");
    }
    removeTruncatedWrites();
    if (segments.isEmpty() || segments.getLast().sizeBytes >= segmentBytes) {
      segments.add(new Segment());
    }
    Segment segment = segments.getLast();
    segment.sizeBytes += batch.getRunBytes();
    segment.writeCount += batch.writes.size();
    writeCount += batch.writes.size();
    // The pages hold every write in its original order, from which a truncation rebuilds the run.
    EntryPages pages = segment.run.pages;
    for (RowBatch.Write write : batch.writes) {
      write.appendTo(pages);
      segment.tableSlots.set(RowCache.getTableSlot(write.high));
    }
    batch.sort();
    segment.run = segment.run.merge(SortedRun.createIndex(batch.writes, pages, 0));
    batch.forEachLastPutOfTable(segment.lastPuts::add);
    batch.forEachWideTable(
        (prefix, sizeBytes) -> segment.wideRowBytesByPrefix.merge(prefix, sizeBytes, Math::max));
  }

  /**
   * Drops all but the first {@code keptCount} writes that were added. The last segment is sorted
   * again only when it is next used, so that a series of rollbacks costs one sort.
   */
  public void truncate(int keptCount) {
    truncatedCount = Math.max(truncatedCount, writeCount - keptCount);
    while (truncatedCount > 0 && truncatedCount >= segments.getLast().writeCount) {
      int removedCount = segments.removeLast().writeCount;
      writeCount -= removedCount;
      truncatedCount -= removedCount;
    }
  }

  /** Returns the segments, oldest first, without the truncated writes. */
  List<Segment> finishSegments() {
    removeTruncatedWrites();
    return segments;
  }

  private void removeTruncatedWrites() {
    if (truncatedCount > 0) {
      Segment segment = segments.removeLast();
      int keptCount = segment.writeCount - truncatedCount;
      writeCount -= segment.writeCount;
      truncatedCount = 0;
      segment.forEachBatch(keptCount, RESORT_BATCH_SIZE, this::add);
    }
  }
}
