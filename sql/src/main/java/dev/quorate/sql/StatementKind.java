package dev.quorate.sql;

/** What executes a statement. It follows from the text alone. */
public enum StatementKind {
  /** BEGIN, COMMIT, savepoints and SET TRANSACTION, which the engine's caller executes. */
  TRANSACTION_CONTROL,
  /** PREPARE, EXECUTE, DEALLOCATE, DISCARD, UNLISTEN and cursors, which the caller executes. */
  SESSION_CONTROL,
  /** SET, RESET and SHOW, which need no transaction; see {@link SqlEngine#executeSetting}. */
  SETTING,
  /** Has no syntactic effect that needs the coordinator, although its plan may. */
  READ,
  /** Has a syntactic effect that needs the coordinator. */
  WRITE
}
