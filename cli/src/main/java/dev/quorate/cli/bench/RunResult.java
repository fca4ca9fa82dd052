package dev.quorate.cli.bench;

import static dev.quorate.cli.bench.Timeline.getPercentileMillis;

import dev.quorate.cli.bench.Measurements.ErrorGroup;
import dev.quorate.cli.bench.Measurements.Sample;
import java.io.PrintStream;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * The outcome of a run.
 *
 * @param total the measurements after the warm-up, which took {@code seconds}
 * @param history every client's commits, the warm-up included
 */
record RunResult(
    Sample total,
    double seconds,
    double stealPercent,
    Timeline timeline,
    CommitHistory history,
    Map<String, ErrorGroup> errors,
    boolean expectsWrites) {

  double getOutageMillis() {
    return total.longestGapNanos() / 1e6;
  }

  double getLongestWaitMillis() {
    return total.longestWaitNanos() / 1e6;
  }

  /** Returns the longest reconnection, or latency of a transaction of any kind. */
  double getLongestDelayMillis() {
    return Stream.of(total.writes(), total.reads(), total.batches())
        .map(histogram -> getPercentileMillis(histogram, 100))
        .reduce(getLongestWaitMillis(), Math::max);
  }

  void print(PrintStream output) {
    output.printf(
        "%-8s %10s %10s %9s %9s %9s %9s%n",
        "", "count", "per second", "p50 ms", "p99 ms", "p99.9 ms", "max ms");
    printLatencies(output, "writes", total.writes());
    printLatencies(output, "reads", total.reads());
    printLatencies(output, "batches", total.batches());
    output.printf(
        "Longest write outage %.0f ms. Longest wait of a client %.0f ms. CPU steal %.1f%%.%n",
        getOutageMillis(), getLongestWaitMillis(), stealPercent);
    output.printf(
        "%d attempts interrupted, %d uncertain commits, %d transactions failed.%n",
        total.interruptedCount(), history.uncertainCommitCount, total.failedCount());
    output.printf("%d transactions acknowledged, the warm-up included.%n", history.getRowCount());
    errors.forEach((state, group) ->
        output.printf(
            "  %d x SQLSTATE %s, first: %s%n",
            group.count().sum(),
            state,
            String.valueOf(group.first().getMessage()).replace('\n', ' ')));
  }

  private void printLatencies(PrintStream output, String name, Histogram histogram) {
    output.printf(
        "%-8s %10d %10.0f %9.2f %9.2f %9.2f %9.2f%n",
        name,
        histogram.getTotalCount(),
        histogram.getTotalCount() / seconds,
        getPercentileMillis(histogram, 50),
        getPercentileMillis(histogram, 99),
        getPercentileMillis(histogram, 99.9),
        getPercentileMillis(histogram, 100));
  }

  /** Returns one line for scripts, which starts with the same fields as that of ledger.sh. */
  String formatSummary() {
    return formatFigures() + " acknowledged=" + history.getRowCount();
  }

  /** Returns the fields of {@link #formatSummary} that omit the warm-up. */
  String formatFigures() {
    return String.format(
        Locale.ROOT,
        "write_tps=%.0f p50_ms=%.2f p99_ms=%.2f p999_ms=%.2f read_tps=%.0f read_p99_ms=%.2f"
            + " batch_max_ms=%.0f outage_ms=%.0f interrupted=%d failed=%d steal_percent=%.1f",
        total.writes().getTotalCount() / seconds,
        getPercentileMillis(total.writes(), 50),
        getPercentileMillis(total.writes(), 99),
        getPercentileMillis(total.writes(), 99.9),
        total.reads().getTotalCount() / seconds,
        getPercentileMillis(total.reads(), 99),
        getPercentileMillis(total.batches(), 100),
        getOutageMillis(),
        total.interruptedCount(),
        total.failedCount(),
        stealPercent);
  }
}
