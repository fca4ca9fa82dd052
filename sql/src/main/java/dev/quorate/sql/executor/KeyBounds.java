package dev.quorate.sql.executor;

import dev.quorate.sql.codec.KeyCodec;
import dev.quorate.sql.codec.KeyColumn;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.type.ArrayValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The keys of an index that a scan reads: conditions on its leading columns, and then a range of
 * the next one. The expressions do not read the table, and are evaluated when the scan opens.
 *
 * @param prefix the value of each leading column; null stands for IS NULL
 * @param listColumn the column whose value is an array of alternatives, or -1
 * @param isUnique whether each prefix is a whole key
 * @param rowLimits further limits of each span
 */
public record KeyBounds(
    KeyCodec codec,
    @Nullable Scalar[] prefix,
    int listColumn,
    boolean isUnique,
    @Nullable Range range,
    List<RowLimit> rowLimits) {
  /** The non-null values of {@code column} between two optional limits. */
  public record Range(KeyColumn column, @Nullable Limit lower, @Nullable Limit upper) {}

  /** One end of a range. */
  public record Limit(Scalar value, boolean isInclusive) {}

  /**
   * A limit of consecutive columns in key order, as of {@code (a, b) > (1, 2)}.
   *
   * @param firstColumn the column of the first value; the prefix fixes all earlier ones
   */
  public record RowLimit(
      int firstColumn, List<Scalar> values, boolean isStart, boolean isInclusive) {
    public RowLimit mapValues(UnaryOperator<Scalar> mapper) {
      return new RowLimit(firstColumn, Scalars.mapAll(values, mapper), isStart, isInclusive);
    }
  }

  /** The keys [{@code from}, {@code to}). If {@code isPoint}, only {@code from} can exist. */
  public record Span(byte[] from, byte[] to, boolean isPoint) {}

  /** Returns the union of {@code alternatives} as disjoint spans in key order. */
  public static List<Span> computeSpans(
      List<KeyBounds> alternatives, Object[] frame, QueryContext context) {
    List<Span> spans = new ArrayList<>(1);
    for (KeyBounds bounds : alternatives) {
      bounds.addSpans(spans, frame, context);
    }
    if (spans.size() <= 1) {
      return spans;
    }
    spans.sort(Comparator.comparing(Span::from, Arrays::compareUnsigned));
    List<Span> merged = new ArrayList<>(spans.size());
    for (Span span : spans) {
      if (merged.isEmpty() || Arrays.compareUnsigned(span.from, merged.getLast().to) >= 0) {
        merged.add(span);
      } else if (Arrays.compareUnsigned(span.to, merged.getLast().to) > 0) {
        merged.add(new Span(merged.removeLast().from, span.to, false));
      }
    }
    return merged;
  }

  /** Returns the key of a unique prefix that has no list, or null if a value is null. */
  byte @Nullable [] computeKey(Object[] frame, QueryContext context) {
    Object[] values = new Object[prefix.length];
    return evaluatePrefix(values, frame, context) ? codec.encode(values) : null;
  }

  private boolean evaluatePrefix(Object[] values, Object[] frame, QueryContext context) {
    for (int i = 0; i < prefix.length; i++) {
      Scalar value = prefix[i];
      if (value != null && (values[i] = value.evaluate(frame, context)) == null) {
        return false;
      }
    }
    return true;
  }

  private void addSpans(List<Span> spans, Object[] frame, QueryContext context) {
    Object[] values = new Object[prefix.length + 1];
    if (!evaluatePrefix(values, frame, context)) {
      return;
    }
    if (listColumn < 0) {
      addSpan(spans, values, frame, context);
      return;
    }
    Object[] elements = ((ArrayValue) values[listColumn]).elements();
    context.chargeWork(elements.length);
    for (Object element : elements) {
      if (element != null) {
        values[listColumn] = element;
        addSpan(spans, values, frame, context);
      }
    }
  }

  private void addSpan(List<Span> spans, Object[] values, Object[] frame, QueryContext context) {
    byte[] from = codec.encode(values, prefix.length);
    byte[] to = KeyCodec.getSuccessor(from);
    if (range != null) {
      if (range.column.isNullsFirst()) {
        from = codec.encodeNullBoundary(values, prefix.length);
      } else {
        to = codec.encodeNullBoundary(values, prefix.length);
      }
      Limit first = range.column.isDescending() ? range.upper : range.lower;
      Limit last = range.column.isDescending() ? range.lower : range.upper;
      if (first != null) {
        from = encodeLimit(first, !first.isInclusive, values, frame, context);
      }
      if (last != null) {
        to = encodeLimit(last, last.isInclusive, values, frame, context);
      }
    }
    for (int index = 0; index < rowLimits.size() && from != null && to != null; index++) {
      RowLimit limit = rowLimits.get(index);
      byte[] key = encodeRowLimit(limit, values, frame, context);
      if (limit.isStart && (key == null || Arrays.compareUnsigned(key, from) > 0)) {
        from = key;
      } else if (!limit.isStart && (key == null || Arrays.compareUnsigned(key, to) < 0)) {
        to = key;
      }
    }
    if (from != null && to != null && Arrays.compareUnsigned(from, to) < 0) {
      spans.add(new Span(from, to, isUnique));
    }
  }

  /** Returns null if the first value is null. No row that ties before a later null qualifies. */
  private byte @Nullable [] encodeRowLimit(
      RowLimit limit, Object[] prefixValues, Object[] frame, QueryContext context) {
    Object[] values = Arrays.copyOf(prefixValues, limit.firstColumn + limit.values.size());
    int count = limit.firstColumn;
    while (count < values.length
        && (values[count] = limit.values.get(count - limit.firstColumn).evaluate(frame, context))
            != null) {
      count++;
    }
    if (count == limit.firstColumn) {
      return null;
    }
    byte[] key = codec.encode(values, count);
    boolean isInclusive = limit.isInclusive && count == values.length;
    return limit.isStart == isInclusive ? key : KeyCodec.getSuccessor(key);
  }

  /** Returns the position before or after the keys that have the limit, or null if it is null. */
  private byte @Nullable [] encodeLimit(
      Limit limit, boolean isAfter, Object[] values, Object[] frame, QueryContext context) {
    values[prefix.length] = limit.value.evaluate(frame, context);
    if (values[prefix.length] == null) {
      return null;
    }
    byte[] key = codec.encode(values, prefix.length + 1);
    return isAfter ? KeyCodec.getSuccessor(key) : key;
  }
}
