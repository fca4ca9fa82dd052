package dev.quorate.server;

import dev.quorate.replication.Placement;
import dev.quorate.server.NodeStatus.Member;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Refuses a change of the voters after which one zone's or region's loss takes the majority. */
public final class PlacementRules {
  /** Ends the message of each violation. */
  public static final String FORCE_HINT = "use --force to accept that";

  /** The zone or region with the most voters. */
  private record LargestDomain(String name, int voterCount, int totalVoterCount) {
    boolean isNeededForMajority() {
      return voterCount > 0 && 2 * voterCount >= totalVoterCount;
    }

    boolean hasLargerShareThan(LargestDomain other) {
      return voterCount * other.totalVoterCount > other.voterCount * totalVoterCount;
    }

    String describeViolation(String kind) {
      return "%s %s would have %d of the %d voters, so its loss would leave no majority; %s"
          .formatted(kind, name, voterCount, totalVoterCount, FORCE_HINT);
    }
  }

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
   * Returns why a promotion, a removal or both together are refused, or null. A cluster that
   * already depends on a zone may change as long as that zone's share does not grow, and one that
   * depends on a region may go on doing so.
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
    Function<Placement, String> toZone =
        placement -> placement.zone().isEmpty() ? "" : placement.formatLocation();
    LargestDomain zone = findLargestDomain(after, toZone);
    if (zone.isNeededForMajority() && zone.hasLargerShareThan(findLargestDomain(before, toZone))) {
      return zone.describeViolation("zone");
    }
    LargestDomain region = findLargestDomain(after, Placement::region);
    return region.isNeededForMajority()
            && !findLargestDomain(before, Placement::region).isNeededForMajority()
        ? region.describeViolation("region")
        : null;
  }

  private static LargestDomain findLargestDomain(
      List<Member> voters, Function<Placement, String> toDomain) {
    Map<String, Integer> voterCounts = new TreeMap<>();
    for (Member voter : voters) {
      if (voter.placement() != null) {
        voterCounts.merge(toDomain.apply(voter.placement()), 1, Integer::sum);
      }
    }
    voterCounts.put("", 0); // Voters that declare none share no domain.
    Map.Entry<String, Integer> largest =
        voterCounts.entrySet().stream().max(Map.Entry.comparingByValue()).orElseThrow();
    return new LargestDomain(largest.getKey(), largest.getValue(), voters.size());
  }
}
