package dev.quorate.cli.bench;

import java.util.Locale;

/**
 * What a failover cost the clients of one process.
 *
 * @param openAtFault the write transactions on surviving nodes that were open when writes stopped
 * @param openInOutage the same, with those that began before writes resumed
 */
record FailoverResult(
    double longestDelayMillis,
    double longestAttemptMillis,
    double recoveryMillis,
    WriteAttempts.Counts openAtFault,
    WriteAttempts.Counts openInOutage) {

  /**
   * Takes the start of the longest write outage as the time of the fault. {@code startNanos} and
   * {@code endNanos} count from {@code originNanos}, the {@link System#nanoTime} of the run's
   * start.
   */
  static FailoverResult analyze(
      RunResult result,
      WriteAttempts writeAttempts,
      long longestAttemptNanos,
      long originNanos,
      long startNanos,
      long endNanos) {
    WriteAttempts.Outage outage =
        writeAttempts.findLongestOutage(originNanos + startNanos, originNanos + endNanos);
    return new FailoverResult(
        result.getLongestDelayMillis(),
        longestAttemptNanos / 1e6,
        result.timeline().measureRecoveryMillis(outage.startNanos() - originNanos),
        writeAttempts.countOpen(outage.startNanos(), outage.startNanos()),
        writeAttempts.countOpen(outage.startNanos(), outage.endNanos()));
  }

  String formatSummary() {
    return String.format(
        Locale.ROOT,
        "longest_delay_ms=%.0f longest_attempt_ms=%.0f p99_recovery_ms=%.0f %s",
        longestDelayMillis,
        longestAttemptMillis,
        recoveryMillis,
        formatOpenTransactions());
  }

  String formatOpenTransactions() {
    return String.format(
        Locale.ROOT,
        "open_at_fault=%d open_at_fault_40001=%d open_in_outage=%d open_in_outage_40001=%d",
        openAtFault.openCount(),
        openAtFault.serializationFailureCount(),
        openInOutage.openCount(),
        openInOutage.serializationFailureCount());
  }
}
