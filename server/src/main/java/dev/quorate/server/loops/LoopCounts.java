package dev.quorate.server.loops;

import java.net.InetSocketAddress;
import java.util.Map;

/** Chooses the number of a node's event loops. See journal/shared-loops.md. */
public final class LoopCounts {
  private static final int SMALL_HOST_CORE_COUNT = 8;

  /** A coordinator needs about this many at READ COMMITTED. */
  private static final int MIN_DIVIDED_COUNT = 6;

  private LoopCounts() {}

  /**
   * Returns one loop for each core, and past eight cores one for every four more, since a busy loop
   * finds several requests on each wake-up. Members with the same host name divide a large host.
   */
  public static int chooseDefault(
      int coreCount, Map<Integer, InetSocketAddress> cluster, int nodeId) {
    if (coreCount <= SMALL_HOST_CORE_COUNT) {
      return coreCount;
    }
    return Math.clamp(
        coreCount / countNodesOnHost(cluster, nodeId),
        MIN_DIVIDED_COUNT,
        SMALL_HOST_CORE_COUNT + (coreCount - SMALL_HOST_CORE_COUNT) / 4);
  }

  /** Counts the members that have the host name of {@code nodeId}, including that node. */
  private static long countNodesOnHost(Map<Integer, InetSocketAddress> cluster, int nodeId) {
    InetSocketAddress own = cluster.get(nodeId);
    return own == null
        ? 1
        : cluster.values().stream()
            .filter(address -> address.getHostString().equals(own.getHostString()))
            .count();
  }
}
