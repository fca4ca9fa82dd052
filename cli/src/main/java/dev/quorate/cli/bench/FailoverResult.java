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
