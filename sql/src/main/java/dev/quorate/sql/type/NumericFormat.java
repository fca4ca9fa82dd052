package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The type numeric. The binary format is a sequence of base-10000 digits. The modifier, less 4,
 * holds the precision in its high half and the signed scale in its low 11 bits.
 */
final class NumericFormat implements TypeFormat {
  private static final int TYPMOD_OFFSET = 4;
  private static final int MAX_PRECISION = 1000;
  private static final int GROUP_DIGITS = 4;
  private static final int NEGATIVE = 0x4000;
  private static final int NAN = 0xc000;
  private static final int POSITIVE_INFINITY = 0xd000;
  private static final int NEGATIVE_INFINITY = 0xf000;

  @Override
  public Object parseText(String text, TypeContext context) {
    return Numerics.parse(text);
  }

  @Override
  public String formatText(Object value, TypeContext context) {
    return Numerics.format(value);
  }

  @Override
  public Object parseBinary(ByteBuffer input, TypeContext context) {
    int groupCount = input.getChar();
    int weight = input.getShort();
    int sign = input.getChar();
    int scale = input.getChar();
    StringBuilder digits = new StringBuilder(sign == NEGATIVE ? "-0" : "0");
    for (int index = 0; index < groupCount; index++) {
      int group = input.getChar();
      if (group > 9999) {
        throw createBinaryError("digit");
      }
      Texts.appendPadded(digits, group, GROUP_DIGITS);
    }
    if (scale > Numerics.MAX_SCALE) {
      throw createBinaryError("scale");
    }
    int exponent = GROUP_DIGITS * (weight + 1 - groupCount);
    if (exponent > Numerics.MAX_IMPLIED_ZEROS || exponent < -Numerics.MAX_SCALE - GROUP_DIGITS) {
      throw Numerics.createOverflowError();
    }
    return switch (sign) {
      case NAN -> NonFiniteNumeric.NAN;
      case POSITIVE_INFINITY -> NonFiniteNumeric.POSITIVE_INFINITY;
      case NEGATIVE_INFINITY -> NonFiniteNumeric.NEGATIVE_INFINITY;
      case 0, NEGATIVE ->
          Numerics.parseMantissa(digits.toString())
              .scaleByPowerOfTen(exponent)
              .setScale(scale, RoundingMode.DOWN);
      default -> throw createBinaryError("sign");
    };
  }

  @Override
  public byte[] formatBinary(Object value, Encoding encoding) {
    if (!(value instanceof BigDecimal number)) {
      int sign =
          value == NonFiniteNumeric.NAN
              ? NAN
              : value == NonFiniteNumeric.POSITIVE_INFINITY ? POSITIVE_INFINITY : NEGATIVE_INFINITY;
      // Receivers ignore the scale, in which PostgreSQL sends 32 for an infinity.
      return ByteBuffer.allocate(8)
          .putChar(4, (char) sign)
          .putChar(6, (char) (sign == NAN ? 0 : 32))
          .array();
    }
    BigDecimal stripped = Numerics.stripZeros(number.abs());
    int fractionGroupCount = Math.ceilDiv(stripped.scale(), GROUP_DIGITS);
    String digits =
        number.signum() == 0
            ? ""
            : stripped.setScale(fractionGroupCount * GROUP_DIGITS).unscaledValue().toString();
    int groupCount = Math.ceilDiv(digits.length(), GROUP_DIGITS);
    ByteBuffer output = ByteBuffer.allocate(8 + 2 * groupCount);
    output
        .putChar((char) groupCount)
        .putShort((short) (groupCount == 0 ? 0 : groupCount - fractionGroupCount - 1));
    output.putChar((char) (number.signum() < 0 ? NEGATIVE : 0)).putChar((char) number.scale());
    for (int end = digits.length() - GROUP_DIGITS * (groupCount - 1);
        output.hasRemaining();
        end += GROUP_DIGITS) {
      output.putChar((char) Integer.parseInt(digits, Math.max(0, end - GROUP_DIGITS), end, 10));
    }
    return output.array();
  }

  @Override
  public int encodeTypmod(String typeName, List<Integer> modifiers) {
    if (modifiers.size() > 2) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "invalid NUMERIC type modifier");
    }
    int precision = modifiers.getFirst();
    int scale = modifiers.size() == 2 ? modifiers.getLast() : 0;
    if (precision < 1 || precision > MAX_PRECISION) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "NUMERIC precision " + precision + " must be between 1 and " + MAX_PRECISION);
    }
    if (scale < -MAX_PRECISION || scale > MAX_PRECISION) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "NUMERIC scale " + scale + " must be between -1000 and 1000");
    }
    return (precision << 16 | (scale & 0x7ff)) + TYPMOD_OFFSET;
  }

  @Override
  public String formatTypmod(String displayName, int typmod) {
    return displayName + "(" + getPrecision(typmod) + "," + getScale(typmod) + ")";
  }

  @Override
  public Object applyTypmod(Object value, int typmod, boolean isExplicitCast) {
    if (value == NonFiniteNumeric.NAN) {
      return value;
    }
    int scale = getScale(typmod);
    int integerDigits = getPrecision(typmod) - scale;
    String problem = "cannot hold an infinite value.";
    if (value instanceof BigDecimal number) {
      BigDecimal rounded = number.setScale(scale, RoundingMode.HALF_UP);
      if (rounded.signum() == 0 || Numerics.countIntegerDigits(rounded) <= integerDigits) {
        return scale < 0 ? rounded.setScale(0) : rounded;
      }
      problem =
          "must round to an absolute value less than "
              + (integerDigits == 0 ? "1" : "10^" + integerDigits)
              + ".";
    }
    throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow")
        .with(
            SqlException.Field.DETAIL,
            "A field with precision " + getPrecision(typmod) + ", scale " + scale + " " + problem);
  }

  static int getPrecision(int typmod) {
    return (typmod - TYPMOD_OFFSET) >> 16;
  }

  static int getScale(int typmod) {
    return (typmod - TYPMOD_OFFSET) << 21 >> 21;
  }

  private static SqlException createBinaryError(String part) {
    return new SqlException(
        SqlState.INVALID_BINARY_REPRESENTATION,
        "invalid " + part + " in external \"numeric\" value");
  }
}
