package dev.quorate.replication.protocol;

/**
 * Decides until when this node follows the coordinator of its term. It outlives a role.
 *
 * <p>A heartbeat's round is a timestamp, and the deadline advances only as far as the timestamps
 * do. So a coordinator is replaced if it is silent, if its clock is slow, or if it holds its
 * timestamp back because it is stalled, and these delays overlap instead of adding up. Safety does
 * not depend on the deadline. See journal/outage-bound.md.
 */
final class HeartbeatMonitor {
  /** A lower round is a plain count, from a coordinator of version 0.1.0. */
  private static final long FIRST_TIMESTAMP_ROUND = 1L << 48;

  /** A coordinator's clock may be this much slower than a follower's. */
  private static final long DRIFT_TOLERANCE_PERCENT = 5;

  private static final long MICROS_PER_MILLI = 1_000;

  private final ReplicaContext node;

  private long term;
  private long round;
  private long deadlineMicros;

  HeartbeatMonitor(ReplicaContext node) {
    this.node = node;
  }

  /** Returns the lowest round that carries {@code timestampMillis}. */
  static long toRound(long timestampMillis) {
    return FIRST_TIMESTAMP_ROUND + Math.max(0, timestampMillis) * MICROS_PER_MILLI;
  }

  /** Records a heartbeat of the current term. */
  void onHeartbeat(int coordinatorId, long heartbeatRound) {
    long maxMicros =
        (node.nowMillis + node.failover.getTimeoutMillis(coordinatorId)) * MICROS_PER_MILLI;
    if (term != node.state.getTerm() || heartbeatRound < FIRST_TIMESTAMP_ROUND) {
      term = node.state.getTerm();
      round = heartbeatRound;
      deadlineMicros = maxMicros;
    } else if (heartbeatRound > round) {
      long elapsedMicros = heartbeatRound - round;
      round = heartbeatRound;
      // The lower limit lets a node return soon after a clock has been repaired.
      long minMicros =
          (node.nowMillis - node.settings.getHeartbeatIntervalMillis()) * MICROS_PER_MILLI;
      deadlineMicros =
          Math.clamp(
              deadlineMicros + elapsedMicros + elapsedMicros * DRIFT_TOLERANCE_PERCENT / 100,
              minMicros,
              maxMicros);
    }
  }

  /** This node's own pause is not the coordinator's silence. */
  void onPause(long pauseMillis) {
    deadlineMicros += pauseMillis * MICROS_PER_MILLI;
  }

  long getDeadlineMillis() {
    return deadlineMicros / MICROS_PER_MILLI;
  }

  /** Returns true if the coordinator of the current term has been heard, and is overdue. */
  boolean isExpired() {
    return term == node.state.getTerm() && node.nowMillis >= getDeadlineMillis();
  }
}
