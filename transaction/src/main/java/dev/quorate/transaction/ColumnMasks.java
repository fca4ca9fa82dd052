package dev.quorate.transaction;

import java.util.BitSet;

/** Sets of columns as bit masks. A read and a write conflict if their masks intersect. */
public final class ColumnMasks {
  /** A read that depends only on whether the key exists. */
  public static final long NONE = 0;

  /** Every column; also the mask of an insertion or a deletion. */
  public static final long ALL = -1;

  /** Part of every read, and of the writes that create or delete a key. */
  public static final long EXISTENCE = Long.MIN_VALUE;

  private static final int LAST_COLUMN_BIT = 62;

  private ColumnMasks() {}

  /** Returns the mask of the zero-based {@code position}. Positions from 62 up share one bit. */
  public static long of(int position) {
    return 1L << Math.min(position, LAST_COLUMN_BIT);
  }

  public static long of(BitSet positions) {
    return positions.stream()
        .mapToLong(ColumnMasks::of)
        .reduce(NONE, (left, right) -> left | right);
  }
}
