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
 * @param processId a number that changes when the sender restarts
 * @param peerAddress where the sender expects to be reached, for receivers that know no address
 * @param clusterVersion the cluster version that the sender has applied, or the oldest that it
 *     accepts in a peer
 * @param supportedVersion the newest cluster version of the sender's release
 */
public record Hello(
    ChannelKind kind,
    int senderId,
    int receiverId,
    long clusterId,
    long processId,
    InetSocketAddress peerAddress,
    int httpPort,
    int clusterVersion,
    int supportedVersion) {

  /** The highest supported version that the unversioned format can announce. */
  private static final int TAGGED_VERSION = 2;

  /**
   * It has neither version. A release of cluster version 3 opens with it while its disk is empty.
   */
  private static final int UNVERSIONED_FORMAT_VERSION = 1;

  /** Adds the two versions. Releases without a cluster version refuse it, and report why. */
  private static final int FORMAT_VERSION = 2;

  /** The high half of a process ID that announces cluster version 2 in the unversioned format. */
  private static final int PROCESS_ID_TAG = 0x51435632; // "QCV2"

  private static final int MAGIC = 0x51504552; // "QPER"
  private static final int PREFIX_BYTES = 8;
  private static final int MAX_BODY_BYTES = 1024;

  /**
   * Returns whether the sender, if it opened the channel, may support more than it announces. It
   * closes the channel itself if it lacks the cluster version of the reply.
   */
  boolean isSupportedVersionCapped() {
    return clusterVersion == 1 && supportedVersion == TAGGED_VERSION;
  }

  ByteBuf encode() {
    ByteBuf body = Unpooled.buffer();
    body.writeByte(kind.ordinal()).writeInt(senderId).writeInt(receiverId);
    body.writeLong(clusterId).writeLong(processId);
    body.writeShort(httpPort).writeShort(peerAddress.getPort());
    body.writeShort(clusterVersion).writeShort(supportedVersion);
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
    if (version != FORMAT_VERSION && version != UNVERSIONED_FORMAT_VERSION) {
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
    int clusterVersion = 1;
    int supportedVersion = processId >>> 32 == PROCESS_ID_TAG ? TAGGED_VERSION : 1;
    if (version == FORMAT_VERSION) {
      clusterVersion = body.readUnsignedShort();
      supportedVersion = body.readUnsignedShort();
    }
    InetSocketAddress address = InetSocketAddress.createUnresolved(body.toString(UTF_8), peerPort);
    return new Hello(
        kind,
        senderId,
        receiverId,
        clusterId,
        processId,
        address,
        httpPort,
        clusterVersion,
        supportedVersion);
  }
}
