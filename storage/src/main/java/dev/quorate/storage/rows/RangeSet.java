package dev.quorate.storage.rows;

import dev.quorate.storage.rows.RowBatch.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of a few disjoint key ranges. It is lossy: a result may lack ranges of the exact
 * one, but never has a key that the exact one lacks. Equality is identity.
 */
final class RangeSet {
  static final RangeSet EMPTY = new RangeSet(List.of());

  /** A scan pays one seek for each range that it passes. */
  private static final int MAX_RANGE_COUNT = 16;

  /** After this many keys, {@link #removeKeys} drops each range that has another. */
  private static final int MAX_SPLIT_COUNT = 256;

  private static final Comparator<KeyRange> BY_START =
      Comparator.comparing(KeyRange::from, Arrays::compareUnsigned);

  /** Bounds with a long common prefix, such as two successive inserts, enclose few keys. */
  private static final Comparator<KeyRange> WIDEST_FIRST =
      Comparator.comparingInt(range -> Arrays.mismatch(range.from(), range.to()));

  /** In key order. */
  private final List<KeyRange> ranges;

  private RangeSet(List<KeyRange> ranges) {
    this.ranges = ranges;
  }

  static RangeSet of(KeyRange range) {
    return keepWidest(List.of(range));
  }

  boolean overlaps(KeyRange other) {
    return ranges.stream().anyMatch(range -> range.overlaps(other.from(), other.to()));
  }

  RangeSet unite(RangeSet other) {
    return keepWidest(RangeUnion.of(ranges).unite(other.ranges).getRanges());
  }

  /**
   * Returns this set without some keys, or this same object if it has none of them.
   *
   * @param findCeiling returns the lowest key to remove at or above its argument, or null
   */
  RangeSet removeKeys(Function<byte[], byte @Nullable []> findCeiling) {
    List<KeyRange> pieces = new ArrayList<>();
    int splitCount = 0;
    byte[] key = ranges.isEmpty() ? null : findCeiling.apply(ranges.getFirst().from());
    for (KeyRange range : ranges) {
      byte[] from = range.from();
      key = key != null && isBelow(key, from) ? findCeiling.apply(from) : key;
      for (;
          key != null && isBelow(key, range.to()) && splitCount < MAX_SPLIT_COUNT;
          splitCount++) {
        pieces.add(new KeyRange(from, key));
        from = Keys.getSuccessor(key);
        key = findCeiling.apply(from);
      }
      if (key == null || !isBelow(key, range.to())) {
        pieces.add(new KeyRange(from, range.to()));
      }
    }
    return splitCount == 0 ? this : keepWidest(pieces);
  }

  /**
   * Returns the first part of [{@code from}, {@code to}), in the direction of a scan, that is
   * outside this set. If there is none, the result is an empty range at the scan's end.
   */
  KeyRange findFirstUncovered(byte[] from, byte[] to, boolean reverse) {
    byte[] start = from;
    byte[] end = to;
    for (int index = 0; index < ranges.size(); index++) {
      KeyRange range = ranges.get(reverse ? ranges.size() - 1 - index : index);
      if (range.overlaps(start, end)) {
        boolean coversFirstKey =
            reverse ? !isBelow(range.to(), end) : !isBelow(start, range.from());
        if (coversFirstKey == reverse) {
          end = range.from();
        } else {
          start = range.to();
        }
      }
    }
    return new KeyRange(start, end);
  }

  private static RangeSet keepWidest(List<KeyRange> ranges) {
    return new RangeSet(
        ranges.stream()
            .filter(range -> isBelow(range.from(), range.to()))
            .sorted(WIDEST_FIRST)
            .limit(MAX_RANGE_COUNT)
            .sorted(BY_START)
            .toList());
  }

  private static boolean isBelow(byte[] key, byte[] other) {
    return Arrays.compareUnsigned(key, other) < 0;
  }
}
