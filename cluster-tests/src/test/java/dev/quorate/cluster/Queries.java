package dev.quorate.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/** Runs the statements of tests. */
public final class Queries {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private Queries() {}

  public static void execute(Connection connection, String... statements) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  /** Returns the rows in sorted order, each with | between its values. */
  public static List<String> queryRows(Connection connection, String sql) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      while (result.next()) {
        StringJoiner row = new StringJoiner("|");
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.add(result.getString(column));
        }
        rows.add(row.toString());
      }
    }
    return rows.stream().sorted().toList();
  }

  public static String queryValue(Connection connection, String sql) throws SQLException {
    return queryRows(connection, sql).getFirst();
  }

  public static void waitForRows(Connection connection, String sql, String... expected)
      throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!queryRows(connection, sql).equals(List.of(expected))
        && System.nanoTime() < deadlineNanos) {
      Thread.sleep(20);
    }
    assertThat(queryRows(connection, sql)).as(sql).containsExactly(expected);
  }
}
