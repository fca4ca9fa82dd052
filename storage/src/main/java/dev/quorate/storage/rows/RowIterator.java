package dev.quorate.storage.rows;

import dev.quorate.storage.rows.RowBatch.KeyRange;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A scan of one key range, which merges the write buffer's entries with RocksDB's rows. Between
 * calls it refers to no write buffer, so a suspended scan does not keep a drained one on the heap.
 *
 * <p>It reads the segments between known {@link EmptyRanges} in turn, and reports new such ranges.
 */
public final class RowIterator implements AutoCloseable {
  /** The time to step over a few hundred tombstones. */
  private static final long SLOW_SEEK_NANOS = 100_000;

  private static final long ALWAYS_CHECKED_NANOS = 2_000_000;

  private static final int MIN_REPORTED_DELETION_COUNT = 128;

  /** A step that opens this many segments reports its range, which merges those that it passed. */
  private static final int MIN_REPORTED_SEGMENT_COUNT = 2;

  /** Later steps report nothing, so a long scan does not read the clock for each row. */
  private static final int MAX_TIMED_STEP_COUNT = 128;

  private enum Position {
    BEFORE_FIRST,
    BUFFERED,
    STORED,
    AFTER_LAST,
    FAILED,
    CLOSED
  }

  private final RowSnapshot snapshot;
  private final byte[] from;
  private final byte[] to;
  private final boolean reverse;
  private final DiskPolicy policy;
  private final boolean fillCache;
  private final RangeSet emptyRanges;

  /** The permits of {@link WideRows} that a step needs. */
  private final int width;

  /** The part of the range that {@link #buffered} and {@link #stored} were opened for. */
  private KeyRange segment;

  private int timedStepCount;

  // What the current step has passed.
  private int openedSegmentCount;
  private int bufferedDeletionCount;

  /** That of the layers which {@link #buffered} and {@link #stored} read. It holds a reference. */
  private StoredSnapshot base;

  private RunCursor buffered;
  private StoredCursor stored;
  private Position position = Position.BEFORE_FIRST;

  /** The key that {@link #stored} is on, or null at its end or if the key has not been copied. */
  private byte @Nullable [] storedKey;

  private boolean storedKeyConsumed = true;
  private byte @Nullable [] bufferedKey;
  private byte @Nullable [] bufferedValue;

  RowIterator(
      RowSnapshot snapshot,
      byte[] from,
      byte[] to,
      boolean reverse,
      DiskPolicy policy,
      boolean fillCache) {
    this.snapshot = snapshot;
    this.from = from;
    this.to = to;
    this.reverse = reverse;
    this.policy = policy;
    this.fillCache = fillCache;
    width = snapshot.getWideRows().getWidth(from);
    emptyRanges = snapshot.getEmptyRanges(from);
    segment = emptyRanges.findFirstUncovered(from, to, reverse);
    openCursors(snapshot.acquireLayers(), segment.from(), segment.to());
    snapshot.retain();
  }

  /** Reads only {@code cached}, which has all rows of the range in the scan's order. */
  RowIterator(
      RowSnapshot snapshot,
      byte[] from,
      byte[] to,
      StoredCursor cached,
      boolean reverse,
      DiskPolicy policy) {
    this.snapshot = snapshot;
    this.from = from;
    this.to = to;
    this.reverse = reverse;
    this.policy = policy;
    fillCache = true;
    width = 0;
    emptyRanges = RangeSet.EMPTY;
    segment = new KeyRange(from, to);
    timedStepCount = MAX_TIMED_STEP_COUNT;
    base = snapshot.acquireLayers().base();
    buffered = new RunCursor(WriteBuffer.NO_RUNS, from, to, reverse);
    stored = cached;
    snapshot.retain();
  }

  /** Moves to the next row, or to the first on the first call; returns false at the end. */
  public boolean next() {
    return width == 0 ? moveToNextRow() : moveToNextWideRow();
  }

  private boolean moveToNextWideRow() {
    WideRows wideRows = snapshot.getWideRows();
    wideRows.acquirePermits(width, policy);
    try {
      boolean hasRow = moveToNextRow();
      if (hasRow) {
        int sizeBytes =
            isOnStoredRow()
                ? stored.getValueLength()
                : Objects.requireNonNull(bufferedValue).length;
        wideRows.reserveRow(from, sizeBytes, policy);
      }
      return hasRow;
    } catch (RuntimeException e) {
      // The block of a refused row must be freed before the next reader gets the permits.
      position = Position.FAILED;
      stored.close();
      throw e;
    } finally {
      wideRows.releasePermits(width);
    }
  }

  private boolean moveToNextRow() {
    return switch (position) {
      case BEFORE_FIRST ->
          timedStepCount < MAX_TIMED_STEP_COUNT ? findRowAndReport(null) : findRow();
      case BUFFERED, STORED -> {
        byte[] copiedKey = position == Position.STORED ? storedKey : bufferedKey;
        yield (copiedKey != null && timedStepCount < MAX_TIMED_STEP_COUNT)
            ? findRowAndReport(copiedKey)
            : findRow();
      }
      case AFTER_LAST, CLOSED -> false;
      case FAILED -> throw new IllegalStateException("an earlier step of the iterator failed");
    };
  }

