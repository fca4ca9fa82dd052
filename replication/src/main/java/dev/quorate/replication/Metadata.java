package dev.quorate.replication;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The protocol state that a node keeps on disk beside its log.
 *
 * @param clusterId {@link Configuration#NO_CLUSTER} until a configuration is known to be committed
 * @param votedFor the node that received this node's vote in {@code term}, or {@link
 *     Member#NO_NODE}
 * @param bootstrapVoter whether this disk voted in a bootstrap and has held no event since, so that
 *     its empty log is no sign of loss
 * @param evidence {@link PeerEvidence#NONE} on a proven node
 */
public record Metadata(
    long clusterId,
    long term,
    int votedFor,
    IncarnationVector incarnations,
    boolean bootstrapVoter,
    PeerEvidence evidence) {
  /** The metadata of an empty data directory. */
  public static final Metadata EMPTY =
      new Metadata(Configuration.NO_CLUSTER, 0, Member.NO_NODE, IncarnationVector.EMPTY, false);

  private static final int FORMAT_VERSION = 1;
  private static final int EVIDENCE_FORMAT_VERSION = 1;

  public Metadata(
      long clusterId,
      long term,
      int votedFor,
      IncarnationVector incarnations,
      boolean bootstrapVoter) {
    this(clusterId, term, votedFor, incarnations, bootstrapVoter, PeerEvidence.NONE);
  }

  public Metadata withEvidence(PeerEvidence changed) {
    return new Metadata(clusterId, term, votedFor, incarnations, bootstrapVoter, changed);
  }

  public Metadata withIncarnations(IncarnationVector changed) {
    return new Metadata(clusterId, term, votedFor, changed, bootstrapVoter, evidence);
  }

  /** Returns a copy that records that the log of its node, {@code nodeId}, has lost events. */
  public Metadata withLostEvents(int nodeId) {
    return withEvidence(evidence.withNodeIds(List.of(nodeId)));
  }

  /**
   * Returns a record with a version and a checksum. Any evidence follows as a second record, which
   * earlier releases ignore.
   */
  public byte[] encode() {
    ByteArrayOutputStream records = new ByteArrayOutputStream();
    records.writeBytes(Wire.encodeRecord(FORMAT_VERSION, out -> out.putMetadata(this)));
    if (!evidence.equals(PeerEvidence.NONE)) {
      records.writeBytes(
          Wire.encodeRecord(EVIDENCE_FORMAT_VERSION, out -> out.putEvidence(evidence)));
    }
    return records.toByteArray();
  }

  public static Metadata decode(ByteBuffer source) {
    Metadata metadata =
        Wire.decodeRecord("metadata", FORMAT_VERSION, source, WireReader::getMetadata);
    ByteBuffer remainder = Wire.sliceAfterRecord(source);
    return remainder.hasRemaining()
        ? metadata.withEvidence(
            Wire.decodeRecord(
                "peer evidence", EVIDENCE_FORMAT_VERSION, remainder, WireReader::getEvidence))
        : metadata;
  }
}
