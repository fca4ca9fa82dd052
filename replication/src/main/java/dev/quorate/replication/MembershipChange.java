package dev.quorate.replication;

/** A change of one member. */
public sealed interface MembershipChange {
  record AddLearner(int nodeId, String address) implements MembershipChange {}

  /** Makes a voter of a learner that has caught up. */
  record Promote(int nodeId) implements MembershipChange {
    /** Ends the message of a refusal that lasts until the operator changes a command line. */
    public static final String RESTART_HINT = "restart that voter with every planned member listed";
  }

  /** Removes a learner, or a voter other than the coordinator. */
  record Remove(int nodeId) implements MembershipChange {}
}
