package dev.quorate.cluster.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cluster.differential.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.PGNotification;

/** Several databases, as clients on followers see them. */
class DatabasesIT {
  private static LocalCluster cluster;
  private static Endpoint first;
  private static Endpoint second;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = LocalCluster.builder(directory).nodeCount(3).start();
    int coordinatorId = cluster.waitForCoordinator();
    first = new Endpoint(cluster.getSqlPort(coordinatorId % 3 + 1));
    second = new Endpoint(cluster.getSqlPort((coordinatorId + 1) % 3 + 1));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    try (LocalCluster running = cluster) {
      running.checkNoNodeExited();
    }
  }

  @Test
  void testRunnersCreateAndDropTheirDatabases() throws Exception {
    assertThat(first.runProgram("/usr/bin/python3", "django_test_runner.py"))
        .contains("failures: 0");
    assertThat(first.runProgram("ruby", "rails_database_tasks.rb"))
        .containsSubsequence("Created database", "[\"orders\"]", "[]", "Dropped database");
    assertThat(first.queryText("SELECT count(*) FROM pg_database WHERE datname ~ 'shop'"))
        .isEqualTo("0");
  }

  @Test
  void loginObeysPrivilegeLimitAndSettings() throws Exception {
    first.runPsql(
        "-c",
        "CREATE ROLE clerk LOGIN",
        "-c",
        "CREATE DATABASE office CONNECTION LIMIT 1",
        "-c",
        "ALTER DATABASE office SET work_mem = '7MB'",
        "-c",
        "REVOKE CONNECT ON DATABASE office FROM PUBLIC");
    assertState("42501", () -> connect(second, "office", "clerk"));
    assertState("3D000", () -> connect(second, "missing", "clerk"));
    assertState("55000", () -> connect(second, "template0", "quorate"));
    first.queryText("GRANT CONNECT ON DATABASE office TO clerk");
    try (Connection clerk = connect(second, "office", "clerk");
        Connection _ = connect(second, "office", "quorate")) {
      assertThat(queryText(clerk, "SHOW work_mem")).isEqualTo("7MB");
      assertState("53300", () -> connect(second, "office", "clerk"));
      assertThat(first.queryText("SELECT count(*) FROM quorate_activity WHERE datname = 'office'"))
          .isEqualTo("2");
    }
  }

  @Test
  void dropIsRefusedForASessionOfAnotherNodeUnlessForced() throws Exception {
    first.queryText("CREATE DATABASE doomed");
    try (Connection admin = first.connect();
        Connection user = connect(second, "doomed", "quorate")) {
      user.createStatement().execute("BEGIN; CREATE TABLE item (id int)");
      assertState("55006", () -> admin.createStatement().execute("DROP DATABASE doomed"));
      admin.createStatement().execute("DROP DATABASE doomed WITH (FORCE)");
      assertThat(user.isValid(5)).isFalse();
      assertState("3D000", () -> connect(second, "doomed", "quorate"));
    }
  }

  @Test
  void notificationsAndSlotsBelongToOneDatabase() throws Exception {
    String changes =
        "SELECT string_agg(chr(get_byte(data, 0)), '') FROM pg_logical_slot_peek_binary_changes('mail', NULL, NULL, 'proto_version', '1', 'publication_names', 'everything', 'messages', 'true')";
    first.queryText("CREATE DATABASE mail");
    try (Connection listener = connect(second, "mail", "quorate");
        Connection local = connect(first, "mail", "quorate");
        Connection foreign = connect(first, "postgres", "quorate")) {
      for (Connection connection : List.of(foreign, local)) {
        connection
            .createStatement()
            .execute(
                "CREATE TABLE letter (id int PRIMARY KEY); CREATE PUBLICATION everything FOR ALL TABLES");
      }
      listener.createStatement().execute("LISTEN post");
      queryText(local, "SELECT pg_create_logical_replication_slot('mail', 'pgoutput')");
      for (Connection connection : List.of(foreign, local)) {
        connection
            .createStatement()
            .execute(
                "CREATE TABLE later (id int); INSERT INTO later VALUES (1); SELECT pg_logical_emit_message(true, 'p', 'm'), pg_notify('post', current_database())");
      }

      assertThat(listener.unwrap(PGConnection.class).getNotifications(30_000))
          .extracting(PGNotification::getParameter)
          .containsExactly("mail");
      assertThat(queryText(listener, changes)).isEqualTo("BRIMC");
      assertState("55000", () -> queryText(foreign, changes));
      assertState(
          "55006", () -> foreign.createStatement().execute("DROP DATABASE mail WITH (FORCE)"));
      foreign
          .createStatement()
          .execute(
              "SELECT pg_drop_replication_slot('mail'); DROP PUBLICATION everything; DROP TABLE letter, later");
      local.createStatement().execute("DROP PUBLICATION everything");
    }
  }

  @Test
  void verificationRunsRoutinesInTheDatabaseOfTheirTable() throws Exception {
    first.queryText("CREATE DATABASE tariffs");
    try (Connection owner = connect(second, "tariffs", "quorate")) {
      owner
          .createStatement()
          .execute(
              """
              CREATE FUNCTION get_rate() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2';
              CREATE FUNCTION get_price(int) RETURNS text IMMUTABLE LANGUAGE plpgsql
                AS 'BEGIN RETURN current_database() || (SELECT $1 * get_rate()); END';
              CREATE TABLE parcel AS SELECT 1 AS weight;
              CREATE INDEX ON parcel (get_price(weight))
              """);
      String tableOid = queryText(owner, "SELECT 'parcel'::regclass::oid");
      try (Connection operator = second.connect()) {
        assertThat(queryText(operator, "SELECT quorate_verify_table(" + tableOid + ")")).isEmpty();
      }
    }
    first.queryText("DROP DATABASE tariffs");
  }

  @Test
  void pgDumpallRestoresInBothDirections(@TempDir Path directory) throws Exception {
    String report =
        "SELECT datdba::regrole, datconnlimit, ARRAY(SELECT unnest(datacl)::text ORDER BY 1), shobj_description(oid, 'pg_database'), current_setting('work_mem'), (SELECT string_agg(name, ',') FROM depot) FROM pg_database WHERE datname = current_database()";
    try (PostgresServer server = PostgresServer.start()) {
      try (Connection connection = server.connect()) {
        connection.createStatement().execute("CREATE ROLE quorate SUPERUSER LOGIN");
        connection.createStatement().execute("CREATE DATABASE quorate OWNER quorate");
      }
      Endpoint postgres = new Endpoint(server.getPort());
      for (Endpoint source : List.of(postgres, first)) {
        Endpoint target = source.equals(postgres) ? first : postgres;
        String name = source.equals(postgres) ? "inbound" : "outbound";
        Path script = directory.resolve("script.sql");
        Files.writeString(
            script,
            """
            CREATE ROLE NAME_owner LOGIN CREATEDB;
            CREATE DATABASE NAME OWNER NAME_owner TEMPLATE template0 LOCALE 'C.UTF-8' CONNECTION LIMIT 9;
            COMMENT ON DATABASE NAME IS 'a service';
            ALTER DATABASE NAME SET work_mem = '7MB';
            REVOKE CONNECT ON DATABASE NAME FROM PUBLIC;
            \\connect NAME NAME_owner
            CREATE TABLE depot (id serial PRIMARY KEY, name text);
            INSERT INTO depot (name) VALUES ('Lyon'), ('Graz');
            """
                .replace("NAME", name));
        source.runPsql("-f", script.toString());
        source.runProgram(
            PostgresServer.findProgram("pg_dumpall"),
            "--exclude-database=" + (source.equals(postgres) ? "quorate" : "inbound"),
            "-f",
            script.toString());

        // As between two PostgreSQL servers, what both have already exists.
        assertThat(
                target
                    .runProgram(
                        "sh",
                        "-c",
                        "\"$0\" -Xq -f \"$1\" 2>&1",
                        PostgresServer.findProgram("psql"),
                        script.toString())
                    .lines())
            .filteredOn(line -> line.contains("ERROR"))
            .allMatch(line -> line.endsWith("already exists"));
        assertThat(target.runPsql("-d", name, "-Atc", report))
            .isEqualTo(source.runPsql("-d", name, "-Atc", report))
            .contains("7MB|Lyon,Graz");
      }
    }
  }

  private static Connection connect(Endpoint endpoint, String database, String user)
      throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/%s?user=%s".formatted(endpoint.port(), database, user));
  }

  private static String queryText(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      rows.next();
      return rows.getString(1);
    }
  }

  private static void assertState(String expectedState, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo(expectedState));
  }
}
