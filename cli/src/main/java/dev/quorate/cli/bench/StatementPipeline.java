package dev.quorate.cli.bench;

import static dev.quorate.cli.bench.driver.DriverConnection.WRONG_RESULT;

import dev.quorate.cli.bench.driver.DriverConnection;
import dev.quorate.cli.bench.driver.DriverConnection.Result;
import dev.quorate.cli.bench.driver.DriverConnection.Statement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs statements on one connection and checks how many rows each changed. When pipelined, and for
 * the lightweight driver, it holds statements back until a result is needed.
 */
final class StatementPipeline implements AutoCloseable {
  private static final String SELECT_TRANSACTION_ID = "SELECT pg_current_xact_id()::text::bigint";
  private static final String SELECT_OUTCOME =
      "SELECT CASE pg_xact_status(?::text::xid8) WHEN 'committed' THEN 1 WHEN 'aborted' THEN -1"
          + " ELSE 0 END";
  private static final int ANY_ROW_COUNT = -1;
  private static final int VALIDATION_TIMEOUT_SECONDS = 1;

  private final DriverConnection connection;
  private final boolean defersUpdates;
  private final boolean requestsTransactionIds;
  private List<Statement> pendingStatements = new ArrayList<>();
  private final List<Integer> pendingRowCounts = new ArrayList<>();
  private long transactionId;

  StatementPipeline(DriverConnection connection, Workload workload) {
    this.connection = connection;
    defersUpdates =
        workload.protocol == Workload.Protocol.PIPELINED || workload.usesLightweightDriver;
    requestsTransactionIds = workload.requestsTransactionIds;
  }

  /** Returns the ID of the latest transaction, or 0 if the server has not revealed it. */
  long getTransactionId() {
    return transactionId;
  }

  boolean isValid() {
    return connection.isValid(VALIDATION_TIMEOUT_SECONDS);
  }

  DriverConnection.@Nullable Session findManagedSession() {
    return connection.findManagedSession();
  }

  void begin() throws SQLException {
    transactionId = 0;
    connection.setAutoCommit(false);
    if (requestsTransactionIds) {
      enqueue(SELECT_TRANSACTION_ID, 1, ANY_ROW_COUNT);
      flushUnlessDeferred();
    }
  }

  void beginAutocommit() throws SQLException {
    transactionId = 0;
    connection.setAutoCommit(true);
  }

  void update(String sql, int expectedRowCount, Number... parameters) throws SQLException {
    enqueue(sql, 0, expectedRowCount, parameters);
    flushUnlessDeferred();
  }

  /** Returns the integer columns of the statement's first row, which must exist. */
  long[] query(String sql, int columnCount, Number... parameters) throws SQLException {
    long[] values = queryOptional(sql, columnCount, parameters);
    if (values == null) {
      throw createMissingRowError(sql, parameters);
    }
    return values;
  }

  static SQLException createMissingRowError(String sql, Number... parameters) {
    return new SQLException("no row for " + List.of(parameters) + " from " + sql, WRONG_RESULT);
  }

  /** Returns the integer columns of the statement's first row, or null if it has no rows. */
  long @Nullable [] queryOptional(String sql, int columnCount, Number... parameters)
      throws SQLException {
    enqueue(sql, columnCount, ANY_ROW_COUNT, parameters);
    return send().firstRow();
  }

  void commit() throws SQLException {
    if (!pendingStatements.isEmpty()) {
      enqueue("COMMIT", 0, ANY_ROW_COUNT);
      flush();
    }
    connection.commit();
  }

  void rollback() throws SQLException {
    connection.rollback();
  }

  void flush() throws SQLException {
    if (!pendingStatements.isEmpty()) {
      send();
    }
  }

  /** Returns whether transaction {@code id} committed, or null if that is not known yet. */
  @Nullable Boolean queryOutcome(long id) throws SQLException {
    connection.setAutoCommit(true);
    return queryOutcome(connection, id);
  }

  static @Nullable Boolean queryOutcome(DriverConnection connection, long id) throws SQLException {
    List<Result> results = new ArrayList<>(1);
    connection.execute(List.of(new Statement(SELECT_OUTCOME, List.of(id), 1)), results);
    long outcome = Objects.requireNonNull(results.getFirst().firstRow())[0];
    return outcome == 0 ? null : outcome > 0;
  }

  private void enqueue(String sql, int columnCount, int expectedRowCount, Number... parameters) {
    pendingStatements.add(new Statement(sql, List.of(parameters), columnCount));
    pendingRowCounts.add(expectedRowCount);
  }

  private void flushUnlessDeferred() throws SQLException {
    if (!defersUpdates) {
      flush();
    }
  }

  /** Sends the pending statements, and returns the last one's result. */
  private Result send() throws SQLException {
    List<Statement> statements = pendingStatements;
    // After a timeout, the driver may still read the old list.
    pendingStatements = new ArrayList<>();
    List<Result> results = new ArrayList<>(statements.size());
    SQLException failure = null;
    try {
      connection.execute(statements, results);
    } catch (SQLException e) {
      failure = e;
    }

    try {
      // A wrong result takes precedence over a later failure, whose retry would hide it.
      for (int index = 0; index < results.size(); index++) {
        readResult(results.get(index), statements.get(index).sql(), pendingRowCounts.get(index));
      }
      if (failure != null) {
        throw failure;
      }
      return results.getLast();
    } finally {
      pendingRowCounts.clear();
    }
  }

  private void readResult(Result result, String sql, int expectedRowCount) throws SQLException {
    if (sql.equals(SELECT_TRANSACTION_ID)) {
      transactionId = Objects.requireNonNull(result.firstRow())[0];
    } else if (expectedRowCount != ANY_ROW_COUNT && result.rowCount() != expectedRowCount) {
      throw new SQLException(
          "expected " + expectedRowCount + " rows, got " + result.rowCount() + ": " + sql,
          WRONG_RESULT);
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
