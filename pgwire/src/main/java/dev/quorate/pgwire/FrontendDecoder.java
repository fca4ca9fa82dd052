package dev.quorate.pgwire;

import dev.quorate.pgwire.FrontendMessage.Signal;
import dev.quorate.pgwire.FrontendMessage.Target;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decodes frontend messages on demand. The session pulls one message at a time, so the messages
 * that a client pipelines behind a waiting statement stay in the buffer as bytes.
 */
public final class FrontendDecoder {
  /** The limit of a Query, Parse, Bind or CopyData message. */
  public static final int MAX_MESSAGE_BYTES = 64 << 20;

  /** The limit of every other message, and of all messages before authentication. */
  static final int MAX_CONTROL_MESSAGE_BYTES = 10_000;

  private static final int HEADER_BYTES = 1 + Integer.BYTES;
  private static final byte[][] NO_VALUES = {};

  private FrontendDecoder() {}

  /**
   * Returns the size of the first message of {@code input} with its header, or the size of a header
   * if that is incomplete.
   *
   * @throws ProtocolException if the type or length is invalid; the stream is then unusable
   */
  public static int getFrameSize(ByteBuf input) {
    if (input.readableBytes() < HEADER_BYTES) {
      return HEADER_BYTES;
    }
    int type = input.getUnsignedByte(input.readerIndex());
    int length = input.getInt(input.readerIndex() + 1);
    int limit =
        switch (type) {
          case 'Q', 'P', 'B', 'd', 'F' -> MAX_MESSAGE_BYTES;
          case 'D', 'E', 'C', 'S', 'H', 'X', 'c', 'f' -> MAX_CONTROL_MESSAGE_BYTES;
          default ->
              throw ProtocolException.createViolation("invalid frontend message type " + type);
        };
    checkLength(length, limit);
    return 1 + length;
  }

  /**
   * Removes and returns the first message of {@code input}, or returns null if it is incomplete.
   *
   * @throws ProtocolException if the type or length is invalid; the stream is then unusable
   */
  public static @Nullable FrontendMessage decode(ByteBuf input, Charset charset) {
    int frameSize = getFrameSize(input);
    if (input.readableBytes() < frameSize) {
      return null;
    }
    int type = input.getByte(input.readerIndex());
    int end = input.readerIndex() + frameSize;
    int writerIndex = input.writerIndex();
    // Narrowing the indexes confines the body parser to this message without allocating a slice.
    input.setIndex(input.readerIndex() + HEADER_BYTES, end);
    try {
      FrontendMessage message = decodeBody(type, input, charset);
      if (input.isReadable()) {
        throw ProtocolException.createViolation("invalid message format");
      }
      return message;
    } catch (ProtocolException error) {
      boolean isUndecodable =
          error.getSqlState().equals(ProtocolException.CHARACTER_NOT_IN_REPERTOIRE);
      return new FrontendMessage.Malformed(
          error,
          type,
          isUndecodable ? ByteBufUtil.getBytes(input, end - frameSize, frameSize) : null);
    } catch (IndexOutOfBoundsException truncated) {
      return new FrontendMessage.Malformed(
          ProtocolException.createViolation("insufficient data left in message"), type, null);
    } finally {
      input.setIndex(end, writerIndex);
    }
  }

  /**
   * Removes the whole, valid CopyData messages among the first {@code maxBytes} of {@code input},
   * up to any other message, and returns their data.
   */
  public static byte[] readCopyData(ByteBuf input, int maxBytes) {
    byte[] bytes =
        ByteBufUtil.getBytes(input, input.readerIndex(), Math.min(maxBytes, input.readableBytes()));
    ByteBuffer frames = ByteBuffer.wrap(bytes);
    int offset = 0;
    int dataLength = 0;
    while (bytes.length - offset >= HEADER_BYTES && bytes[offset] == 'd') {
      int length = frames.getInt(offset + 1);
      if (length < Integer.BYTES || length >= bytes.length - offset) {
        break;
      }
      System.arraycopy(bytes, offset + HEADER_BYTES, bytes, dataLength, length - Integer.BYTES);
      dataLength += length - Integer.BYTES;
      offset += 1 + length;
    }
    input.skipBytes(offset);
    return Arrays.copyOf(bytes, dataLength);
  }

