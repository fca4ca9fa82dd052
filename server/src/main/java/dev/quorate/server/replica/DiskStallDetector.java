package dev.quorate.server.replica;

import java.time.Duration;

/**
 * Detects that this node's log makes no progress while it lacks events that a majority has synced.
 * Only synced events are applied, so its reads then wait where another node's would not. A stall of
 * every disk commits nothing, and so does not count.
 */
final class DiskStallDetector {
  private static final long STALL_NANOS = Duration.ofMillis(250).toNanos();

  private long lastDurableLsn;
  private long lastProgressNanos;
  private volatile boolean stalled;

  /** Only the protocol thread calls this. */
  void update(long durableLsn, long commitLsn, long nowNanos) {
    if (durableLsn >= commitLsn || durableLsn != lastDurableLsn) {
      lastDurableLsn = durableLsn;
      lastProgressNanos = nowNanos;
    }
    stalled = nowNanos - lastProgressNanos >= STALL_NANOS;
  }

  boolean isStalled() {
    return stalled;
  }
}
