package dev.quorate.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.CoderResult;
import java.nio.charset.CodingErrorAction;
import java.util.HexFormat;

/**
 * Converts the names, reports and notifications of backend messages from UTF-8 to a client's
 * encoding. Their statements cannot fail any more, so a character without an equivalent becomes an
 * escape sequence. Rows and COPY data already have the client's encoding.
 */
public final class MessageTranscoder {
  private static final int COLUMN_ATTRIBUTE_BYTES = 3 * (Integer.BYTES + Short.BYTES);
  private static final int CHUNK_LENGTH = 4096;
  private static final HexFormat HEX_DIGITS = HexFormat.of().withUpperCase();

  /** That of an escape sequence, which is longer than any encoded character. */
  private static final int MAX_BYTES_PER_CHAR = 6;

  /** After about this many in one message, a question mark replaces each, to bound its growth. */
  private static final int MAX_ESCAPE_COUNT = 1 << 16;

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

  /** Works in chunks, since an error can quote a value of any size. */
  private static void copyText(ByteBuf input, ByteBuf output, CharsetEncoder encoder) {
    CharsetDecoder decoder = UTF_8.newDecoder().onMalformedInput(CodingErrorAction.REPLACE);
    ByteBuffer source = input.nioBuffer();
    CharBuffer text = CharBuffer.allocate(Math.clamp(source.remaining(), 2, CHUNK_LENGTH));
    ByteBuffer encoded = ByteBuffer.allocate(text.capacity() * MAX_BYTES_PER_CHAR);
    int escapeCount = 0;
    while (source.hasRemaining()) {
      var _ = decoder.decode(source, text.clear(), true);
      text.flip();
      encoder
          .reset()
          .onUnmappableCharacter(
              escapeCount < MAX_ESCAPE_COUNT
                  ? CodingErrorAction.REPORT
                  : CodingErrorAction.REPLACE);
      while (text.hasRemaining()) {
        CoderResult result = encoder.encode(text, encoded, true);
        for (int index = 0; result.isError() && index < result.length(); index++) {
          encoded.put(("\\u" + HEX_DIGITS.toHexDigits(text.get())).getBytes(UTF_8));
          escapeCount++;
        }
      }
      output.writeBytes(encoded.flip());
      encoded.clear();
    }
  }
}
