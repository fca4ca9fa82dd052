package dev.quorate.cluster.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cluster.differential.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every client connects to a follower, so its writes are forwarded to the coordinator. */
class ClientsIT {
  private static final String PYTHON = "/usr/bin/python3";

  private static LocalCluster cluster;
  private static PostgresServer postgresServer;
  private static Endpoint quorate;
  private static Endpoint postgres;

  private interface Application {
    String run(Endpoint endpoint) throws Exception;
  }

  @BeforeAll
  static void startServers(@TempDir Path directory) throws Exception {
    postgresServer = PostgresServer.start();
    try (Connection connection = postgresServer.connect();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE ROLE quorate SUPERUSER LOGIN");
      statement.execute("CREATE DATABASE quorate OWNER quorate");
    }
    postgres = new Endpoint(postgresServer.getPort());
    cluster = LocalCluster.builder(directory).start();
    quorate = new Endpoint(cluster.getSqlPort(cluster.waitForCoordinator() == 1 ? 2 : 1));
    postgres.queryText("CREATE ROLE quorate_reader");
    quorate.queryText("CREATE ROLE quorate_reader");
  }

  @AfterAll
  static void stopServers() throws IOException {
    try (PostgresServer _ = postgresServer;
        LocalCluster running = cluster) {
      running.checkNoNodeExited();
    }
  }

  @BeforeEach
  void dropAllObjects() throws Exception {
    postgres.dropAllObjects();
    quorate.dropAllObjects();
  }

  @Test
  void psqlDescribesAndCopies() throws Exception {
    assertSameOutput(endpoint -> endpoint.runPsql("-f", "psql_application.sql"));
    assertThat(quorate.queryText("\\l")).contains("\nquorate|quorate|UTF8|");
  }

  @Test
  void informationSchemaDescribesObjects() throws Exception {
    assertSameOutput(endpoint -> endpoint.runPsql("-Ax", "-f", "information_schema.sql"));
  }

  @Test
  void pgjdbcCallsRoutines() throws Exception {
    assertSameOutput(JdbcRoutineCalls::callRoutines);
  }

  @Test
  void pgjdbcAccessesData() throws Exception {
    assertSameOutput(JdbcApplications::accessData);
  }

  @Test
  void pgjdbcReadsMetadata() throws Exception {
    assertSameOutput(JdbcApplications::readMetadata);
  }

  @Test
  void hikariResetsConnections() throws Exception {
    assertSameOutput(JdbcApplications::usePool);
  }

  @Test
  void flywayMigratesAndCleans() throws Exception {
    assertSameOutput(JdbcApplications::migrateSchema);
  }

  @Test
  void liquibaseUpdatesRollsBackAndDropsAll() throws Exception {
    assertSameOutput(LiquibaseApplication::runApplication);
  }

  @Test
  void activeRecordMigratesAndQueries() throws Exception {
    assertSameOutput(endpoint -> endpoint.runProgram("ruby", "active_record_application.rb"));
  }

  @Test
  void hibernateManagesSchemaAndEntities() throws Exception {
    assertSameOutput(HibernateApplication::runApplication);
  }

  @ParameterizedTest
  @ValueSource(strings = {"psycopg", "asyncpg", "sqlalchemy", "django"})
  void pythonDriverRunsApplication(String driver) throws Exception {
    assertSameOutput(endpoint -> endpoint.runProgram(PYTHON, driver + "_application.py"));
  }

  @Test
  void nodePostgresRunsApplication() throws Exception {
    assertSameOutput(endpoint -> endpoint.runProgram("node", "node_postgres_application.js"));
  }

  @Test
  void pgbenchInitializesAndRunsBuiltinScripts() throws Exception {
    String pgbench = PostgresServer.findProgram("pgbench");
    quorate.runProgram(pgbench, "-i", "--foreign-keys");
    for (String mode : List.of("simple", "extended", "prepared")) {
      assertThat(
              quorate.runProgram(
                  pgbench,
                  "-n",
                  "-M",
                  mode,
                  "-c",
                  "4",
                  "-t",
                  "50",
                  "-b",
                  "tpcb-like",
                  "-b",
                  "simple-update",
                  "-b",
                  "select-only"))
          .contains("actually processed: 200/200");
    }
    assertThat(
            quorate.queryText(
                "SELECT count(*), sum(abalance) = (SELECT sum(delta) FROM pgbench_history) FROM pgbench_accounts"))
        .isEqualTo("100000|t");
    assertThat(quorate.runProgram(pgbench, "-t", "5"))
        .contains("actually processed: 5/5")
        .doesNotContain("error");
  }

  @Test
  void sysbenchRunsReadWriteWorkload() throws Exception {
    runSysbench("prepare");
    assertThat(runSysbench("run")).containsPattern("transactions: +200 ");
    assertThat(quorate.queryText("SELECT count(*) FROM sbtest1")).isEqualTo("2000");
    runSysbench("cleanup");
  }

