package dev.quorate.sql.catalog;

/**
 * The disk and peer formats that a cluster may write. The version is stored in the catalog, never
 * decreases, and is raised only when every member supports the next one. Every node must read a
 * format of {@link #NEWEST} at any time, because nodes apply the change at different moments.
 */
public enum ClusterVersion {
  /** The formats of the releases that have no cluster version. */
  V1,
  V2,
  V3,
  V4,
  V5;

  public static final ClusterVersion NEWEST = V5;

  /** Peers must support this version, and older data is raised to it before any session starts. */
  public static final ClusterVersion OLDEST_SERVED = V3;

  /** Returns the number that is stored, sent to peers and shown to operators. */
  public int getNumber() {
    return ordinal() + 1;
  }

  public boolean isAtLeast(ClusterVersion other) {
    return compareTo(other) >= 0;
  }

  static ClusterVersion fromNumber(int number) {
    if (number > NEWEST.getNumber()) {
      throw new IllegalStateException(
          "the data has cluster version %d, and this release supports up to %d; upgrade this node"
              .formatted(number, NEWEST.getNumber()));
    }
    return values()[number - 1];
  }
}
