package dev.quorate.transaction;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Measures the heap, for what the budget's estimates miss. It reads what the collector has already
 * found, and never starts a collection.
 */
public final class HeapMonitor {
  /** How full the collector has left the heap. That includes old garbage until marking finds it. */
  enum Pressure {
    NORMAL,
    /** The collector is behind, or the heap is filling. Long statements wait to find out which. */
    HIGH,
    /** Waiting has not helped, or a full collection is next. */
    CRITICAL
  }

  /** Above this, long statements slow down so that the heap stays under the target. */
  private static final int PACING_PERCENT = 55;

  private static final int PACING_TARGET_PERCENT = 84;
  private static final long MARKING_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int HIGH_PERCENT = 80;
  private static final int CRITICAL_PERCENT = 94;

  /** High pressure is critical once it has lasted this long, and for this many collections. */
  private static final long MAX_HIGH_NANOS = TimeUnit.SECONDS.toNanos(4);

  private static final int MAX_HIGH_COLLECTION_COUNT = 8;

  private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private static final List<GarbageCollectorMXBean> COLLECTORS =
      ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class);

  private static final boolean IS_ZGC = COLLECTORS.getFirst().getName().startsWith("ZGC");
  private static final int MIN_OVERRUN_GROWTH_PERCENT = 5;
  private static final long MAX_CYCLE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The result of the last collection, as first seen at {@code nanos}. */
  private record Sample(long collectionCount, long nanos, long usedBytes, long growthBytes) {}

  private static volatile Sample lastSample = new Sample(0, 0, 0, 0);

  /** The first of the consecutive samples above {@link #HIGH_PERCENT}. */
  private static volatile @Nullable Sample firstHighSample;

  private HeapMonitor() {}

  /** Returns all that this thread has allocated. A difference bounds what its work can retain. */
  public static long getAllocatedBytes() {
    return THREADS.getCurrentThreadAllocatedBytes();
  }

  /** Returns whether work that allocates much should wait. */
  public static boolean isCollectorBehind() {
    return getPressure() != Pressure.NORMAL;
  }

  /**
   * Returns whether ZGC is behind, and waiting may help. If its heap fills, every thread that
   * allocates stalls until a cycle ends, which can take longer than the election timeout.
   */
  public static boolean isStallImminent() {
    return IS_ZGC && getPressure() == Pressure.HIGH;
  }

  static Pressure getPressure() {
    Runtime runtime = Runtime.getRuntime();
    long onePercentBytes = runtime.maxMemory() / 100;
    long usedBytes = runtime.totalMemory() - runtime.freeMemory();
    if (usedBytes <= PACING_PERCENT * onePercentBytes) {
      firstHighSample = null;
      return Pressure.NORMAL;
    }

    Sample sample = takeSample();
    double usedPercent = (double) Math.min(usedBytes, sample.usedBytes()) / onePercentBytes;
    Sample first = Objects.requireNonNullElse(firstHighSample, sample);
    firstHighSample = usedPercent > HIGH_PERCENT ? first : null;
    if (System.nanoTime() - sample.nanos()
        >= computePauseNanos(usedPercent, (double) sample.growthBytes() / onePercentBytes)) {
      return isCycleOverrun(usedBytes, sample, onePercentBytes) ? Pressure.HIGH : Pressure.NORMAL;
    }

    boolean isLasting =
        usedPercent > HIGH_PERCENT
            && sample.nanos() - first.nanos() > MAX_HIGH_NANOS
            && sample.collectionCount() - first.collectionCount() >= MAX_HIGH_COLLECTION_COUNT;
    return isLasting || usedPercent > CRITICAL_PERCENT ? Pressure.CRITICAL : Pressure.HIGH;
  }

  /**
   * One cycle of ZGC can take seconds, in which the heap fills and every thread stalls. Its cycles
   * need no allocation to start at that occupancy, so the wait ends with the next one.
   */
  private static boolean isCycleOverrun(long usedBytes, Sample sample, long onePercentBytes) {
    return IS_ZGC
        && usedBytes - sample.usedBytes() > MIN_OVERRUN_GROWTH_PERCENT * onePercentBytes
        && System.nanoTime() - sample.nanos() < MAX_CYCLE_NANOS;
  }

  /**
   * Returns how long to wait after a collection that promoted {@code growthPercent} of the heap and
   * left {@code usedPercent}, so that the rest lasts for a marking cycle at that rate. The wait has
   * an end, because only allocation starts the collections that free old garbage.
   */
  static long computePauseNanos(double usedPercent, double growthPercent) {
    if (usedPercent <= PACING_PERCENT) {
      return 0;
    }
    double freePercent = PACING_TARGET_PERCENT - usedPercent;
    return freePercent <= 0
        ? MAX_PAUSE_NANOS
        : Math.clamp((long) (MARKING_NANOS * growthPercent / freePercent), 0, MAX_PAUSE_NANOS);
  }

  /**
   * Returns whether {@code addedBytes} fit beside what the last collection left, garbage included.
   */
  static boolean hasRoomFor(long addedBytes) {
    Runtime runtime = Runtime.getRuntime();
    long maxUsedBytes = runtime.maxMemory() / 100 * HIGH_PERCENT - addedBytes;
    return runtime.totalMemory() - runtime.freeMemory() <= maxUsedBytes
        || takeSample().usedBytes() <= maxUsedBytes;
  }

  private static Sample takeSample() {
    long count = COLLECTORS.stream().mapToLong(GarbageCollectorMXBean::getCollectionCount).sum();
    Sample sample = lastSample;
    if (sample.collectionCount() != count) {
      long usedBytes = readBytesAfterLastCollection();
      long growthBytes =
          (usedBytes - sample.usedBytes()) / Math.max(1, count - sample.collectionCount());
      sample = new Sample(count, System.nanoTime(), usedBytes, growthBytes);
      lastSample = sample;
    }
    return sample;
  }

  private static long readBytesAfterLastCollection() {
    List<String> poolNames =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP)
            .map(MemoryPoolMXBean::getName)
            .toList();
    return COLLECTORS.stream()
        .map(GarbageCollectorMXBean::getLastGcInfo)
        .filter(Objects::nonNull)
        // ZGC reports its pauses as collections, with no usage.
        .filter(info -> sumUsedBytes(info, poolNames) > 0)
        .max(Comparator.comparingLong(GcInfo::getEndTime))
        .map(info -> sumUsedBytes(info, poolNames))
        .orElse(0L);
  }

  private static long sumUsedBytes(GcInfo collection, List<String> poolNames) {
    return poolNames.stream()
        .mapToLong(
            name -> Objects.requireNonNull(collection.getMemoryUsageAfterGc().get(name)).getUsed())
        .sum();
  }
}
