package dev.quorate.replication;

/**
 * A node of the cluster.
 *
 * @param address the peer address as HOST:PORT; the protocol does not interpret it
 * @param voter false for a learner, which receives the log but counts toward no quorum
 */
public record Member(int nodeId, String address, boolean voter) {
  /** Stands for "no node" wherever a node ID is optional. */
  public static final int NO_NODE = 0;

  public static final int MAX_NODE_ID = 4095;
  public static final int MAX_ADDRESS_LENGTH = 300;

  public Member {
    if (nodeId < 1 || nodeId > MAX_NODE_ID) {
      throw new IllegalArgumentException("node ID " + nodeId + " is not in 1.." + MAX_NODE_ID);
    }
    if (address.length() > MAX_ADDRESS_LENGTH) {
      throw new IllegalArgumentException(
          "address of node " + nodeId + " exceeds " + MAX_ADDRESS_LENGTH + " characters");
    }
  }
}
