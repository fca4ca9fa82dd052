package dev.quorate.replication.health;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.NodeHealth;
import java.util.Map;
import java.util.function.Predicate;

/**
 * One node's view of itself and its peers, at the end of a sample interval.
 *
 * @param addedRoundTripMillisByVoter for each other voter that is heard, by how much the latest
 *     round trip exceeds what its distance explains
 * @param cpuPercent see {@link dev.quorate.replication.Replica#onCpuUsage}
 * @param corePercent see {@link dev.quorate.replication.Replica#onCoreUsage}
 * @param needsNewTerm whether this node coordinates a term that has used most of its transaction
 *     IDs
 * @param runsBulkLoad whether this node coordinates one. A catch-up is none.
 * @param healthByPeer the recent reports of the other members
 */
public record HealthSample(
    int nodeId,
    Configuration configuration,
    NodeHealth health,
    Map<Integer, Long> addedRoundTripMillisByVoter,
    long cpuPercent,
    long corePercent,
    boolean needsNewTerm,
    boolean runsBulkLoad,
    Map<Integer, NodeHealth> healthByPeer) {
  /** Returns the number of other voters whose recent report satisfies {@code condition}. */
  int countPeerVoters(Predicate<NodeHealth> condition) {
    return configuration.countVoters(voterId -> {
      NodeHealth peer = healthByPeer.get(voterId);
      return peer != null && condition.test(peer);
    });
  }

  public HealthSample withHealth(NodeHealth changed) {
    return new HealthSample(
        nodeId,
        configuration,
        changed,
        addedRoundTripMillisByVoter,
        cpuPercent,
        corePercent,
        needsNewTerm,
        runsBulkLoad,
        healthByPeer);
  }
}
