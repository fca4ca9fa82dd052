package dev.quorate.sql.function;

import static dev.quorate.sql.function.DoubleDouble.ONE;
import static dev.quorate.sql.function.DoubleDouble.widen;

/**
 * Elementary functions that return the double nearest to the true value, as the C library under
 * PostgreSQL nearly always does. {@link StrictMath} is often one bit off, as in ln(3), and serves
 * the special values and the extreme magnitudes. Every node computes the same bits, which
 * expression indexes depend on.
 */
final class RoundedMath {
  private static final DoubleDouble LN_2 =
      new DoubleDouble(0.6931471805599453, 2.3190468138462996e-17);
  private static final DoubleDouble HALF_PI = new DoubleDouble(Math.PI / 2, 6.123233995736766e-17);

  /** The part of pi / 2 that {@link #HALF_PI} lacks. */
  private static final double HALF_PI_REMAINDER = -1.4973849048591698e-33;

  private static final double MAX_ANGLE = 1e15;
  private static final int MAX_EXPONENT = 480;
  private static final int TERM_COUNT = 22;
  private static final DoubleDouble[] INVERSE_FACTORIALS = new DoubleDouble[TERM_COUNT];

  static {
    INVERSE_FACTORIALS[0] = ONE;
    for (int index = 1; index < TERM_COUNT; index++) {
      INVERSE_FACTORIALS[index] = INVERSE_FACTORIALS[index - 1].divide(widen(index));
    }
  }

  private RoundedMath() {}

  static double exp(double value) {
    double estimate = StrictMath.exp(value);
    return isNormal(estimate) ? computeExponential(widen(value)) : estimate;
  }

  static double log(double value) {
    return isNormal(value) && value > 0 ? computeLogarithm(value).high() : StrictMath.log(value);
  }

  static double pow(double base, double exponent) {
    double estimate = StrictMath.pow(base, exponent);
    if (!isNormal(estimate) || !isNormal(base) || !Double.isFinite(exponent)) {
      return estimate;
    }
    return Math.copySign(
        computeExponential(computeLogarithm(Math.abs(base)).multiply(exponent)), estimate);
  }

  static double sin(double angle) {
    return isReducible(angle) ? computeSine(angle, 0).high() : StrictMath.sin(angle);
  }

  static double cos(double angle) {
    return isReducible(angle) ? computeSine(angle, 1).high() : StrictMath.cos(angle);
  }

  static double tan(double angle) {
    return isReducible(angle)
        ? computeSine(angle, 0).divide(computeSine(angle, 1)).high()
        : StrictMath.tan(angle);
  }

  static double asin(double sine) {
    return refineAngle(StrictMath.asin(sine), widen(sine), computeOtherLeg(sine));
  }

  static double acos(double cosine) {
    return refineAngle(StrictMath.acos(cosine), computeOtherLeg(cosine), widen(cosine));
  }

  static double atan2(double y, double x) {
    return refineAngle(StrictMath.atan2(y, x), widen(y), widen(x));
  }

  private static double computeExponential(DoubleDouble value) {
    double exponent = Math.rint(value.high() / LN_2.high());
    DoubleDouble reduced = value.subtract(LN_2.multiply(exponent));
    return Math.scalb(sumSeries(reduced, 0, 1).high(), (int) exponent);
  }

  /** Corrects an estimate for the mantissa by one step of Newton's method. */
  private static DoubleDouble computeLogarithm(double value) {
    int exponent = Math.getExponent(value);
    exponent += Math.scalb(value, -exponent) > Math.sqrt(2) ? 1 : 0;
    double mantissa = Math.scalb(value, -exponent);
    double estimate = StrictMath.log(mantissa);
    DoubleDouble exponentialMinusOne = sumSeries(widen(-estimate), 1, 1).multiply(-estimate);
    DoubleDouble correction = exponentialMinusOne.multiply(mantissa).add(widen(mantissa - 1));
    return LN_2.multiply(exponent).add(widen(estimate).add(correction));
  }

  /** Returns the sine of {@code angle} plus {@code quadrantShift} right angles. */
  private static DoubleDouble computeSine(double angle, int quadrantShift) {
    double quadrantCount = Math.rint(angle / HALF_PI.high());
    DoubleDouble reduced =
        widen(angle)
            .subtract(widen(HALF_PI.high()).multiply(quadrantCount))
            .subtract(widen(HALF_PI.low()).multiply(quadrantCount))
            .subtract(widen(HALF_PI_REMAINDER * quadrantCount));
    DoubleDouble negatedSquare = reduced.multiply(reduced).negate();
    int quadrant = Math.floorMod((long) quadrantCount + quadrantShift, 4);
    DoubleDouble magnitude =
        quadrant % 2 == 0
            ? sumSeries(negatedSquare, 1, 2).multiply(reduced)
            : sumSeries(negatedSquare, 0, 2);
    return quadrant < 2 ? magnitude : magnitude.negate();
  }

  /** Corrects an {@code estimate} of the direction of the point ({@code x}, {@code y}). */
  private static double refineAngle(double estimate, DoubleDouble y, DoubleDouble x) {
    if (!isModerate(estimate) || !isModerate(x.high()) || !isModerate(y.high())) {
      return estimate;
    }
    DoubleDouble sine = computeSine(estimate, 0);
    DoubleDouble cosine = computeSine(estimate, 1);
    double radius = x.high() * cosine.high() + y.high() * sine.high();
    return estimate + y.multiply(cosine).subtract(x.multiply(sine)).high() / radius;
  }

  /** Returns the second leg of a right triangle whose hypotenuse is 1. */
  private static DoubleDouble computeOtherLeg(double leg) {
    return ONE.subtract(widen(leg)).multiply(ONE.add(widen(leg))).computeSquareRoot();
  }

  /** Returns the sum of x^n / ({@code first} + n * {@code step})!. */
  private static DoubleDouble sumSeries(DoubleDouble x, int first, int step) {
    DoubleDouble sum = widen(0);
    for (int index = TERM_COUNT - step + first % step; index >= first; index -= step) {
      sum = sum.multiply(x).add(INVERSE_FACTORIALS[index]);
    }
    return sum;
  }

  private static boolean isNormal(double value) {
    return Double.isFinite(value) && Math.abs(value) >= Double.MIN_NORMAL;
  }

  /** Returns whether products of such values neither overflow nor underflow. */
  private static boolean isModerate(double value) {
    return Math.abs(Math.getExponent(value)) <= MAX_EXPONENT;
  }

  private static boolean isReducible(double angle) {
    return isModerate(angle) && Math.abs(angle) <= MAX_ANGLE;
  }
}
