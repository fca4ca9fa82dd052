package dev.quorate.cli.bench;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Runs statements on one connection and checks how many rows each changed. When pipelined, it holds
 * statements back until a result is needed, and then sends them in one round trip.
 */
final class StatementPipeline implements AutoCloseable {
  /** The SQLSTATE of a wrong result (data_corrupted), which is never retried. */
  private static final String WRONG_RESULT = "XX001";

  private static final String SELECT_TRANSACTION_ID = "SELECT pg_current_xact_id()::text::bigint";
  private static final int ANY_ROW_COUNT = -1;
  private static final int VALIDATION_TIMEOUT_SECONDS = 1;

  private final Connection connection;
  private final boolean pipelined;
  private final boolean requestsTransactionIds;
  private final Map<String, PreparedStatement> preparedStatements = new HashMap<>();
  private final List<String> pendingSql = new ArrayList<>();
  private final List<Integer> pendingRowCounts = new ArrayList<>();
  private final List<Object> pendingParameters = new ArrayList<>();
  private long transactionId;

  StatementPipeline(Connection connection, Workload workload) {
    this.connection = connection;
    pipelined = workload.protocol == Workload.Protocol.PIPELINED;
    requestsTransactionIds = workload.requestsTransactionIds;
  }

  /** Returns the ID of the latest transaction, or 0 if the server has not revealed it. */
  long getTransactionId() {
    return transactionId;
  }

  boolean isValid() {
    try {
      return connection.isValid(VALIDATION_TIMEOUT_SECONDS);
    } catch (SQLException _) {
      return false;
    }
  }

  void begin() throws SQLException {
    transactionId = 0;
    connection.setAutoCommit(false);
    if (requestsTransactionIds) {
      update(SELECT_TRANSACTION_ID, ANY_ROW_COUNT);
    }
  }

  void beginAutocommit() throws SQLException {
    transactionId = 0;
    connection.setAutoCommit(true);
  }

  void update(String sql, int expectedRowCount, Object... parameters) throws SQLException {
    enqueue(sql, expectedRowCount, parameters);
    if (!pipelined) {
      flush();
    }
  }

  /** Returns the integer columns of the statement's first row, which must exist. */
  long[] query(String sql, int columnCount, Object... parameters) throws SQLException {
    long[] values = queryOptional(sql, columnCount, parameters);
    if (values == null) {
      throw createMissingRowError(sql, parameters);
    }
    return values;
  }

  static SQLException createMissingRowError(String sql, Object... parameters) {
    return new SQLException("no row for " + List.of(parameters) + " from " + sql, WRONG_RESULT);
  }

  /** Returns the integer columns of the statement's first row, or null if it has no rows. */
  long @Nullable [] queryOptional(String sql, int columnCount, Object... parameters)
      throws SQLException {
    enqueue(sql, ANY_ROW_COUNT, parameters);
    try (ResultSet rows = send().getResultSet()) {
      if (!rows.next()) {
        return null;
      }
      long[] values = new long[columnCount];
      for (int index = 0; index < columnCount; index++) {
        values[index] = rows.getLong(index + 1);
      }
      return values;
    }
  }

  void commit() throws SQLException {
    if (!pendingSql.isEmpty()) {
      enqueue("COMMIT", ANY_ROW_COUNT);
      flush();
    }
    connection.commit();
  }

  void rollback() throws SQLException {
    if (!connection.getAutoCommit()) {
      connection.rollback();
    }
  }

  void flush() throws SQLException {
    if (!pendingSql.isEmpty()) {
      send();
    }
  }

  /** Returns {@code committed}, {@code aborted} or {@code in progress}. */
  String queryOutcome(long id) throws SQLException {
    connection.setAutoCommit(true);
    return queryOutcome(connection, id);
  }

  static String queryOutcome(Connection connection, long id) throws SQLException {
    try (PreparedStatement query = connection.prepareStatement("SELECT pg_xact_status(?::xid8)")) {
      query.setString(1, Long.toString(id));
      try (ResultSet rows = query.executeQuery()) {
        rows.next();
        return String.valueOf(rows.getString(1));
      }
    }
  }

  private void enqueue(String sql, int expectedRowCount, Object... parameters) {
    pendingSql.add(sql);
    pendingRowCounts.add(expectedRowCount);
    Collections.addAll(pendingParameters, parameters);
  }

  /** Sends the pending statements, and leaves the returned statement on the last one's result. */
  private PreparedStatement send() throws SQLException {
    try {
      PreparedStatement statement =
          prepare(pendingSql.size() == 1 ? pendingSql.getFirst() : String.join(";", pendingSql));
      for (int index = 0; index < pendingParameters.size(); index++) {
        statement.setObject(index + 1, pendingParameters.get(index));
      }
      statement.execute();
      for (int index = 0; index < pendingSql.size(); index++) {
        if (index > 0) {
          statement.getMoreResults();
        }
        readResult(statement, pendingSql.get(index), pendingRowCounts.get(index));
      }
      return statement;
    } finally {
      pendingSql.clear();
      pendingRowCounts.clear();
      pendingParameters.clear();
    }
  }

  private void readResult(PreparedStatement statement, String sql, int expectedRowCount)
      throws SQLException {
    if (sql.equals(SELECT_TRANSACTION_ID)) {
      ResultSet rows = statement.getResultSet();
      rows.next();
      transactionId = rows.getLong(1);
    } else if (expectedRowCount != ANY_ROW_COUNT
        && statement.getUpdateCount() != expectedRowCount) {
      throw new SQLException(
          "expected " + expectedRowCount + " rows, got " + statement.getUpdateCount() + ": " + sql,
          WRONG_RESULT);
    }
  }

  private PreparedStatement prepare(String sql) throws SQLException {
    PreparedStatement statement = preparedStatements.get(sql);
    if (statement == null) {
      statement = connection.prepareStatement(sql);
      preparedStatements.put(sql, statement);
    }
    return statement;
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
