package dev.quorate.replication.protocol;

import dev.quorate.replication.Member;
import dev.quorate.replication.ReplicaStatus;
import dev.quorate.replication.ReplicaStatus.FollowerStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Describes a node's protocol state for operators. */
final class StatusReporter {
  private StatusReporter() {}

  static ReplicaStatus getStatus(ReplicaContext node) {
    int currentReplicaCount = 0;
    List<FollowerStatus> followers = List.of();
    if (node.getRole() instanceof CoordinatorRole coordinator) {
      currentReplicaCount = coordinator.margin.getCurrentCount();
      followers =
          coordinator.followers.getStreams().stream().map(FollowerStream::getStatus).toList();
    }
    ReplicatedLog log = node.log;
    return new ReplicaStatus(
        node.nodeId,
        node.state.getClusterId(),
        getRole(node),
        node.state.getTerm(),
        node.getRole().getCoordinatorId(),
        log.getTerms().getBase().lsn() + 1,
        log.getLastLsn(),
        log.getDurableLsn(),
        log.getCommitLsn(),
        node.applyFeed.getAppliedLsn(),
        node.getConfiguration(),
        log.getIndex().transactions.getActiveCount(),
        currentReplicaCount,
        followers,
        node.roundTrips.getMillisByPeer(),
        log.getIndex().findLastTakeover(),
        describeWait(node));
  }

  private static ReplicaStatus.Role getRole(ReplicaContext node) {
    boolean proven = node.state.isProven();
    return switch (node.getRole()) {
      case CoordinatorRole _ -> ReplicaStatus.Role.COORDINATOR;
      case Candidate _ -> proven ? ReplicaStatus.Role.CANDIDATE : ReplicaStatus.Role.RECOVERING;
      case Follower _ -> proven ? ReplicaStatus.Role.FOLLOWER : ReplicaStatus.Role.RECOVERING;
    };
  }

  /** Returns a sentence to append to the reason for a recovery's wait, or an empty string. */
  private static String describeMissingWitnesses(ReplicaRole role, Recovery recovery) {
    List<Integer> missingIds =
        role instanceof Candidate candidate
            ? candidate.listMissingWitnessIds()
            : recovery.witnesses.getAwaitedIds();
    return missingIds.isEmpty() || role.getCoordinatorId() != Member.NO_NODE
        ? ""
        : (". Nodes %s, which --cluster, the log or a peer names, may have become voters and "
                + ReplicaStatus.MISSING_WITNESSES_SUFFIX)
            .formatted(missingIds);
  }

  private static @Nullable String describeWait(ReplicaContext node) {
    if (node.getRole() instanceof CoordinatorRole coordinator) {
      return coordinator.isReady() ? null : "the opening event is not yet committed and applied";
    }
    if (node.applyFeed.isInstalling()) {
      return "installing a snapshot";
    }
    if (node.removal.isRemoved()) {
      return "this node has been removed from the cluster";
    }
    if (node.recovery != null) {
      return node.recovery.describeWait() + describeMissingWitnesses(node.getRole(), node.recovery);
    }
    if (node.getRole() instanceof Candidate candidate) {
      return candidate.describeWait();
    }
    if (node.getRole() instanceof Follower follower && follower.isCatchingUp()) {
      return "catching up from LSN "
          + node.applyFeed.getAppliedLsn()
          + " to LSN "
          + follower.getCoordinatorCommitLsn();
    }
    return node.getRole().getCoordinatorId() == Member.NO_NODE ? "no coordinator is known" : null;
  }
}
