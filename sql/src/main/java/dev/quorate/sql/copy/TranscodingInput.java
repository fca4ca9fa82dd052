package dev.quorate.sql.copy;

import dev.quorate.sql.type.Encoding;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.nio.charset.StandardCharsets;

/**
 * Converts text to UTF-8. Unlike an {@code InputStreamReader}, it returns all that precedes an
 * invalid sequence before it throws, so that the error has the right line number.
 */
final class TranscodingInput extends InputStream {
  private static final int BUFFER_BYTES = 8 << 10;

  private final InputStream source;
  private final Encoding encoding;
  private final CharsetDecoder decoder;
  private final ByteBuffer encoded = ByteBuffer.allocate(BUFFER_BYTES).flip();
  private final CharBuffer characters = CharBuffer.allocate(BUFFER_BYTES);
  private ByteBuffer converted = ByteBuffer.allocate(0);
  private boolean hasSourceEnded;

  TranscodingInput(InputStream source, Encoding encoding) {
    this.source = source;
    this.encoding = encoding;
    decoder = encoding.getCharset().newDecoder();
  }

  @Override
  public int read() throws IOException {
    return fillBuffer() ? Byte.toUnsignedInt(converted.get()) : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (!fillBuffer()) {
      return -1;
    }
    int count = Math.min(length, converted.remaining());
    converted.get(target, offset, count);
    return count;
  }

  @Override
  public int available() throws IOException {
    return converted.hasRemaining() ? converted.remaining() : Math.min(1, source.available());
  }

  /** Returns false at the end of the text. */
  private boolean fillBuffer() throws IOException {
    while (!converted.hasRemaining()) {
      CoderResult result = decoder.decode(encoded, characters.clear(), hasSourceEnded);
      if (characters.position() > 0) {
        converted = StandardCharsets.UTF_8.encode(characters.flip());
      } else if (result.isError()) {
        throw encoding.createDecodingError(encoded, result);
      } else if (hasSourceEnded) {
        return false;
      } else {
        encoded.compact();
        int count = source.read(encoded.array(), encoded.position(), encoded.remaining());
        hasSourceEnded = count < 0;
        encoded.position(encoded.position() + Math.max(count, 0)).flip();
      }
    }
    return true;
  }
}
