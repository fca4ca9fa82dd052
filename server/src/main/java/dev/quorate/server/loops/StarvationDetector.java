package dev.quorate.server.loops;

import dev.quorate.sql.executor.SchedulerStatistics;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the threads that no longer run out of work. On a saturated node, a lower priority would
 * keep them behind for good: a starved collector lets the heap grow by gigabytes, and a starved
 * compiler leaves slow the code that saturates the node. See journal/login-storm.md.
 */
final class StarvationDetector {
  private static final double MIN_RUNNABLE_FRACTION = 0.75;
  static final int MIN_SAMPLE_COUNT = 2;

  /** {@code busySampleCount} counts the latest consecutive samples without idle time. */
  private record History(long runnableNanos, int busySampleCount) {}

  private Map<Path, History> histories = Map.of();

  /** {@code threads} are directories in /proc. Any other thread is forgotten. */
  void sampleThreads(List<Path> threads, long intervalNanos) {
    Map<Path, History> updated = new HashMap<>();
    for (Path thread : threads) {
      SchedulerStatistics statistics = SchedulerStatistics.read(thread);
      long runnableNanos = statistics.runNanos() + statistics.queuedNanos();
      History last = histories.get(thread);
      int busySampleCount =
          last != null
                  && runnableNanos - last.runnableNanos() >= MIN_RUNNABLE_FRACTION * intervalNanos
              ? last.busySampleCount() + 1
              : 0;
      updated.put(thread, new History(runnableNanos, busySampleCount));
    }
    histories = updated;
  }

  boolean isStarved(Path thread) {
    History history = histories.get(thread);
    return history != null && history.busySampleCount() >= MIN_SAMPLE_COUNT;
  }
}
