package dev.quorate.replication;

/** Which work the coordinator should delay. {@link Replica#append} itself never refuses it. */
public enum Backpressure {
  NONE,
  /**
   * Large transactions, in part: only a bare majority is current and a laggard is catching up, or
   * one follower is slow to apply a spilled transaction.
   */
  BATCH_WORK,
  /** Large transactions, entirely: a takeover would have a full window of events to apply. */
  ALL_BATCH_WORK,
  /** All writes: the backlog or the majority's apply lag is at its limit, or a handover runs. */
  ALL_WORK
}
