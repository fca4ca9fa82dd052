package dev.quorate.storage.rows;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Chooses the rate at which compactions read, so that they take half a core. At full speed, each
 * takes a core for tens of seconds, on several replicas at once. The rate only spreads that work:
 * it grows with the backlog, and has no limit while a writer depends on compaction, or none is
 * there to be delayed. See journal/compaction-pacing.md.
 */
final class CompactionPacer {
  static final long UNLIMITED_BYTES_PER_SECOND = 1L << 40;

  /** The ledger's 12,000 writes a second on 110 million shipments need 0.3. */
  private static final double MIN_CORE_COUNT = 0.5;

  private static final double BACKLOG_BYTES_PER_CORE = 4L << 30;

  /** Guards against an estimate that includes other stores' compactions. */
  private static final long MIN_BYTES_PER_SECOND = 4 << 20;

  private static final long MIN_SAMPLE_CPU_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Three times the ledger's volume. A load's files would otherwise pile up on disk. */
  static final long BULK_BYTES_PER_SECOND = 32 << 20;

  static final long UNPACED_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final AtomicLong windowBytes = new AtomicLong();
  private volatile boolean isUrgent;

  // Confined to the caller of chooseRate.
  private long sampledBytes;
  private long sampledCpuNanos;

  /** Several times higher for wide rows than for index entries, so no fixed rate would do. */
  private double bytesPerCpuSecond = UNLIMITED_BYTES_PER_SECOND;

  private long windowStartNanos;
  private long unpacedEndNanos;

  CompactionPacer(long nowNanos) {
    windowStartNanos = nowNanos;
    unpacedEndNanos = nowNanos + UNPACED_NANOS;
  }

  /** Any thread may call it. */
  void recordWrite(long sizeBytes) {
    windowBytes.addAndGet(sizeBytes);
  }

  /** Lifts the limit for {@link #UNPACED_NANOS}. Any thread may call it. */
  void requestFullSpeed() {
    isUrgent = true;
  }

  /** Takes the totals of all compactions so far. The caller of {@link #chooseRate} calls it. */
  void recordProgress(long readBytes, long cpuNanos) {
    long sampleNanos = cpuNanos - sampledCpuNanos;
    if (sampleNanos >= MIN_SAMPLE_CPU_NANOS) {
      bytesPerCpuSecond = (readBytes - sampledBytes) * 1e9 / sampleNanos;
    }
    if (sampleNanos >= MIN_SAMPLE_CPU_NANOS || sampleNanos < 0) {
      sampledBytes = readBytes;
      sampledCpuNanos = cpuNanos;
    }
  }

  /** Returns bytes a second. One thread calls it, several times a second. */
  long chooseRate(long pendingBytes, long nowNanos) {
    boolean needsFullSpeed = isUrgent;
    if (needsFullSpeed) {
      isUrgent = false;
    }
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      double bytesPerSecond = windowBytes.getAndSet(0) * 1e9 / (nowNanos - windowStartNanos);
      needsFullSpeed |= bytesPerSecond == 0 || bytesPerSecond >= BULK_BYTES_PER_SECOND;
      windowStartNanos = nowNanos;
    }
    if (needsFullSpeed) {
      unpacedEndNanos = nowNanos + UNPACED_NANOS;
    }
    double coreCount = Math.max(MIN_CORE_COUNT, pendingBytes / BACKLOG_BYTES_PER_CORE);
    return nowNanos - unpacedEndNanos < 0
        ? UNLIMITED_BYTES_PER_SECOND
        : Math.clamp(
            (long) (coreCount * bytesPerCpuSecond),
            MIN_BYTES_PER_SECOND,
            UNLIMITED_BYTES_PER_SECOND);
  }
}
