package dev.quorate.storage.rows;

import dev.quorate.storage.rows.RowBatch.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The exact, immutable union of any number of key ranges. A lookup takes logarithmic time, since
 * one statement can delete thousands of ranges.
 */
final class RangeUnion {
  static final RangeUnion EMPTY = new RangeUnion(List.of());

  /** In key order. None is empty or touches another. */
  private final List<KeyRange> ranges;

  private RangeUnion(List<KeyRange> ranges) {
    this.ranges = ranges;
  }

  static RangeUnion of(List<KeyRange> ranges) {
    return ranges.isEmpty() ? EMPTY : EMPTY.unite(ranges);
  }

  RangeUnion unite(List<KeyRange> addedRanges) {
    List<KeyRange> merged = new ArrayList<>();
    Stream.concat(ranges.stream(), addedRanges.stream())
        .filter(range -> isBelow(range.from(), range.to()))
        .sorted(Comparator.comparing(KeyRange::from, Arrays::compareUnsigned))
        .forEachOrdered(range -> {
          if (merged.isEmpty() || isBelow(merged.getLast().to(), range.from())) {
            merged.add(range);
          } else if (isBelow(merged.getLast().to(), range.to())) {
            merged.add(new KeyRange(merged.removeLast().from(), range.to()));
          }
        });
    return new RangeUnion(List.copyOf(merged));
  }

  boolean isEmpty() {
    return ranges.isEmpty();
  }

  /** Returns the fewest ranges that have the same keys, in key order. */
  List<KeyRange> getRanges() {
    return ranges;
  }

  boolean contains(byte[] key) {
    int index = findFirstEndingAbove(key);
    return index < ranges.size() && ranges.get(index).contains(key);
  }

  boolean overlaps(byte[] from, byte[] to) {
    int index = findFirstEndingAbove(from);
    return index < ranges.size() && ranges.get(index).overlaps(from, to);
  }

  private int findFirstEndingAbove(byte[] key) {
    int low = 0;
    int high = ranges.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (isBelow(key, ranges.get(middle).to())) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private static boolean isBelow(byte[] key, byte[] other) {
    return Arrays.compareUnsigned(key, other) < 0;
  }
}