  /**
   * Returns {@code message}, which was read ahead in {@code oldCharset}, with its SQL read in
   * {@code newCharset}.
   */
  public static FrontendMessage decodeAgain(
      FrontendMessage message, Charset oldCharset, Charset newCharset) {
    ByteBuf frame = Unpooled.buffer();
    switch (message) {
      case FrontendMessage.Query(String sql) -> writeFrame(frame, 'Q', sql + "\0", oldCharset);
      case FrontendMessage.Parse(String name, String sql, int[] typeOids) -> {
        int lengthIndex = writeFrame(frame, 'P', name + "\0" + sql + "\0", oldCharset);
        frame.writeShort(typeOids.length);
        Arrays.stream(typeOids).forEach(frame::writeInt);
        BackendEncoder.endMessage(frame, lengthIndex);
      }
      case FrontendMessage.Malformed(_, _, byte[] original) when original != null ->
          frame.writeBytes(original);
      default -> {
        return message;
      }
    }
    return Objects.requireNonNull(decode(frame, newCharset));
  }

  private static int writeFrame(ByteBuf frame, char type, String strings, Charset charset) {
    int lengthIndex = BackendEncoder.beginMessage(frame, type);
    frame.writeCharSequence(strings, charset);
    BackendEncoder.endMessage(frame, lengthIndex);
    return lengthIndex;
  }

  /** Reads a 16-bit count followed by that many length-prefixed values, as in a Bind message. */
  public static byte[] @Nullable [] readValues(ByteBuf input) {
    int count = input.readUnsignedShort();
    byte[] @Nullable [] values = count == 0 ? NO_VALUES : new byte[count][];
    for (int index = 0; index < count; index++) {
      int length = input.readInt();
      if (length != -1) {
        values[index] = readBytes(input, length);
      }
    }
    return values;
  }

  static void checkLength(int length, int limit) {
    if (length < Integer.BYTES) {
      throw ProtocolException.createViolation("invalid message length " + length);
    }
    if (length > limit) {
      throw new ProtocolException(
          ProtocolException.PROGRAM_LIMIT_EXCEEDED,
          "message length " + length + " exceeds the limit of " + limit + " bytes");
    }
  }

  /** Copies {@code length} bytes, after checking that {@code input} has them. */
  public static byte[] readBytes(ByteBuf input, int length) {
    if (length < 0 || length > input.readableBytes()) {
      throw ProtocolException.createViolation("insufficient data left in message");
    }
    byte[] bytes = new byte[length];
    input.readBytes(bytes);
    return bytes;
  }

  private static FrontendMessage decodeBody(int type, ByteBuf body, Charset charset) {
    return switch (type) {
      case 'B' ->
          new FrontendMessage.Bind(
              WireStrings.read(body, charset),
              WireStrings.read(body, charset),
              Formats.read(body),
              readValues(body),
              Formats.read(body));
      case 'D' -> new FrontendMessage.Describe(readTarget(body), WireStrings.read(body, charset));
      case 'E' ->
          new FrontendMessage.Execute(WireStrings.read(body, charset), Math.max(0, body.readInt()));
      case 'S' -> Signal.SYNC;
      case 'Q' -> new FrontendMessage.Query(WireStrings.read(body, charset));
      case 'P' ->
          new FrontendMessage.Parse(
              WireStrings.read(body, charset), WireStrings.read(body, charset), readTypeOids(body));
      case 'C' -> new FrontendMessage.Close(readTarget(body), WireStrings.read(body, charset));
      case 'H' -> Signal.FLUSH;
      case 'X' -> Signal.TERMINATE;
      case 'd' -> new FrontendMessage.CopyData(readBytes(body, body.readableBytes()));
      case 'c' -> Signal.COPY_DONE;
      case 'f' -> new FrontendMessage.CopyFail(WireStrings.read(body, charset));
      default ->
          throw new ProtocolException(
              ProtocolException.FEATURE_NOT_SUPPORTED, "the FunctionCall message is not supported");
    };
  }

  private static Target readTarget(ByteBuf body) {
    int code = body.readUnsignedByte();
    return switch (code) {
      case 'S' -> Target.STATEMENT;
      case 'P' -> Target.PORTAL;
      default -> throw ProtocolException.createViolation("invalid message subtype " + code);
    };
  }

  private static int[] readTypeOids(ByteBuf body) {
    int[] typeOids = new int[body.readUnsignedShort()];
    for (int index = 0; index < typeOids.length; index++) {
      typeOids[index] = body.readInt();
    }
    return typeOids;
  }
}
