package dev.quorate.sql.function;

import dev.quorate.sql.type.NonFiniteNumeric;
import dev.quorate.sql.type.Numerics;
import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * Exact arithmetic with PostgreSQL's result scales. An operation with a non-finite operand follows
 * the floating-point rules, for which only the sign of a finite operand matters.
 */
final class NumericArithmetic {
  /** An inexact result has at least this many significant digits, so it is no worse than float8. */
  static final int MIN_SIGNIFICANT_DIGITS = 16;

  private static final int MAX_INEXACT_SCALE = 1000;

  /** PostgreSQL stores base-10000 digits, and its scale rules are stated in those. */
  private static final int GROUP_DIGITS = 4;

  private NumericArithmetic() {}

  static Object add(Object left, Object right) {
    return left instanceof BigDecimal first && right instanceof BigDecimal second
        ? Numerics.normalize(first.add(second))
        : fromLimit(getSign(left) + getSign(right));
  }

  static Object negate(Object value) {
    return value instanceof BigDecimal number ? number.negate() : fromLimit(-getSign(value));
  }

  static Object multiply(Object left, Object right) {
    return left instanceof BigDecimal first && right instanceof BigDecimal second
        ? Numerics.normalize(first.multiply(second))
        : fromLimit(getSign(left) * getSign(right));
  }

  static Object divide(Object left, Object right) {
    if (left instanceof BigDecimal dividend && right instanceof BigDecimal divisor) {
      IntegerWidth.checkDivisor(divisor.signum());
      return Numerics.normalize(
          dividend.divide(divisor, selectDivisionScale(dividend, divisor), RoundingMode.HALF_UP));
    }
    return fromLimit(Floats.divide(getSign(left), getSign(right)));
  }

  static Object divideTruncating(Object left, Object right) {
    if (left instanceof BigDecimal dividend && right instanceof BigDecimal divisor) {
      IntegerWidth.checkDivisor(divisor.signum());
      return Numerics.normalize(dividend.divide(divisor, 0, RoundingMode.DOWN));
    }
    return divide(left, right);
  }

  static Object computeRemainder(Object left, Object right) {
    Object quotient = divideTruncating(left, right);
    if (left instanceof BigDecimal dividend && right instanceof BigDecimal divisor) {
      return dividend.subtract(divisor.multiply((BigDecimal) quotient));
    }
    return quotient instanceof BigDecimal ? left : NonFiniteNumeric.NAN;
  }

  static Object round(Object value, long scale, RoundingMode mode) {
    return value instanceof BigDecimal number
        ? Numerics.normalize(
            number.setScale(
                Math.clamp(scale, -Numerics.MAX_INTEGER_DIGITS - 1, Numerics.MAX_SCALE), mode))
        : value;
  }

  /** Returns -1, 0 or 1 for a finite {@code value}, and otherwise its infinity or NaN. */
  static double getSign(Object value) {
    return value instanceof BigDecimal number ? number.signum() : Numerics.toDouble(value);
  }

  /** Converts the result of an operation on non-finite operands, which is non-finite, 0 or 1. */
  static Object fromLimit(double value) {
    return Numerics.fromDouble(value, 1);
  }

  static int selectDivisionScale(BigDecimal dividend, BigDecimal divisor) {
    int weight =
        getWeight(dividend)
            - getWeight(divisor)
            - (getLeadingGroup(dividend) <= getLeadingGroup(divisor) ? 1 : 0);
    return selectScale(weight * GROUP_DIGITS, Math.max(dividend.scale(), divisor.scale()));
  }

  /**
   * Returns the scale of an inexact result whose leading digit has about {@code decimalExponent}.
   */
  static int selectScale(int decimalExponent, int operandScale) {
    return Math.min(
        Math.max(MIN_SIGNIFICANT_DIGITS - decimalExponent, operandScale), MAX_INEXACT_SCALE);
  }

  /** Returns the base-10000 exponent of the leading group. */
  static int getWeight(BigDecimal value) {
    return value.signum() == 0
        ? 0
        : (int) Math.floorDiv(Numerics.countIntegerDigits(value) - 1, GROUP_DIGITS);
  }

  private static int getLeadingGroup(BigDecimal value) {
    return value
        .abs()
        .scaleByPowerOfTen(-GROUP_DIGITS * getWeight(value))
        .setScale(0, RoundingMode.DOWN)
        .intValue();
  }
}
