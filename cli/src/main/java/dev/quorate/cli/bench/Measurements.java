package dev.quorate.cli.bench;

import dev.quorate.cli.bench.HostMeasurements.HostSample;
import java.sql.SQLException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** Collects what all clients observe. Times are nanoseconds from the start of the run. */
final class Measurements {
  private static final long MAX_LATENCY_MICROS = 3_600_000_000L;

  /** The errors with one SQLSTATE. */
  record ErrorGroup(SQLException first, LongAdder count) {}

  /**
   * What was observed in some period. Histograms hold microseconds.
   *
   * @param interruptedCount attempts that met an error on an open connection, retried or not
   * @param failedCount transactions that never committed
   * @param longestGapNanos the longest time between two write acknowledgments
   * @param longestWaitNanos the longest time that one client spent on one write, read or reconnect
   * @param hosts by address
   */
  record Sample(
      Histogram writes,
      Histogram reads,
      Histogram batches,
      long interruptedCount,
      long failedCount,
      long longestGapNanos,
      long longestWaitNanos,
      Map<String, HostSample> hosts) {

    static Sample createEmpty() {
      return new Sample(
          new Histogram(3), new Histogram(3), new Histogram(3), 0, 0, 0, 0, new TreeMap<>());
    }

    long countLogins() {
      return hosts.values().stream().mapToLong(HostSample::loginCount).sum();
    }

    /** Returns the sum of both samples, reusing the histograms and the map of this one. */
    Sample absorb(Sample other) {
      writes.add(other.writes);
      reads.add(other.reads);
      batches.add(other.batches);
      other.hosts.forEach((host, sample) -> hosts.merge(host, sample, HostSample::add));
      return new Sample(
          writes,
          reads,
          batches,
          interruptedCount + other.interruptedCount,
          failedCount + other.failedCount,
          Math.max(longestGapNanos, other.longestGapNanos),
          Math.max(longestWaitNanos, other.longestWaitNanos),
          hosts);
    }
  }

  private final Recorder writes = new Recorder(MAX_LATENCY_MICROS, 3);
  private final Recorder reads = new Recorder(MAX_LATENCY_MICROS, 3);
  private final Recorder batches = new Recorder(MAX_LATENCY_MICROS, 3);
  private final LongAdder interruptedCount = new LongAdder();
  private final LongAdder failedCount = new LongAdder();
  private final Map<String, HostMeasurements> hosts = new ConcurrentHashMap<>();
  private final AtomicLong lastWriteNanos = new AtomicLong();
  private final LongAccumulator longestGapNanos = new LongAccumulator(Math::max, 0);
  private final LongAccumulator longestWaitNanos = new LongAccumulator(Math::max, 0);
  private final LongAccumulator longestAttemptNanos = new LongAccumulator(Math::max, 0);
  private final Map<String, ErrorGroup> errors = new ConcurrentSkipListMap<>();
  private volatile @Nullable WriteAttempts writeAttempts;

  void recordTransaction(
      LedgerTransaction transaction,
      boolean committed,
      long arrivalNanos,
      long startNanos,
      long endNanos) {
    boolean batch = transaction instanceof LedgerTransaction.Batch;
    if (!batch) {
      recordWait(endNanos - startNanos);
    }
    long latencyMicros = Math.min((endNanos - arrivalNanos) / 1_000, MAX_LATENCY_MICROS);
    if (!committed) {
      failedCount.increment();
    } else if (batch) {
      batches.recordValue(latencyMicros);
    } else if (transaction instanceof LedgerTransaction.Track) {
      reads.recordValue(latencyMicros);
    } else {
      writes.recordValue(latencyMicros);
      recordWriteGap(endNanos);
    }
  }

  /** Makes {@link #recordWriteAttempt} keep every attempt, which takes memory. */
  void setWriteAttempts(@Nullable WriteAttempts writeAttempts) {
    this.writeAttempts = writeAttempts;
  }

  /** Records an attempt that began at {@code startNanos} of {@link System#nanoTime}. */
  void recordWriteAttempt(long startNanos, boolean isSerializationFailure) {
    WriteAttempts attempts = writeAttempts;
    if (attempts != null) {
      attempts.add(startNanos, System.nanoTime(), isSerializationFailure);
    }
  }

  /** Records the time from the first statement of an attempt to its commit or its error. */
  void recordAttemptDuration(long durationNanos) {
    longestAttemptNanos.accumulate(durationNanos);
  }

  /** Returns the longest attempt since the previous call. */
  long takeLongestAttemptNanos() {
    return longestAttemptNanos.getThenReset();
  }

  HostMeasurements getHost(String host) {
    return hosts.computeIfAbsent(host, _ -> new HostMeasurements());
  }

  void recordWait(long waitNanos) {
    longestWaitNanos.accumulate(waitNanos);
  }

  /** Ends the current gap between write acknowledgments. */
  void recordWriteGap(long nowNanos) {
    longestGapNanos.accumulate(nowNanos - lastWriteNanos.getAndAccumulate(nowNanos, Math::max));
  }

  /** Counts a transaction that arrived during the run and was never started. */
  void recordDropped() {
    failedCount.increment();
  }

  void recordError(SQLException error, boolean interruptedTransaction) {
    if (interruptedTransaction) {
      interruptedCount.increment();
    }
    errors
        .computeIfAbsent(
            String.valueOf(error.getSQLState()), _ -> new ErrorGroup(error, new LongAdder()))
        .count()
        .increment();
  }

  /** Returns the errors of the whole run by SQLSTATE. */
  Map<String, ErrorGroup> getErrors() {
    return errors;
  }

  /** Returns what was observed since the previous call. */
  Sample takeSample() {
    Map<String, HostSample> hostSamples = new TreeMap<>();
    hosts.forEach((host, measurements) -> hostSamples.put(host, measurements.takeSample()));
    return new Sample(
        writes.getIntervalHistogram(),
        reads.getIntervalHistogram(),
        batches.getIntervalHistogram(),
        interruptedCount.sumThenReset(),
        failedCount.sumThenReset(),
        longestGapNanos.getThenReset(),
        longestWaitNanos.getThenReset(),
        hostSamples);
  }
}
