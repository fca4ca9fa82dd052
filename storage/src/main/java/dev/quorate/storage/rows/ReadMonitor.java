package dev.quorate.storage.rows;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Finds the reads that wait for a hung disk. A long call alone proves nothing, since its thread may
 * be starved of CPU or be skipping millions of tombstones. So a read counts only if the kernel has
 * shown its thread asleep, and it completes no I/O and uses almost no CPU time.
 */
public final class ReadMonitor {
  private static final Path OWN_TASK_LINK = Path.of("/proc/thread-self");

  /** The index of utime among the fields of a task's stat file that follow its name. */
  private static final int USER_TIME_INDEX = 11;

  private static final int MILLIS_PER_CLOCK_TICK = 10;
  private static final int MAX_CPU_PERCENT = 10;

  private final Queue<Reader> readers = new ConcurrentLinkedQueue<>();

  @SuppressWarnings("ThreadLocalUsage") // Each store has its own readers.
  private final ThreadLocal<Reader> ownReader = ThreadLocal.withInitial(this::addReader);

  private final String ioFileName;

  public ReadMonitor() {
    this("io");
  }

  /** {@code ioFileName} names a task's file of I/O counters, which some systems lack or protect. */
  ReadMonitor(String ioFileName) {
    this.ioFileName = ioFileName;
  }

  private Reader addReader() {
    try {
      Path task = OWN_TASK_LINK.resolveSibling(Files.readSymbolicLink(OWN_TASK_LINK));
      Reader reader = new Reader(task, task.resolve(ioFileName));
      readers.removeIf(other -> !other.thread.isAlive());
      readers.add(reader);
      return reader;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Marks this thread as reading until the result is closed. Reads do not nest. */
  Reader startRead() {
    Reader reader = ownReader.get();
    reader.sequence.setRelease((reader.sequence.getPlain() + 1) | 1);
    return reader;
  }

  /**
   * Returns for how long the oldest read has been blocked, or 0. One thread calls it, {@code
   * intervalMillis} after its previous call.
   */
  public long sampleStallMillis(long intervalMillis) {
    long stallMillis = 0;
    for (Reader reader : readers) {
      stallMillis = Math.max(stallMillis, reader.sampleStallMillis(intervalMillis));
    }
    return stallMillis;
  }

  /** The reads of one thread. */
  static final class Reader implements AutoCloseable {
    private final Thread thread = Thread.currentThread();
    private final Path taskDirectory;
    private final Path ioFile;

    /** Odd during a read. */
    private final AtomicLong sequence = new AtomicLong();

    // The sampling thread's record of the read with sampledSequence.
    private long sampledSequence;
    private long ageMillis;
    private long startCpuMillis;
    private String startIoCounters = "";
    private boolean hasSlept;

    private Reader(Path taskDirectory, Path ioFile) {
      this.ioFile = ioFile;
      this.taskDirectory = taskDirectory;
    }

    @Override
    public void close() {
      sequence.setRelease((sequence.getPlain() | 1) + 1);
    }

    private long sampleStallMillis(long intervalMillis) {
      long current = sequence.get();
      // A thread in native code is runnable. Another has left its read by a stack overflow.
      if (current != sampledSequence
          || current % 2 == 0
          || thread.getState() != Thread.State.RUNNABLE) {
        sampledSequence = current;
        ageMillis = 0;
        hasSlept = false;
        return 0;
      }

      String stat;
      String ioCounters;
      try {
        stat = Files.readString(taskDirectory.resolve("stat"), ISO_8859_1);
        ioCounters = readIoCounters();
      } catch (IOException _) {
        return 0; // The thread has just ended.
      }
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
      long cpuMillis =
          (Long.parseLong(fields[USER_TIME_INDEX]) + Long.parseLong(fields[USER_TIME_INDEX + 1]))
              * MILLIS_PER_CLOCK_TICK;
      if (!hasSlept || !ioCounters.equals(startIoCounters)) {
        startIoCounters = ioCounters;
        hasSlept = !fields[0].equals("R");
        startCpuMillis = cpuMillis;
        ageMillis = 0;
      }
      ageMillis += intervalMillis;
      // Each of the two times is rounded to a tick.
      long usedMillis = cpuMillis - startCpuMillis - 2 * MILLIS_PER_CLOCK_TICK;
      hasSlept &= 100 * usedMillis <= MAX_CPU_PERCENT * ageMillis;
      return hasSlept ? ageMillis : 0;
    }

    /** Without I/O counters, context switches serve: a thread wakes up when its I/O completes. */
    private String readIoCounters() throws IOException {
      try {
        return Files.readString(ioFile, ISO_8859_1);
      } catch (IOException _) {
        return Files.readAllLines(taskDirectory.resolve("status"), ISO_8859_1).stream()
            .filter(line -> line.startsWith("voluntary_ctxt_switches"))
            .findFirst()
            .orElse("");
      }
    }
  }
}
