package dev.quorate.sql.function;

import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Interval;
import dev.quorate.sql.type.Types;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** {@code generate_series} and {@code generate_subscripts}. They compute each row on demand. */
final class SeriesFunctions {
  private SeriesFunctions() {}

  static void register(FunctionRegistry.Builder registry) {
    for (String parameters : List.of("(T, T) T", "(T, T, T) T")) {
      for (String type : List.of("int4", "int8")) {
        registry
            .define("generate_series" + parameters.replace("T", type))
            .asSetReturning((_, arguments) ->
                new IntegerSeries(
                    (Long) arguments[0],
                    (Long) arguments[1],
                    arguments.length > 2 ? (Long) arguments[2] : 1));
      }
      registry
          .define("generate_series" + parameters.replace("T", "numeric"))
          .asSetReturning((_, arguments) -> {
            if (!Arrays.stream(arguments).allMatch(BigDecimal.class::isInstance)) {
              throw FunctionErrors.createInvalidParameter(
                  "start, stop and step of a series must be finite");
            }
            BigDecimal step = arguments.length > 2 ? (BigDecimal) arguments[2] : BigDecimal.ONE;
            return iterate(
                Types.NUMERIC,
                arguments,
                step.signum(),
                value -> NumericArithmetic.add(value, step));
          });
    }
    registry
        .define("generate_series(timestamp, timestamp, interval) timestamp")
        .asSetReturning((_, arguments) -> iterateTimestamps(arguments, ZoneOffset.UTC));
    registry
        .define("generate_series(timestamptz, timestamptz, interval) timestamptz")
        .markStable()
        .asSetReturning(
            (context, arguments) -> iterateTimestamps(arguments, context.getTimeZone()));
    for (String reverse : List.of("", ", bool")) {
      registry
          .define("generate_subscripts(anyarray, int4" + reverse + ") int4")
          .asSetReturning((_, arguments) -> {
            ArrayValue array = (ArrayValue) arguments[0];
            long dimension = (Long) arguments[1] - 1;
            if (dimension < 0 || dimension >= array.getDimensionCount()) {
              return Collections.emptyIterator();
            }
            int lower = array.lowerBounds()[(int) dimension];
            int upper = array.getUpperBound((int) dimension);
            return arguments.length > 2 && (Boolean) arguments[2]
                ? new IntegerSeries(upper, lower, -1)
                : new IntegerSeries(lower, upper, 1);
          });
    }
  }

  private static Iterator<?> iterateTimestamps(Object[] arguments, ZoneId zone) {
    Interval step = (Interval) arguments[2];
    return iterate(
        Types.TIMESTAMP,
        arguments,
        step.compareTo(Interval.ZERO),
        value -> IntervalArithmetic.addToTimestamp((Long) value, step, zone));
  }

  private static Iterator<?> iterate(
      DataType type, Object[] arguments, int direction, UnaryOperator<Object> successor) {
    checkStep(direction);
    Object stop = arguments[1];
    return Stream.iterate(
            arguments[0], value -> direction * type.compare(value, stop) <= 0, successor)
        .iterator();
  }

  private static long checkStep(long step) {
    if (step == 0) {
      throw FunctionErrors.createInvalidParameter("step size cannot equal zero");
    }
    return step;
  }

  /** A series that ends, without overflowing, at the last value that does not pass {@code stop}. */
  private static final class IntegerSeries implements Iterator<Long> {
    private final long stop;
    private final long step;
    private long current;
    private boolean hasOverflowed;

    IntegerSeries(long start, long stop, long step) {
      this.current = start;
      this.stop = stop;
      this.step = checkStep(step);
    }

    @Override
    public boolean hasNext() {
      return !hasOverflowed && (step > 0 ? current <= stop : current >= stop);
    }

    @Override
    public Long next() {
      long value = current;
      current += step;
      hasOverflowed = (current < value) == (step > 0);
      return value;
    }
  }
}
