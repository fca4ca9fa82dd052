package dev.quorate.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.charset.Charset;

/**
 * The protocol's NUL-terminated strings. They are written in UTF-8; see {@link MessageTranscoder}.
 */
public final class WireStrings {
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;

  private WireStrings() {}

  static String read(ByteBuf input) {
    return read(input, UTF_8);
  }

  static String read(ByteBuf input, Charset charset) {
    int start = input.readerIndex();
    if (input.isReadable() && input.getByte(start) == 0) {
      input.skipBytes(1);
      return "";
    }
    int length = input.bytesBefore((byte) 0);
    if (length < 0) {
      throw ProtocolException.createViolation("invalid string in message");
    }
    String value = input.toString(start, length, charset);
    // Decoding replaces invalid sequences, so only a string with a replacement needs validation.
    if (value.indexOf(REPLACEMENT_CHARACTER) >= 0
        && !ByteBufUtil.isText(input, start, length, charset)) {
      throw new ProtocolException(
          ProtocolException.CHARACTER_NOT_IN_REPERTOIRE,
          "invalid byte sequence for encoding \""
              + (charset.equals(UTF_8) ? "UTF8" : charset)
              + "\"");
    }
    input.skipBytes(length + 1);
    return value;
  }

  /** An embedded NUL would end the string early and corrupt the message, so it is replaced. */
  public static void write(ByteBuf output, String value) {
    output.writeCharSequence(value.replace('\0', REPLACEMENT_CHARACTER), UTF_8);
    output.writeByte(0);
  }
}
