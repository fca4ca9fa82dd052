package dev.quorate.replication;

import java.util.Map;

/** A change of the configuration, which adds or removes at most one voter. */
public sealed interface MembershipChange {
  record AddLearner(int nodeId, String address) implements MembershipChange {}

  /** Makes a voter of a learner that has caught up. */
  record Promote(int nodeId) implements MembershipChange {
    /** Ends the message of a refusal that lasts until the operator changes a command line. */
    public static final String RESTART_HINT = "restart that voter with every planned member listed";
  }

  /** Removes a learner, or a voter other than the coordinator. */
  record Remove(int nodeId) implements MembershipChange {}

  /** Sets whether a learner may replace a dead voter. */
  record SetSpare(int nodeId, boolean isSpare) implements MembershipChange {}

  /** Promotes a spare, and marks a voter as outgoing, so that any coordinator removes it next. */
  record Replace(int voterId, int spareId) implements MembershipChange {}

  /** Records what members have reported. */
  record SetPlacements(Map<Integer, Placement> placementsByNode) implements MembershipChange {}
}
