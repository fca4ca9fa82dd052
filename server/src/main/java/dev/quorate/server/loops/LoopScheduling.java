package dev.quorate.server.loops;

import java.util.Properties;

/**
 * Which adjustments a node may make to the threads of its event loops. With neither, each loop
 * blocks on its own thread, and the kernel alone places it.
 *
 * @param mayShare whether a few threads may poll all loops; see {@link ThreadCountPolicy}
 * @param mayPin whether busy loops may be pinned to cores; see {@link LoopPinner}
 */
public record LoopScheduling(boolean mayShare, boolean mayPin) {
  /**
   * Pinning lowers the p99 of a node of four cores by a third. It is off above that, since with
   * eight it gained nothing and took 13% more of the loops' CPU. Turn it on where loops queue for
   * cores while others are idle. See journal/loop-scheduler-review.md.
   */
  private static final int MAX_LOOP_COUNT_TO_PIN = 4;

  public static LoopScheduling readFrom(Properties properties, int loopCount) {
    return new LoopScheduling(
        readFlag(properties, "quorate.shareLoops", true),
        readFlag(properties, "quorate.pinLoops", loopCount <= MAX_LOOP_COUNT_TO_PIN));
  }

  private static boolean readFlag(Properties properties, String name, boolean defaultValue) {
    return Boolean.parseBoolean(properties.getProperty(name, String.valueOf(defaultValue)));
  }
}
