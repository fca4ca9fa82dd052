package dev.quorate.sql.type;

import java.nio.ByteBuffer;
import java.util.Locale;

/** The type boolean. */
final class BooleanFormat implements TypeFormat {
  @Override
  public Object parseText(String text, TypeContext context) {
    return switch (Texts.stripSpace(text).toLowerCase(Locale.ROOT)) {
      case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> true;
      case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> false;
      default -> throw Texts.createSyntaxError("boolean", text);
    };
  }

  @Override
  public String formatText(Object value, TypeContext context) {
    return (Boolean) value ? "t" : "f";
  }

  @Override
  public Object parseBinary(ByteBuffer input, TypeContext context) {
    return input.get() != 0;
  }

  @Override
  public byte[] formatBinary(Object value, Encoding encoding) {
    return new byte[] {(byte) ((Boolean) value ? 1 : 0)};
  }
}
