package dev.quorate.cluster.subscription;

import static dev.quorate.cluster.Queries.execute;
import static dev.quorate.cluster.Queries.queryRows;
import static dev.quorate.cluster.Queries.queryValue;
import static dev.quorate.cluster.Queries.waitForRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.Launcher;
import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cluster.CommandResult;
import dev.quorate.cluster.differential.PostgresServer;
import java.io.BufferedReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Moves a ledger under load from PostgreSQL with {@code quorate migrate}, which then follows it.
 */
final class MigrationIT {
  private static final String OTHER_OBJECTS =
      """
      CREATE ROLE "Clerk ""1"" x" LOGIN PASSWORD 'secret'; CREATE ROLE clerks;
      GRANT clerks TO "Clerk ""1"" x"; GRANT SELECT ON account TO clerks;
      ALTER DATABASE postgres SET work_mem = '5MB';
      CREATE TABLE "Note's ?" (id serial, body text);
      INSERT INTO "Note's ?" (body) VALUES ('a');
      CREATE FUNCTION add_note(value text) RETURNS int BEGIN ATOMIC
        SELECT CASE WHEN value = ';' THEN 1 END; SELECT 2; END;
      CREATE MATERIALIZED VIEW note_count AS SELECT count(*) FROM "Note's ?";
      CREATE RULE quiet AS ON DELETE TO warehouse DO INSTEAD NOTHING\
      """;

