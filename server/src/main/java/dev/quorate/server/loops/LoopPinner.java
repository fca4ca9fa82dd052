package dev.quorate.server.loops;

import static dev.quorate.server.os.ThreadPolicy.getThreadId;

import dev.quorate.server.os.ThreadPolicy;
import dev.quorate.sql.executor.HelperThreads;
import dev.quorate.sql.executor.SchedulerStatistics;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/**
 * Pins each event loop's thread to its own core, while there is one loop for each core and the
 * loops are busy. A thread that wakes on a busy machine otherwise often queues behind another loop.
 * One thread at a time calls it. See journal/loop-affinity.md.
 *
 * <p>On a pinned thread, {@link Runtime#availableProcessors} returns 1, so code that a loop can run
 * must use a count that was read at startup.
 */
final class LoopPinner {
  static final long LOAD_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  // The mean utilization of the loops. Below it, a free core is likely, and an unpinned thread finds it.
  private static final double MIN_UTILIZATION_TO_PIN = 0.45;
  private static final double MIN_UTILIZATION_WHILE_PINNED = 0.35;

  /** A thread can start another between a scan's listing and its reset. */
  private static final int SCANS_AFTER_UNPINNING = 3;

  private final int referenceThreadId;
  private BitSet cores = new BitSet();
  private List<Path> loopThreads = List.of();
  private boolean isPinned;
  private long lastSampleNanos;
  private long lastRunNanos;
  private Set<Path> knownThreads = Set.of();
  private int remainingScanCount;

  /** The affinity of {@code referenceThreadId} is that of the process, and may change. */
  LoopPinner(int referenceThreadId) {
    this.referenceThreadId = referenceThreadId;
    HelperThreads.initialize();
  }

  /** Call this several times a second. {@code threads} are the loops' directories in /proc. */
  void adjustAffinity(List<Path> threads, long nowNanos) {
    BitSet currentCores = ThreadPolicy.getAffinity(referenceThreadId);
    if (!currentCores.equals(cores) || !threads.equals(loopThreads)) {
      cores = currentCores;
      setPinned(false);
      loopThreads = threads;
      measureUtilization(nowNanos);
    } else if (threads.size() > 1
        && threads.size() == cores.cardinality()
        && nowNanos - lastSampleNanos >= LOAD_INTERVAL_NANOS) {
      setPinned(
          measureUtilization(nowNanos)
              >= (isPinned ? MIN_UTILIZATION_WHILE_PINNED : MIN_UTILIZATION_TO_PIN));
    }
    if (isPinned || remainingScanCount > 0) {
      remainingScanCount = isPinned ? SCANS_AFTER_UNPINNING : remainingScanCount - 1;
      resetNewThreads();
    }
  }

  /** Returns the mean utilization of the loops since the previous call. */
  private double measureUtilization(long nowNanos) {
    long runNanos =
        loopThreads.stream().mapToLong(thread -> SchedulerStatistics.read(thread).runNanos()).sum();
    double utilization =
        (double) (runNanos - lastRunNanos) / (nowNanos - lastSampleNanos) / loopThreads.size();
    lastRunNanos = runNanos;
    lastSampleNanos = nowNanos;
    return utilization;
  }

  private void setPinned(boolean shouldPin) {
    if (shouldPin == isPinned) {
      return;
    }
    isPinned = shouldPin;
    if (shouldPin && remainingScanCount == 0) {
      knownThreads = Set.copyOf(ThreadPolicy.listThreads());
    }
    int[] coreIds = cores.stream().toArray();
    for (int index = 0; index < loopThreads.size(); index++) {
      BitSet affinity = cores;
      if (shouldPin) {
        affinity = new BitSet();
        affinity.set(coreIds[index]);
      }
      ThreadPolicy.setAffinity(getThreadId(loopThreads.get(index)), affinity);
    }
  }

  /** A thread inherits the affinity of its creator, and the loops create the workers. */
  private void resetNewThreads() {
    List<Path> threads = ThreadPolicy.listThreads();
    if (threads.isEmpty()) {
      return;
    }
    List<Integer> loopIds = loopThreads.stream().map(ThreadPolicy::getThreadId).toList();
    for (Path thread : threads) {
      if (!knownThreads.contains(thread) && !loopIds.contains(getThreadId(thread))) {
        ThreadPolicy.setAffinity(getThreadId(thread), cores);
      }
    }
    knownThreads = Set.copyOf(threads);
  }
}
