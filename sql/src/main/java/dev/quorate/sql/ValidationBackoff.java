package dev.quorate.sql;

/**
 * Keeps a READ COMMITTED statement that leaves no usable access log from running on two nodes each
 * time. Threads share it without synchronization: a lost update only changes a prediction.
 */
public final class ValidationBackoff {
  /** So at most one execution in this many is wasted. */
  private static final int SKIPPED_EXECUTION_COUNT = 32;

  private int remainingCount;

  /** Counts an execution, and returns whether it is to run on the session's node first. */
  public boolean countExecution() {
    // A counter at zero is never written, so its cache line stays shared.
    return remainingCount <= 0 || remainingCount-- <= 0;
  }

  public void recordMissingLog() {
    remainingCount = SKIPPED_EXECUTION_COUNT;
  }
}
