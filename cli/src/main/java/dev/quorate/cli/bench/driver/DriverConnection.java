package dev.quorate.cli.bench.driver;

import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A connection that runs prepared statements for one thread. Its methods are those of JDBC. */
public interface DriverConnection extends AutoCloseable {
  /** The SQLSTATE of a wrong result (data_corrupted), which is never retried. */
  String WRONG_RESULT = "XX001";

  /**
   * A statement with its arguments.
   *
   * @param sql has a question mark for each of {@code parameters}, which are integers
   * @param columnCount how many leading integer columns of the first row to return
   */
  record Statement(String sql, List<Number> parameters, int columnCount) {}

  /**
   * What a statement returned.
   *
   * @param rowCount the number of changed rows, if the statement returns no columns
   * @param firstRow null if the statement returned none
   */
  @SuppressWarnings("ArrayRecordComponent") // Results are never compared.
  record Result(long rowCount, long @Nullable [] firstRow) {}

  void setAutoCommit(boolean autoCommit) throws SQLException;

  /**
   * Runs {@code statements} in order, until one fails. The empty list {@code results} receives the
   * result of each, and keeps those that arrived before a failure.
   */
  void execute(List<Statement> statements, List<Result> results) throws SQLException;

  /** Commits the open transaction, if there is one. */
  void commit() throws SQLException;

  /** Rolls back the open transaction, if there is one. */
  void rollback() throws SQLException;

  boolean isValid(int timeoutSeconds);

  /** The server session behind a connection, and its HOST:PORT. */
  record Session(String host, int processId) {}

  /** Returns the present session if the driver chooses and replaces it by itself, or else null. */
  default @Nullable Session findManagedSession() {
    return null;
  }

  @Override
  void close() throws SQLException;
}
