package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.nio.ByteBuffer;

/** The types json, which keeps its input text, and jsonb, whose binary form has a version byte. */
enum JsonFormat implements TypeFormat {
  JSON,
  JSONB;

  private static final char JSONB_VERSION = 1;

  @Override
  public Object parseText(String text, TypeContext context) {
    if (this == JSONB) {
      return JsonText.parse(text);
    }
    JsonText.validate(text);
    return text;
  }

  @Override
  public String formatText(Object value, TypeContext context) {
    return this == JSONB ? JsonText.format((Jsonb) value) : (String) value;
  }

  @Override
  public Object parseBinary(ByteBuffer input, TypeContext context) {
    if (this == JSONB && input.get() != JSONB_VERSION) {
      throw new SqlException(
          SqlState.INVALID_BINARY_REPRESENTATION, "unsupported jsonb version number");
    }
    return parseText(context.getClientEncoding().decode(input), context);
  }

  @Override
  public byte[] formatBinary(Object value, Encoding encoding) {
    return encoding.encode(
        this == JSONB ? JSONB_VERSION + JsonText.format((Jsonb) value) : (String) value);
  }
}
