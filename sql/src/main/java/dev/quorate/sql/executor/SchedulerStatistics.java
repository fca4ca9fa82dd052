package dev.quorate.sql.executor;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Linux's counters for one thread: its time on a core, and its time in run queues. */
public record SchedulerStatistics(long runNanos, long queuedNanos) {
  /** The directory of whichever thread reads it. */
  public static final Path CURRENT_THREAD = Path.of("/proc/thread-self");

  public static final SchedulerStatistics ZERO = new SchedulerStatistics(0, 0);

  /** Returns zeros if the kernel has no such counters, so that no contention is ever seen. */
  public static SchedulerStatistics read(Path threadDirectory) {
    try {
      String[] fields = Files.readString(threadDirectory.resolve("schedstat")).split(" ", 3);
      return new SchedulerStatistics(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
    } catch (IOException _) {
      return ZERO;
    }
  }
}
