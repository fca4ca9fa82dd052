package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.nio.ByteBuffer;

/** The integer types, and the identifier types that are written as integers. */
enum IntegerFormat implements TypeFormat {
  SMALLINT("smallint", 2, Short.MIN_VALUE, Short.MAX_VALUE),
  INTEGER("integer", 4, Integer.MIN_VALUE, Integer.MAX_VALUE),
  BIGINT("bigint", 8, Long.MIN_VALUE, Long.MAX_VALUE),
  OID("oid", 4, Integer.MIN_VALUE, 0xffff_ffffL),
  XID("xid", 4, Integer.MIN_VALUE, 0xffff_ffffL),
  XID8("xid8", 8, 0, Long.MAX_VALUE);

  private final String typeName;
  private final int byteCount;
  private final long minimum;
  private final long maximum;

  IntegerFormat(String typeName, int byteCount, long minimum, long maximum) {
    this.typeName = typeName;
    this.byteCount = byteCount;
    this.minimum = minimum;
    this.maximum = maximum;
  }

  String getTypeName() {
    return typeName;
  }

  int getByteCount() {
    return byteCount;
  }

  @Override
  public Object parseText(String text, TypeContext context) {
    String number = Texts.stripSpace(text);
    int start = number.startsWith("-") || number.startsWith("+") ? 1 : 0;
    int end = start;
    while (end < number.length() && Texts.isDigit(number.charAt(end))) {
      end++;
    }
    if (end == start) {
      throw Texts.createSyntaxError(typeName, text);
    }
    long value;
    try {
      value = Long.parseLong(number, 0, end, 10);
    } catch (NumberFormatException e) {
      throw createRangeError(text);
    }
    if (value < minimum || value > maximum) {
      throw createRangeError(text);
    }
    if (end < number.length()) {
      throw Texts.createSyntaxError(typeName, text);
    }
    return wrapUnsigned(value);
  }

  @Override
  public String formatText(Object value, TypeContext context) {
    return value.toString();
  }

  @Override
  public Object parseBinary(ByteBuffer input, TypeContext context) {
    long value =
        byteCount == 8 ? input.getLong() : byteCount == 4 ? input.getInt() : input.getShort();
    if (value < minimum) {
      // Only an xid8 of 2^63 or more, which text input refuses too.
      throw createRangeError(Long.toUnsignedString(value));
    }
    return wrapUnsigned(value);
  }

  @Override
  public byte[] formatBinary(Object value, Encoding encoding) {
    long bits = (Long) value;
    byte[] bytes = new byte[byteCount];
    for (int index = byteCount - 1; index >= 0; index--, bits >>= 8) {
      bytes[index] = (byte) bits;
    }
    return bytes;
  }

  private long wrapUnsigned(long value) {
    return this == OID || this == XID ? value & maximum : value;
  }

  private SqlException createRangeError(String text) {
    return new SqlException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "value \"" + text + "\" is out of range for type " + typeName);
  }
}
