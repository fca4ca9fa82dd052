package dev.quorate.replication;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the changes of the voters after which one zone's or region's loss takes the majority. */
public final class FailureDomains {
  /** The zone or region with the most voters. */
  private record LargestDomain(String name, int voterCount, int totalVoterCount) {
    boolean isNeededForMajority() {
      return voterCount > 0 && 2 * voterCount >= totalVoterCount;
    }

    boolean hasLargerShareThan(LargestDomain other) {
      return voterCount * other.totalVoterCount > other.voterCount * totalVoterCount;
    }

    String describeViolation(String kind) {
      return "%s %s would have %d of the %d voters, so its loss would leave no majority"
          .formatted(kind, name, voterCount, totalVoterCount);
    }
  }

  private FailureDomains() {}

  /**
   * Takes the placement of each voter before and after a change, and returns why the change is
   * refused, or null. A cluster that already depends on a zone may change as long as that zone's
   * share does not grow, and one that depends on a region may go on doing so.
   */
  public static @Nullable String findViolation(List<Placement> before, List<Placement> after) {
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
      List<Placement> voters, Function<Placement, String> toDomain) {
    Map<String, Integer> voterCounts = new TreeMap<>();
    voters.forEach(voter -> voterCounts.merge(toDomain.apply(voter), 1, Integer::sum));
    voterCounts.put("", 0); // Voters that declare none share no domain.
    Map.Entry<String, Integer> largest =
        voterCounts.entrySet().stream().max(Map.Entry.comparingByValue()).orElseThrow();
    return new LargestDomain(largest.getKey(), largest.getValue(), voters.size());
  }
}
