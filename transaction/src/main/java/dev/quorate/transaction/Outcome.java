package dev.quorate.transaction;

/** The answer to an outcome query. {@link #COMMITTED} and {@link #ABORTED} are final. */
public enum Outcome {
  COMMITTED,
  ABORTED,
  IN_PROGRESS,
  /** Older than the retention period, or in log that a disaster recovery has lost. */
  EXPIRED,
  /** Of a term that has not begun. */
  FUTURE
}
