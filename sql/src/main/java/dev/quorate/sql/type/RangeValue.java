package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A range or a multirange: a set of values as ascending spans that neither overlap nor touch. A
 * range has at most one. Each operation takes the {@code subtype} that orders the bounds.
 */
public record RangeValue(List<Span> spans) {
  public static final RangeValue EMPTY = new RangeValue(List.of());

  /**
   * A point between values, so that bounds of either kind compare directly.
   *
   * @param value null for the end of the whole order
   * @param isAfter whether it follows {@code value}, as an exclusive lower or an inclusive upper
   *     bound does
   */
  public record Bound(@Nullable Object value, boolean isAfter) {
    public static final Bound MINIMUM = new Bound(null, false);
    public static final Bound MAXIMUM = new Bound(null, true);

    public int compareTo(Bound other, DataType subtype) {
      if (value == null || other.value == null) {
        return getInfinitySign() - other.getInfinitySign();
      }
      int order = subtype.compare(value, other.value);
      return order != 0 ? order : Boolean.compare(isAfter, other.isAfter);
    }

    private int getInfinitySign() {
      return value != null ? 0 : isAfter ? 1 : -1;
    }
  }

  /** The values between two bounds, of which {@code lower} is the lesser. */
  public record Span(Bound lower, Bound upper) {
    public boolean includesLower() {
      return lower.value() != null && !lower.isAfter();
    }

    public boolean includesUpper() {
      return upper.value() != null && upper.isAfter();
    }
  }

  /** Returns the canonical range between two values, of which a null one is infinite. */
  public static RangeValue create(
      RangeFamily family,
      @Nullable Object lower,
      boolean includesLower,
      @Nullable Object upper,
      boolean includesUpper) {
    DataType subtype = family.subtype();
    if (lower != null && upper != null && subtype.compare(lower, upper) > 0) {
      throw new SqlException(
          SqlState.DATA_EXCEPTION,
          "range lower bound must be less than or equal to range upper bound");
    }
    Bound start = lower == null ? Bound.MINIMUM : new Bound(lower, !includesLower);
    Bound end = upper == null ? Bound.MAXIMUM : new Bound(upper, includesUpper);
    if (start.compareTo(end, subtype) >= 0) {
      return EMPTY;
    }
    Span span =
        family.isDiscrete()
            ? new Span(canonicalize(start, subtype), canonicalize(end, subtype))
            : new Span(start, end);
    return span.lower().compareTo(span.upper(), subtype) < 0
        ? new RangeValue(List.of(span))
        : EMPTY;
  }

  /** Returns the union of {@code spans}, which may be in any order. */
  public static RangeValue unite(DataType subtype, List<Span> spans) {
    List<Span> sorted = new ArrayList<>(spans);
    sorted.sort((left, right) -> compareSpans(left, right, subtype));
    List<Span> merged = new ArrayList<>();
    for (Span span : sorted) {
      if (merged.isEmpty() || merged.getLast().upper().compareTo(span.lower(), subtype) < 0) {
        merged.add(span);
      } else if (merged.getLast().upper().compareTo(span.upper(), subtype) < 0) {
        merged.add(new Span(merged.removeLast().lower(), span.upper()));
      }
    }
    return new RangeValue(List.copyOf(merged));
  }

  /** In a discrete type, the point after a value is the point before the next one. */
  private static Bound canonicalize(Bound bound, DataType subtype) {
    if (!bound.isAfter()
        || !(bound.value() instanceof Long value)
        || (subtype.is(Types.DATE) && !DateTimes.isFinite(value))) {
      return bound;
    }
    if (subtype.isInteger()
        && value == (subtype.is(Types.INT4) ? Integer.MAX_VALUE : Long.MAX_VALUE)) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE, subtype.getDisplayName() + " out of range");
    }
    return new Bound(subtype.isInteger() ? value + 1 : DateTimes.checkDate(value + 1), false);
  }

  public boolean isEmpty() {
    return spans.isEmpty();
  }

  /** Returns the least span that contains this value, which must not be empty. */
  public Span getHull() {
    return new Span(spans.getFirst().lower(), spans.getLast().upper());
  }

  public RangeValue intersect(RangeValue other, DataType subtype) {
    List<Span> common = new ArrayList<>();
    for (int index = 0, otherIndex = 0; index < spans.size() && otherIndex < other.spans.size(); ) {
      Span left = spans.get(index);
      Span right = other.spans.get(otherIndex);
      boolean endsFirst = left.upper().compareTo(right.upper(), subtype) <= 0;
      Span span =
          new Span(
              left.lower().compareTo(right.lower(), subtype) >= 0 ? left.lower() : right.lower(),
              endsFirst ? left.upper() : right.upper());
      if (span.lower().compareTo(span.upper(), subtype) < 0) {
        common.add(span);
      }
      if (endsFirst) {
        index++;
      } else {
        otherIndex++;
      }
    }
    return new RangeValue(List.copyOf(common));
  }

  public RangeValue subtract(RangeValue other, DataType subtype) {
    List<Span> gaps = new ArrayList<>();
    Bound start = Bound.MINIMUM;
    for (Span span : other.spans) {
      gaps.add(new Span(start, span.lower()));
      start = span.upper();
    }
    gaps.add(new Span(start, Bound.MAXIMUM));
    // The intersection drops the empty gaps at the ends.
    return intersect(new RangeValue(gaps), subtype);
  }

  /** Returns whether all of this value precedes all of {@code other}, and neither is empty. */
  public boolean precedes(RangeValue other, DataType subtype) {
    return !isEmpty()
        && !other.isEmpty()
        && getHull().upper().compareTo(other.getHull().lower(), subtype) <= 0;
  }

  int compareTo(RangeValue other, DataType subtype) {
    return Arrays.compare(
        spans.toArray(Span[]::new),
        other.spans.toArray(Span[]::new),
        (left, right) -> compareSpans(left, right, subtype));
  }

  /** Returns the value of each bound, with null for an infinite one. */
  Object[] listBoundValues() {
    return spans.stream()
        .flatMap(span -> Stream.of(span.lower(), span.upper()))
        .map(Bound::value)
        .toArray();
  }

  private static int compareSpans(Span left, Span right, DataType subtype) {
    int order = left.lower().compareTo(right.lower(), subtype);
    return order != 0 ? order : left.upper().compareTo(right.upper(), subtype);
  }
}
