package dev.quorate.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.nio.charset.Charset;
import java.nio.charset.CharsetEncoder;

/**
 * Converts the names, reports and notifications of backend messages from UTF-8 to a client's
 * encoding. Their statements cannot fail any more, so a character without an equivalent becomes an
 * escape sequence. Rows and COPY data already have the client's encoding.
 */
public final class MessageTranscoder {
  private static final int COLUMN_ATTRIBUTE_BYTES = 3 * (Integer.BYTES + Short.BYTES);

  private MessageTranscoder() {}

  /** Returns a new buffer, and releases {@code input}, which must consist of whole messages. */
  public static ByteBuf transcode(ByteBuf input, Charset charset) {
    ByteBuf output = input.alloc().heapBuffer(input.readableBytes());
    CharsetEncoder encoder = charset.newEncoder();
    while (input.isReadable()) {
      char type = (char) input.readUnsignedByte();
      ByteBuf body = input.readSlice(input.readInt() - Integer.BYTES);
      int lengthIndex = BackendEncoder.beginMessage(output, type);
      switch (type) {
        case 'E', 'N', 'S' -> copyText(body, output, encoder);
        case 'A' -> copyText(body, output.writeInt(body.readInt()), encoder);
        case BackendEncoder.ROW_DESCRIPTION -> {
          output.writeShort(body.readShort());
          while (body.isReadable()) {
            copyText(body.readSlice(body.bytesBefore((byte) 0) + 1), output, encoder);
            output.writeBytes(body, COLUMN_ATTRIBUTE_BYTES);
          }
        }
        default -> output.writeBytes(body);
      }
      BackendEncoder.endMessage(output, lengthIndex);
    }
    input.release();
    return output;
  }

  private static void copyText(ByteBuf input, ByteBuf output, CharsetEncoder encoder) {
    StringBuilder text = new StringBuilder();
    input
        .toString(UTF_8)
        .codePoints()
        .forEach(codePoint -> {
          if (codePoint < 0x80 || encoder.canEncode(Character.toString(codePoint))) {
            text.appendCodePoint(codePoint);
          } else {
            Character.toString(codePoint)
                .chars()
                .forEach(unit -> text.append("\\u%04X".formatted(unit)));
          }
        });
    output.writeCharSequence(text, encoder.charset());
  }
}
