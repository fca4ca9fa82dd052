package dev.quorate.server.loops;

import dev.quorate.sql.executor.SchedulerStatistics;
import java.util.List;

/** Chooses how many threads run the loops. journal/shared-loops.md has the measurements. */
final class ThreadCountPolicy {
  // Contention is the time that threads waited for a core, over the time that they ran.
  private static final double CONTENTION_TO_SHARE = 0.5;
  private static final double CONTENTION_TO_SHRINK = 0.1;
  private static final double CONTENTION_TO_GROW = 0.02;

  /**
   * Above this, other programs cause the contention. The kernel divides cores among threads, so
   * fewer threads would only get a smaller part.
   */
  private static final double MAX_CONTENTION_WHILE_SHARING = 0.75;

  /** The samples to skip after sharing has ended for that reason. */
  static final int BACKOFF_SAMPLE_COUNT = 15;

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

  private static final double TARGET_UTILIZATION = 0.85;
  private static final double SATURATED_UTILIZATION = 0.96;

  /** The threads' load over an interval, in cores. */
  record Load(double running, double queued, double busiestThread) {
    static Load between(
        List<SchedulerStatistics> before, List<SchedulerStatistics> after, long intervalNanos) {
      long runNanos = 0;
      long queuedNanos = 0;
      long maxRunNanos = 0;
      for (int index = 0; index < after.size(); index++) {
        long threadRunNanos = after.get(index).runNanos() - before.get(index).runNanos();
        runNanos += threadRunNanos;
        maxRunNanos = Math.max(maxRunNanos, threadRunNanos);
        queuedNanos += after.get(index).queuedNanos() - before.get(index).queuedNanos();
      }
      return new Load(
          (double) runNanos / intervalNanos,
          (double) queuedNanos / intervalNanos,
          (double) maxRunNanos / intervalNanos);
    }
  }

  private final int loopCount;
  private final int maxSharedCount;
  private int remainingBackoffSamples;

  ThreadCountPolicy(int loopCount) {
    this.loopCount = loopCount;
    maxSharedCount = loopCount >= MIN_LOOPS_TO_SHARE ? loopCount / 2 : 0;
  }

  /**
   * Returns {@code loopCount}, for one thread to each loop, or at most half of it. Between the two,
   * some threads would have twice the loops of others.
   */
  int chooseThreadCount(int threadCount, Load load) {
    int count =
        threadCount == loopCount ? chooseFirstCount(load) : chooseNextCount(threadCount, load);
    return count <= maxSharedCount ? count : loopCount;
  }

  /**
   * Returns whether this process does so much of the host's work that it must not share threads.
   * Its waits then come from its own bursts and from interrupts, and hide that the threads are
   * saturated.
   */
  static boolean isHostDedicated(double processCpuLoad, double hostCpuLoad) {
    return processCpuLoad >= MIN_DEDICATED_SHARE * hostCpuLoad;
  }

  private int chooseFirstCount(Load load) {
    if (remainingBackoffSamples > 0) {
      remainingBackoffSamples--;
      return loopCount;
    }
    boolean shouldShare =
        load.running() >= MIN_CORES_TO_SHARE
            && load.running() <= TARGET_UTILIZATION * maxSharedCount
            && load.queued() >= CONTENTION_TO_SHARE * load.running();
    return shouldShare ? (int) Math.ceil(load.running()) : loopCount;
  }

  private int chooseNextCount(int threadCount, Load load) {
    if (load.queued() > MAX_CONTENTION_WHILE_SHARING * load.running()) {
      remainingBackoffSamples = BACKOFF_SAMPLE_COUNT;
      return loopCount;
    }
    if (load.running() < MIN_CORES_WHILE_SHARING) {
      return loopCount;
    }
    double contention = load.queued() / load.running();
    if (load.running() > SATURATED_UTILIZATION * threadCount) {
      // The demand is unknown, and too few threads cost more than too many.
      return threadCount + Math.ceilDiv(threadCount, 2);
    }
    if (load.busiestThread() > SATURATED_UTILIZATION || contention < CONTENTION_TO_GROW) {
      return threadCount + 1;
    }
    boolean fitsFewerThreads = load.running() < TARGET_UTILIZATION * (threadCount - 1);
    return fitsFewerThreads && contention > CONTENTION_TO_SHRINK ? threadCount - 1 : threadCount;
  }
}
