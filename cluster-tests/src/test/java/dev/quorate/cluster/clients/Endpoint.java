package dev.quorate.cluster.clients;

import dev.quorate.cluster.CommandResult;
import dev.quorate.cluster.differential.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.stream.Stream;

/** A server on the loopback interface that has the user and the database {@code quorate}. */
record Endpoint(int port) {
  static final Path HOME = Path.of(System.getProperty("quorate.home")).toAbsolutePath();

  String getJdbcUrl() {
    return "jdbc:postgresql://127.0.0.1:" + port + "/quorate?user=quorate";
  }

  Connection connect() throws SQLException {
    return DriverManager.getConnection(getJdbcUrl());
  }

  void dropAllObjects() throws SQLException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      statement.execute("DROP SCHEMA IF EXISTS public, ledger CASCADE; CREATE SCHEMA public");
    }
  }

  /**
   * Runs a program that reads libpq's environment variables, in the directory of the applications.
   */
  String runProgram(String... command) throws IOException, InterruptedException {
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(HOME.resolve("cluster-tests/src/test/resources/clients").toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "PGHOST",
                "127.0.0.1",
                "PGPORT",
                Integer.toString(port),
                "PGUSER",
                "quorate",
                "PGDATABASE",
                "quorate",
                "PGTZ",
                "UTC",
                "LC_ALL",
                "C.UTF-8"));
    return CommandResult.run(builder).assertSuccess();
  }

  /** Runs psql, which fails at the first error. */
  String runPsql(String... arguments) throws IOException, InterruptedException {
    return runProgram(
        Stream.concat(
                Stream.of(PostgresServer.findProgram("psql"), "-X", "-v", "ON_ERROR_STOP=1"),
                Stream.of(arguments))
            .toArray(String[]::new));
  }

  String queryText(String sql) throws IOException, InterruptedException {
    return runPsql("-Atc", sql).strip();
  }
}