  @Test
  void dumpOfLedgerRestoresThroughPsql(@TempDir Path directory) throws Exception {
    postgres.runPsql(
        "-f",
        Endpoint.HOME.resolve("benchmarks/ledger/schema.sql").toString(),
        "-f",
        "ledger_rows.sql");
    String dump = directory.resolve("ledger.sql").toString();
    postgres.runProgram(PostgresServer.findProgram("pg_dump"), "-f", dump);
    quorate.runPsql("-f", dump);
    assertSameOutput(endpoint -> endpoint.runPsql("-f", "ledger_report.sql"));
  }

  @Test
  void dumpRestoresInPostgres(@TempDir Path directory) throws Exception {
    quorate.runPsql("-f", "psql_application.sql");
    String dump = directory.resolve("dump.sql").toString();
    quorate.runProgram(PostgresServer.findProgram("pg_dump"), "-f", dump);
    postgres.runPsql("-f", dump);
    assertSameOutput(endpoint ->
        endpoint.runPsql(
            "-c",
            "\\d public.*",
            "-c",
            "INSERT INTO customer (name) VALUES ('next')",
            "-c",
            "SELECT name, country, credit FROM customer ORDER BY id"));
  }

  @Test
  void dumpOfAlteredViewsRestoresInBothDatabases(@TempDir Path directory) throws Exception {
    String query = "SELECT * FROM revenue, settlement, balance, counter";
    postgres.runPsql("-f", "altered_views.sql");
    String expected = postgres.runPsql("-c", query);
    quorate.runPsql("-f", "altered_views.sql");
    assertThat(quorate.runPsql("-c", query)).isEqualTo(expected);
    String dump = directory.resolve("dump.sql").toString();
    quorate.runProgram(PostgresServer.findProgram("pg_dump"), "-f", dump);

    for (Endpoint endpoint : List.of(postgres, quorate)) {
      endpoint.dropAllObjects();
      endpoint.runPsql("-f", dump);
      assertThat(endpoint.runPsql("-c", query)).isEqualTo(expected);
    }
  }

  @Test
  void dumpOfPartitionedTablesRestoresInBothDirections(@TempDir Path directory) throws Exception {
    Application report =
        endpoint ->
            endpoint.runPsql(
                "-c",
                "\\d scan_old",
                "-c",
                "\\d depot_0",
                "-c",
                "SELECT inhparent::regclass::text, inhrelid::regclass::text FROM pg_inherits ORDER BY 1, 2",
                "-c",
                "SELECT count(*) FROM pg_index WHERE NOT indisvalid",
                "-c",
                "INSERT INTO scan (depot_id) VALUES (1)",
                "-c",
                "DELETE FROM depot WHERE id = 2",
                "-c",
                "SELECT tableoid::regclass, id, depot_id, kind FROM scan ORDER BY id",
                "-c",
                "SELECT tableoid::regclass, id FROM depot ORDER BY id");
    String dump = directory.resolve("dump.sql").toString();
    for (Endpoint source : List.of(postgres, quorate)) {
      source.dropAllObjects();
      source.runPsql("-f", "partitions.sql");
      source.runProgram(PostgresServer.findProgram("pg_dump"), "-f", dump);
      for (Endpoint endpoint : List.of(postgres, quorate)) {
        endpoint.dropAllObjects();
        endpoint.runPsql("-f", dump);
      }
      assertSameOutput(report);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"user_types", "routines", "tenants"})
  void dumpRestoresInBothDirectionsWithItsBehavior(String script, @TempDir Path directory)
      throws Exception {
    String dump = directory.resolve("dump.sql").toString();
    for (Endpoint source : List.of(postgres, quorate)) {
      source.dropAllObjects();
      source.runPsql("-f", script + ".sql");
      source.runProgram(PostgresServer.findProgram("pg_dump"), "-f", dump);
      for (Endpoint endpoint : List.of(postgres, quorate)) {
        endpoint.dropAllObjects();
        endpoint.runPsql("-f", dump);
      }
      assertSameOutput(endpoint -> endpoint.runPsql("-f", script + "_report.sql"));
    }
  }

  private static String runSysbench(String command) throws IOException, InterruptedException {
    return quorate.runProgram(
        "sysbench",
        "oltp_read_write",
        "--db-driver=pgsql",
        "--pgsql-host=127.0.0.1",
        "--pgsql-port=" + quorate.port(),
        "--pgsql-user=quorate",
        "--pgsql-db=quorate",
        "--table-size=2000",
        "--threads=2",
        "--events=200",
        "--time=0",
        command);
  }

  private static void assertSameOutput(Application application) throws Exception {
    String expected = application.run(postgres);
    assertThat(application.run(quorate).lines())
        .isNotEmpty()
        .containsExactlyElementsOf(expected.lines().toList());
  }
}
