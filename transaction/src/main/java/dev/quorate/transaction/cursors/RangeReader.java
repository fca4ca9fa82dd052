package dev.quorate.transaction.cursors;

import dev.quorate.storage.rows.DiskPolicy;
import dev.quorate.storage.rows.Keys;
import dev.quorate.storage.rows.RowIterator;
import dev.quorate.storage.rows.RowSnapshot;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads the stored rows of successive ranges of one table or index.
 *
 * <p>A new iterator and its seek cost as much as thirty steps. So after a run of ascending ranges,
 * as in a join in key order, one iterator is kept and steps from each range to the next.
 */
public final class RangeReader {

  private static final int MIN_ASCENDING_RANGE_COUNT = 32;
  private static final int MAX_STEP_COUNT = 32;

  private final DiskPolicy policy;

  /** Where the current run of ascending ranges began. */
  private byte[] runStart;

  private int ascendingRangeCount;
  private @Nullable RowSnapshot snapshot;
  private byte[] to;

  private @Nullable RowIterator rows;

  /** The end of {@link #rows} if that is to serve later ranges too, and otherwise null. */
  private byte @Nullable [] sharedEnd;

  /** How far to step toward a range before seeking it. It shrinks while ranges are far apart. */
  private int stepLimit = MAX_STEP_COUNT;

  private boolean hasRow;

  /** Whether {@link #rows} has made a step that {@link #next} has not reported. */
  private boolean isAhead;

  private byte @Nullable [] key;

  RangeReader(byte[] firstKey, DiskPolicy policy) {
    this.policy = policy;
    runStart = firstKey;
    to = firstKey;
  }

  boolean hasSamePrefix(byte[] otherKey) {
    int mismatch = Arrays.mismatch(runStart, otherKey);
    return mismatch < 0 || mismatch >= Keys.TABLE_PREFIX_BYTES;
  }

  /** Returns the end of the range if {@code otherKey} is of its table and before that end. */
  byte @Nullable [] findEndAfter(byte[] otherKey) {
    return hasSamePrefix(otherKey) && Arrays.compareUnsigned(otherKey, to) < 0 ? to : null;
  }

  void startRange(RowSnapshot newSnapshot, byte[] from, byte[] newTo, boolean reverse) {
    if (!reverse && newSnapshot.equals(snapshot) && Arrays.compareUnsigned(from, to) >= 0) {
      ascendingRangeCount = Math.min(ascendingRangeCount + 1, MIN_ASCENDING_RANGE_COUNT);
    } else {
      ascendingRangeCount = 0;
      runStart = from;
    }
    snapshot = newSnapshot;
    to = newTo;
    boolean isShared = ascendingRangeCount == MIN_ASCENDING_RANGE_COUNT;
    if (isShared
        && sharedEnd != null
        && Arrays.compareUnsigned(to, sharedEnd) <= 0
        && tryStepTo(from)) {
      return;
    }
    close();
    sharedEnd = isShared ? computeSharedEnd() : null;
    rows = newSnapshot.iterate(from, Objects.requireNonNullElse(sharedEnd, to), reverse, policy);
    isAhead = false;
  }

  /**
   * Returns the end of the keys that start as the whole run does. The end of the table would be
   * simpler, but the step past the last range could then cross any number of tombstones.
   */
  private byte @Nullable [] computeSharedEnd() {
    for (int index = Arrays.mismatch(runStart, to) - 1;
        index >= Keys.TABLE_PREFIX_BYTES - 1;
        index--) {
      if (to[index] != (byte) 0xff) {
        byte[] end = Arrays.copyOf(to, index + 1);
        end[index]++;
        return end;
      }
    }
    return null;
  }

  private boolean tryStepTo(byte[] from) {
    for (int stepCount = 0; stepCount <= stepLimit; stepCount++) {
      if (!peek() || Arrays.compareUnsigned(getKey(), from) >= 0) {
        stepLimit = Math.min(stepLimit * 2, MAX_STEP_COUNT);
        return true;
      }
      isAhead = false;
    }
    stepLimit = Math.max(stepLimit / 2, 2);
    return false;
  }

  private boolean peek() {
    if (!isAhead) {
      hasRow = getRows().next();
      key = null;
      isAhead = true;
    }
    return hasRow;
  }

  /** Moves to the next row of the range, or to the first on the first call. */
  boolean next() {
    if (!peek() || (sharedEnd != null && Arrays.compareUnsigned(getKey(), to) >= 0)) {
      return false;
    }
    isAhead = false;
    return true;
  }

  byte[] getKey() {
    if (key == null) {
      key = getRows().getKey();
    }
    return key;
  }

  byte[] getValue() {
    return getRows().getValue();
  }

  void endRange() {
    if (sharedEnd == null) {
      close();
    }
  }

  void close() {
    if (rows != null) {
      rows.close();
      rows = null;
    }
    sharedEnd = null;
  }

  private RowIterator getRows() {
    return Objects.requireNonNull(rows, "no range is open");
  }
}