  /** Moves to the next row, if any, and records the range that it crossed if that was costly. */
  private boolean findRowAndReport(byte @Nullable [] previousKey) {
    timedStepCount++;
    openedSegmentCount = 0;
    bufferedDeletionCount = 0;
    long startNanos = System.nanoTime();
    boolean found = findRow();
    boolean isCostly =
        openedSegmentCount >= MIN_REPORTED_SEGMENT_COUNT
            || bufferedDeletionCount >= MIN_REPORTED_DELETION_COUNT;
    if (isCostly || isWorthChecking(System.nanoTime() - startNanos)) {
      byte[] key = found ? getKey() : null;
      KeyRange crossed =
          reverse ? getRangeBetween(key, previousKey) : getRangeBetween(previousKey, key);
      // A step is also slow if it reads the disk or loses its core.
      if (isCostly
          || emptyRanges.overlaps(crossed)
          || snapshot.startsWithTombstones(base, crossed)) {
        snapshot.recordEmptyRange(crossed);
      }
    }
    return found;
  }

  /** Samples slow steps in proportion to their time, so that checking costs about 1% of it. */
  private static boolean isWorthChecking(long stepNanos) {
    return stepNanos >= SLOW_SEEK_NANOS
        && stepNanos >= ThreadLocalRandom.current().nextLong(ALWAYS_CHECKED_NANOS);
  }

  /** Returns the range strictly between two keys, where null stands for that end of the scan. */
  private KeyRange getRangeBetween(byte @Nullable [] lowerKey, byte @Nullable [] upperKey) {
    return new KeyRange(
        lowerKey == null ? from : Keys.getSuccessor(lowerKey), upperKey == null ? to : upperKey);
  }

  private boolean findRow() {
    while (!findRowInSegment()) {
      byte[] restFrom = reverse ? from : segment.to();
      byte[] restTo = reverse ? segment.from() : to;
      if (Arrays.compareUnsigned(restFrom, restTo) >= 0) {
        return false;
      }
      position = Position.FAILED;
      segment = emptyRanges.findFirstUncovered(restFrom, restTo, reverse);
      reopenCursors(segment.from(), segment.to());
      openedSegmentCount++;
      position = Position.BEFORE_FIRST;
    }
    return true;
  }

  private boolean findRowInSegment() {
    SortedRun[] runs = buffered.hasEntry() ? followLayers() : WriteBuffer.NO_RUNS;
    // Stays so if the read throws.
    position = Position.FAILED;
    while (true) {
      if (storedKeyConsumed && !buffered.hasEntry()) {
        // With nothing to compare it to, the key is copied only if it is asked for.
        storedKey = null;
        position = stored.next() ? Position.STORED : Position.AFTER_LAST;
        return position == Position.STORED;
      }
      if (storedKeyConsumed) {
        storedKey = stored.next() ? stored.getKey() : null;
      }
      int order =
          !buffered.hasEntry() ? 1 : storedKey == null ? -1 : buffered.compareTo(runs, storedKey);
      storedKeyConsumed = order >= 0;
      if (order > 0) {
        position = storedKey == null ? Position.AFTER_LAST : Position.STORED;
        return storedKey != null;
      }
      bufferedValue = buffered.getValue(runs);
      bufferedKey = bufferedValue == null ? null : buffered.getKey(runs);
      buffered.advance(runs);
      if (bufferedValue != null) {
        position = Position.BUFFERED;
        return true;
      }
      bufferedDeletionCount++;
    }
  }

  /**
   * Returns the snapshot's runs. If a drain has replaced them, seeks past the current row again.
   */
  private SortedRun[] followLayers() {
    RowSnapshot.Layers layers = snapshot.getLayers();
    if (layers.base() == base) {
      return layers.runs();
    }
    byte[] key = position == Position.BEFORE_FIRST ? null : getKey();
    return reopenCursors(
        key == null || reverse ? segment.from() : Keys.getSuccessor(key),
        key != null && reverse ? key : segment.to());
  }

  /** Returns the runs that the new cursors read. */
  private SortedRun[] reopenCursors(byte[] start, byte[] end) {
    RowSnapshot.Layers layers = snapshot.acquireLayers();
    stored.close();
    base.close();
    openCursors(layers, start, end);
    return layers.runs();
  }

  private void openCursors(RowSnapshot.Layers layers, byte[] start, byte[] end) {
    base = layers.base();
    buffered = new RunCursor(layers.runs(), start, end, reverse);
    stored =
        snapshot.createStoredCursor(base, new KeyRange(start, end), reverse, policy, fillCache);
    storedKeyConsumed = true;
  }

  public byte[] getKey() {
    if (!isOnStoredRow()) {
      return Objects.requireNonNull(bufferedKey);
    }
    if (storedKey == null) {
      storedKey = stored.getKey();
    }
    return storedKey;
  }

  public byte[] getValue() {
    byte[] value = isOnStoredRow() ? stored.getValue() : Objects.requireNonNull(bufferedValue);
    if (width == 0) {
      snapshot.getWideRows().reserveRow(from, value.length, policy);
    }
    return value;
  }

  private boolean isOnStoredRow() {
    if (position != Position.STORED && position != Position.BUFFERED) {
      throw new IllegalStateException("the iterator is not on a row");
    }
    return position == Position.STORED;
  }

  @Override
  public void close() {
    if (position != Position.CLOSED) {
      position = Position.CLOSED;
      stored.close();
      base.close();
      snapshot.close();
    }
  }
}
