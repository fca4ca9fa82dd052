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
  private static final Path POOL_KEY = Path.of("");

  /** {@code busySampleCount} counts the latest consecutive samples without idle time. */
  private record History(long runnableNanos, int busySampleCount) {}

  private final int minSampleCount;
  private final boolean isPool;
  private Map<Path, History> histories = Map.of();

  StarvationDetector() {
    this(MIN_SAMPLE_COUNT, false);
  }

  /** With {@code isPool}, the threads take turns at one queue of work, and count as one. */
  StarvationDetector(int minSampleCount, boolean isPool) {
    this.minSampleCount = minSampleCount;
    this.isPool = isPool;
  }

  /** {@code threads} are directories in /proc. Any other thread is forgotten. */
  void sampleThreads(List<Path> threads, long intervalNanos) {
    Map<Path, Long> runnableNanosByKey = new HashMap<>();
    for (Path thread : threads) {
      SchedulerStatistics statistics = SchedulerStatistics.read(thread);
      runnableNanosByKey.merge(
          getKey(thread), statistics.runNanos() + statistics.queuedNanos(), Long::sum);
    }
    Map<Path, History> updated = new HashMap<>();
    runnableNanosByKey.forEach((key, runnableNanos) -> {
      History last = histories.get(key);
      int busySampleCount =
          last != null
                  && runnableNanos - last.runnableNanos() >= MIN_RUNNABLE_FRACTION * intervalNanos
              ? last.busySampleCount() + 1
              : 0;
      updated.put(key, new History(runnableNanos, busySampleCount));
    });
    histories = updated;
  }

  boolean isStarved(Path thread) {
    History history = histories.get(getKey(thread));
    return history != null && history.busySampleCount() >= minSampleCount;
  }

  private Path getKey(Path thread) {
    return isPool ? POOL_KEY : thread;
  }
}
