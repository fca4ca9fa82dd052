package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.ByteBuffer;

/** The types real and double precision. */
enum FloatFormat implements TypeFormat {
  REAL("real", 6),
  DOUBLE_PRECISION("double precision", 15);

  private final String typeName;
  private final int guaranteedDigits;

  FloatFormat(String typeName, int guaranteedDigits) {
    this.typeName = typeName;
    this.guaranteedDigits = guaranteedDigits;
  }

  @Override
  public Object parseText(String text, TypeContext context) {
    String number = Texts.stripSpace(text);
    int mantissaEnd = Numerics.findMantissaEnd(number);
    if (mantissaEnd < 0) {
      return Numerics.parseNonFinite(typeName, text).toDouble();
    }
    double value = this == REAL ? (double) Float.parseFloat(number) : Double.parseDouble(number);
    if (Double.isInfinite(value)
        || (value == 0 && number.chars().limit(mantissaEnd).anyMatch(digit -> digit > '0'))) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "\"" + text + "\" is out of range for type " + typeName);
    }
    return value;
  }

  @Override
  public String formatText(Object value, TypeContext context) {
    double number = (Double) value;
    if (!Double.isFinite(number)) {
      return Double.toString(number);
    }
    if (number == 0) {
      return 1 / number < 0 ? "-0" : "0";
    }
    int extraDigits = context.getExtraFloatDigits();
    int precision = Math.max(1, guaranteedDigits + Math.min(extraDigits, 0));
    BigDecimal decimal =
        (extraDigits > 0
                ? findShortestDecimal(number)
                : new BigDecimal(number).round(new MathContext(precision, RoundingMode.HALF_EVEN)))
            .stripTrailingZeros();
    int exponent = decimal.precision() - decimal.scale() - 1;
    if (exponent >= -4 && exponent < precision) {
      return decimal.toPlainString();
    }
    StringBuilder output =
        new StringBuilder(decimal.scaleByPowerOfTen(-exponent).toPlainString())
            .append(exponent < 0 ? "e-" : "e+");
    return Texts.appendPadded(output, Math.abs(exponent), 2).toString();
  }

  @Override
  public Object parseBinary(ByteBuffer input, TypeContext context) {
    return this == REAL ? (double) input.getFloat() : input.getDouble();
  }

  @Override
  public byte[] formatBinary(Object value, Encoding encoding) {
    double number = (Double) value;
    return this == REAL
        ? ByteBuffer.allocate(4).putFloat((float) number).array()
        : ByteBuffer.allocate(8).putDouble(number).array();
  }

  /**
   * Returns the shortest decimal that reads back as {@code number}. Unlike Java, PostgreSQL
   * excludes the midpoints between adjacent values, which are short only for large integers.
   */
  private BigDecimal findShortestDecimal(double number) {
    BigDecimal decimal =
        new BigDecimal(this == REAL ? Float.toString((float) number) : Double.toString(number));
    double spacing = this == REAL ? Math.ulp((float) number) : Math.ulp(number);
    if (spacing >= 2) {
      BigDecimal exact = new BigDecimal(number);
      BigDecimal tolerance = new BigDecimal(spacing / 2);
      for (int precision = decimal.stripTrailingZeros().precision() + 1;
          decimal.subtract(exact).abs().compareTo(tolerance) >= 0;
          precision++) {
        decimal = exact.round(new MathContext(precision, RoundingMode.HALF_EVEN));
      }
    } else if (Math.abs(number) < (this == REAL ? (double) Float.MIN_NORMAL : Double.MIN_NORMAL)) {
      // Java prints at least two digits, where the smallest numbers need only one.
      BigDecimal oneDigit = new BigDecimal(number).round(new MathContext(1));
      if ((this == REAL ? (double) oneDigit.floatValue() : oneDigit.doubleValue()) == number) {
        return oneDigit;
      }
    }
    return decimal;
  }
}
