package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.NonFiniteNumeric;
import java.math.BigDecimal;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;

/** The operators and functions of real and double precision. */
final class FloatFunctions {
  private FloatFunctions() {}

  static void register(FunctionRegistry.Builder registry) {
    registerArithmetic(registry, "+", Floats::add);
    registerArithmetic(registry, "-", (left, right) -> Floats.add(left, -right));
    registerArithmetic(registry, "*", Floats::multiply);
    registerArithmetic(registry, "/", Floats::divide);
    for (String signature : List.of("(float4) float4", "(float8) float8")) {
      registry.define("+" + signature).as((Double value) -> value);
      registry.define("-" + signature).as((Double value) -> -value);
      registry.define("@" + signature).as((Double value) -> Math.abs(value));
      registry.define("abs" + signature).as((Double value) -> Math.abs(value));
    }
    for (String name : List.of("^", "power", "pow")) {
      registry.define(name + "(float8, float8) float8").as(FloatFunctions::computePower);
    }
    defineUnary(registry, "ceil ceiling", Math::ceil);
    defineUnary(registry, "floor", Math::floor);
    defineUnary(registry, "round", Math::rint);
    defineUnary(registry, "trunc", value -> value < 0 ? Math.ceil(value) : Math.floor(value));
    defineUnary(registry, "sign", value -> value > 0 ? 1 : value < 0 ? -1 : 0);
    defineUnary(registry, "sqrt |/", value -> Math.sqrt(checkSquareRootArgument(value)));
    defineUnary(registry, "cbrt ||/", StrictMath::cbrt);
    defineUnary(
        registry,
        "exp",
        value ->
            Floats.checkResult(
                RoundedMath.exp(value), Double.isInfinite(value), Double.isInfinite(value)));
    defineUnary(registry, "ln", value -> RoundedMath.log(checkLogarithmArgument(value)));
    defineUnary(registry, "log log10", value -> StrictMath.log10(checkLogarithmArgument(value)));
    registerTrigonometry(registry);
    registry
        .define("random() float8")
        .markValueGenerator()
        .asNary((context, _) ->
            Double.longBitsToDouble(
                context.getVolatileValue(
                    VolatileSource.RANDOM,
                    () -> Double.doubleToRawLongBits(ThreadLocalRandom.current().nextDouble()))));
    registry
        .define("width_bucket(float8, float8, float8, int4) int4")
        .asNary((_, arguments) ->
            NumericFunctions.findBucket(
                toExact(arguments[0]),
                toExact(arguments[1]),
                toExact(arguments[2]),
                (Long) arguments[3]));
  }

  static double checkSquareRootArgument(double value) {
    if (value < 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
          "cannot take square root of a negative number");
    }
    return value;
  }

  static double checkLogarithmArgument(double value) {
    if (value <= 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_LOG,
          "cannot take logarithm of " + (value == 0 ? "zero" : "a negative number"));
    }
    return value;
  }

  static void checkPowerArguments(double base, double exponent, boolean isIntegerExponent) {
    if (base == 0 && exponent < 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
          "zero raised to a negative power is undefined");
    }
    if (base < 0 && !isIntegerExponent) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
          "a negative number raised to a non-integer power yields a complex result");
    }
  }

  static double computePower(double base, double exponent) {
    if (base == 1 || (base == -1 && Double.isInfinite(exponent))) {
      return 1;
    }
    checkPowerArguments(base, exponent, Double.isNaN(exponent) || Math.rint(exponent) == exponent);
    boolean hasInfinity = Double.isInfinite(base) || Double.isInfinite(exponent);
    return Floats.checkResult(
        RoundedMath.pow(base, exponent), hasInfinity, hasInfinity || base == 0);
  }

  private static void registerTrigonometry(FunctionRegistry.Builder registry) {
    registry.define("pi() float8").asNary((_, _) -> Math.PI);
    registry
        .define("atan2(float8, float8) float8")
        .as((Double y, Double x) -> RoundedMath.atan2(y, x));
    defineUnary(registry, "degrees", value -> Floats.divide(value, Math.PI / 180));
    defineUnary(registry, "radians", value -> Floats.multiply(value, Math.PI / 180));
    defineUnary(registry, "sin", value -> RoundedMath.sin(checkMagnitude(value, Double.MAX_VALUE)));
    defineUnary(registry, "cos", value -> RoundedMath.cos(checkMagnitude(value, Double.MAX_VALUE)));
    defineUnary(registry, "tan", value -> RoundedMath.tan(checkMagnitude(value, Double.MAX_VALUE)));
    defineUnary(
        registry, "cot", value -> 1 / RoundedMath.tan(checkMagnitude(value, Double.MAX_VALUE)));
    defineUnary(registry, "asin", value -> RoundedMath.asin(checkMagnitude(value, 1)));
    defineUnary(registry, "acos", value -> RoundedMath.acos(checkMagnitude(value, 1)));
    defineUnary(registry, "atan", value -> RoundedMath.atan2(value, 1));
    defineUnary(registry, "sinh", StrictMath::sinh);
    defineUnary(registry, "cosh", StrictMath::cosh);
    defineUnary(registry, "tanh", StrictMath::tanh);
  }

  private static double checkMagnitude(double value, double maximum) {
    if (Math.abs(value) > maximum) {
      throw FunctionErrors.createOutOfRange("input is out of range");
    }
    return value;
  }

  private static Object toExact(Object value) {
    double number = (Double) value;
    return Double.isFinite(number)
        ? BigDecimal.valueOf(number)
        : NonFiniteNumeric.fromDouble(number);
  }

  private static void registerArithmetic(
      FunctionRegistry.Builder registry, String symbol, DoubleBinaryOperator operator) {
    // A double has over twice the precision of a float, so rounding twice gives the float result.
    registry
        .define(symbol + "(float4, float4) float4")
        .asBinary((_, left, right) ->
            Floats.narrow(operator.applyAsDouble((Double) left, (Double) right)));
    for (String parameters : List.of("(float4, float8)", "(float8, float4)", "(float8, float8)")) {
      registry
          .define(symbol + parameters + "float8")
          .asBinary((_, left, right) -> operator.applyAsDouble((Double) left, (Double) right));
    }
  }

  private static void defineUnary(
      FunctionRegistry.Builder registry, String names, DoubleUnaryOperator function) {
    for (String name : names.split(" ")) {
      registry
          .define(name + "(float8) float8")
          .asUnary((_, value) -> function.applyAsDouble((Double) value));
    }
  }
}
