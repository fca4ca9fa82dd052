package dev.quorate.server;

import dev.quorate.replication.FailureDomains;
import dev.quorate.replication.Placement;
import dev.quorate.server.NodeStatus.Member;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies {@link FailureDomains} to the membership changes of an operator. */
public final class PlacementRules {
  /** Ends the message of each violation. */
  public static final String FORCE_HINT = "use --force to accept that";

  private PlacementRules() {}

  /** Returns whether any member has declared a region or a zone. */
  public static boolean hasLocations(List<Member> members) {
    return members.stream()
        .map(Member::placement)
        .anyMatch(placement -> placement != null && !placement.formatLocation().isEmpty());
  }

  /** Returns whether the promotion of {@code learnerId} cannot be checked until it has reported. */
  public static boolean awaitsPlacement(List<Member> members, int learnerId) {
    return hasLocations(members)
        && members.stream()
            .anyMatch(member -> member.nodeId() == learnerId && member.placement() == null);
  }

  /**
   * Returns why a promotion, a removal or both together are refused, or null.
   *
   * @param promotedId 0 for none
   * @param removedId 0 for none
   */
  public static @Nullable String findViolation(
      List<Member> members, int promotedId, int removedId) {
    // A voter that is down helps no majority, so its removal cannot make a zone's loss worse.
    if (promotedId == 0
        && members.stream()
            .noneMatch(member -> member.nodeId() == removedId && member.connected())) {
      return null;
    }
    List<Member> before =
        members.stream().filter(member -> member.voter() && member.nodeId() != promotedId).toList();
    List<Member> after =
        members.stream()
            .filter(member -> member.voter() || member.nodeId() == promotedId)
            .filter(member -> member.nodeId() != removedId)
            .toList();
    String violation = FailureDomains.findViolation(listPlacements(before), listPlacements(after));
    return violation == null ? null : violation + "; " + FORCE_HINT;
  }

  private static List<Placement> listPlacements(List<Member> voters) {
    return voters.stream()
        .map(voter -> Objects.requireNonNullElse(voter.placement(), Placement.NONE))
        .toList();
  }
}
