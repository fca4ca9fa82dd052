package dev.quorate.sql;

/** Where and how a statement must run. It follows from the text alone. */
public enum StatementKind {
  /** BEGIN, COMMIT, savepoints and SET TRANSACTION, which the engine's caller executes. */
  TRANSACTION_CONTROL,
  /** PREPARE, EXECUTE, DEALLOCATE, DISCARD, UNLISTEN and cursors, which the caller executes. */
  SESSION_CONTROL,
  /** SET, RESET and SHOW, which need no transaction; see {@link SqlEngine#executeSetting}. */
  SETTING,
  /**
   * Runs in any transaction. If it reads a view that locks or writes, it fails with 25006 in a
   * read-only one.
   */
  READ,
  /** Writes or locks, so it needs a transaction on the coordinator. */
  WRITE
}
