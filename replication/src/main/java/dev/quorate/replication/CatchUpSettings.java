package dev.quorate.replication;

import java.time.Duration;

/**
 * What a node spends on members that are behind. Safety depends on none of it.
 *
 * @param retainedLogBytes the log that always stays on disk
 * @param maxLogBytes the limit of the log that is held for laggards, absent members and a local
 *     reader; the free disk space limits it too
 * @param absenceMillis for how long the log is held for an absent member, and after that while it
 *     is smaller than the rows; with 0, such a member has only {@code retainedLogBytes}
 * @param snapshotBytesPerSecond the rate at which the driver sends one snapshot
 */
public record CatchUpSettings(
    long retainedLogBytes, long maxLogBytes, long absenceMillis, long snapshotBytesPerSecond) {
  public static final CatchUpSettings DEFAULTS =
      new CatchUpSettings(512 << 20, Long.MAX_VALUE, Duration.ofMinutes(90).toMillis(), 256 << 20);

  /** Returns settings that hold no log for absent members beyond {@code retainedLogBytes}. */
  public static CatchUpSettings ofFixedRetention(long retainedLogBytes, long maxLogBytes) {
    return new CatchUpSettings(retainedLogBytes, maxLogBytes, 0, DEFAULTS.snapshotBytesPerSecond);
  }
}
