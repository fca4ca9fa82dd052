package dev.quorate.sql.ast;

import org.jspecify.annotations.Nullable;

/** Transaction control. */
public sealed interface TransactionStatement extends Statement {
  enum IsolationLevel {
    READ_UNCOMMITTED,
    READ_COMMITTED,
    REPEATABLE_READ,
    SERIALIZABLE
  }

  /** Transaction characteristics; a component is null if it was not written. */
  record Modes(
      @Nullable IsolationLevel isolation,
      @Nullable Boolean readOnly,
      @Nullable Boolean deferrable) {}

  /** {@code BEGIN}, or {@code START TRANSACTION}, which has another command tag. */
  record Begin(Modes modes, boolean isStartTransaction) implements TransactionStatement {}

  /** {@code COMMIT} or {@code END}. */
  record Commit(boolean chain) implements TransactionStatement {}

  /** {@code ROLLBACK} or {@code ABORT}. */
  record Rollback(boolean chain) implements TransactionStatement {}

  record Savepoint(String name) implements TransactionStatement {}

  record ReleaseSavepoint(String name) implements TransactionStatement {}

  record RollbackToSavepoint(String name) implements TransactionStatement {}

  record SetTransaction(Modes modes) implements TransactionStatement {}

  record SetSnapshot(String name) implements TransactionStatement {}
}
