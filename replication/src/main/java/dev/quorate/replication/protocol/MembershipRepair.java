package dev.quorate.replication.protocol;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.FailureDomains;
import dev.quorate.replication.Member;
import dev.quorate.replication.MembershipChange;
import dev.quorate.replication.Placement;
import dev.quorate.replication.RequestRefusedException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The membership changes that a ready coordinator makes by itself. They pass the same rules as an
 * operator's, and their progress is in the configuration, so any successor continues them. See
 * journal/spares.md.
 */
final class MembershipRepair {
  private final ReplicaContext node;
  private final CoordinatorRole coordinator;
  private final Map<Integer, String> lastRefusalsByVoter = new TreeMap<>();

  MembershipRepair(ReplicaContext node, CoordinatorRole coordinator) {
    this.node = node;
    this.coordinator = coordinator;
  }

  /** Appends at most one change. It is called after each health sample. */
  void advance(List<Integer> deadVoterIds) {
    if (node.log.getIndex().getConfigurationLsn() > node.log.getCommitLsn()) {
      return;
    }
    List<Member> outgoing = node.getConfiguration().listMembers(Member.Role.OUTGOING_VOTER);
    if (!outgoing.isEmpty()) {
      int voterId = outgoing.getFirst().nodeId();
      attemptChange(
          voterId, new MembershipChange.Remove(voterId), "removing the replaced voter " + voterId);
    } else if (!recordPlacements()) {
      for (int voterId : deadVoterIds) {
        if (replaceVoter(voterId)) {
          return;
        }
      }
    }
  }

  private boolean recordPlacements() {
    Map<Integer, Placement> changed = new TreeMap<>();
    for (Member member : node.getConfiguration().members()) {
      Placement placement = node.health.findPlacement(member.nodeId());
      if (placement != null && !placement.equals(member.placement())) {
        changed.put(member.nodeId(), placement);
      }
    }
    if (changed.isEmpty()) {
      return false;
    }
    try {
      coordinator.changeMembership(new MembershipChange.SetPlacements(changed));
      return true;
    } catch (RequestRefusedException _) {
      return false; // A handover is in progress, or the cluster version is below 4.
    }
  }

  private boolean replaceVoter(int voterId) {
    Configuration configuration = node.getConfiguration();
    Member voter = configuration.findMember(voterId);
    List<Member> spares = configuration.listMembers(Member.Role.SPARE);
    if (voter == null || spares.isEmpty()) {
      return false;
    }
    String refusal = "no spare has caught up and is healthy";
    for (Member spare : spares.stream().filter(this::isFit).sorted(orderSpares(voter)).toList()) {
      String violation = findViolation(voterId, spare);
      if (violation == null) {
        return attemptChange(
            voterId,
            new MembershipChange.Replace(voterId, spare.nodeId()),
            "replacing voter %d with spare %d, because no voter has heard it for %d s"
                .formatted(
                    voterId, spare.nodeId(), node.settings.replacementTimeoutMillis() / 1_000));
      }
      refusal = violation;
    }
    reportRefusal(voterId, refusal);
    return false;
  }

  private boolean isFit(Member spare) {
    FollowerStream stream = coordinator.followers.find(spare.nodeId());
    return stream != null
        && coordinator.isCurrent(spare.nodeId())
        && stream.getApplyBacklog() <= node.settings.maxApplyLagEvents()
        && node.health.findPlacement(spare.nodeId()) != null
        && !node.health.isPeerSlow(spare.nodeId());
  }

  /** The best spare is the least: in the voter's region, in its zone, or where few voters are. */
  private Comparator<Member> orderSpares(Member voter) {
    return Comparator.comparing(
            (Member spare) -> !spare.placement().region().equals(voter.placement().region()))
        .thenComparing(spare -> !sharesZone(spare, voter))
        .thenComparingLong(
            spare -> streamVoters().filter(other -> sharesZone(spare, other)).count());
  }

  private static boolean sharesZone(Member first, Member second) {
    return first.placement().formatLocation().equals(second.placement().formatLocation());
  }

  private @Nullable String findViolation(int voterId, Member spare) {
    return FailureDomains.findViolation(
        streamVoters().map(Member::placement).toList(),
        streamVoters()
            .map(voter -> (voter.nodeId() == voterId ? spare : voter).placement())
            .toList());
  }

  private Stream<Member> streamVoters() {
    return node.getConfiguration().members().stream().filter(Member::voter);
  }

  private boolean attemptChange(int voterId, MembershipChange change, String notice) {
    try {
      coordinator.changeMembership(change);
      node.effects.logNotice(notice);
      return true;
    } catch (RequestRefusedException e) {
      reportRefusal(voterId, String.valueOf(e.getMessage()));
      return false;
    }
  }

  private void reportRefusal(int voterId, String reason) {
    if (!reason.equals(lastRefusalsByVoter.put(voterId, reason))) {
      node.effects.logNotice("cannot replace voter " + voterId + " yet: " + reason);
    }
  }
}
