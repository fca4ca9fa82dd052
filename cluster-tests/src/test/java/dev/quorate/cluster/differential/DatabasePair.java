package dev.quorate.cluster.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.regex.Pattern;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/** Runs each statement on PostgreSQL and on Quorate, and collects the differences. */
final class DatabasePair implements AutoCloseable {
  /** A seed that selects the simple protocol. */
  static final long SIMPLE_PROTOCOL = 1;

  private static final Pattern DEFINITION = Pattern.compile("CREATE|DROP|ALTER|SET");

  private final Connection postgres;
  private final Connection quorate;
  private final List<String> differences = new ArrayList<>();
  private int statementCount;
  private int errorCount;

  /** The number of statements in each transaction block that this class opens, or 0 for none. */
  private int blockLength;

  private int remainingBlockLength;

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

  /**
   * Makes Quorate run what it can on the session's node. It does so only in transaction blocks, so
   * later statements run in blocks, which end after {@code statementLimit} statements or an error.
   */
  void enableLocalExecution(int statementLimit) {
    assertThat(StatementResult.execute(quorate, "SET quorate.local_execution = always").isError())
        .isFalse();
    blockLength = statementLimit;
  }

  /** Returns whether the two results of {@code sql} are the same. */
  boolean compare(String sql) {
    // An error would undo the schema, which the rest of the workload needs.
    boolean isDefinition = DEFINITION.matcher(sql).lookingAt();
    if (blockLength > 0 && getTransactionState() == TransactionState.IDLE) {
      compareControl("BEGIN");
      remainingBlockLength = blockLength;
    }
    StatementResult expected = StatementResult.execute(postgres, sql);
    statementCount++;
    errorCount += expected.isError() ? 1 : 0;
    boolean isEqual = compareWithQuorate(expected, sql);
    if (blockLength > 0 && (--remainingBlockLength <= 0 || expected.isError() || isDefinition)) {
      isEqual &= compareControl(expected.isError() ? "ROLLBACK" : "COMMIT");
    }
    return isEqual;
  }

  /** Rolls a failed transaction back to {@code savepoint} if it has that, and otherwise ends it. */
  void recoverFailedTransaction(String savepoint) {
    for (String sql : List.of("ROLLBACK TO " + savepoint, "ROLLBACK")) {
      if (getTransactionState() == TransactionState.FAILED) {
        compareControl(sql);
      }
    }
  }

  private boolean compareControl(String sql) {
    return compareWithQuorate(StatementResult.execute(postgres, sql), sql);
  }

  private TransactionState getTransactionState() {
    return ((BaseConnection) postgres).getTransactionState();
  }

  private boolean compareWithQuorate(StatementResult expected, String sql) {
    Optional<String> difference =
        expected.findDifference(sql, StatementResult.execute(quorate, sql));
    difference.ifPresent(differences::add);
    return difference.isEmpty();
  }

  /** Runs the statement that {@code query} returns in each database, and records any difference. */
  void compareGenerated(String query) {
    String sql = fetchText(quorate, query);
    StatementResult.execute(postgres, fetchText(postgres, query))
        .findDifference(sql, StatementResult.execute(quorate, sql))
        .ifPresent(differences::add);
  }

  private static String fetchText(Connection connection, String query) {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      assertThat(rows.next()).isTrue();
      return rows.getString(1);
    } catch (SQLException e) {
      throw new AssertionError(query, e);
    }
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
