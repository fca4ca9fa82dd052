package dev.quorate.replication.protocol;

/**
 * Measures a follower's lag in time: how long it takes to apply what its coordinator has reported
 * as committed. A process starts out behind. The protocol does not read this.
 */
final class ApplyLagMonitor {
  private static final long CAUGHT_UP_MILLIS = 1_000;

  /** Longer, because one large commit delays every follower at once. */
  private static final long BEHIND_MILLIS = 5_000;

  private long targetLsn;
  private long startMillis;
  private boolean behind = true;

  void update(long nowMillis, long commitLsn, long appliedLsn) {
    if (targetLsn == 0) {
      targetLsn = commitLsn;
      startMillis = nowMillis;
    }
    behind |= nowMillis - startMillis > BEHIND_MILLIS;
    if (targetLsn != 0 && appliedLsn >= targetLsn) {
      behind &= nowMillis - startMillis > CAUGHT_UP_MILLIS && appliedLsn < commitLsn;
      targetLsn = 0;
    }
  }

  boolean isBehind() {
    return behind;
  }
}
