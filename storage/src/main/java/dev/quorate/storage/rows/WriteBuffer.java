package dev.quorate.storage.rows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive batches that RocksDB does not hold yet, as a stack of immutable sorted runs. A reader
 * needs no lock or version check: its snapshot is the stack as it was. Not thread-safe.
 */
final class WriteBuffer {
  static final SortedRun[] NO_RUNS = {};

  /** Each run has at least this many times the keys of the next. See journal/write-buffer.md. */
  private static final int SIZE_RATIO = 8;

  private static final int MIN_PRUNE_THRESHOLD = 16;

  /**
   * The buffer's state after one batch, which RocksDB must pass through: for a range deletion, for
   * a snapshot that is still open when the buffer is drained, or because it is the last.
   */
  record Boundary(
      SortedRun[] runs,
      long batchNumber,
      long endAddress,
      RangeUnion deletedRanges,
      @Nullable RowSnapshot snapshot) {
    boolean isObsolete() {
      return snapshot != null && snapshot.isFreed();
    }

    /**
     * Returns the keys that were written after {@code previous}, as one run for each set of pages,
     * oldest first.
     */
    List<SortedRun> collectChanges(@Nullable Boundary previous) {
      List<SortedRun> changes = new ArrayList<>();
      for (int index = runs.length - 1; index >= 0; index--) {
        if (previous != null && runs[index].lastBatchNumber <= previous.batchNumber) {
          break;
        }
        SortedRun run =
            previous == null ? runs[index] : runs[index].filterFrom(previous.endAddress);
        boolean isMergeable = !changes.isEmpty() && changes.getLast().pages == run.pages;
        changes.add(isMergeable ? run.merge(changes.removeLast()) : run);
      }
      return changes.reversed();
    }
  }

  private final EntryPages pages = new EntryPages();
  private final List<Boundary> boundaries = new ArrayList<>();
  private int pruneThreshold = MIN_PRUNE_THRESHOLD;

  /** Oldest first. The array is replaced, never modified. */
  private SortedRun[] runs = NO_RUNS;

  private long lastBatchNumber;
  private long sizeBytes;
  private long bulkBytes;
  private long loadedBytes;
  private boolean isStaged;

  /** Changes that precede the runs. No reader sees the buffer before they are in RocksDB. */
  @Nullable SortedFiles sortedFiles;

  /**
   * Returns a sealed buffer of one sorted batch with staged writes. Addresses in different pages
   * have no order, so it has a single boundary.
   */
  static WriteBuffer createSealed(RowBatch batch, long batchNumber) {
    WriteBuffer buffer = new WriteBuffer();
    List<SortedRun> runs = new ArrayList<>();
    for (StagedWrites.Segment segment : batch.stagedSegments) {
      runs.add(segment.run.withBatchNumber(batchNumber));
      buffer.sizeBytes += segment.sizeBytes;
    }
    runs.add(SortedRun.create(batch.writes, buffer.pages, batchNumber));
    buffer.sizeBytes += batch.getRunBytes();
    buffer.runs = runs.toArray(NO_RUNS);
    buffer.bulkBytes = buffer.sizeBytes;
    buffer.isStaged = true;
    buffer.sortedFiles = batch.sortedFiles;
    buffer.lastBatchNumber = batchNumber;
    buffer.addBoundary(RangeUnion.of(batch.deletedRanges), null);
    return buffer;
  }

  /** Adds a sorted batch that has no staged writes. */
  void add(RowBatch batch, long batchNumber) {
    SortedRun run = SortedRun.create(batch.writes, pages, batchNumber);
    int keptCount = runs.length;
    while (keptCount > 0 && runs[keptCount - 1].size / SIZE_RATIO <= run.size) {
      run = runs[--keptCount].merge(run);
    }
    runs = Arrays.copyOf(runs, keptCount + 1);
    runs[keptCount] = run;
    lastBatchNumber = batchNumber;
    sizeBytes += batch.getRunBytes();
    bulkBytes += batch.isBulk() ? batch.getRunBytes() : 0;
    loadedBytes += batch.uncachedTableSlots != null ? batch.getRunBytes() : 0;
    if (batch.hasRangeDeletion()) {
      // A boundary keeps its runs alive after they have been merged.
      sizeBytes += (long) run.size * SortedRun.ELEMENT_BYTES;
      addBoundary(RangeUnion.of(batch.deletedRanges), null);
    }
  }

  /** Returns whether it is from {@link #createSealed}. */
  boolean isStaged() {
    return isStaged;
  }

  SortedRun[] getRuns() {
    return runs;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the part of its size that is from {@link RowBatch#isBulk bulk} batches. */
  long getBulkBytes() {
    return bulkBytes;
  }

  /** Returns whether most of it fills new storage, which {@link RowBatch#putUncached} does. */
  boolean isMostlyLoaded() {
    return 2 * loadedBytes > sizeBytes;
  }

  /** Returns whether RocksDB must pass through a state inside it, or at its end. */
  boolean needsBoundary() {
    return sortedFiles != null
        || boundaries.stream()
            .anyMatch(boundary ->
                !boundary.deletedRanges().isEmpty()
                    || (boundary.snapshot() != null && !boundary.isObsolete()));
  }

  /** Returns the boundaries in the order of their batches. */
  List<Boundary> getBoundaries() {
    return boundaries;
  }

  void addSnapshot(RowSnapshot snapshot) {
    if (boundaries.size() >= pruneThreshold) {
      boundaries.removeIf(Boundary::isObsolete);
      pruneThreshold = MIN_PRUNE_THRESHOLD + 2 * boundaries.size();
    }
    addBoundary(RangeUnion.EMPTY, snapshot);
  }

  /** Adds the last boundary. Nothing may be added afterwards. */
  void seal() {
    addBoundary(RangeUnion.EMPTY, null);
  }

  private void addBoundary(RangeUnion deletedRanges, @Nullable RowSnapshot snapshot) {
    boundaries.add(
        new Boundary(runs, lastBatchNumber, pages.getEndAddress(), deletedRanges, snapshot));
  }
}
