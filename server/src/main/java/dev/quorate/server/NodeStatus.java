package dev.quorate.server;

import dev.quorate.replication.Placement;
import dev.quorate.sql.catalog.ClusterVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /status}, whose JSON field names are these in snake case.
 *
 * @param role "coordinator", "follower", "candidate" or "recovering"
 * @param ready whether the node can serve sessions; {@code GET /health} answers 200 when it can
 * @param waitingReason why the node is not ready
 * @param replicaMargin on the coordinator, the number of voters that are current
 * @param inFlightTransactions the undecided transactions in this node's transaction table
 * @param lastTakeover what the coordinator of the latest term redid and undid
 * @param version the node's release; a node of 0.1.0 reports none
 * @param clusterVersion the cluster version that the node has applied, if its release has one
 * @param upgradeNotices what remains to be migrated, and the indexes that could not be repaired
 */
public record NodeStatus(
    int nodeId,
    String role,
    long term,
    @Nullable Integer coordinatorId,
    long commitLsn,
    long appliedLsn,
    long durableLsn,
    long firstLsn,
    long lastLsn,
    long logBytes,
    @Nullable String clusterId,
    int sqlPort,
    boolean ready,
    @Nullable String waitingReason,
    @Nullable Integer replicaMargin,
    int inFlightTransactions,
    List<Member> members,
    @Nullable String lastTakeover,
    @Nullable String version,
    @Nullable Integer clusterVersion,
    @Nullable List<String> upgradeNotices) {

  /** Describes a node whose replica is not running. */
  public static NodeStatus createUnavailable(NodeConfig config, String reason) {
    return new NodeStatus(
        config.nodeId(),
        "recovering",
        0,
        null,
        0,
        0,
        0,
        0,
        0,
        0,
        null,
        config.sqlPort(),
        false,
        reason,
        null,
        0,
        List.of(),
        null,
        BuildVersion.CURRENT,
        null,
        null);
  }

  /** Returns this status for a node that is not ready. */
  public NodeStatus withWaitingReason(String reason) {
    return new NodeStatus(
        nodeId,
        role,
        term,
        coordinatorId,
        commitLsn,
        appliedLsn,
        durableLsn,
        firstLsn,
        lastLsn,
        logBytes,
        clusterId,
        sqlPort,
        false,
        reason,
        replicaMargin,
        inFlightTransactions,
        members,
        lastTakeover,
        version,
        clusterVersion,
        upgradeNotices);
  }

  /**
   * One member of the configuration.
   *
   * @param httpAddress HOST:PORT, known once the member has connected to this node
   * @param lagEvents on the coordinator, how far the member's durable log is behind the commit LSN
   * @param roundTripMillis the recent median from this node, once the member has answered a ping
   * @param supportedClusterVersion known once the member has connected to this node
   * @param placement what it last reported, from cluster version 4
   * @param spare whether it is a learner that may replace a dead voter
   */
  public record Member(
      int nodeId,
      String peerAddress,
      @Nullable String httpAddress,
      boolean voter,
      boolean connected,
      @Nullable Long lagEvents,
      @Nullable Long roundTripMillis,
      @Nullable Integer supportedClusterVersion,
      @Nullable Placement placement,
      boolean spare) {
    /** Returns "voter", "spare" or "learner". */
    public String describeRole() {
      return voter ? "voter" : spare ? "spare" : "learner";
    }

    public boolean supportsClusterVersion(int number) {
      return supportedClusterVersion != null && supportedClusterVersion >= number;
    }
  }

  /** Returns whether this release can work with the cluster version that the node has applied. */
  public boolean hasServedClusterVersion() {
    return clusterVersion != null && clusterVersion >= ClusterVersion.OLDEST_SERVED.getNumber();
  }

  public boolean supportsDatabases() {
    return clusterVersion != null && clusterVersion >= ClusterVersion.V4.getNumber();
  }
}
