package dev.quorate.transaction.spill;

import java.util.Arrays;

/**
 * Tells which spilled locks, or which spilled changes, a rollback has undone. Positions are used
 * again after a rollback, so an address also has the number of its spill. One thread changes it,
 * and any thread reads.
 */
final class SpillIndex {
  /** Stands for no address. */
  static final long NONE = -1;

  /** For each complete spill, the first position that is undone or was not in it. It ascends. */
  private volatile int[] validEnds = {};

  static int getPosition(long address) {
    return (int) address;
  }

  /** Returns the address of {@code position} in the running spill. It is not valid yet. */
  long createAddress(int position) {
    return (long) validEnds.length << Integer.SIZE | position;
  }

  void finishSpill(int endPosition) {
    int[] ends = Arrays.copyOf(validEnds, validEnds.length + 1);
    ends[ends.length - 1] = endPosition;
    validEnds = ends;
  }

  void truncate(int keptCount) {
    int[] ends = validEnds;
    if (ends.length > 0 && ends[ends.length - 1] > keptCount) {
      validEnds = Arrays.stream(ends).map(end -> Math.min(end, keptCount)).toArray();
    }
  }

  boolean isValid(long address) {
    int[] ends = validEnds;
    int spillNumber = (int) (address >>> Integer.SIZE);
    return spillNumber < ends.length && getPosition(address) < ends[spillNumber];
  }
}
