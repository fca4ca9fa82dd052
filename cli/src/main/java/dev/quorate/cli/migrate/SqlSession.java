package dev.quorate.cli.migrate;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** A session of either database, in which both print each value as the same text. */
final class SqlSession implements AutoCloseable {
  @FunctionalInterface
  interface Factory {
    SqlSession open() throws SQLException;
  }

  private static final String SETTINGS =
      """
      SET search_path = ''; SET role = none; SET TimeZone = 'UTC'; SET IntervalStyle = postgres;
      SET extra_float_digits = 3; SET bytea_output = hex; SET row_security = off;
      SET standard_conforming_strings = on;
      SET default_transaction_read_only = off; SET synchronous_commit = on;
      SET statement_timeout = 0; SET lock_timeout = 0; SET idle_in_transaction_session_timeout = 0;
      SELECT set_config(name, '0', false) FROM pg_settings WHERE setting NOT IN ('0', 'off')
        AND name IN ('idle_session_timeout', 'transaction_timeout', 'quote_all_identifiers')\
      """;

  private final Connection connection;

  /** {@code connection} must use the simple protocol, so that the driver splits no statement. */
  SqlSession(Connection connection) throws SQLException {
    this.connection = connection;
    execute(SETTINGS);
  }

  /**
   * Gives the session the settings of an application's. From then on, the caller must qualify each
   * name. The driver's startup message has replaced the default time zone.
   */
  void restoreDatabaseSettings() throws SQLException {
    setTimeZone(readDatabaseTimeZone());
    execute(
        """
        RESET IntervalStyle; RESET extra_float_digits; RESET bytea_output; RESET row_security;
        RESET search_path\
        """);
  }

  String readDatabaseTimeZone() throws SQLException {
    return queryValue(
        """
        SELECT coalesce(min(substr(setting, length('TimeZone=') + 1)), 'UTC')
        FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase, unnest(setconfig) setting
        WHERE datname = current_database() AND setrole = 0 AND lower(setting) LIKE 'timezone=%'\
        """);
  }

  /**
   * Returns statements that give the rest of their query the database's DateStyle. The driver has
   * replaced it at the login, and would close the connection if a change outlasted the query.
   */
  String formatDateStyleStatements() throws SQLException {
    return String.join(
        "",
        queryColumn(
            """
            SELECT format('SET LOCAL DateStyle = %L; ', substr(setting, strpos(setting, '=') + 1))
            FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase, unnest(setconfig) setting
            WHERE datname = current_database() AND setrole = 0 AND lower(setting) LIKE 'datestyle=%'\
            """));
  }

  void setTimeZone(String zone) throws SQLException {
    queryRows("SELECT set_config('TimeZone', ?::text, false)", zone);
  }

  int getMajorVersion() throws SQLException {
    return connection.getMetaData().getDatabaseMajorVersion();
  }

  String quoteLiteral(String text) throws SQLException {
    return "'" + connection.unwrap(PGConnection.class).escapeLiteral(text) + "'";
  }

  void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(sql);
    }
  }

  List<List<String>> queryRows(String sql, String... parameters) throws SQLException {
    if (parameters.length == 0) {
      // A question mark is then an operator.
      try (Statement statement = connection.createStatement()) {
        statement.setEscapeProcessing(false);
        return readRows(statement.executeQuery(sql));
      }
    }
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setString(index + 1, parameters[index]);
      }
      return readRows(statement.executeQuery());
    }
  }

  private static List<List<String>> readRows(ResultSet result) throws SQLException {
    List<List<String>> rows = new ArrayList<>();
    while (result.next()) {
      List<String> row = new ArrayList<>();
      for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
        row.add(result.getString(column));
      }
      rows.add(row);
    }
    return rows;
  }

  List<String> queryColumn(String sql, String... parameters) throws SQLException {
    return queryRows(sql, parameters).stream().map(List::getFirst).toList();
  }

  String queryValue(String sql, String... parameters) throws SQLException {
    return queryColumn(sql, parameters).getFirst();
  }

  boolean hasRows(String sql, String... parameters) throws SQLException {
    return !queryRows(sql, parameters).isEmpty();
  }

  CopyOut startCopy(String query) throws SQLException {
    return connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyOut("COPY (" + query + ") TO STDOUT");
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
