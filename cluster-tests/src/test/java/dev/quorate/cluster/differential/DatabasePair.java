package dev.quorate.cluster.differential;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Properties;

/** Runs each statement on PostgreSQL and on Quorate, and collects the differences. */
final class DatabasePair implements AutoCloseable {
  private final Connection postgres;
  private final Connection quorate;
  private final List<String> differences = new ArrayList<>();
  private int statementCount;
  private int errorCount;

  /**
   * {@code seed} selects the protocol: extended with text results, simple, or with binary results.
   */
  DatabasePair(String postgresUrl, String quorateUrl, long seed) throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("preferQueryMode", seed % 3 == 1 ? "simple" : "extended");
    properties.setProperty("prepareThreshold", seed % 3 == 2 ? "-1" : "0");
    postgres = DriverManager.getConnection(postgresUrl, properties);
    quorate = DriverManager.getConnection(quorateUrl, properties);
  }

  /** Returns whether the two results of {@code sql} are the same. */
  boolean compare(String sql) {
    StatementResult expected = StatementResult.execute(postgres, sql);
    statementCount++;
    errorCount += expected.isError() ? 1 : 0;
    Optional<String> difference =
        expected.findDifference(sql, StatementResult.execute(quorate, sql));
    difference.ifPresent(differences::add);
    return difference.isEmpty();
  }

  List<String> getDifferences() {
    return differences;
  }

  /** Returns the share of statements that PostgreSQL rejected. Near 1, a run has tested little. */
  double getErrorRate() {
    return (double) errorCount / statementCount;
  }

  @Override
  public void close() throws SQLException {
    try (postgres) {
      quorate.close();
    }
  }
}
