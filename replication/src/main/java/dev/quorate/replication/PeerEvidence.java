package dev.quorate.replication;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * What an unproven node has learned from outside its own log, whose configuration may be obsolete.
 *
 * @param commitLsn an LSN that a coordinator has reported as committed, or 0
 * @param nodeIds the nodes that may be voters of a later configuration, in ascending order. The
 *     node's own ID means that its log is known to have lost events
 */
public record PeerEvidence(long commitLsn, List<Integer> nodeIds) {
  public static final PeerEvidence NONE = new PeerEvidence(0, List.of());

  public PeerEvidence {
    nodeIds = nodeIds.stream().distinct().sorted().toList();
  }

  public PeerEvidence withCommitLsn(long lsn) {
    return new PeerEvidence(lsn, nodeIds);
  }

  /** Returns a copy that also has {@code addedIds}. */
  public PeerEvidence withNodeIds(Collection<Integer> addedIds) {
    return new PeerEvidence(commitLsn, Stream.concat(nodeIds.stream(), addedIds.stream()).toList());
  }
}
