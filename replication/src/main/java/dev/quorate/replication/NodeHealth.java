package dev.quorate.replication;

import java.util.List;

/**
 * What a node has measured of itself, and tells every other member.
 *
 * @param majorityRoundTripMillis the round trip within which a majority of the voters answers it
 * @param stallPercent the share of the last interval in which its protocol thread missed its ticks
 * @param avoidingSessionCount see {@link Replica#onAvoidingSessionCount} and {@link
 *     #COLD_SESSION_COUNT}
 * @param isSlow whether it has found itself much slower than its peers
 * @param canTakeOver whether it is a voter that has been fit to coordinate for a while
 * @param sendsBulkData whether it coordinates a bulk load or a catch-up, which can fill any link
 * @param heardNodeIds the members from which it received any message in the last interval
 */
public record NodeHealth(
    Placement placement,
    long majorityRoundTripMillis,
    long stallPercent,
    long avoidingSessionCount,
    boolean isSlow,
    boolean canTakeOver,
    boolean sendsBulkData,
    List<Integer> heardNodeIds) {
  /** The round trip to a node, or to a majority, that is not heard. */
  public static final long UNREACHABLE_MILLIS = Integer.MAX_VALUE;

  /** What a follower reports until it has warmed up, so that it is the last choice of successor. */
  public static final long COLD_SESSION_COUNT = Integer.MAX_VALUE;

  /** Returns this health for a node that has just found itself slow. */
  public NodeHealth markSlow() {
    return new NodeHealth(
        placement,
        majorityRoundTripMillis,
        stallPercent,
        avoidingSessionCount,
        true,
        false,
        sendsBulkData,
        heardNodeIds);
  }
}
