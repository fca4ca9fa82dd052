package dev.quorate.sql.type;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.UUID;

/** The type uuid. Input may have braces, and a hyphen after any group of four digits. */
final class UuidFormat implements TypeFormat {
  private static final int DIGIT_COUNT = 32;

  @Override
  public Object parseText(String text, TypeContext context) {
    int index = text.startsWith("{") && text.endsWith("}") ? 1 : 0;
    int end = text.length() - index;
    long[] halves = new long[2];
    for (int count = 0; count < DIGIT_COUNT; count++, index++) {
      if (count > 0 && count % 4 == 0 && text.startsWith("-", index)) {
        index++;
      }
      if (index >= end || !HexFormat.isHexDigit(text.charAt(index))) {
        throw Texts.createSyntaxError("uuid", text);
      }
      halves[count / 16] = halves[count / 16] << 4 | HexFormat.fromHexDigit(text.charAt(index));
    }
    if (index != end) {
      throw Texts.createSyntaxError("uuid", text);
    }
    return new UUID(halves[0], halves[1]);
  }

  @Override
  public String formatText(Object value, TypeContext context) {
    return value.toString();
  }

  @Override
  public Object parseBinary(ByteBuffer input, TypeContext context) {
    return new UUID(input.getLong(), input.getLong());
  }

  @Override
  public byte[] formatBinary(Object value, Encoding encoding) {
    UUID uuid = (UUID) value;
    return ByteBuffer.allocate(16)
        .putLong(uuid.getMostSignificantBits())
        .putLong(uuid.getLeastSignificantBits())
        .array();
  }
}
