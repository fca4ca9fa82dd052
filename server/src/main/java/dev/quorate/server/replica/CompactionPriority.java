package dev.quorate.server.replica;

import static dev.quorate.server.os.ThreadPolicy.getThreadId;

import dev.quorate.server.os.ThreadPolicy;
import dev.quorate.sql.executor.SchedulerStatistics;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Runs RocksDB's compaction threads under {@code SCHED_IDLE}, for as long as that does not starve
 * them. The kernel then treats their cores as idle when it places a thread that wakes, which no
 * nice value achieves. One thread calls it. See journal/compaction-priority.md.
 */
final class CompactionPriority implements AutoCloseable {
  static final String ROCKSDB_THREAD_NAME = "rocksdb:low";

  /** How long the threads have their normal policy after one has starved. */
  static final long NORMAL_DURATION_NANOS = Duration.ofSeconds(10).toNanos();

  /** A runnable thread starves if it runs for less than this fraction of an interval. */
  private static final int MIN_SHARE_DIVISOR = 5;

  private static final long SCAN_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  private record Sample(boolean isRunnable, SchedulerStatistics times) {
    static final Sample NONE = new Sample(false, SchedulerStatistics.ZERO);
  }

  private final String threadName;
  private final Map<Path, Sample> samplesByThread = new HashMap<>();
  private long lastCheckNanos = System.nanoTime();
  private long nextScanNanos = lastCheckNanos;

  /** {@code threadName} is the kernel's name of the threads. */
  CompactionPriority(String threadName) {
    this.threadName = threadName;
  }

  /** Call this several times a second, and only if {@link ThreadPolicy#isReversible}. */
  synchronized void checkThreads(long nowNanos) {
    if (updateSamples(nowNanos - lastCheckNanos)) {
      close();
      nextScanNanos = nowNanos + NORMAL_DURATION_NANOS;
    } else if (nowNanos - nextScanNanos >= 0) {
      addNewThreads();
      nextScanNanos = nowNanos + SCAN_INTERVAL_NANOS;
    }
    lastCheckNanos = nowNanos;
  }

  /** Returns whether a thread has starved. */
  private boolean updateSamples(long intervalNanos) {
    boolean hasStarved = false;
    for (Map.Entry<Path, Sample> entry : samplesByThread.entrySet()) {
      Sample before = entry.getValue();
      Sample after =
          new Sample(
              ThreadPolicy.isRunnable(entry.getKey()), SchedulerStatistics.read(entry.getKey()));
      entry.setValue(after);
      long runNanos = after.times().runNanos() - before.times().runNanos();
      // A paced thread also runs little, but it sleeps for the rest and is not queued.
      hasStarved |=
          before.isRunnable()
              && after.isRunnable()
              && runNanos < intervalNanos / MIN_SHARE_DIVISOR
              && runNanos <= after.times().queuedNanos() - before.times().queuedNanos();
    }
    return hasStarved;
  }

  private void addNewThreads() {
    ThreadPolicy.listThreadsNamed(threadName).stream()
        .filter(thread -> !samplesByThread.containsKey(thread))
        .forEach(thread -> {
          ThreadPolicy.setIdle(getThreadId(thread), true);
          samplesByThread.put(thread, Sample.NONE);
        });
  }

  /** Restores the normal policy. */
  @Override
  public synchronized void close() {
    samplesByThread.keySet().forEach(thread -> ThreadPolicy.setIdle(getThreadId(thread), false));
    samplesByThread.clear();
  }
}
