package dev.quorate.replication.protocol;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.Member;
import dev.quorate.replication.MembershipChange;
import dev.quorate.replication.Placement;
import dev.quorate.replication.RequestRefusedException;
import java.util.Map;
import java.util.function.IntPredicate;

/** Validates a change of one member, so that the old and the new majorities always overlap. */
final class MembershipRules {
  private MembershipRules() {}

  /**
   * Returns the configuration after {@code change}.
   *
   * @param isCurrent tells whether a node is proven, responsive and caught up
   */
  static Configuration applyChange(
      Configuration current, MembershipChange change, int coordinatorId, IntPredicate isCurrent)
      throws RequestRefusedException {
    return switch (change) {
      case MembershipChange.AddLearner(int nodeId, String address) -> {
        for (Member member : current.members()) {
          if (member.nodeId() == nodeId || member.address().equals(address)) {
            throw new RequestRefusedException(
                "node " + member.nodeId() + " is already a member at " + member.address());
          }
        }
        try {
          yield current.withMember(new Member(nodeId, address, false));
        } catch (IllegalArgumentException e) {
          throw new RequestRefusedException(String.valueOf(e.getMessage()));
        }
      }
      case MembershipChange.Promote(int nodeId) -> {
        Member learner = getMember(current, nodeId);
        if (learner.voter()) {
          throw new RequestRefusedException("node " + nodeId + " is already a voter");
        }
        if (!isCurrent.test(nodeId)) {
          throw new RequestRefusedException("learner " + nodeId + " has not caught up");
        }
        yield checkMajority(current.withMember(learner.withRole(Member.Role.VOTER)), isCurrent);
      }
      case MembershipChange.Remove(int nodeId) -> {
        if (getMember(current, nodeId).nodeId() == coordinatorId) {
          throw new RequestRefusedException(
              "node " + nodeId + " is the coordinator; switch over to another node first");
        }
        yield checkMajority(current.withoutMember(nodeId), isCurrent);
      }
      case MembershipChange.SetSpare(int nodeId, boolean isSpare) -> {
        Member learner = getMember(current, nodeId);
        if (learner.voter()) {
          throw new RequestRefusedException(
              "node " + nodeId + " is a voter; only a learner can be a spare");
        }
        yield current.withMember(
            learner.withRole(isSpare ? Member.Role.SPARE : Member.Role.LEARNER));
      }
      case MembershipChange.Replace(int voterId, int spareId) -> {
        if (!current.hasRole(voterId, Member.Role.VOTER)
            || !current.hasRole(spareId, Member.Role.SPARE)) {
          throw new RequestRefusedException(
              "node " + voterId + " must be a voter, and node " + spareId + " a spare");
        }
        yield applyChange(current, new MembershipChange.Promote(spareId), coordinatorId, isCurrent)
            .withMember(getMember(current, voterId).withRole(Member.Role.OUTGOING_VOTER));
      }
      case MembershipChange.SetPlacements(Map<Integer, Placement> placementsByNode) ->
          new Configuration(
              current.clusterId(),
              current.members().stream()
                  .map(member ->
                      member.withPlacement(
                          placementsByNode.getOrDefault(member.nodeId(), member.placement())))
                  .toList());
    };
  }

  private static Member getMember(Configuration configuration, int nodeId)
      throws RequestRefusedException {
    Member member = configuration.findMember(nodeId);
    if (member == null) {
      throw new RequestRefusedException("node " + nodeId + " is not a member");
    }
    return member;
  }

  private static Configuration checkMajority(Configuration changed, IntPredicate isCurrent)
      throws RequestRefusedException {
    if (!changed.hasMajority(isCurrent)) {
      throw new RequestRefusedException(
          "only %d of the %d voters after the change are current, which is no majority"
              .formatted(changed.countVoters(isCurrent), changed.getVoterCount()));
    }
    return changed;
  }
}
