package dev.quorate.sql.function;

import dev.quorate.sql.type.Interval;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Sums, and the averages of exact types. */
final class NumericAggregates {
  private NumericAggregates() {}

  static void register(FunctionRegistry.Builder registry) {
    for (IntegerWidth width : IntegerWidth.values()) {
      boolean isWide = width == IntegerWidth.INT8;
      registry
          .define("sum(" + width.typeName + ")" + (isWide ? "numeric" : "int8"))
          .asAggregate(_ -> new IntegerSum(isWide));
      registry
          .define("avg(" + width.typeName + ") numeric")
          .asAggregate(_ -> new Average(new IntegerSum(true), NumericAggregates::divideNumeric));
    }

    BinaryOperator<Object> addIntervals =
        (left, right) -> IntervalArithmetic.add((Interval) left, (Interval) right);
    registry.define("sum(numeric) numeric").asAggregate(_ -> new NumericSum());
    GeneralAggregates.defineFold(
        registry,
        "sum(float4) float4",
        (left, right) -> Floats.narrow((Double) left + (Double) right));
    GeneralAggregates.defineFold(
        registry, "sum(float8) float8", (left, right) -> Floats.add((Double) left, (Double) right));
    GeneralAggregates.defineFold(registry, "sum(interval) interval", addIntervals);
    registry
        .define("avg(numeric) numeric")
        .asAggregate(_ -> new Average(new NumericSum(), NumericAggregates::divideNumeric));
    registry
        .define("avg(interval) interval")
        .asAggregate(_ ->
            new Average(
                new FoldingAccumulator(addIntervals),
                (sum, count) -> IntervalArithmetic.divide((Interval) sum, count.doubleValue())));
  }

  private static Object divideNumeric(Object sum, long count) {
    return NumericArithmetic.divide(sum, BigDecimal.valueOf(count));
  }

  /** Sums in 128 bits, so that only the result is allocated. */
  private static final class IntegerSum implements Accumulator {
    private final boolean isNumericResult;
    private long valueCount;
    private long low;

    /** The sum is {@code wrapCount} * 2^64 + {@code low}. */
    private long wrapCount;

    IntegerSum(boolean isNumericResult) {
      this.isNumericResult = isNumericResult;
    }

    @Override
    public void add(Object[] arguments) {
      if (arguments[0] instanceof Long value) {
        long sum = low + value;
        if (((low ^ sum) & (value ^ sum)) < 0) {
          wrapCount += Long.signum(value);
        }
        low = sum;
        valueCount++;
      }
    }

    @Override
    public boolean tryRemove(Object[] arguments) {
      if (arguments[0] instanceof Long value) {
        long difference = low - value;
        if (((low ^ value) & (low ^ difference)) < 0) {
          wrapCount -= Long.signum(value);
        }
        low = difference;
        valueCount--;
      }
      return true;
    }

    @Override
    public @Nullable Object getResult() {
      if (valueCount == 0) {
        return null;
      }
      if (wrapCount == 0) {
        return isNumericResult ? BigDecimal.valueOf(low) : (Object) low;
      }
      BigDecimal sum =
          new BigDecimal(
              BigInteger.valueOf(wrapCount).shiftLeft(Long.SIZE).add(BigInteger.valueOf(low)));
      return isNumericResult ? sum : (Object) IntegerWidth.INT8.fromNumeric(sum);
    }
  }

  private static final class NumericSum implements Accumulator {
    private @Nullable Object sum;

    /** The number of values that have the scale of {@code sum}, which is the greatest of theirs. */
    private long fullScaleCount;

    @Override
    public void add(Object[] arguments) {
      Object value = arguments[0];
      if (value instanceof BigDecimal number) {
        int scale = sum instanceof BigDecimal total ? total.scale() : -1;
        fullScaleCount =
            number.scale() > scale ? 1 : fullScaleCount + (number.scale() == scale ? 1 : 0);
      }
      if (value != null) {
        sum = sum == null ? value : NumericArithmetic.add(sum, value);
      }
    }

    @Override
    public boolean tryRemove(Object[] arguments) {
      if (arguments[0] instanceof BigDecimal number && sum instanceof BigDecimal total) {
        sum = total.subtract(number);
        return number.scale() < total.scale() || --fullScaleCount > 0;
      }
      return arguments[0] == null;
    }

    @Override
    public @Nullable Object getResult() {
      return sum;
    }
  }

  private static final class Average implements Accumulator {
    private final Accumulator sum;
    private final BiFunction<Object, Long, Object> divider;
    private long count;

    Average(Accumulator sum, BiFunction<Object, Long, Object> divider) {
      this.sum = sum;
      this.divider = divider;
    }

    @Override
    public void add(Object[] arguments) {
      count += arguments[0] == null ? 0 : 1;
      sum.add(arguments);
    }

    @Override
    public boolean tryRemove(Object[] arguments) {
      count -= arguments[0] == null ? 0 : 1;
      return sum.tryRemove(arguments);
    }

    @Override
    public @Nullable Object getResult() {
      Object total = sum.getResult();
      return total == null ? null : divider.apply(total, count);
    }

    @Override
    public long estimateBytes() {
      return 32 + sum.estimateBytes();
    }
  }
}
