package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Locale;

/** Parsing, limits and conversions of numeric values. */
public final class Numerics {
  public static final int MAX_INTEGER_DIGITS = 131_072;
  public static final int MAX_SCALE = 16_383;

  /** How many zeros an exponent may add, which bounds the memory that a short input can claim. */
  static final int MAX_IMPLIED_ZEROS = 2000;

  private static final int MAX_LONG_DIGITS = 18;
  private static final int MAX_DIRECT_PARSE_LENGTH = 1000;

  private Numerics() {}

  /** Parses a numeric literal into a {@code BigDecimal} or a {@link NonFiniteNumeric}. */
  public static Object parse(String text) {
    String number = Texts.stripSpace(text);
    int mantissaEnd = findMantissaEnd(number);
    if (mantissaEnd < 0) {
      return parseNonFinite("numeric", text);
    }
    // Both checks precede the conversion, whose time is superlinear in the number of digits.
    if (mantissaEnd > MAX_INTEGER_DIGITS + MAX_SCALE + 2 || number.length() - mantissaEnd > 10) {
      throw createOverflowError();
    }
    BigDecimal value = parseMantissa(number.substring(0, mantissaEnd));
    if (mantissaEnd < number.length()) {
      value =
          value.scaleByPowerOfTen(Integer.parseInt(number, mantissaEnd + 1, number.length(), 10));
    }
    if (value.scale() > MAX_SCALE || value.scale() < -MAX_IMPLIED_ZEROS) {
      throw createOverflowError();
    }
    return normalize(value);
  }

  public static String format(Object value) {
    return value instanceof BigDecimal number
        ? number.toPlainString()
        : Double.toString(toDouble(value));
  }

  /** Checks the limits of the type and brings the scale of {@code value} within them. */
  public static BigDecimal normalize(BigDecimal value) {
    if (value.signum() != 0 && countIntegerDigits(value) > MAX_INTEGER_DIGITS) {
      throw createOverflowError();
    }
    return value.setScale(Math.clamp(value.scale(), 0, MAX_SCALE), RoundingMode.HALF_UP);
  }

  /** Returns the decimal exponent of the leading digit plus 1; it is not positive below 1. */
  public static long countIntegerDigits(BigDecimal value) {
    return (long) value.precision() - value.scale();
  }

  /** Returns the one form that all values equal to {@code value} share. */
  public static BigDecimal stripZeros(BigDecimal value) {
    return value.stripTrailingZeros();
  }

  public static double toDouble(Object value) {
    return value instanceof BigDecimal number
        ? number.doubleValue()
        : ((NonFiniteNumeric) value).toDouble();
  }

  /** Converts {@code value}, keeping {@code digitCount} significant digits. */
  public static Object fromDouble(double value, int digitCount) {
    if (!Double.isFinite(value)) {
      return NonFiniteNumeric.fromDouble(value);
    }
    return normalize(
        new BigDecimal(value)
            .round(new MathContext(digitCount, RoundingMode.HALF_EVEN))
            .stripTrailingZeros());
  }

  /** Rounds {@code value} half away from zero, or throws 22003 naming {@code typeName}. */
  public static long toLong(Object value, String typeName) {
    if (!(value instanceof BigDecimal number)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot convert "
              + (value == NonFiniteNumeric.NAN ? "NaN" : "infinity")
              + " to "
              + typeName);
    }
    BigDecimal rounded = number.setScale(0, RoundingMode.HALF_UP);
    if (rounded.precision() > MAX_LONG_DIGITS && rounded.unscaledValue().bitLength() >= Long.SIZE) {
      throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, typeName + " out of range");
    }
    return rounded.longValue();
  }

  public static SqlException createOverflowError() {
    return new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format");
  }

  /** Parses a number with no exponent. Halving long input avoids the JDK's quadratic conversion. */
  static BigDecimal parseMantissa(String text) {
    if (text.length() <= MAX_DIRECT_PARSE_LENGTH) {
      return new BigDecimal(text);
    }
    int point = text.indexOf('.');
    String digits = text.replace(".", "");
    int middle = digits.length() / 2;
    BigDecimal high =
        parseMantissa(digits.substring(0, middle)).scaleByPowerOfTen(digits.length() - middle);
    BigDecimal low = parseMantissa(digits.substring(middle));
    return (text.startsWith("-") ? high.subtract(low) : high.add(low))
        .scaleByPowerOfTen(point < 0 ? 0 : point - digits.length());
  }

  /** Returns where the exponent of a decimal number starts, or -1 if {@code text} is not one. */
  static int findMantissaEnd(String text) {
    int start = skipSign(text, 0);
    int end = skipDigits(text, start);
    int digitCount = end - start;
    if (text.startsWith(".", end)) {
      end = skipDigits(text, end + 1);
      digitCount = end - start - 1;
    }
    if (digitCount == 0) {
      return -1;
    }
    if (text.startsWith("e", end) || text.startsWith("E", end)) {
      int exponentStart = skipSign(text, end + 1);
      return exponentStart < text.length() && skipDigits(text, exponentStart) == text.length()
          ? end
          : -1;
    }
    return end == text.length() ? end : -1;
  }

  static NonFiniteNumeric parseNonFinite(String typeName, String text) {
    return switch (Texts.stripSpace(text).toLowerCase(Locale.ROOT)) {
      case "nan" -> NonFiniteNumeric.NAN;
      case "infinity", "+infinity", "inf", "+inf" -> NonFiniteNumeric.POSITIVE_INFINITY;
      case "-infinity", "-inf" -> NonFiniteNumeric.NEGATIVE_INFINITY;
      default -> throw Texts.createSyntaxError(typeName, text);
    };
  }

  private static int skipSign(String text, int index) {
    return text.startsWith("-", index) || text.startsWith("+", index) ? index + 1 : index;
  }

  private static int skipDigits(String text, int start) {
    int index = start;
    while (index < text.length() && Texts.isDigit(text.charAt(index))) {
      index++;
    }
    return index;
  }

  /**
   * Returns whether {@code typmod} leaves each value of {@code otherTypmod} and its scale as is.
   */
  public static boolean admitsAllValues(int typmod, int otherTypmod) {
    return typmod < 0
        || (otherTypmod >= 0
            && NumericFormat.getScale(typmod) == NumericFormat.getScale(otherTypmod)
            && NumericFormat.getPrecision(typmod) >= NumericFormat.getPrecision(otherTypmod));
  }
}
