package dev.quorate.server.replica;

import dev.quorate.server.os.ThreadPolicy;
import dev.quorate.sql.executor.SchedulerStatistics;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** The CPU time of a pool of native threads, none of which exits. One thread reads it. */
final class ThreadCpuClock {
  private static final long SCAN_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  private final String threadName;
  private List<Path> threads = List.of();
  private long nextScanNanos = System.nanoTime();

  /** {@code threadName} is the kernel's name of the threads. */
  ThreadCpuClock(String threadName) {
    this.threadName = threadName;
  }

  /** Returns 0 without /proc. */
  long readNanos() {
    if (System.nanoTime() - nextScanNanos >= 0) {
      threads = ThreadPolicy.listThreadsNamed(threadName);
      nextScanNanos = System.nanoTime() + SCAN_INTERVAL_NANOS;
    }
    return threads.stream().mapToLong(thread -> SchedulerStatistics.read(thread).runNanos()).sum();
  }
}
