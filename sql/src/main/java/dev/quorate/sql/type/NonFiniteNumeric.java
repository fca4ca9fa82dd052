package dev.quorate.sql.type;

/** The numeric values that a {@code BigDecimal} cannot hold, in sort order. */
public enum NonFiniteNumeric {
  NEGATIVE_INFINITY(Double.NEGATIVE_INFINITY),
  POSITIVE_INFINITY(Double.POSITIVE_INFINITY),
  NAN(Double.NaN);

  private final double value;

  NonFiniteNumeric(double value) {
    this.value = value;
  }

  /** Returns the constant for {@code value}, which must not be finite. */
  public static NonFiniteNumeric fromDouble(double value) {
    return Double.isNaN(value) ? NAN : value > 0 ? POSITIVE_INFINITY : NEGATIVE_INFINITY;
  }

  public double toDouble() {
    return value;
  }
}
