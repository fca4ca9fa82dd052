package dev.quorate.server.diagnostics;

import com.fasterxml.jackson.annotation.JsonAutoDetect;

/** The executions of one statement. Times are in milliseconds. One thread writes it. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
sealed class ExecutionTotals permits LoopTotals {
  long callCount;
  long rowCount;
  double totalMillis;
  double squaredMillis;
  double minMillis;
  double maxMillis;
  long failureCount;
  double failureMillis;

  void addCall(double millis, long addedRowCount) {
    minMillis = callCount == 0 ? millis : Math.min(minMillis, millis);
    callCount++;
    extendCall(0, millis, addedRowCount);
  }

  /** Adds to a call that had taken {@code earlierMillis} when its portal was suspended. */
  void extendCall(double earlierMillis, double millis, long addedRowCount) {
    rowCount += addedRowCount;
    totalMillis += millis;
    squaredMillis += millis * (2 * earlierMillis + millis);
    maxMillis = Math.max(maxMillis, earlierMillis + millis);
  }

  void addFailure(double millis) {
    failureCount++;
    failureMillis += millis;
  }

  void addAll(ExecutionTotals other) {
    if (other.callCount > 0) {
      minMillis = callCount == 0 ? other.minMillis : Math.min(minMillis, other.minMillis);
    }
    callCount += other.callCount;
    rowCount += other.rowCount;
    totalMillis += other.totalMillis;
    squaredMillis += other.squaredMillis;
    maxMillis = Math.max(maxMillis, other.maxMillis);
    failureCount += other.failureCount;
    failureMillis += other.failureMillis;
  }

  double computeMean() {
    return callCount == 0 ? 0 : totalMillis / (double) callCount;
  }

  double computeStandardDeviation() {
    double mean = computeMean();
    return callCount < 2
        ? 0
        : Math.sqrt(Math.max(0, squaredMillis / (double) callCount - mean * mean));
  }
}
