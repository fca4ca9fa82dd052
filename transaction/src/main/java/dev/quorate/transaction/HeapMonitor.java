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

  private static final int HIGH_PERCENT = 80;
  private static final int CRITICAL_PERCENT = 94;

  /** High pressure is critical once it has lasted this long, and for this many collections. */
  private static final long MAX_HIGH_NANOS = TimeUnit.SECONDS.toNanos(4);

  private static final int MAX_HIGH_COLLECTION_COUNT = 8;

  /** Collections that are further apart than this are keeping up. */
  private static final long MAX_COLLECTION_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private static final List<GarbageCollectorMXBean> COLLECTORS =
      ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class);

  /** The result of the last collection, as first seen at {@code nanos}. */
  private record Sample(long collectionCount, long nanos, long usedBytes) {}

  private static volatile Sample lastSample = new Sample(0, 0, 0);

  /** The first of the consecutive samples above {@link #HIGH_PERCENT}. */
  private static volatile @Nullable Sample firstHighSample;

  private HeapMonitor() {}

  /** Returns all that this thread has allocated. A difference bounds what its work can retain. */
  public static long getAllocatedBytes() {
    return THREADS.getCurrentThreadAllocatedBytes();
  }

  static Pressure getPressure() {
    Runtime runtime = Runtime.getRuntime();
    long onePercentBytes = runtime.maxMemory() / 100;
    long usedBytes = runtime.totalMemory() - runtime.freeMemory();
    Sample sample = usedBytes > HIGH_PERCENT * onePercentBytes ? takeSample() : null;
    if (sample == null || sample.usedBytes() <= HIGH_PERCENT * onePercentBytes) {
      firstHighSample = null;
      return Pressure.NORMAL;
    }
    Sample first = Objects.requireNonNullElse(firstHighSample, sample);
    firstHighSample = first;
    if (System.nanoTime() - sample.nanos() > MAX_COLLECTION_AGE_NANOS) {
      return Pressure.NORMAL;
    }
    boolean isLasting =
        sample.nanos() - first.nanos() > MAX_HIGH_NANOS
            && sample.collectionCount() - first.collectionCount() >= MAX_HIGH_COLLECTION_COUNT;
    return isLasting || Math.min(usedBytes, sample.usedBytes()) > CRITICAL_PERCENT * onePercentBytes
        ? Pressure.CRITICAL
        : Pressure.HIGH;
  }

  private static Sample takeSample() {
    long count = COLLECTORS.stream().mapToLong(GarbageCollectorMXBean::getCollectionCount).sum();
    Sample sample = lastSample;
    if (sample.collectionCount() != count) {
      sample = new Sample(count, System.nanoTime(), readBytesAfterLastCollection());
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
