package dev.quorate.replication;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A node's view of the protocol at one moment.
 *
 * @param coordinatorId {@link Member#NO_NODE} if none is known
 * @param activeTransactionCount transactions with no decision in this node's log
 * @param currentReplicaCount on the coordinator, the voters that hold the recent commits; else 0
 * @param followers empty except on the coordinator
 * @param roundTripMillisByPeer the recent median for each other member that has ever answered
 * @param waitReason why this node cannot serve; null if it can
 */
public record ReplicaStatus(
    int nodeId,
    long clusterId,
    Role role,
    long term,
    int coordinatorId,
    long firstLsn,
    long lastLsn,
    long durableLsn,
    long commitLsn,
    long appliedLsn,
    Configuration configuration,
    int activeTransactionCount,
    int currentReplicaCount,
    List<FollowerStatus> followers,
    Map<Integer, Long> roundTripMillisByPeer,
    @Nullable Takeover lastTakeover,
    @Nullable String waitReason) {
  /** Ends a {@code waitReason} that names the nodes without which this one does not vote. */
  public static final String MISSING_WITNESSES_SUFFIX = "have not confirmed this log";

  /** A learner has the role FOLLOWER; the configuration tells it apart. */
  public enum Role {
    COORDINATOR,
    FOLLOWER,
    CANDIDATE,
    RECOVERING
  }

  /** Where the coordinator takes a follower's next events from. */
  public enum Source {
    MEMORY,
    DISK,
    SNAPSHOT
  }

  /** The coordinator's view of another member. */
  public record FollowerStatus(
      int nodeId,
      boolean responsive,
      boolean proven,
      long durableLsn,
      long appliedLsn,
      Source source) {}

  /** The last opening event in this node's log. */
  public record Takeover(long term, long openingLsn, TakeoverDecision decision) {
    /** Returns a one-line summary. */
    public String describe() {
      return ("node %d took over in term %d at LSN %d: redid %d and undid %d in-flight"
              + " transactions; its voters lacked %d events and cut %d")
          .formatted(
              decision.coordinatorId(),
              term,
              openingLsn,
              decision.redoneCount(),
              decision.getUndoneCount(),
              decision.missingEventCount(),
              decision.divergentEventCount());
    }
  }
}
