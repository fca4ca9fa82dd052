package dev.quorate.sql.type;

import java.nio.ByteBuffer;
import java.util.HexFormat;

/** The type bytea. Input may be in the hex or the escape format; output is hex. */
final class ByteaFormat implements TypeFormat {
  @Override
  public Object parseText(String text, TypeContext context) {
    return text.startsWith("\\x")
        ? ByteStrings.parseHex(text.substring(2))
        : ByteStrings.parseEscaped(text);
  }

  @Override
  public String formatText(Object value, TypeContext context) {
    return "\\x" + HexFormat.of().formatHex((byte[]) value);
  }

  @Override
  public Object parseBinary(ByteBuffer input, TypeContext context) {
    byte[] bytes = new byte[input.remaining()];
    input.get(bytes);
    return bytes;
  }

  @Override
  public byte[] formatBinary(Object value, Encoding encoding) {
    return (byte[]) value;
  }
}
