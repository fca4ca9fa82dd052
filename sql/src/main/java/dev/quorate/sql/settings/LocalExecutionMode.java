package dev.quorate.sql.settings;

/** Which statements of a serializable transaction run on the session's node. */
public enum LocalExecutionMode {
  /** Reads, and the writes that are frequent and whose row counts have been predictable. */
  AUTO,
  /** All that can, so that a test meets deferred locks at its first statement. */
  ALWAYS,
  OFF
}
