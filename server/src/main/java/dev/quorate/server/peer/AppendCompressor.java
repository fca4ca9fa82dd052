package dev.quorate.server.peer;

import dev.quorate.replication.MalformedDataException;
import dev.quorate.replication.MessageBody.Append;
import dev.quorate.replication.MessageCodec;
import dev.quorate.replication.PeerMessage;
import io.airlift.compress.v3.MalformedInputException;
import io.airlift.compress.v3.lz4.Lz4JavaCompressor;
import io.airlift.compress.v3.lz4.Lz4JavaDecompressor;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compresses a group of events once for all the followers that receive it. The frame, which needs
 * cluster version 4, holds {@link #FORMAT_TAG}, the stream ID (8), and the size (4) and LZ4 block
 * of the message with a stream ID of 0. It is confined to one thread. See journal/scale-out.md.
 */
final class AppendCompressor {
  /** Replaces the first byte of a message, which is {@link MessageCodec#FORMAT_VERSION}. */
  private static final byte FORMAT_TAG = (byte) 0x81;

  private static final int HEADER_BYTES = 1 + Long.BYTES + Integer.BYTES;

  private static final int MIN_MESSAGE_BYTES = 2 << 10;

  /** A larger message is from a catch-up, which has one recipient, or from a compressed load. */
  static final int MAX_MESSAGE_BYTES = 512 << 10;

  private record Block(PeerMessage message, int messageBytes, byte[] compressed) {}

  private final Lz4JavaCompressor compressor = new Lz4JavaCompressor();

  /** Usually two: learners receive a group later than voters do. */
  private final List<Block> blocks = new ArrayList<>();

  /** Returns the frame of {@code message} with its length, or null if it is not compressed. */
  @Nullable ByteBuf tryEncodeFrame(PeerMessage message, ByteBufAllocator allocator) {
    if (!(message.body() instanceof Append append)) {
      return null;
    }
    Block block = findOrCompress(replaceStreamId(message, append, 0));
    if (block == null) {
      return null;
    }
    int frameBytes = HEADER_BYTES + block.compressed().length;
    return allocator
        .ioBuffer(Integer.BYTES + frameBytes)
        .writeInt(frameBytes)
        .writeByte(FORMAT_TAG)
        .writeLong(append.streamId())
        .writeInt(block.messageBytes())
        .writeBytes(block.compressed());
  }

  /** Follows the last recipient of the groups so far. */
  void discardBlocks() {
    blocks.clear();
  }

  static boolean isCompressed(ByteBuf frame) {
    return frame.getByte(frame.readerIndex()) == FORMAT_TAG;
  }

  /** Decodes a {@code frame} without its length, or throws {@link MalformedDataException}. */
  static PeerMessage decodeFrame(ByteBuf frame) {
    if (frame.readableBytes() < HEADER_BYTES) {
      throw new MalformedDataException("a compressed frame has no complete header");
    }
    long streamId = frame.skipBytes(1).readLong();
    int messageBytes = frame.readInt();
    if (streamId < 0 || messageBytes < 0 || messageBytes > MAX_MESSAGE_BYTES) {
      throw new MalformedDataException(
          "a compressed frame has stream ID " + streamId + " and size " + messageBytes);
    }
    PeerMessage message =
        MessageCodec.decode(decompress(ByteBufUtil.getBytes(frame), messageBytes));
    if (!(message.body() instanceof Append append)) {
      throw new MalformedDataException("a compressed frame holds " + message.body());
    }
    return replaceStreamId(message, append, streamId);
  }

  private static ByteBuffer decompress(byte[] block, int maxBytes) {
    byte[] output = new byte[maxBytes];
    try {
      return ByteBuffer.wrap(
          output,
          0,
          new Lz4JavaDecompressor().decompress(block, 0, block.length, output, 0, maxBytes));
    } catch (MalformedInputException e) {
      throw new MalformedDataException("a compressed frame is damaged: " + e.getMessage());
    }
  }

  private @Nullable Block findOrCompress(PeerMessage message) {
    for (Block block : blocks) {
      if (block.message().equals(message)) {
        return block;
      }
    }
    int messageBytes = MessageCodec.getEncodedSize(message);
    if (messageBytes < MIN_MESSAGE_BYTES || messageBytes > MAX_MESSAGE_BYTES) {
      return null;
    }
    byte[] input = new byte[messageBytes];
    MessageCodec.encode(message, ByteBuffer.wrap(input));
    byte[] output = new byte[compressor.maxCompressedLength(messageBytes)];
    int blockBytes = compressor.compress(input, 0, messageBytes, output, 0, output.length);
    Block block = new Block(message, messageBytes, Arrays.copyOf(output, blockBytes));
    blocks.add(block);
    return block;
  }

  private static PeerMessage replaceStreamId(PeerMessage message, Append append, long streamId) {
    return new PeerMessage(
        message.senderId(),
        message.term(),
        message.incarnations(),
        new Append(streamId, append.previous(), append.events(), append.commitLsn()));
  }
}
