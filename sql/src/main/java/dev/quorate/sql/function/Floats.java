package dev.quorate.sql.function;

/** Floating-point arithmetic that reports overflow and underflow, as PostgreSQL does. */
final class Floats {
  private Floats() {}

  static double add(double left, double right) {
    return checkResult(left + right, Double.isInfinite(left) || Double.isInfinite(right), true);
  }

  static double multiply(double left, double right) {
    return checkResult(
        left * right, Double.isInfinite(left) || Double.isInfinite(right), left == 0 || right == 0);
  }

  static double divide(double dividend, double divisor) {
    if (divisor == 0 && !Double.isNaN(dividend)) {
      throw FunctionErrors.createDivisionByZero();
    }
    return checkResult(
        dividend / divisor,
        Double.isInfinite(dividend),
        dividend == 0 || Double.isInfinite(divisor));
  }

  /** Rounds {@code value} to a real. */
  static double narrow(double value) {
    return checkResult((float) value, Double.isInfinite(value), value == 0);
  }

  static double checkResult(double result, boolean mayBeInfinite, boolean mayBeZero) {
    if (Double.isInfinite(result) && !mayBeInfinite) {
      throw FunctionErrors.createOutOfRange("value out of range: overflow");
    }
    if (result == 0 && !mayBeZero) {
      throw FunctionErrors.createOutOfRange("value out of range: underflow");
    }
    return result;
  }
}
