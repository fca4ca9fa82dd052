package dev.quorate.jdbc;

import dev.quorate.jdbc.ConnectionHandler.Execution;
import dev.quorate.jdbc.ConnectionHandler.PhysicalCall;
import java.sql.SQLException;
import java.sql.Statement;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;

/** Gives an autocommit write an explicit commit, so that its outcome can be resolved by ID. */
record AutoCommitWrite(
    ConnectionHandler connection,
    NodeConnector connector,
    BaseConnection physical,
    Execution execution) {
  /** As many as a node makes for a statement outside a transaction block. */
  private static final int MAX_AUTOCOMMIT_ATTEMPTS = 20;

  /** As many as a node makes before a long statement locks its table. */
  private static final int MAX_OPTIMISTIC_ATTEMPTS = 4;

  /** Inside a block, the node retries no conflict and pgjdbc no obsolete plan, so this does. */
  @Nullable Object executeWithRetries() throws SQLException {
    for (int attempt = 1; ; attempt++) {
      try {
        return executeInOwnTransaction(attempt);
      } catch (SQLException e) {
        execution.checkOutcomeKnown(e);
        if (!(SqlErrors.isConflict(e) || physical.getQueryExecutor().willHealOnRetry(e))
            || physical.isClosed()
            || !execution.isRepeatable().getAsBoolean()
            || execution.hasImmediateEffect().getAsBoolean()
            || attempt == MAX_AUTOCOMMIT_ATTEMPTS) {
          throw e;
        }
        execution.pendingCommit().checkNotInterrupted();
      }
    }
  }

  private @Nullable Object executeInOwnTransaction(int attempt) throws SQLException {
    Statement statement = execution.statement();
    // pgjdbc's default readOnlyMode would apply to the added block, though not to the statement.
    boolean suspendsReadOnly = physical.isReadOnly() && !connector.isReadOnlyModeAlways();
    // In a transaction block a fetch size opens a cursor, which the commit would close.
    int fetchSize = statement.getFetchSize();
    statement.setFetchSize(0);
    try {
      connection.run(physical, () -> suspendAutoCommit(suspendsReadOnly), SqlKind.WRITE);
      if (attempt > 1) {
        connection.run(physical, () -> disableDeferredLocks(attempt), SqlKind.WRITE);
      }
      PhysicalCall write =
          () -> {
            Object returned = execution.invoke();
            ResultTypes.loadForStatement(physical, statement);
            return returned;
          };
      Object result = connection.run(physical, write, SqlKind.WRITE);
      try {
        connection.commit(execution.pendingCommit());
      } catch (SQLException e) {
        throw SqlErrors.translateCommitFailure(e, result);
      }
      return result;
    } finally {
      restoreAutoCommit(suspendsReadOnly);
      if (!statement.isClosed()) {
        statement.setFetchSize(fetchSize);
      }
    }
  }

  /**
   * A write that waits for its locks before it replies cannot lose the same race again. If it still
   * loses, to new rows, it keeps other writers out of its table.
   */
  private boolean disableDeferredLocks(int attempt) throws SQLException {
    try (Statement setting = physical.createStatement()) {
      return setting.execute(
          "SET LOCAL quorate.local_execution = off"
              + (attempt > MAX_OPTIMISTIC_ATTEMPTS
                  ? "; SET LOCAL quorate.exclude_writers = on"
                  : ""));
    }
  }

  /** With {@code readOnlyMode=always}, pgjdbc sends a statement for this. */
  private @Nullable Void suspendAutoCommit(boolean suspendsReadOnly) throws SQLException {
    physical.setAutoCommit(false);
    if (suspendsReadOnly) {
      physical.setReadOnly(false);
    }
    connection.acceptStateVersion(physical);
    return null;
  }

  /** A physical connection that stayed in manual commit mode would never commit later writes. */
  private void restoreAutoCommit(boolean restoresReadOnly) throws SQLException {
    try {
      if (!physical.isClosed()) {
        physical.rollback();
        if (restoresReadOnly) {
          physical.setReadOnly(true);
        }
        physical.setAutoCommit(true);
        connection.acceptStateVersion(physical);
      }
    } catch (SQLException e) {
      // The statement's outcome is decided, and this error must not replace it.
      connection.disconnect();
    }
  }
}
