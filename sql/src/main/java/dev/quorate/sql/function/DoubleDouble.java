package dev.quorate.sql.function;

/**
 * A number with about 106 significant bits: the sum of two doubles, of which high is its rounding.
 */
record DoubleDouble(double high, double low) {
  static final DoubleDouble ONE = widen(1);

  static DoubleDouble widen(double value) {
    return new DoubleDouble(value, 0);
  }

  DoubleDouble add(DoubleDouble other) {
    DoubleDouble highs = addExactly(high, other.high);
    return addExactly(highs.high, highs.low + (low + other.low));
  }

  DoubleDouble subtract(DoubleDouble other) {
    return add(other.negate());
  }

  DoubleDouble negate() {
    return new DoubleDouble(-high, -low);
  }

  DoubleDouble multiply(DoubleDouble other) {
    double product = high * other.high;
    double error = Math.fma(high, other.high, -product) + (high * other.low + low * other.high);
    double sum = product + error;
    return new DoubleDouble(sum, error - (sum - product));
  }

  DoubleDouble multiply(double factor) {
    return multiply(widen(factor));
  }

  DoubleDouble divide(DoubleDouble divisor) {
    double quotient = high / divisor.high;
    return addExactly(quotient, subtract(divisor.multiply(quotient)).high / divisor.high);
  }

  DoubleDouble computeSquareRoot() {
    double root = Math.sqrt(high);
    return root == 0
        ? this
        : addExactly(root, subtract(widen(root).multiply(root)).high / (2 * root));
  }

  private static DoubleDouble addExactly(double left, double right) {
    double sum = left + right;
    double rightShare = sum - left;
    return new DoubleDouble(sum, (left - (sum - rightShare)) + (right - rightShare));
  }
}
