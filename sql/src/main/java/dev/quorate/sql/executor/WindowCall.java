package dev.quorate.sql.executor;

import dev.quorate.sql.ast.Window;
import dev.quorate.sql.expression.Routine;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One window function or aggregate with OVER. As in PostgreSQL, the arguments are evaluated at each
 * use of a row. The keys of a RANGE frame are slots of the input, and offsets are the same for all
 * rows.
 *
 * @param filter the FILTER condition of an aggregate, or null
 */
public record WindowCall(
    Routine routine, List<Scalar> arguments, @Nullable Scalar filter, Frame frame) {
  /** The rows around the current one that a call sees. */
  public record Frame(Window.FrameUnit unit, Bound start, Bound end, Window.Exclusion exclusion) {}

  /**
   * One end of a frame. With a RANGE offset, the bound is where {@code rangeKey} reaches the
   * current row's {@code rangeLimit}, which is its key plus or minus the offset.
   */
  public record Bound(
      Window.BoundKind kind,
      @Nullable Scalar offset,
      @Nullable Scalar rangeKey,
      @Nullable Scalar rangeLimit) {
    Bound mapInputs(UnaryOperator<Scalar> rowMapper, UnaryOperator<Scalar> offsetMapper) {
      return new Bound(
          kind, map(offset, offsetMapper), map(rangeKey, rowMapper), map(rangeLimit, rowMapper));
    }
  }

  /** Returns a copy with its per-row expressions and its frame offsets mapped. */
  public WindowCall mapInputs(UnaryOperator<Scalar> rowMapper, UnaryOperator<Scalar> offsetMapper) {
    return new WindowCall(
        routine,
        Scalars.mapAll(arguments, rowMapper),
        map(filter, rowMapper),
        mapFrame(rowMapper, offsetMapper));
  }

  /** Returns a copy with the keys and the limits of its RANGE frame mapped. */
  public WindowCall mapRangeKeys(UnaryOperator<Scalar> mapper) {
    return new WindowCall(routine, arguments, filter, mapFrame(mapper, UnaryOperator.identity()));
  }

  private Frame mapFrame(UnaryOperator<Scalar> rowMapper, UnaryOperator<Scalar> offsetMapper) {
    return new Frame(
        frame.unit(),
        frame.start().mapInputs(rowMapper, offsetMapper),
        frame.end().mapInputs(rowMapper, offsetMapper),
        frame.exclusion());
  }

  public List<Scalar> getInputs() {
    List<@Nullable Scalar> inputs = new ArrayList<>(arguments);
    inputs.add(filter);
    for (Bound bound : List.of(frame.start(), frame.end())) {
      inputs.addAll(Arrays.asList(bound.offset(), bound.rangeKey(), bound.rangeLimit()));
    }
    return inputs.stream().filter(Objects::nonNull).toList();
  }

  private static @Nullable Scalar map(@Nullable Scalar scalar, UnaryOperator<Scalar> mapper) {
    return scalar == null ? null : mapper.apply(scalar);
  }
}
