package dev.quorate.server.loops;

import dev.quorate.sql.executor.SchedulerStatistics;
import java.util.List;

/** Chooses how many threads run the loops. journal/shared-loops.md has the measurements. */
final class ThreadCountPolicy {
  // Contention is the time that threads waited for a core, over the time that they ran.
  private static final double CONTENTION_TO_SHARE = 0.5;
  private static final double MIN_CONTENTION_WHILE_SHARING = 0.02;

  // Below these loads, in cores, polling would cost more than the wake-ups that it saves.
  private static final double MIN_CORES_TO_SHARE = 1.0;
  private static final double MIN_CORES_WHILE_SHARING = 0.5;

  /**
   * Each of five nodes on one host has less, and a node by itself more, even beside a virtual
   * network.
   */
  private static final double MIN_DEDICATED_SHARE = 1.0 / 3;

  /** With the 8 loops of an 8-core host, sharing measured slower than a thread for each loop. */
  private static final int MIN_LOOPS_TO_SHARE = 9;

  /** The rest of a thread's time goes to waits for a core and to bursts, or latency multiplies. */
  private static final double TARGET_UTILIZATION = 0.55;

  /**
   * With so many connections, a pause between polls cannot limit the throughput, and a wake-up for
   * each request is the larger cost. See journal/many-connections.md.
   */
  static final int MANY_CONNECTIONS = 1_000;

  /**
   * The same holds from this many sessions, forwarded ones included, on a host that has {@link
   * #LARGE_HOST_CORES_PER_LOOP}. See journal/shared-loops.md.
   */
  private static final int LARGE_HOST_MANY_SESSIONS = 200;

  /** Cores that the node does not own: with four for each node, {@link LoopPinner} is better. */
  private static final int LARGE_HOST_CORES_PER_LOOP = 3;

  /** Two threads would queue behind each other's bursts. */
  private static final int LARGE_HOST_MIN_THREAD_COUNT = 3;

  private static final double MANY_CONNECTIONS_CONTENTION_TO_SHARE = 0.1;
  private static final double MANY_CONNECTIONS_UTILIZATION = 0.65;

  /** The part of its estimate of the demand that the policy keeps from one sample to the next. */
  private static final double DEMAND_DECAY = 0.97;

  /**
   * The threads' load over an interval, in cores.
   *
   * @param hasBacklog whether sharing threads never ran out of work. Their CPU time cannot tell,
   *     since it lacks what a hypervisor or other threads take.
   */
  record Load(double running, double queued, boolean hasBacklog) {
    static Load between(
        List<SchedulerStatistics> before,
        List<SchedulerStatistics> after,
        long intervalNanos,
        long idleCount) {
      long runNanos = 0;
      long queuedNanos = 0;
      for (int index = 0; index < after.size(); index++) {
        runNanos += after.get(index).runNanos() - before.get(index).runNanos();
        queuedNanos += after.get(index).queuedNanos() - before.get(index).queuedNanos();
      }
      return new Load(
          (double) runNanos / intervalNanos, (double) queuedNanos / intervalNanos, idleCount == 0);
    }
  }

  private final int loopCount;
  private final boolean isHostLarge;

  /** The number of threads that the recent peak of the load needed. */
  private double demand;

  ThreadCountPolicy(int loopCount, int coreCount) {
    this.loopCount = loopCount;
    isHostLarge =
        loopCount > LARGE_HOST_MIN_THREAD_COUNT
            && coreCount >= LARGE_HOST_CORES_PER_LOOP * loopCount;
  }

  boolean hasManyConnections(int channelCount, int forwardedSessionCount) {
    return channelCount >= MANY_CONNECTIONS
        || (isHostLarge && channelCount + forwardedSessionCount >= LARGE_HOST_MANY_SESSIONS);
  }

  /** Returns {@code loopCount}, for one thread to each loop, or the number that share them. */
  int chooseThreadCount(int threadCount, Load load, boolean hasManyConnections) {
    boolean isSharing = threadCount < loopCount;
    double neededCount =
        load.running() / (hasManyConnections ? MANY_CONNECTIONS_UTILIZATION : TARGET_UTILIZATION);
    if (isSharing && load.hasBacklog()) {
      // The demand is unknown, and too few threads cost more than too many.
      neededCount = Math.max(neededCount, Math.min(1.5 * threadCount, loopCount - 1));
    }
    demand = isSharing ? Math.max(neededCount, DEMAND_DECAY * demand) : neededCount;
    if (isSharing && isHostLarge && hasManyConnections) {
      // Sharing itself ends the contention, and a saturated node gains most from it.
      return load.running() < MIN_CORES_WHILE_SHARING ? loopCount : clampSharedDemand();
    }
    double contentionToShare =
        hasManyConnections ? MANY_CONNECTIONS_CONTENTION_TO_SHARE : CONTENTION_TO_SHARE;
    boolean shouldShare =
        isSharing
            ? load.running() >= MIN_CORES_WHILE_SHARING
                && load.queued() >= MIN_CONTENTION_WHILE_SHARING * load.running()
            : load.running() >= MIN_CORES_TO_SHARE
                && load.queued() >= contentionToShare * load.running();
    if (!mayShare(hasManyConnections) || !shouldShare) {
      return loopCount;
    }
    return isHostLarge && hasManyConnections
        ? clampSharedDemand()
        : Math.clamp(Math.round(demand), 1, loopCount);
  }

  private int clampSharedDemand() {
    return Math.clamp(Math.round(demand), LARGE_HOST_MIN_THREAD_COUNT, loopCount - 1);
  }

  boolean mayShare(boolean hasManyConnections) {
    return hasManyConnections || loopCount >= MIN_LOOPS_TO_SHARE;
  }

  /**
   * Returns whether this process does so much of the host's work that it must not share threads.
   * Its waits then come from its own bursts and from interrupts, which sharing does not reduce.
   */
  static boolean isHostDedicated(double processCpuLoad, double hostCpuLoad) {
    return processCpuLoad >= MIN_DEDICATED_SHARE * hostCpuLoad;
  }
}
