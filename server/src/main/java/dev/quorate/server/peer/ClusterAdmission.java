package dev.quorate.server.peer;

import dev.quorate.replication.Configuration;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the one cluster with which a node that has no cluster ID may exchange messages. After a
 * disaster recovery, its peers can belong to the old cluster and to the new one, and it must
 * neither join the first that calls nor carry terms between them. Thread-safe.
 */
final class ClusterAdmission {
  static final String PENDING_REASON = "the other nodes have yet to name their clusters";

  /** Exceeds a connection attempt with its handshake. */
  static final Duration CONTACT_TIMEOUT = Duration.ofSeconds(3);

  private final LongSupplier clock;
  private final Set<Integer> pendingNodeIds;

  /** An entry outlives its node: the silent cluster may be the right one. */
  private final Map<Integer, Long> clusterIdsByNode = new HashMap<>();

  private @Nullable Long firstObservationNanos;
  private long admittedClusterId = Configuration.NO_CLUSTER;

  /** Creates an admission that first awaits a hello or a failure of each of {@code peerIds}. */
  ClusterAdmission(Set<Integer> peerIds, LongSupplier clock) {
    pendingNodeIds = new HashSet<>(peerIds);
    this.clock = clock;
  }

  synchronized void recordFailure(int nodeId) {
    pendingNodeIds.remove(nodeId);
  }

  /** Returns the chosen cluster, or {@link Configuration#NO_CLUSTER}. */
  synchronized long getAdmittedClusterId() {
    return admittedClusterId;
  }

  /** Records the hello of {@code nodeId}, and returns why its channel must close, if it must. */
  synchronized @Nullable String findRefusal(int nodeId, long clusterId) {
    pendingNodeIds.remove(nodeId);
    clusterIdsByNode.remove(nodeId);
    if (clusterId == Configuration.NO_CLUSTER || clusterId == admittedClusterId) {
      return null;
    }
    if (admittedClusterId != Configuration.NO_CLUSTER) {
      return "node %d belongs to cluster %016x, and this node is joining cluster %016x"
          .formatted(nodeId, clusterId, admittedClusterId);
    }
    long nowNanos = clock.getAsLong();
    if (firstObservationNanos == null) {
      firstObservationNanos = nowNanos;
    }
    clusterIdsByNode.put(nodeId, clusterId);
    Map<String, List<Integer>> nodeIdsByCluster = groupNodeIds();
    if (nodeIdsByCluster.size() > 1) {
      return "this node has no data, and its peers belong to different clusters, "
          + nodeIdsByCluster
          + "; stop the nodes of the cluster that it must not join, and then restart this node";
    }
    if (!pendingNodeIds.isEmpty() && nowNanos - firstObservationNanos < CONTACT_TIMEOUT.toNanos()) {
      return PENDING_REASON;
    }
    admittedClusterId = clusterId;
    return null;
  }

  private Map<String, List<Integer>> groupNodeIds() {
    Map<String, List<Integer>> nodeIdsByCluster = new TreeMap<>();
    clusterIdsByNode.forEach((nodeId, clusterId) ->
        nodeIdsByCluster
            .computeIfAbsent("%016x".formatted(clusterId), _ -> new ArrayList<>())
            .add(nodeId));
    return nodeIdsByCluster;
  }
}
