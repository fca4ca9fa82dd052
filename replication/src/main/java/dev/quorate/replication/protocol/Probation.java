package dev.quorate.replication.protocol;

/**
 * Shortens the stall timeouts of a failed coordinator's successor for the start of its term. One
 * commit does not end every session's wait: others still have to settle and rerun transactions, and
 * a second full timeout would take them past the outage bound. See journal/stalled-successor.md.
 */
final class Probation {
  private static final int DURATION_IN_ELECTION_TIMEOUTS = 3;

  private final ReplicaContext node;
  private final boolean isFirstSuccessor;
  private final CommitLatency commitLatency = new CommitLatency();
  private boolean hasStarted;
  private long endMillis;

  Probation(ReplicaContext node) {
    this.node = node;
    // A coordinator that outlasted a takeover and a probation has ended the outage before it.
    isFirstSuccessor =
        node.failover.isFirstSuccession(
            (1 + DURATION_IN_ELECTION_TIMEOUTS) * node.settings.electionTimeoutMillis());
  }

  void update(boolean ready) {
    if (ready && isFirstSuccessor && !hasStarted) {
      hasStarted = true;
      endMillis =
          node.nowMillis + DURATION_IN_ELECTION_TIMEOUTS * node.settings.electionTimeoutMillis();
    }
    commitLatency.update(node.log, node.nowMillis);
  }

  /**
   * Returns {@code normalMillis} outside the probation. Within it, the latency of a recent commit
   * extends {@code shortMillis}, since no other node does better where every disk is slow.
   */
  long chooseTimeoutMillis(long shortMillis, long normalMillis) {
    return node.nowMillis < endMillis
        ? Math.min(shortMillis + commitLatency.getLastMillis(), normalMillis)
        : normalMillis;
  }
}
