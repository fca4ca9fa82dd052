package dev.quorate.replication;

import java.util.Locale;

/**
 * A node of the cluster.
 *
 * @param address the peer address as HOST:PORT; the protocol does not interpret it
 * @param placement what the node last reported, so that it is known while the node is down
 */
public record Member(int nodeId, String address, Role role, Placement placement) {
  /** The ordinal is in the disk and peer formats. The last two need cluster version 4. */
  public enum Role {
    /** It receives the log, but counts toward no quorum. */
    LEARNER,
    VOTER,
    /** A learner that may replace a dead voter. */
    SPARE,
    /** A voter that a spare has replaced, and that the next change removes. */
    OUTGOING_VOTER
  }

  /** Stands for "no node" wherever a node ID is optional. */
  public static final int NO_NODE = 0;

  public static final int MAX_NODE_ID = 4095;
  public static final int MAX_ADDRESS_LENGTH = 300;

  /** Added to the encoded role if a placement follows, from cluster version 4. */
  static final int PLACEMENT_FLAG = 0x40;

  public Member {
    if (nodeId < 1 || nodeId > MAX_NODE_ID) {
      throw new IllegalArgumentException("node ID " + nodeId + " is not in 1.." + MAX_NODE_ID);
    }
    if (address.length() > MAX_ADDRESS_LENGTH) {
      throw new IllegalArgumentException(
          "address of node " + nodeId + " exceeds " + MAX_ADDRESS_LENGTH + " characters");
    }
  }

  public Member(int nodeId, String address, boolean voter) {
    this(nodeId, address, voter ? Role.VOTER : Role.LEARNER, Placement.NONE);
  }

  public boolean voter() {
    return role == Role.VOTER || role == Role.OUTGOING_VOTER;
  }

  public Member withRole(Role changed) {
    return new Member(nodeId, address, changed, placement);
  }

  public Member withPlacement(Placement changed) {
    return new Member(nodeId, address, role, changed);
  }

  /** Returns the node ID, and the role unless it is an ordinary voter. */
  public String describe() {
    return role == Role.VOTER
        ? Integer.toString(nodeId)
        : nodeId + " (" + role.name().toLowerCase(Locale.ROOT).replace('_', ' ') + ")";
  }
}
