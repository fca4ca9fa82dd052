package dev.quorate.cli.bench;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.quorate.cli.bench.HostMeasurements.HostSample;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Formats the samples of each host. Hosts are numbered from 1, in the order of {@code --hosts}. */
final class HostReport {
  static final String CSV_HEADER =
      "epoch_ms,host,sessions,transactions,longest_wait_ms,longest_latency_ms,disconnects,"
          + "timeouts,logins,failed_logins,longest_login_ms\n";

  private final List<String> hosts;

  HostReport(List<String> hosts) {
    this.hosts = hosts;
  }

  String formatCsvRows(long epochMillis, Map<String, HostSample> samples) {
    StringBuilder rows = new StringBuilder();
    samples.forEach((host, sample) ->
        rows.append(
            String.format(
                Locale.ROOT,
                "%d,%d,%d,%d,%d,%d,%d,%d,%d,%d,%d\n",
                epochMillis,
                hosts.indexOf(host) + 1,
                sample.sessionCount(),
                sample.transactionCount(),
                NANOSECONDS.toMillis(sample.longestWaitNanos()),
                NANOSECONDS.toMillis(sample.longestLatencyNanos()),
                sample.disconnectCount(),
                sample.timeoutCount(),
                sample.loginCount(),
                sample.failedLoginCount(),
                NANOSECONDS.toMillis(sample.longestLoginNanos()))));
    return rows.toString();
  }

  /** Returns the fields of a summary line. */
  String formatFields(Map<String, HostSample> samples) {
    StringBuilder fields = new StringBuilder();
    fields.append("logins=" + samples.values().stream().mapToLong(HostSample::loginCount).sum());
    fields.append(
        " failed_logins="
            + samples.values().stream().mapToLong(HostSample::failedLoginCount).sum());
    samples.forEach((host, sample) ->
        fields.append(
            String.format(
                Locale.ROOT,
                " host%1$d_sessions=%2$d host%1$d_disconnects=%3$d host%1$d_wait_ms=%4$d",
                hosts.indexOf(host) + 1,
                sample.sessionCount(),
                sample.disconnectCount(),
                NANOSECONDS.toMillis(sample.longestWaitNanos()))));
    return fields.toString();
  }
}
