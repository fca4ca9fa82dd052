package dev.quorate.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cluster.CommandResult;
import dev.quorate.cluster.differential.PostgresServer;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares publications, and the changes that they send, with PostgreSQL's. */
class DecodingIT {
  @Test
  void scriptHasTheResultsAndTheChangesOfPostgres(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = AdminCommands.startCluster(directory);
        PostgresServer postgres =
            PostgresServer.start("wal_level=logical", "synchronous_commit=on");
        Connection expected = postgres.connect();
        Connection actual = cluster.connect(AdminCommands.listFollowerIds(cluster).getFirst());
        InputStream script = DecodingIT.class.getResourceAsStream("decoding.sql")) {
      List<String> statements =
          new String(script.readAllBytes(), StandardCharsets.UTF_8).lines().toList();
      assertSameLines(runStatements(actual, statements), runStatements(expected, statements));

      for (String publications :
          List.of("everything", "rooted", "filtered", "filtered,inserts", "everything,rooted")) {
        for (String options : List.of("", ", 'binary', 'true', 'messages', 'true'")) {
          String arguments =
              "NULL, 'proto_version', '1', 'publication_names', '" + publications + "'" + options;
          List<String> changes = readChanges(expected, "peek", arguments);
          assertThat(changes).hasSizeGreaterThan(20);
          assertSameLines(readChanges(actual, "peek", arguments), changes);
        }
      }
      assertDumpsMatch(cluster.getConnectionString(1), postgres.getConnectionString());

      // Each call restores the catalog of the position at which the previous one stopped.
      String arguments = ", 'proto_version', '1', 'publication_names', 'everything'";
      List<String> stepwise = new ArrayList<>();
      while (stepwise.addAll(readChanges(actual, "get", "9" + arguments))) {
        assertThat(stepwise.getLast()).contains("type=C");
      }
      assertSameLines(stepwise, readChanges(expected, "get", "NULL" + arguments));
    }
  }

  private static void assertSameLines(List<String> actual, List<String> expected) {
    List<String> differences = new ArrayList<>();
    for (int index = 0;
        index < Math.min(actual.size(), expected.size()) && differences.size() < 12;
        index++) {
      if (!actual.get(index).equals(expected.get(index))) {
        differences.add(
            "%nexpected %s%n     got %s".formatted(expected.get(index), actual.get(index)));
      }
    }
    assertThat(differences).isEmpty();
    assertThat(actual).hasSameSizeAs(expected);
  }

  private static void assertDumpsMatch(String actual, String expected) throws Exception {
    assertThat(dumpPublications(actual))
        .hasSizeGreaterThan(8)
        .isEqualTo(dumpPublications(expected));
  }

  private static List<String> dumpPublications(String connectionString) throws Exception {
    return CommandResult.run(
            new ProcessBuilder(
                PostgresServer.findProgram("pg_dump"),
                "--schema-only",
                "--no-owner",
                connectionString))
        .assertSuccess()
        .lines()
        .filter(line -> line.matches("[A-Z].*(PUBLICATION|REPLICA IDENTITY).*"))
        // The two servers parenthesize and cast a filter differently.
        .map(line -> line.replaceAll("WHERE .*", "WHERE"))
        .toList();
  }

  private static List<String> runStatements(Connection connection, List<String> statements) {
    List<String> results = new ArrayList<>();
    for (String sql : statements) {
      try (Statement statement = connection.createStatement()) {
        results.add(
            sql + (statement.execute(sql) ? AdminCommands.readRows(statement.getResultSet()) : ""));
      } catch (SQLException e) {
        results.add(sql + e.getSQLState());
      }
    }
    return results;
  }

  private static List<String> readChanges(Connection connection, String verb, String arguments)
      throws SQLException {
    PgOutputReader reader = new PgOutputReader();
    List<String> changes = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT data FROM pg_logical_slot_%s_binary_changes('script', NULL, %s)"
                    .formatted(verb, arguments))) {
      while (rows.next()) {
        PgOutputReader.Message message = reader.readMessage(ByteBuffer.wrap(rows.getBytes(1)));
        if (message != null) {
          changes.add(message.toString());
        }
      }
    }
    return changes;
  }
}
