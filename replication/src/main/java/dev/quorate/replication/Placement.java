package dev.quorate.replication;

import java.util.regex.Pattern;

/**
 * Where a node runs, and how much it is preferred as the coordinator, from its command line.
 *
 * @param region empty if it is not declared
 * @param zone empty if it is not declared; equal names in different regions are different zones
 * @param coordinatorPriority the highest one among the healthy voters coordinates
 */
public record Placement(String region, String zone, int coordinatorPriority) {
  public static final int MAX_PRIORITY = 1_000;

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9._-]{0,63}");

  public static final Placement NONE = new Placement("", "", 0);

  public Placement {
    checkName("--region", region);
    checkName("--zone", zone);
    if (coordinatorPriority < 0 || coordinatorPriority > MAX_PRIORITY) {
      throw new IllegalArgumentException(
          "--coordinator-priority "
              + coordinatorPriority
              + " is not between 0 and "
              + MAX_PRIORITY);
    }
  }

  /** Returns REGION/ZONE, or whichever of the two is declared. */
  public String formatLocation() {
    return region.isEmpty() || zone.isEmpty() ? region + zone : region + "/" + zone;
  }

  private static void checkName(String option, String name) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          option + " '" + name + "' must be at most 63 letters, digits, '.', '_' or '-'");
    }
  }
}