  private PostgresServer postgres;
  private LocalCluster cluster;

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void ledgerMovesThroughAFailoverWithAShortPause(@TempDir Path directory) throws Exception {
    try (PostgresServer startedPostgres = PostgresServer.start("wal_level=logical");
        LocalCluster startedCluster = LocalCluster.builder(directory).nodeCount(3).start();
        Connection source = startedPostgres.connect()) {
      postgres = startedPostgres;
      cluster = startedCluster;
      CommandResult.run(createBenchCommand("load", "--shipments=20000")).assertSuccess();
      execute(source, OTHER_OBJECTS.split(";\n(?! )"));
      CommandResult check = CommandResult.run(createMigrateCommand("--check"));
      assertThat(check.exitCode()).isOne();
      assertThat(check.output()).contains("CREATE RULE is not supported", "REPLICA IDENTITY FULL");
      execute(
          source, "DROP RULE quiet ON warehouse", "ALTER TABLE \"Note's ?\" REPLICA IDENTITY FULL");

      int coordinatorId = cluster.waitForCoordinator();
      try (Connection target = cluster.connect(coordinatorId % 3 + 1)) {
        assertThat(queryRows(target, "SELECT rolname FROM pg_roles WHERE rolname = 'clerks'"))
            .isEmpty();
        Process load =
            createBenchCommand("run", "--clients=8", "--rate=300", "--warmup=0", "--seconds=300")
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("load.log").toFile())
                .start();
        try {
          waitForRows(source, "SELECT count(*) > 20000 FROM shipment", "t");
          migrateThroughFaults(target, coordinatorId);
          assertThat(CommandResult.run(createMigrateCommand("--cutover")).output())
              .contains("the source is still being written");
          assertThat(load.isAlive()).isTrue();
        } finally {
          load.destroyForcibly().waitFor();
        }
        assertLateObjectsStopTheCutover(source);
        cutOver(target, cluster.getConnectionString(coordinatorId % 3 + 1));
        checkTarget(source, target);
        goBack(source, target, cluster.getSqlPort(coordinatorId % 3 + 1));
      }
    }
  }

  /** Kills the command, and then the coordinator, during the copy. */
  private void migrateThroughFaults(Connection target, int coordinatorId) throws Exception {
    Process interrupted =
        createMigrateCommand().redirectError(ProcessBuilder.Redirect.INHERIT).start();
    try {
      waitForRows(
          target, "SELECT count(*) > 0 FROM pg_subscription_rel WHERE srsubstate <> 'i'", "t");
    } finally {
      interrupted.destroyForcibly().waitFor();
    }
    cluster.kill(coordinatorId);
    assertThat(CommandResult.run(createMigrateCommand()).assertSuccess())
        .contains("The cluster follows 9 tables");
  }

  private void assertLateObjectsStopTheCutover(Connection source) throws Exception {
    execute(
        source,
        "CREATE UNLOGGED TABLE draft AS SELECT 1 AS id; CREATE SEQUENCE ticket",
        "SELECT lo_from_bytea(70000, 'scan')");
    CommandResult result = CommandResult.run(createMigrateCommand("--cutover"));
    assertThat(result.output())
        .contains("unlogged table public.draft", "large objects", "sequence public.ticket")
        .doesNotContain("Writers can start");
    assertThat(result.exitCode()).isOne();
    execute(source, "DROP TABLE draft; DROP SEQUENCE ticket", "SELECT lo_unlink(70000)");
  }

  private void cutOver(Connection target, String targetConnection) throws Exception {
    long stopNanos = System.nanoTime();
    Process command =
        createMigrateCommand("--cutover", "--reverse=" + targetConnection)
            .redirectErrorStream(true)
            .start();
    Duration pause = null;
    List<String> lines = new ArrayList<>();
    try (BufferedReader output = command.inputReader()) {
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        lines.add(line);
        if (line.startsWith("Writers can start")) {
          execute(target, "INSERT INTO \"Note's ?\" (body) VALUES ('b')");
          pause = Duration.ofNanos(System.nanoTime() - stopNanos);
        }
      }
    }
    System.out.println("Writes stopped for " + pause);
    assertThat(command.waitFor()).as("%s", lines).isZero();
    assertThat(lines).anyMatch(line -> line.startsWith("All 9 tables are equal"));
    assertThat(pause).isLessThan(Duration.ofSeconds(10));
  }

  /** Runs the ledger on the cluster, and follows the manual's steps back to PostgreSQL. */
  private void goBack(Connection source, Connection target, int port) throws Exception {
    CommandResult.runQuorate(
            "bench",
            "run",
            "--hosts=127.0.0.1:" + port,
            "--clients=4",
            "--rate=200",
            "--warmup=0",
            "--seconds=2")
        .assertSuccess();
    execute(target, "INSERT INTO \"Note's ?\" (body) VALUES ('c')");
    waitForRows(source, "TABLE \"Note's ?\"", "1|a", "2|b", "3|c");
    assertEqualLedgers(source, target);
    String sequenceStatements =
        """
        SELECT format('SELECT setval(%L, %s);', format('%I.%I', schemaname, sequencename), last_value)
        FROM pg_sequences WHERE last_value IS NOT NULL\
        """;
    execute(source, queryRows(target, sequenceStatements).toArray(String[]::new));
    execute(source, "DROP SUBSCRIPTION quorate_migration_reverse");
    execute(target, "DROP PUBLICATION quorate_migration_reverse");
    assertThat(queryRows(target, "SELECT slot_name FROM pg_replication_slots")).isEmpty();
    assertThat(queryValue(source, "SELECT nextval('shipment_id_seq') > max(id) FROM shipment"))
        .isEqualTo("t");
  }

  private static void assertEqualLedgers(Connection source, Connection target) throws Exception {
    for (String table : List.of("account", "shipment", "shipment_event", "ledger_entry")) {
      String sql =
          "SELECT count(*), sum(('x' || left(md5(t::text), 8))::bit(32)::int) FROM " + table + " t";
      assertThat(queryValue(target, sql)).as(table).isEqualTo(queryValue(source, sql));
    }
  }

  private void checkTarget(Connection source, Connection target) throws Exception {
    assertEqualLedgers(source, target);
    for (String sql :
        List.of(
            "SELECT nextval('shipment_id_seq')",
            "SELECT add_note('x'), count FROM note_count",
            "SELECT rolpassword, has_table_privilege(oid, 'account', 'SELECT') FROM pg_authid WHERE rolname ~ 'Clerk'",
            "SELECT setconfig FROM pg_db_role_setting")) {
      assertThat(queryValue(target, sql)).as(sql).isEqualTo(queryValue(source, sql));
    }
    assertThat(queryRows(target, "TABLE \"Note's ?\"")).containsExactly("1|a", "2|b");
    assertThat(queryRows(target, "SELECT subname FROM pg_subscription")).isEmpty();
    assertThat(queryRows(source, "SELECT slot_name FROM pg_replication_slots")).isEmpty();
  }

  private ProcessBuilder createBenchCommand(String... arguments) {
    List<String> command = new ArrayList<>(List.of("bench"));
    command.addAll(List.of(arguments));
    command.addAll(
        List.of(
            "--hosts=127.0.0.1:" + postgres.getPort(), "--user=postgres", "--database=postgres"));
    return Launcher.createProcessBuilder(command);
  }

  private ProcessBuilder createMigrateCommand(String... arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                "migrate",
                "--source=" + postgres.getConnectionString(),
                "--pg-bin=" + PostgresServer.findProgram(""),
                "--hosts=" + String.join(",", cluster.getSqlAddresses())));
    command.addAll(List.of(arguments));
    return Launcher.createProcessBuilder(command);
  }
}
