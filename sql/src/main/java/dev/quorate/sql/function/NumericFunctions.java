package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.NonFiniteNumeric;
import dev.quorate.sql.type.Numerics;
import dev.quorate.sql.type.Types;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;

/** The operators and functions of the type numeric. */
final class NumericFunctions {
  private static final String UNARY = "(numeric) numeric";
  private static final String BINARY = "(numeric, numeric) numeric";

  /** The work charged for a function that sums a series, so that it soon leaves the event loop. */
  private static final int SERIES_WORK_UNITS = 100;

  private static final int MAX_UNINTERRUPTED_GCD_BITS = 4_096;

  private NumericFunctions() {}

  static void register(FunctionRegistry.Builder registry) {
    registry.define("+" + BINARY).asBinary((_, left, right) -> NumericArithmetic.add(left, right));
    registry
        .define("-" + BINARY)
        .asBinary((_, left, right) -> NumericArithmetic.add(left, NumericArithmetic.negate(right)));
    registry
        .define("*" + BINARY)
        .asBinary((_, left, right) -> NumericArithmetic.multiply(left, right));
    registry.define("/" + BINARY).as(NumericArithmetic::divide);
    registry.define("div" + BINARY).as(NumericArithmetic::divideTruncating);
    registry.define("+" + UNARY).asUnary((_, value) -> value);
    registry.define("-" + UNARY).as(NumericArithmetic::negate);
    for (String name : List.of("%", "mod")) {
      registry.define(name + BINARY).as(NumericArithmetic::computeRemainder);
    }
    for (String name : List.of("@", "abs")) {
      registry
          .define(name + UNARY)
          .asUnary((_, value) ->
              NumericArithmetic.getSign(value) < 0 ? NumericArithmetic.negate(value) : value);
    }
    registry
        .define("sign" + UNARY)
        .asUnary((_, value) ->
            NumericArithmetic.fromLimit(Math.signum(NumericArithmetic.getSign(value))));
    registry.define("gcd" + BINARY).asBinary(NumericFunctions::computeGcd);
    registry
        .define("width_bucket(numeric, numeric, numeric, int4) int4")
        .asNary((_, arguments) ->
            findBucket(arguments[0], arguments[1], arguments[2], (Long) arguments[3]));
    registry
        .define("width_bucket(anycompatible, anycompatiblearray) int4")
        .asTyped((_, types, arguments) ->
            searchThresholds(types.getFirst(), arguments[0], (ArrayValue) arguments[1]));
    registry.define("lcm" + BINARY).asBinary(NumericFunctions::computeLcm);
    registerRounding(registry);
    registerPowers(registry);
  }

