package dev.quorate.server.diagnostics;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import java.time.Duration;
import java.util.List;
import java.util.stream.DoubleStream;

/**
 * A histogram that one thread writes. A Micrometer timer would read the clock again and update
 * shared counters for every statement.
 */
final class LatencyHistogram {
  /** The inclusive upper bounds of all buckets but the last. */
  static final List<Duration> BOUNDS =
      DoubleStream.of(0.1, 0.25, 0.5, 1, 2.5, 5, 10, 25, 50, 100, 250, 500, 1e3, 3e3, 1e4, 6e4)
          .mapToObj(millis -> Duration.ofNanos(Math.round(millis * 1e6)))
          .toList();

  private static final long[] BOUND_NANOS = BOUNDS.stream().mapToLong(Duration::toNanos).toArray();

  private final long[] counts = new long[BOUND_NANOS.length + 1];
  private double totalNanos;

  void record(long nanos) {
    int bucket = 0;
    while (bucket < BOUND_NANOS.length && nanos > BOUND_NANOS[bucket]) {
      bucket++;
    }
    counts[bucket]++;
    totalNanos += (double) nanos;
  }

  /** Returns the sum of {@code histograms}, in seconds. */
  static HistogramSnapshot merge(String name, String help, List<LatencyHistogram> histograms) {
    double[] bounds = new double[BOUND_NANOS.length + 1];
    long[] totalCounts = new long[bounds.length];
    for (int bucket = 0; bucket < bounds.length; bucket++) {
      bounds[bucket] =
          bucket < BOUND_NANOS.length ? BOUND_NANOS[bucket] / 1e9 : Double.POSITIVE_INFINITY;
      for (LatencyHistogram histogram : histograms) {
        totalCounts[bucket] += histogram.counts[bucket];
      }
    }
    return HistogramSnapshot.builder()
        .name(name)
        .help(help)
        .dataPoint(
            HistogramSnapshot.HistogramDataPointSnapshot.builder()
                .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, totalCounts))
                .sum(histograms.stream().mapToDouble(histogram -> histogram.totalNanos).sum() / 1e9)
                .build())
        .build();
  }
}
