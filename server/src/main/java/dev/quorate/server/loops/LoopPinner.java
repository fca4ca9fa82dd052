package dev.quorate.server.loops;

import static dev.quorate.server.os.ThreadPolicy.getThreadId;

import dev.quorate.server.os.ThreadPolicy;
import dev.quorate.sql.executor.HelperThreads;
import dev.quorate.sql.executor.SchedulerStatistics;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;

/**
 * Pins each event loop's thread to its own core, while there is one loop for each core and the
 * loops are busy. A thread that wakes on a busy machine otherwise often queues behind another loop.
 * A pinned loop cannot move away from a background thread, so those get a lower priority meanwhile,
 * unless that starves them. One thread at a time calls it. See journal/loop-affinity.md.
 *
 * <p>On a pinned thread, {@link Runtime#availableProcessors} returns 1, so code that a loop can run
 * must use a count that was read at startup.
 */
final class LoopPinner {
  static final long LOAD_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  static final int BACKGROUND_NICE_INCREMENT = 8;

  /** No request waits for these while they keep up. */
  private static final Pattern BACKGROUND_THREAD_NAME =
      Pattern.compile("row-writer.*|rocksdb:high|ZWorker.*|C2 Compiler.*");

  /** Their lower priority applies whenever they are not under {@code SCHED_IDLE}. */
  private static final Pattern COMPACTION_THREAD_NAME = Pattern.compile("rocksdb:low");

  /** One compaction takes tens of seconds, so only two minutes without a pause show a backlog. */
  private static final int STARVED_COMPACTION_SAMPLE_COUNT = 240;

  // Fractions of all cores. Below either, an unpinned thread is likely to find a free core, or the
  // cores are shared with other processes, against which no thread should lose priority.
  private static final double MIN_LOOP_UTILIZATION = 0.3;
  private static final double MIN_PROCESS_UTILIZATION = 0.55;

  /** Both thresholds are this much lower while the loops are pinned. */
  private static final double HYSTERESIS = 0.1;

  /** A thread can start another between a scan's listing and its reset. */
  private static final int SCANS_AFTER_UNPINNING = 3;

  /** The background threads that have one pattern of names. */
  private record ThreadClass(Pattern name, Set<Path> threads, StarvationDetector detector) {
    boolean mayLowerPriority(Path thread) {
      return threads.contains(thread) && !detector.isStarved(thread);
    }
  }

  private final int referenceThreadId;
  private final LongSupplier processCpuNanos;
  private final boolean canRestorePriority = ThreadPolicy.isReversible();
  private final List<ThreadClass> threadClasses =
      List.of(
          new ThreadClass(BACKGROUND_THREAD_NAME, new HashSet<>(), new StarvationDetector()),
          new ThreadClass(
              COMPACTION_THREAD_NAME,
              new HashSet<>(),
              new StarvationDetector(STARVED_COMPACTION_SAMPLE_COUNT, true)));
  private BitSet cores = new BitSet();
  private List<Path> loopThreads = List.of();
  private boolean isPinned;
  private long lastSampleNanos;
  private long lastLoopNanos;
  private long lastProcessNanos;
  private Set<Path> knownThreads = Set.of();
  private int remainingScanCount;

  /**
   * The affinity and priority of {@code referenceThreadId} are those of the process, and may
   * change.
   */
  LoopPinner(int referenceThreadId, LongSupplier processCpuNanos) {
    this.processCpuNanos = processCpuNanos;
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
      sampleLoad(nowNanos);
    } else if (threads.size() > 1
        && threads.size() == cores.cardinality()
        && nowNanos - lastSampleNanos >= LOAD_INTERVAL_NANOS) {
      long intervalNanos = nowNanos - lastSampleNanos;
      setPinned(sampleLoad(nowNanos));
      for (ThreadClass threadClass : threadClasses) {
        threadClass
            .detector()
            .sampleThreads(
                isPinned ? List.copyOf(threadClass.threads()) : List.of(), intervalNanos);
      }
      if (isPinned) {
        updateBackgroundPriorities();
      }
    }
    if (isPinned || remainingScanCount > 0) {
      remainingScanCount = isPinned ? SCANS_AFTER_UNPINNING : remainingScanCount - 1;
      resetNewThreads();
    }
  }

  /** Returns whether the load since the previous call is high enough for pinning. */
  private boolean sampleLoad(long nowNanos) {
    long loopNanos =
        loopThreads.stream().mapToLong(thread -> SchedulerStatistics.read(thread).runNanos()).sum();
    long processNanos = processCpuNanos.getAsLong();
    double capacityNanos = (double) (nowNanos - lastSampleNanos) * cores.cardinality();
    double margin = isPinned ? HYSTERESIS : 0;
    boolean isBusy =
        loopNanos - lastLoopNanos >= (MIN_LOOP_UTILIZATION - margin) * capacityNanos
            && processNanos - lastProcessNanos
                >= (MIN_PROCESS_UTILIZATION - margin) * capacityNanos;
    lastLoopNanos = loopNanos;
    lastProcessNanos = processNanos;
    lastSampleNanos = nowNanos;
    return isBusy;
  }

  private void setPinned(boolean shouldPin) {
    if (shouldPin == isPinned) {
      return;
    }
    isPinned = shouldPin;
    if (shouldPin && remainingScanCount == 0) {
      knownThreads = Set.copyOf(ThreadPolicy.listThreads());
    }
    knownThreads.forEach(this::classifyThread);
    updateBackgroundPriorities();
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

  /**
   * A thread inherits the affinity and priority of its creator, and the loops create the workers.
   */
  private void resetNewThreads() {
    List<Path> threads = ThreadPolicy.listThreads();
    if (threads.isEmpty()) {
      return;
    }
    List<Integer> loopIds = loopThreads.stream().map(ThreadPolicy::getThreadId).toList();
    for (Path thread : threads) {
      if (!knownThreads.contains(thread) && !loopIds.contains(getThreadId(thread))) {
        ThreadPolicy.setAffinity(getThreadId(thread), cores);
        classifyThread(thread);
        updatePriority(thread);
      }
    }
    knownThreads = Set.copyOf(threads);
    threadClasses.forEach(threadClass -> threadClass.threads().retainAll(knownThreads));
  }

  private void updateBackgroundPriorities() {
    threadClasses.forEach(threadClass -> threadClass.threads().forEach(this::updatePriority));
  }

  private void updatePriority(Path thread) {
    if (canRestorePriority) {
      boolean isLowered =
          isPinned
              && threadClasses.stream()
                  .anyMatch(threadClass -> threadClass.mayLowerPriority(thread));
      int increment = isLowered ? BACKGROUND_NICE_INCREMENT : 0;
      ThreadPolicy.trySetNice(
          getThreadId(thread), ThreadPolicy.getNice(referenceThreadId) + increment);
    }
  }

  private void classifyThread(Path thread) {
    String name = ThreadPolicy.readName(thread);
    for (ThreadClass threadClass : threadClasses) {
      if (threadClass.name().matcher(name).matches()) {
        threadClass.threads().add(thread);
      }
    }
  }
}