  static long findBucket(Object operand, Object lowValue, Object highValue, long bucketCount) {
    if (bucketCount <= 0
        || operand == NonFiniteNumeric.NAN
        || !(lowValue instanceof BigDecimal low && highValue instanceof BigDecimal high)
        || low.compareTo(high) == 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION,
          "width_bucket needs a positive count, distinct finite bounds and an operand other than NaN");
    }
    int direction = high.compareTo(low);
    if (direction * Types.NUMERIC.compare(operand, low) < 0) {
      return 0;
    }
    if (direction * Types.NUMERIC.compare(operand, high) >= 0) {
      return IntegerWidth.INT4.checkRange(bucketCount + 1);
    }
    return ((BigDecimal) operand)
            .subtract(low)
            .multiply(BigDecimal.valueOf(bucketCount))
            .divide(high.subtract(low), 0, RoundingMode.DOWN)
            .longValue()
        + 1;
  }

  /** Returns how many of the ascending {@code thresholds} are at most {@code operand}. */
  private static long searchThresholds(DataType type, Object operand, ArrayValue thresholds) {
    if (thresholds.getDimensionCount() > 1) {
      throw new SqlException(
          SqlState.ARRAY_SUBSCRIPT_ERROR, "thresholds must be one-dimensional array");
    }
    Object[] elements = thresholds.elements();
    if (Arrays.asList(elements).contains(null)) {
      throw new SqlException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "thresholds array must not contain NULLs");
    }
    int low = 0;
    int high = elements.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (type.compare(operand, elements[middle]) < 0) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private static void registerRounding(FunctionRegistry.Builder registry) {
    registry
        .define("round(numeric, int4) numeric")
        .asBinary((_, value, scale) ->
            NumericArithmetic.round(value, (Long) scale, RoundingMode.HALF_UP));
    registry
        .define("trunc(numeric, int4) numeric")
        .asBinary(
            (_, value, scale) -> NumericArithmetic.round(value, (Long) scale, RoundingMode.DOWN));
    registry
        .define("round" + UNARY)
        .asUnary((_, value) -> NumericArithmetic.round(value, 0, RoundingMode.HALF_UP));
    registry
        .define("trunc" + UNARY)
        .asUnary((_, value) -> NumericArithmetic.round(value, 0, RoundingMode.DOWN));
    registry
        .define("floor" + UNARY)
        .asUnary((_, value) -> NumericArithmetic.round(value, 0, RoundingMode.FLOOR));
    for (String name : List.of("ceil", "ceiling")) {
      registry
          .define(name + UNARY)
          .asUnary((_, value) -> NumericArithmetic.round(value, 0, RoundingMode.CEILING));
    }
    registry
        .define("scale(numeric) int4")
        .asUnary((_, value) ->
            value instanceof BigDecimal number ? (Object) (long) number.scale() : null);
    registry
        .define("min_scale(numeric) int4")
        .asUnary((_, value) ->
            value instanceof BigDecimal number ? (Object) (long) trimScale(number).scale() : null);
    registry
        .define("trim_scale" + UNARY)
        .asUnary((_, value) -> value instanceof BigDecimal number ? trimScale(number) : value);
  }

  private static void registerPowers(FunctionRegistry.Builder registry) {
    registry.define("sqrt" + UNARY).as(NumericPowers::computeSquareRoot);
    registry
        .define("exp" + UNARY)
        .asUnary(
            (context, value) -> NumericPowers.computeExponential(chargeSeries(context, value)));
    registry
        .define("ln" + UNARY)
        .asUnary((context, value) ->
            NumericPowers.computeNaturalLogarithm(chargeSeries(context, value)));
    registry
        .define("log" + BINARY)
        .asBinary((context, base, value) ->
            NumericPowers.computeLogarithm(base, chargeSeries(context, value)));
    for (String name : List.of("log", "log10")) {
      registry
          .define(name + UNARY)
          .asUnary((context, value) ->
              NumericPowers.computeLogarithm(BigDecimal.TEN, chargeSeries(context, value)));
    }
    for (String name : List.of("^", "power", "pow")) {
      registry
          .define(name + BINARY)
          .asBinary((context, base, exponent) ->
              NumericPowers.computePower(chargeSeries(context, base), exponent));
    }
    registry
        .define("factorial(int8) numeric")
        .asUnary((context, value) -> computeFactorial(context, (Long) value));
  }

  private static Object chargeSeries(FunctionContext context, Object value) {
    context.chargeWork(
        SERIES_WORK_UNITS * (1 + (value instanceof BigDecimal number ? number.scale() : 0)));
    return value;
  }

  private static BigDecimal trimScale(BigDecimal number) {
    return Numerics.normalize(Numerics.stripZeros(number));
  }

  private static Object computeGcd(FunctionContext context, Object left, Object right) {
    if (left instanceof BigDecimal first && right instanceof BigDecimal second) {
      int scale = Math.max(first.scale(), second.scale());
      return new BigDecimal(
          computeIntegerGcd(
              context,
              first.setScale(scale).unscaledValue(),
              second.setScale(scale).unscaledValue()),
          scale);
    }
    return NonFiniteNumeric.NAN;
  }

  /** One call of {@link BigInteger#gcd} on the largest numbers cannot be cancelled for seconds. */
  private static BigInteger computeIntegerGcd(
      FunctionContext context, BigInteger left, BigInteger right) {
    BigInteger dividend = left;
    BigInteger divisor = right;
    while (divisor.bitLength() > MAX_UNINTERRUPTED_GCD_BITS) {
      context.chargeWork(1);
      BigInteger remainder = dividend.remainder(divisor);
      dividend = divisor;
      divisor = remainder;
    }
    return dividend.gcd(divisor);
  }

  private static Object computeLcm(FunctionContext context, Object left, Object right) {
    Object gcd = computeGcd(context, left, right);
    return gcd instanceof BigDecimal divisor && divisor.signum() != 0
        ? Numerics.normalize(
            ((BigDecimal) left)
                .divide(divisor, 0, RoundingMode.UNNECESSARY)
                .multiply((BigDecimal) right)
                .abs()
                .setScale(divisor.scale()))
        : gcd;
  }

  private static BigDecimal computeFactorial(FunctionContext context, long count) {
    if (count < 0) {
      throw FunctionErrors.createOutOfRange("factorial of a negative number is undefined");
    }
    BigInteger product = BigInteger.ONE;
    for (long factor = 2;
        factor <= count && product.bitLength() < 4 * Numerics.MAX_INTEGER_DIGITS;
        factor++) {
      context.chargeWork(1);
      product = product.multiply(BigInteger.valueOf(factor));
    }
    return Numerics.normalize(new BigDecimal(product));
  }
}
