package dev.quorate.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.DecoderException;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * The first message in each direction of a peer channel.
 *
 * @param clusterId 0 while the sender's data directory belongs to no cluster
 * @param processId a random number that changes when the sender restarts
 * @param peerAddress where the sender expects to be reached, for receivers that know no address
 */
public record Hello(
    ChannelKind kind,
    int senderId,
    int receiverId,
    long clusterId,
    long processId,
    InetSocketAddress peerAddress,
    int httpPort) {

  /** Covers the hello and everything that any kind of channel carries after it. */
  static final int FORMAT_VERSION = 1;

  private static final int MAGIC = 0x51504552; // "QPER"
  private static final int PREFIX_BYTES = 8;
  private static final int MAX_BODY_BYTES = 1024;

  ByteBuf encode() {
    ByteBuf body = Unpooled.buffer();
    body.writeByte(kind.ordinal()).writeInt(senderId).writeInt(receiverId);
    body.writeLong(clusterId).writeLong(processId);
    body.writeShort(httpPort).writeShort(peerAddress.getPort());
    body.writeCharSequence(peerAddress.getHostString(), UTF_8);
    ByteBuf prefix = Unpooled.buffer().writeInt(MAGIC).writeShort(FORMAT_VERSION);
    return prefix.writeShort(body.readableBytes()).writeBytes(body);
  }

  /** Returns null, and consumes nothing, while {@code input} holds only part of a hello. */
  static @Nullable Hello decode(ByteBuf input) {
    if (input.readableBytes() < PREFIX_BYTES) {
      return null;
    }
    int start = input.readerIndex();
    int bodyBytes = input.getUnsignedShort(start + 6);
    if (input.getInt(start) != MAGIC || bodyBytes > MAX_BODY_BYTES) {
      throw new DecoderException(
          "not a Quorate peer, or QUORATE_CLUSTER_SECRET is set on only one of the two nodes");
    }
    int version = input.getUnsignedShort(start + 4);
    if (version != FORMAT_VERSION) {
      throw new DecoderException(
          "the peer uses format version " + version + "; this release uses " + FORMAT_VERSION);
    }
    if (input.readableBytes() < PREFIX_BYTES + bodyBytes) {
      return null;
    }
    ByteBuf body = input.skipBytes(PREFIX_BYTES).readSlice(bodyBytes);
    int kindIndex = body.readUnsignedByte();
    if (kindIndex >= ChannelKind.values().length) {
      throw new DecoderException(
          "the peer opened a channel of kind " + kindIndex + ", which only a later release knows");
    }
    ChannelKind kind = ChannelKind.values()[kindIndex];
    int senderId = body.readInt();
    int receiverId = body.readInt();
    long clusterId = body.readLong();
    long processId = body.readLong();
    int httpPort = body.readUnsignedShort();
    int peerPort = body.readUnsignedShort();
    InetSocketAddress address = InetSocketAddress.createUnresolved(body.toString(UTF_8), peerPort);
    return new Hello(kind, senderId, receiverId, clusterId, processId, address, httpPort);
  }
}
