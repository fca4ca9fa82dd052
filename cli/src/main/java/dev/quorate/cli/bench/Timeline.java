package dev.quorate.cli.bench;

import dev.quorate.cli.bench.Measurements.Sample;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.HdrHistogram.Histogram;

/** A run as a series of 100 ms intervals. */
final class Timeline {
  static final long INTERVAL_NANOS = 100_000_000;
  private static final double P99_LIMIT_MILLIS = 25;

  /** One interval, which ended {@code endNanos} into the run, at the time {@code epochMillis}. */
  record Interval(
      long endNanos,
      long epochMillis,
      long writeCount,
      long readCount,
      long interruptedCount,
      long failedCount,
      double writeP50Millis,
      double writeP99Millis,
      double writeMaxMillis,
      double longestGapMillis,
      double longestWaitMillis,
      long loginCount) {}

  private final List<Interval> intervals = new ArrayList<>();

  static double getPercentileMillis(Histogram histogram, double percentile) {
    return histogram.getValueAtPercentile(percentile) / 1e3;
  }

  void add(long endNanos, Sample sample) {
    intervals.add(
        new Interval(
            endNanos,
            System.currentTimeMillis(),
            sample.writes().getTotalCount(),
            sample.reads().getTotalCount(),
            sample.interruptedCount(),
            sample.failedCount(),
            getPercentileMillis(sample.writes(), 50),
            getPercentileMillis(sample.writes(), 99),
            getPercentileMillis(sample.writes(), 100),
            sample.longestGapNanos() / 1e6,
            sample.longestWaitNanos() / 1e6,
            sample.countLogins()));
  }

  /**
   * Returns when latency recovered after {@code faultNanos}: the start of the first full second in
   * which every interval has writes and a p99 within the limit, and which follows the longest write
   * gap. Returns -1 if there is no such second.
   */
  long findRecoveryNanos(long faultNanos, double p99LimitMillis) {
    List<Interval> candidates =
        intervals.stream().filter(interval -> interval.endNanos() > faultNanos).toList();
    double longestGapMillis =
        candidates.stream().mapToDouble(Interval::longestGapMillis).max().orElse(0);
    boolean pastOutage = false;
    int goodCount = 0;
    long recoveryNanos = faultNanos;
    for (Interval interval : candidates) {
      pastOutage |= interval.longestGapMillis() == longestGapMillis;
      if (interval.writeCount() == 0 || interval.writeP99Millis() > p99LimitMillis) {
        goodCount = 0;
        recoveryNanos = interval.endNanos();
      } else if (++goodCount >= 10 && pastOutage) {
        return recoveryNanos;
      }
    }
    return -1;
  }

  /** Returns the time from {@code faultNanos} until p99 is at most 25 ms again, or infinity. */
  double measureRecoveryMillis(long faultNanos) {
    long recoveryNanos = findRecoveryNanos(faultNanos, P99_LIMIT_MILLIS);
    return recoveryNanos < 0 ? Double.POSITIVE_INFINITY : (recoveryNanos - faultNanos) / 1e6;
  }

  void writeCsv(Path file) throws IOException {
    List<String> lines = new ArrayList<>();
    lines.add(
        "elapsed_ms,epoch_ms,writes,reads,interrupted,failed,write_p50_ms,write_p99_ms,"
            + "write_max_ms,longest_write_gap_ms,longest_wait_ms,logins");
    for (Interval row : intervals) {
      lines.add(
          String.format(
              Locale.ROOT,
              "%d,%d,%d,%d,%d,%d,%.2f,%.2f,%.2f,%.2f,%.2f,%d",
              row.endNanos() / 1_000_000,
              row.epochMillis(),
              row.writeCount(),
              row.readCount(),
              row.interruptedCount(),
              row.failedCount(),
              row.writeP50Millis(),
              row.writeP99Millis(),
              row.writeMaxMillis(),
              row.longestGapMillis(),
              row.longestWaitMillis(),
              row.loginCount()));
    }
    Files.write(file, lines);
  }
}
