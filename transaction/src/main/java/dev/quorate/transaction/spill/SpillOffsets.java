package dev.quorate.transaction.spill;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * Maps the positions of a transaction's locks or changes to a list from which a spill has removed
 * most. The list starts with those that cannot spill, and continues with all after the last spill.
 * It is immutable.
 */
public final class SpillOffsets {
  public static final SpillOffsets NONE = new SpillOffsets(0, new int[0]);

  /** The position of the first element after the last spill. */
  private final int end;

  /** The positions of the elements that the spills have left, ascending. */
  private final int[] residentPositions;

  private SpillOffsets(int end, int[] residentPositions) {
    this.end = end;
    this.residentPositions = residentPositions;
  }

  public int getEnd() {
    return end;
  }

  /** Returns the position of {@code listIndex}, which must follow the resident elements. */
  public int toPosition(int listIndex) {
    return end + listIndex - residentPositions.length;
  }

  /** Returns the index of the list's first element at or after {@code position}. */
  public int toListIndex(int position) {
    if (position >= end) {
      return residentPositions.length + position - end;
    }
    int result = Arrays.binarySearch(residentPositions, position);
    return result < 0 ? -1 - result : result;
  }

  /** Returns the offsets by which the list's elements from {@code position} on are consecutive. */
  public SpillOffsets truncate(int position) {
    return position >= end
        ? this
        : new SpillOffsets(position, Arrays.copyOf(residentPositions, toListIndex(position)));
  }

  /** Removes the elements of {@code list} that have just spilled, and returns the new offsets. */
  public <T> SpillOffsets removeSpilled(List<T> list, Predicate<T> isResident) {
    List<T> kept = new ArrayList<>(list.subList(0, residentPositions.length));
    int[] positions = Arrays.copyOf(residentPositions, list.size());
    for (int index = residentPositions.length; index < list.size(); index++) {
      if (isResident.test(list.get(index))) {
        positions[kept.size()] = toPosition(index);
        kept.add(list.get(index));
      }
    }
    int newEnd = toPosition(list.size());
    list.clear();
    list.addAll(kept);
    return new SpillOffsets(newEnd, Arrays.copyOf(positions, kept.size()));
  }
}
