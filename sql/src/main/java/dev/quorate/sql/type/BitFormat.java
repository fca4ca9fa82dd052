package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.nio.ByteBuffer;
import java.util.List;

/** The bit string types. A value is a string of the digits 0 and 1; the modifier is its length. */
enum BitFormat implements TypeFormat {
  FIXED,
  VARYING;

  private static final int MAX_DECLARED_LENGTH = 83_886_080;

  @Override
  public Object parseText(String text, TypeContext context) {
    char prefix = text.isEmpty() ? '0' : Character.toLowerCase(text.charAt(0));
    int radix = prefix == 'x' ? 16 : 2;
    int bitsPerDigit = prefix == 'x' ? 4 : 1;
    StringBuilder bits = new StringBuilder(Texts.checkLength((long) bitsPerDigit * text.length()));
    for (int index = prefix == 'x' || prefix == 'b' ? 1 : 0; index < text.length(); index++) {
      int digit = text.charAt(index) < 0x80 ? Character.digit(text.charAt(index), radix) : -1;
      if (digit < 0) {
        throw new SqlException(
            SqlState.INVALID_TEXT_REPRESENTATION,
            "\"%s\" is not a valid %s digit"
                .formatted(
                    Character.toString(text.codePointAt(index)),
                    radix == 2 ? "binary" : "hexadecimal"));
      }
      for (int shift = bitsPerDigit - 1; shift >= 0; shift--) {
        bits.append(digit >> shift & 1);
      }
    }
    return bits.toString();
  }

  @Override
  public String formatText(Object value, TypeContext context) {
    return (String) value;
  }

  @Override
  public Object parseBinary(ByteBuffer input, TypeContext context) {
    int length = input.getInt();
    byte[] bytes = new byte[BinaryInput.checkRemaining(input, length < 0 ? -1 : (length + 7L) / 8)];
    input.get(bytes);
    StringBuilder bits = new StringBuilder(Texts.checkLength(length));
    for (int index = 0; index < length; index++) {
      bits.append(bytes[index / 8] >> (7 - index % 8) & 1);
    }
    return bits.toString();
  }

  @Override
  public byte[] formatBinary(Object value, Encoding encoding) {
    String bits = (String) value;
    byte[] bytes =
        ByteBuffer.allocate(Integer.BYTES + (bits.length() + 7) / 8).putInt(bits.length()).array();
    for (int index = 0; index < bits.length(); index++) {
      bytes[Integer.BYTES + index / 8] |= (byte) ((bits.charAt(index) & 1) << (7 - index % 8));
    }
    return bytes;
  }

  @Override
  public int encodeTypmod(String typeName, List<Integer> modifiers) {
    int length = modifiers.getFirst();
    if (modifiers.size() != 1 || length < 1 || length > MAX_DECLARED_LENGTH) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "length for type "
              + typeName
              + " must be one number between 1 and "
              + MAX_DECLARED_LENGTH);
    }
    return length;
  }

  @Override
  public String formatTypmod(String displayName, int typmod) {
    return displayName + "(" + typmod + ")";
  }

  @Override
  public Object applyTypmod(Object value, int typmod, boolean isExplicitCast) {
    String bits = (String) value;
    if (bits.length() == typmod || (this == VARYING && bits.length() < typmod)) {
      return bits;
    }
    if (!isExplicitCast) {
      throw this == VARYING
          ? new SqlException(
              SqlState.STRING_DATA_RIGHT_TRUNCATION,
              "bit string too long for type bit varying(" + typmod + ")")
          : new SqlException(
              SqlState.STRING_DATA_LENGTH_MISMATCH,
              "bit string length %d does not match type bit(%d)".formatted(bits.length(), typmod));
    }
    return bits.length() > typmod
        ? bits.substring(0, typmod)
        : bits + "0".repeat(Texts.checkLength(typmod) - bits.length());
  }
}
