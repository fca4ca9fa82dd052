package dev.quorate.cli.bench.driver;

import static java.util.stream.Collectors.joining;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;

/** Sends the statements of each call in one round trip. */
public final class JdbcConnection implements DriverConnection {
  private final Connection connection;
  private final Map<String, PreparedStatement> preparedStatements = new HashMap<>();

  public JdbcConnection(Connection connection) {
    this.connection = connection;
  }

  @Override
  public void setAutoCommit(boolean autoCommit) throws SQLException {
    connection.setAutoCommit(autoCommit);
  }

  @Override
  public void execute(List<Statement> statements, List<Result> results) throws SQLException {
    PreparedStatement prepared =
        prepare(
            statements.size() == 1
                ? statements.getFirst().sql()
                : statements.stream().map(Statement::sql).collect(joining(";")));
    int parameterIndex = 1;
    for (Statement statement : statements) {
      for (Number parameter : statement.parameters()) {
        prepared.setObject(parameterIndex++, parameter);
      }
    }
    prepared.execute();
    for (Statement statement : statements) {
      if (!results.isEmpty()) {
        prepared.getMoreResults();
      }
      results.add(readResult(prepared, statement.columnCount()));
    }
  }

  @Override
  public void commit() throws SQLException {
    connection.commit();
  }

  @Override
  public void rollback() throws SQLException {
    if (!connection.getAutoCommit()) {
      connection.rollback();
    }
  }

  @Override
  public boolean isValid(int timeoutSeconds) {
    try {
      return connection.isValid(timeoutSeconds);
    } catch (SQLException _) {
      return false;
    }
  }

  @Override
  public @Nullable Session findManagedSession() {
    try {
      if (connection instanceof BaseConnection) {
        return null;
      }
      BaseConnection physical = connection.unwrap(BaseConnection.class);
      return new Session(
          physical.getQueryExecutor().getHostSpec().toString(), physical.getBackendPID());
    } catch (SQLException _) {
      // The wrapper has reached no node. The next transaction meets that error too.
      return null;
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  private static Result readResult(PreparedStatement prepared, int columnCount)
      throws SQLException {
    if (columnCount == 0) {
      return new Result(prepared.getUpdateCount(), null);
    }
    try (ResultSet rows = prepared.getResultSet()) {
      if (!rows.next()) {
        return new Result(0, null);
      }
      long[] values = new long[columnCount];
      for (int index = 0; index < columnCount; index++) {
        values[index] = rows.getLong(index + 1);
      }
      return new Result(0, values);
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
}
