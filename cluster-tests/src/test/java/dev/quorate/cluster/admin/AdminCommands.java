package dev.quorate.cluster.admin;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cluster.CommandResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;

/** Runs commands and statements against a test cluster. */
final class AdminCommands {
  private AdminCommands() {}

  static LocalCluster startCluster(Path directory) throws IOException, InterruptedException {
    return createBuilder(directory).start();
  }

  static LocalCluster.Builder createBuilder(Path directory) {
    return LocalCluster.builder(directory).nodeCount(3).memory("512m");
  }

  static CommandResult runCommand(LocalCluster cluster, String... arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.add("--hosts=" + String.join(",", cluster.getSqlAddresses()));
    return CommandResult.runQuorate(command.toArray(String[]::new));
  }

  /** Returns the first value of the result, or null if the statement has none. */
  static String runSql(LocalCluster cluster, int nodeId, String sql) throws SQLException {
    try (Connection connection = cluster.connect(nodeId)) {
      return runSql(connection, sql);
    }
  }

  static String runSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      if (!statement.execute(sql)) {
        return null;
      }
      try (ResultSet result = statement.getResultSet()) {
        return result.next() ? result.getString(1) : null;
      }
    }
  }

  static List<List<String>> readRows(ResultSet result) throws SQLException {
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

  /** Waits for a {@code condition} whose failure fails the test. */
  static void waitUntilTrue(Callable<Boolean> condition) {
    PairWriters.waitUntil(() -> {
      try {
        return condition.call();
      } catch (Exception e) {
        throw new AssertionError(e);
      }
    });
  }

  static List<Integer> listFollowerIds(LocalCluster cluster)
      throws IOException, InterruptedException {
    int coordinatorId = cluster.waitForCoordinator();
    return cluster.getRunningNodeIds().stream().filter(nodeId -> nodeId != coordinatorId).toList();
  }

  static String readLog(LocalCluster cluster, int nodeId) {
    try {
      return Files.readString(cluster.getLogFile(nodeId));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
