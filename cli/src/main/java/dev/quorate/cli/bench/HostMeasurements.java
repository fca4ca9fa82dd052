package dev.quorate.cli.bench;

import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;

/**
 * Collects what the clients of one host observe, which tells a faulty node's clients from the
 * others. A delay belongs to the host that the client had when it began. Thread-safe.
 */
final class HostMeasurements {
  /**
   * What was observed in some period.
   *
   * @param sessionCount open connections at the start of the period
   * @param longestWaitNanos the longest time that one client spent on one write, read or reconnect
   * @param longestLatencyNanos the longest time from the arrival of a write or read to its end
   * @param disconnectCount connections that failed, in a transaction or a validation
   * @param timeoutCount attempts of a transaction that ended in a socket timeout
   * @param failedLoginCount logins that were refused or timed out
   */
  record HostSample(
      long sessionCount,
      long transactionCount,
      long longestWaitNanos,
      long longestLatencyNanos,
      long disconnectCount,
      long timeoutCount,
      long loginCount,
      long failedLoginCount,
      long longestLoginNanos) {

    HostSample add(HostSample later) {
      return new HostSample(
          sessionCount,
          transactionCount + later.transactionCount,
          Math.max(longestWaitNanos, later.longestWaitNanos),
          Math.max(longestLatencyNanos, later.longestLatencyNanos),
          disconnectCount + later.disconnectCount,
          timeoutCount + later.timeoutCount,
          loginCount + later.loginCount,
          failedLoginCount + later.failedLoginCount,
          Math.max(longestLoginNanos, later.longestLoginNanos));
    }
  }

  private final LongAdder transactionCount = new LongAdder();
  private final LongAccumulator longestWaitNanos = new LongAccumulator(Math::max, 0);
  private final LongAccumulator longestLatencyNanos = new LongAccumulator(Math::max, 0);
  private final LongAdder disconnectCount = new LongAdder();
  private final LongAdder timeoutCount = new LongAdder();
  private final LongAdder loginCount = new LongAdder();
  private final LongAdder failedLoginCount = new LongAdder();
  private final LongAccumulator longestLoginNanos = new LongAccumulator(Math::max, 0);

  /** As of the previous sample. */
  private long sessionCount;

  void recordTransaction(long waitNanos) {
    transactionCount.increment();
    recordWait(waitNanos);
  }

  void recordWait(long waitNanos) {
    longestWaitNanos.accumulate(waitNanos);
  }

  void recordLatency(long latencyNanos) {
    longestLatencyNanos.accumulate(latencyNanos);
  }

  void recordAttemptError(SQLException error) {
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      if (cause instanceof SocketTimeoutException) {
        timeoutCount.increment();
        return;
      }
    }
  }

  void recordDisconnect() {
    disconnectCount.increment();
  }

  void recordLogin(long durationNanos, boolean hasSucceeded) {
    (hasSucceeded ? loginCount : failedLoginCount).increment();
    longestLoginNanos.accumulate(durationNanos);
  }

  /** Returns what was observed since the previous call. Only the sampling thread calls it. */
  HostSample takeSample() {
    HostSample sample =
        new HostSample(
            sessionCount,
            transactionCount.sumThenReset(),
            longestWaitNanos.getThenReset(),
            longestLatencyNanos.getThenReset(),
            disconnectCount.sumThenReset(),
            timeoutCount.sumThenReset(),
            loginCount.sumThenReset(),
            failedLoginCount.sumThenReset(),
            longestLoginNanos.getThenReset());
    sessionCount += sample.loginCount() - sample.disconnectCount();
    return sample;
  }
}
