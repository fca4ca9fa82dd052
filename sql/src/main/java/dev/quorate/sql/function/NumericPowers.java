package dev.quorate.sql.function;

import dev.quorate.sql.type.NonFiniteNumeric;
import dev.quorate.sql.type.Numerics;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;

/** Roots, powers and logarithms of numeric values, correct to PostgreSQL's result scales. */
final class NumericPowers {
  private static final int GUARD_DIGITS = 20;
  private static final double LOG10_OF_E = 0.434294481903252;
  private static final int MAX_EXP_ARGUMENT = 6000;
  private static final BigDecimal TENTH = new BigDecimal("0.1");

  private NumericPowers() {}

  static Object computeSquareRoot(Object value) {
    double sign = FloatFunctions.checkSquareRootArgument(NumericArithmetic.getSign(value));
    if (!(value instanceof BigDecimal number)) {
      return NumericArithmetic.fromLimit(sign);
    }
    return computeSquareRootToScale(
        number,
        NumericArithmetic.selectScale(2 * NumericArithmetic.getWeight(number) + 1, number.scale()));
  }

  static BigDecimal computeSquareRootToScale(BigDecimal number, int scale) {
    BigInteger root = number.scaleByPowerOfTen(2 * (scale + 1)).toBigInteger().sqrt();
    return new BigDecimal(root, scale + 1).setScale(scale, RoundingMode.HALF_UP);
  }

  static Object computeExponential(Object value) {
    if (!(value instanceof BigDecimal number)) {
      return NumericArithmetic.fromLimit(Math.exp(Numerics.toDouble(value)));
    }
    return computeExponentialToScale(
        number,
        NumericArithmetic.selectScale(
            (int) Math.clamp(number.doubleValue() * LOG10_OF_E, -2000, 2000), number.scale()));
  }

  static Object computeNaturalLogarithm(Object value) {
    FloatFunctions.checkLogarithmArgument(NumericArithmetic.getSign(value));
    if (!(value instanceof BigDecimal number)) {
      return value;
    }
    int scale = NumericArithmetic.selectScale(estimateLogarithmExponent(number), number.scale());
    return computeLogarithmToPrecision(number, scale + GUARD_DIGITS)
        .setScale(scale, RoundingMode.HALF_UP);
  }

  static Object computeLogarithm(Object baseValue, Object value) {
    if (baseValue == NonFiniteNumeric.NAN || value == NonFiniteNumeric.NAN) {
      return NonFiniteNumeric.NAN;
    }
    double baseSign = FloatFunctions.checkLogarithmArgument(NumericArithmetic.getSign(baseValue));
    double sign = FloatFunctions.checkLogarithmArgument(NumericArithmetic.getSign(value));
    if (!(baseValue instanceof BigDecimal base && value instanceof BigDecimal number)) {
      return NumericArithmetic.fromLimit(sign / baseSign);
    }
    int exponent = estimateLogarithmExponent(number) - estimateLogarithmExponent(base);
    int scale = NumericArithmetic.selectScale(exponent, Math.max(base.scale(), number.scale()));
    int precision = scale + Math.max(exponent, 0) + GUARD_DIGITS;
    BigDecimal divisor = computeLogarithmToPrecision(base, precision);
    IntegerWidth.checkDivisor(divisor.signum());
    return computeLogarithmToPrecision(number, precision)
        .divide(divisor, scale, RoundingMode.HALF_UP);
  }

  static Object computePower(Object baseValue, Object exponentValue) {
    if (!(baseValue instanceof BigDecimal base && exponentValue instanceof BigDecimal exponent)) {
      return NumericArithmetic.fromLimit(
          FloatFunctions.computePower(
              Numerics.toDouble(baseValue), Numerics.toDouble(exponentValue)));
    }
    boolean isInteger = Numerics.stripZeros(exponent).scale() <= 0;
    FloatFunctions.checkPowerArguments(base.signum(), exponent.signum(), isInteger);
    boolean isSmallInteger = isInteger && exponent.toBigInteger().bitLength() < Integer.SIZE;
    int integerScale = NumericArithmetic.selectScale(0, isSmallInteger ? base.scale() : 0);
    if (base.signum() == 0) {
      return BigDecimal.valueOf(exponent.signum() == 0 ? 1 : 0).setScale(integerScale);
    }
    double resultExponent =
        computeLogarithmToPrecision(base.abs(), GUARD_DIGITS).multiply(exponent).doubleValue()
            * LOG10_OF_E;
    if (resultExponent
        > (isSmallInteger ? Numerics.MAX_INTEGER_DIGITS : MAX_EXP_ARGUMENT * LOG10_OF_E)) {
      throw Numerics.createOverflowError();
    }
    int scale =
        isSmallInteger
            ? integerScale
            : NumericArithmetic.selectScale(
                (int) Math.max(resultExponent, -2000), Math.max(base.scale(), exponent.scale()));
    if (resultExponent < -scale - 2) {
      return BigDecimal.ZERO.setScale(scale);
    }
    int precision = scale + (int) resultExponent + GUARD_DIGITS;
    if (isSmallInteger && Math.abs(exponent.longValue()) < 1_000_000_000) {
      return Numerics.normalize(
          base.pow(exponent.intValue(), new MathContext(precision))
              .setScale(scale, RoundingMode.HALF_UP));
    }
    BigDecimal magnitude =
        computeExponentialToScale(
            computeLogarithmToPrecision(base.abs(), Math.min(precision, 4000)).multiply(exponent),
            scale);
    return base.signum() < 0 && exponent.toBigInteger().testBit(0) ? magnitude.negate() : magnitude;
  }

