package dev.quorate.transaction;

import java.nio.ByteBuffer;

/**
 * The keys that expire with {@link Transaction#getUptimeHours}. Each is stored under the prefix of
 * the epoch in which it was written, and the coordinator discards whole epochs, so expiry costs no
 * write for each key. The prefixes are part of the disk format.
 */
public enum ExpiringKeys {
  /** The epochs of the releases that have no cluster version. */
  LEGACY(3, 8 * 24, 2),
  /** A key lasts for more than seven days and at most eight. */
  DAILY(1 << 24, 24, 8);

  /** The first byte of every such key. */
  public static final int MARKER = 6;

  private final int firstEpoch;
  private final int epochHours;
  private final int liveEpochCount;

  ExpiringKeys(int firstEpoch, int epochHours, int liveEpochCount) {
    this.firstEpoch = firstEpoch;
    this.epochHours = epochHours;
    this.liveEpochCount = liveEpochCount;
  }

  public int getCurrentEpoch(long uptimeHours) {
    return firstEpoch + (int) (uptimeHours / epochHours);
  }

  /** Returns the oldest epoch that has not expired. */
  public int getOldestEpoch(long uptimeHours) {
    return Math.max(firstEpoch, getCurrentEpoch(uptimeHours) - liveEpochCount + 1);
  }

  public static byte[] getPrefix(int epoch) {
    return ByteBuffer.allocate(1 + Integer.BYTES).put((byte) MARKER).putInt(epoch).array();
  }
}
