package dev.quorate.transaction;

/** The isolation levels. REPEATABLE READ is served by {@link #SERIALIZABLE}. */
public enum Isolation {
  /** A new snapshot for each statement, and no validation at commit. */
  READ_COMMITTED,
  /** Strictly serializable. */
  SERIALIZABLE
}