  private static BigDecimal computeExponentialToScale(BigDecimal argument, int scale) {
    double estimate = argument.doubleValue();
    if (estimate >= MAX_EXP_ARGUMENT) {
      throw Numerics.createOverflowError();
    }
    if (estimate * LOG10_OF_E < -scale - 2) {
      return BigDecimal.ZERO.setScale(scale);
    }
    return sumExponentialSeries(argument, scale + (int) (estimate * LOG10_OF_E) + GUARD_DIGITS)
        .setScale(scale, RoundingMode.HALF_UP);
  }

  /**
   * Halves the argument until the Taylor series converges quickly, then squares the sum back.
   * Binary fixed point avoids a decimal rounding at each step.
   */
  private static BigDecimal sumExponentialSeries(BigDecimal argument, int precision) {
    int halvingCount = Math.max(0, Math.getExponent(argument.doubleValue()) + 5);
    int fractionBits = precision * 10 / 3 + halvingCount + 16;
    BigDecimal unit = new BigDecimal(BigInteger.ONE.shiftLeft(fractionBits));
    BigInteger reduced = argument.abs().multiply(unit).toBigInteger().shiftRight(halvingCount);
    BigInteger sum = unit.unscaledValue();
    BigInteger term = reduced;
    for (int index = 2; term.signum() != 0; index++) {
      sum = sum.add(term);
      term = term.multiply(reduced).shiftRight(fractionBits).divide(BigInteger.valueOf(index));
    }
    for (int count = 0; count < halvingCount; count++) {
      sum = sum.multiply(sum).shiftRight(fractionBits);
    }
    MathContext context = new MathContext(precision);
    return argument.signum() < 0
        ? unit.divide(new BigDecimal(sum), context)
        : new BigDecimal(sum).divide(unit, context);
  }

  /**
   * Divides out the exponential of an estimate, which leaves a series that gains 25 digits a term.
   */
  private static BigDecimal computeLogarithmToPrecision(BigDecimal argument, int precision) {
    MathContext context = new MathContext(precision);
    BigDecimal estimate =
        isNearOne(argument) ? BigDecimal.ZERO : BigDecimal.valueOf(estimateLogarithm(argument));
    BigDecimal reduced =
        estimate.signum() == 0
            ? argument
            : argument.multiply(sumExponentialSeries(estimate.negate(), precision), context);
    BigDecimal power =
        reduced.subtract(BigDecimal.ONE).divide(reduced.add(BigDecimal.ONE), context);
    BigDecimal square = power.multiply(power, context);
    BigDecimal sum = power;
    for (int index = 3; isSignificant(power, sum, context); index += 2) {
      power = power.multiply(square, context);
      sum = sum.add(power.divide(BigDecimal.valueOf(index), context), context);
    }
    return estimate.add(sum).add(sum, context);
  }

  private static boolean isSignificant(BigDecimal term, BigDecimal sum, MathContext context) {
    return term.signum() != 0
        && Numerics.countIntegerDigits(sum) - Numerics.countIntegerDigits(term)
            <= context.getPrecision();
  }

  private static boolean isNearOne(BigDecimal value) {
    return value.subtract(BigDecimal.ONE).abs().compareTo(TENTH) <= 0;
  }

  /** Returns the approximate decimal exponent of the natural logarithm of {@code value}. */
  private static int estimateLogarithmExponent(BigDecimal value) {
    if (isNearOne(value)) {
      BigDecimal distance = value.subtract(BigDecimal.ONE);
      return distance.signum() == 0 ? 0 : (int) Numerics.countIntegerDigits(distance) - 1;
    }
    return (int) Math.log10(Math.abs(estimateLogarithm(value)));
  }

  private static double estimateLogarithm(BigDecimal value) {
    int digitCount = (int) Numerics.countIntegerDigits(value);
    return StrictMath.log(value.scaleByPowerOfTen(-digitCount).doubleValue())
        + digitCount / LOG10_OF_E;
  }
}
