package dev.quorate.replication;

import java.nio.ByteBuffer;

/**
 * The protocol state that a node keeps on disk beside its log.
 *
 * @param clusterId {@link Configuration#NO_CLUSTER} until a configuration is known to be committed
 * @param votedFor the node that received this node's vote in {@code term}, or {@link
 *     Member#NO_NODE}
 * @param bootstrapVoter whether this disk voted in a bootstrap and has held no event since, so that
 *     its empty log is no sign of loss
 */
public record Metadata(
    long clusterId,
    long term,
    int votedFor,
    IncarnationVector incarnations,
    boolean bootstrapVoter) {
  /** The metadata of an empty data directory. */
  public static final Metadata EMPTY =
      new Metadata(Configuration.NO_CLUSTER, 0, Member.NO_NODE, IncarnationVector.EMPTY, false);

  private static final int FORMAT_VERSION = 1;

  /** Returns a self-delimiting encoding with a version and a checksum. */
  public byte[] encode() {
    return Wire.encodeRecord(FORMAT_VERSION, out -> out.putMetadata(this));
  }

  public static Metadata decode(ByteBuffer source) {
    return Wire.decodeRecord("metadata", FORMAT_VERSION, source, WireReader::getMetadata);
  }
}
