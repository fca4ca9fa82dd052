package dev.quorate.replication.health;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.ReplicaSettings;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the voters that no voter has heard for the replacement timeout. It runs in every role, so a
 * failover does not restart the count. It counts only the samples in which a majority reports, so
 * this node's pause or isolation, a loss of quorum and a jump of the clock add nothing.
 */
public final class DeadVoterDetector {
  private final long minSampleCount;
  private final Map<Integer, Long> silentSampleCounts = new TreeMap<>();

  public DeadVoterDetector(ReplicaSettings settings) {
    minSampleCount =
        Math.ceilDiv(settings.replacementTimeoutMillis(), settings.getSampleIntervalMillis());
  }

  public void addSample(HealthSample sample) {
    Configuration configuration = sample.configuration();
    List<Integer> silentIds =
        configuration.listVoterIds().stream().filter(voterId -> isSilent(sample, voterId)).toList();
    silentSampleCounts.keySet().retainAll(silentIds);
    if (configuration.hasMajority(
        voterId -> voterId == sample.nodeId() || sample.healthByPeer().containsKey(voterId))) {
      silentIds.forEach(voterId -> silentSampleCounts.merge(voterId, 1L, Long::sum));
    }
  }

  private static boolean isSilent(HealthSample sample, int voterId) {
    return voterId != sample.nodeId()
        && !sample.health().heardNodeIds().contains(voterId)
        && sample.countPeerVoters(peer -> peer.heardNodeIds().contains(voterId)) == 0;
  }

  public List<Integer> listDeadVoterIds() {
    return silentSampleCounts.entrySet().stream()
        .filter(entry -> entry.getValue() >= minSampleCount)
        .map(Map.Entry::getKey)
        .toList();
  }
}
