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
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Repeats and disturbs {@code quorate migrate}. Each test has a new database on both sides. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class MigrateCommandIT {
  private static final String PASSWORD = "hunter2secret";
  private static final String KEYLESS_TABLE =
      """
      CREATE TABLE receipt (number serial, payer text); ALTER TABLE receipt REPLICA IDENTITY FULL;
      INSERT INTO receipt (payer) VALUES ('first')\
      """;

  private static PostgresServer postgres;
  private static LocalCluster cluster;
  private static int databaseCount;

  /** Also the name of the migration. */
  private String database;

  private Connection source;
  private Connection target;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws Exception {
    postgres =
        PostgresServer.start(
            "wal_level=logical",
            "max_prepared_transactions=1",
            "log_statement=ddl",
            "wal_retrieve_retry_interval=100ms");
    cluster = LocalCluster.builder(directory).nodeCount(1).start();
  }

  @AfterAll
  static void stopServers() throws Exception {
    cluster.close();
    postgres.close();
  }

  @BeforeEach
  void createDatabases() throws Exception {
    database = "shop_" + ++databaseCount;
    try (Connection first = postgres.connect();
        Connection second = cluster.connect(1)) {
      execute(first, "CREATE DATABASE " + database);
      execute(second, "CREATE DATABASE " + database);
    }
    source = connect(postgres.getPort(), "postgres");
    target = connect(cluster.getSqlPort(1), "quorate");
  }

  @AfterEach
  void dropSubscriptions() throws Exception {
    execute(source, "DROP SUBSCRIPTION IF EXISTS " + database + "_reverse");
    execute(target, "DROP SUBSCRIPTION IF EXISTS " + database);
    source.close();
    target.close();
  }

  @Test
  void skipsOnlyWhatWasRefusedAndNeverCopiesTwice() throws Exception {
    execute(
        source,
        KEYLESS_TABLE,
        "CREATE UNLOGGED TABLE draft (id int)",
        "CREATE TABLE location (position pg_ndistinct); ALTER TABLE location REPLICA IDENTITY FULL");
    assertThat(migrate("--skip-refused").assertSuccess()).contains("table public.location is not");

    execute(source, "CREATE TABLE late (id int PRIMARY KEY); INSERT INTO late VALUES (1)");
    assertRefused(migrate("--skip-refused", "--cutover"), "table public.late is not");
    execute(target, "CREATE TABLE late (id int PRIMARY KEY); INSERT INTO late VALUES (2)");
    assertRefused(migrate("--skip-refused", "--cutover"), "public.late has rows");
    execute(target, "DELETE FROM late");
    migrate("--skip-refused", "--cutover").assertSuccess();

    assertRefused(migrate("--skip-refused", "--cutover"), "public.receipt is already");
    assertThat(queryRows(target, "TABLE receipt")).containsExactly("1|first");
    assertThat(queryRows(target, "TABLE late")).containsExactly("1");
  }

  @Test
  void finishesAMigrationThatStoredNoOmissions() throws Exception {
    execute(
        source,
        KEYLESS_TABLE,
        "CREATE UNLOGGED TABLE draft (id int)",
        "CREATE TABLE location (position pg_ndistinct); ALTER TABLE location REPLICA IDENTITY FULL");
    migrate("--skip-refused").assertSuccess();
    // This is the state that an earlier release leaves.
    execute(target, "COMMENT ON SUBSCRIPTION " + database + " IS NULL");
    assertRefused(migrate("--cutover"), "table public.location is not");

    execute(source, "CREATE TABLE late (id int PRIMARY KEY)");
    assertRefused(migrate("--skip-refused", "--cutover"), "table public.late is not");
    execute(source, "DROP TABLE late");
    assertThat(migrate("--skip-refused", "--cutover").assertSuccess())
        .contains("unlogged table public.draft", "The migration is complete");
  }

  @Test
  void refusesAnotherSourceAndOpenWriters() throws Exception {
    execute(source, KEYLESS_TABLE);
    migrate().assertSuccess();
    assertRefused(
        CommandResult.run(createCommand(postgres.getConnectionString())), "has another source");

    try (Connection writer = connect(postgres.getPort(), "postgres")) {
      execute(writer, "BEGIN", "INSERT INTO receipt (payer) VALUES ('prepared')");
      assertRefused(migrate("--cutover"), "has uncommitted writes");
      execute(writer, "PREPARE TRANSACTION 'payment'");
    }
    assertRefused(migrate("--cutover"), "prepared transaction 'payment'");
    execute(source, "COMMIT PREPARED 'payment'");
    waitForRows(target, "SELECT payer FROM receipt", "first", "prepared");
  }

  @Test
  void cutoverStartsAgainAfterALateWrite() throws Exception {
    execute(source, KEYLESS_TABLE);
    migrate().assertSuccess();
    failComparison();
    execute(source, "INSERT INTO receipt (payer) VALUES ('late')");
    assertThat(migrate("--cutover", getReverseOption()).output())
        .contains("was written after the cutover");

    execute(target, "ALTER SUBSCRIPTION " + database + " ENABLE");
    migrate("--cutover", getReverseOption()).assertSuccess();
    execute(target, "INSERT INTO receipt (payer) VALUES ('new')");
    waitForRows(source, "TABLE receipt", "1|first", "2|late", "3|new");
  }

  @Test
  void wayBackHasItsOwnSlotAndLaterTablesAndLogsNoPassword() throws Exception {
    execute(source, KEYLESS_TABLE);
    try (Connection other = cluster.connect(1)) {
      execute(
          other,
          "SELECT pg_create_logical_replication_slot('" + database + "_reverse', 'pgoutput')");
    }
    assertRefused(
        migrate("--cutover", getReverseOption() + " dbname=quorate"), "--reverse leads to");
    assertThat(queryValue(target, "SELECT subenabled FROM pg_subscription")).isEqualTo("t");
    migrate("--cutover", getReverseOption()).assertSuccess();
    assertThat(queryRows(target, "SELECT database FROM pg_replication_slots"))
        .containsExactly("quorate", database);
    assertThat(queryValue(source, "SELECT pg_read_file('../server.log')"))
        .contains("CREATE TABLE receipt")
        .doesNotContain(PASSWORD);

    execute(source, "CREATE TABLE later (id int PRIMARY KEY)");
    execute(target, "CREATE TABLE later (id int PRIMARY KEY)", "INSERT INTO later VALUES (1)");
    execute(source, "ALTER SUBSCRIPTION " + database + "_reverse REFRESH PUBLICATION");
    waitForRows(source, "TABLE later", "1");
    execute(target, "SELECT pg_drop_replication_slot('" + database + "_reverse')");
  }

  @Test
  void namesWhatPostgresCannotPublishOrApply() throws Exception {
    execute(
        source,
        "CREATE TABLE total (net int, gross int GENERATED ALWAYS AS (net + 1) STORED PRIMARY KEY)");
    assertRefused(migrate("--check"), "public.total has a generated column");
    execute(
        source,
        "DROP TABLE total",
        "CREATE TABLE event (payloads json[]); ALTER TABLE event REPLICA IDENTITY FULL",
        """
        CREATE TRIGGER quiet BEFORE UPDATE ON event FOR EACH ROW
          EXECUTE FUNCTION suppress_redundant_updates_trigger();
        ALTER TABLE event ENABLE ALWAYS TRIGGER quiet\
        """);
    assertRefused(
        migrate("--cutover", getReverseOption()), "has no equality", "ALWAYS or REPLICA trigger");
  }

  @Test
  void copiesRowsThatDefinitionsWouldRefuseOrRepeat() throws Exception {
    execute(
        source,
        "ALTER DATABASE " + database + " SET TimeZone = 'America/New_York'",
        """
        CREATE DOMAIN quantity AS int;
        CREATE TABLE "An entry" (id int PRIMARY KEY, amount quantity, booked timestamptz);
        CREATE TABLE audit (id int); ALTER TABLE audit REPLICA IDENTITY FULL;
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN INSERT INTO public.audit VALUES (NEW.id); RETURN NEW; END';
        CREATE TRIGGER note AFTER INSERT ON "An entry" FOR EACH ROW EXECUTE FUNCTION note();
        ALTER TABLE "An entry" ENABLE ALWAYS TRIGGER note;
        INSERT INTO "An entry" VALUES (1, 0, '2026-12-31 21:00-05');
        ALTER TABLE "An entry" ADD CONSTRAINT positive CHECK (amount > 0) NOT VALID;
        COMMENT ON CONSTRAINT positive ON "An entry" IS 'since 2027';
        ALTER DOMAIN quantity ADD CONSTRAINT nonzero CHECK (VALUE <> 0) NOT VALID;
        CREATE FUNCTION count_notes() RETURNS int8 LANGUAGE sql AS 'SELECT count(*) FROM audit';
        CREATE MATERIALIZED VIEW daily AS SELECT booked::date, count_notes() FROM "An entry"\
        """);
    migrate("--cutover").assertSuccess();
    assertThat(queryRows(target, "TABLE daily")).containsExactly("2026-12-31|1");
    for (String sql :
        List.of(
            "TABLE audit",
            "SELECT tgenabled FROM pg_trigger WHERE tgname = 'note'",
            "SELECT conname, convalidated, obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conname IN ('positive', 'nonzero')")) {
      assertThat(queryRows(target, sql)).as(sql).isEqualTo(queryRows(source, sql));
    }
  }

  @Test
  void exitsAtAnErrorThatNoRetryOvercomes() throws Exception {
    execute(source, KEYLESS_TABLE);
    migrate().assertSuccess();
    execute(target, "ALTER TABLE receipt ADD CHECK (payer <> 'bad')");
    execute(source, "INSERT INTO receipt (payer) VALUES ('bad')");
    assertRefused(migrate(), "has stopped", "23514");
  }

  @Test
  void givesTheSourceNoPrivilegeOfTheClustersRolesAndPrintsNoPassword() throws Exception {
    execute(target, "CREATE ROLE billing; CREATE ROLE reporter");
    execute(
        source,
        "CREATE ROLE billing; CREATE ROLE reporter; CREATE ROLE intern IN ROLE billing ROLE reporter",
        "CREATE FOREIGN DATA WRAPPER remote; CREATE SERVER bank FOREIGN DATA WRAPPER remote",
        "CREATE USER MAPPING FOR PUBLIC SERVER bank OPTIONS (password 'mapped-secret')",
        "BEGIN",
        "SELECT set_config('search_path', 'x;ALTER/**/ROLE/**/intern/**/SUPERUSER, \"$user\"', true)",
        "ALTER DATABASE " + database + " SET search_path FROM CURRENT",
        "COMMIT");
    try {
      assertThat(migrate("--skip-refused").assertSuccess())
          .contains("GRANT billing TO intern", "GRANT intern TO reporter", "CREATE USER MAPPING")
          .doesNotContain("mapped-secret");
      assertThat(
              queryValue(
                  target,
                  "SELECT rolsuper, pg_has_role(oid, 'billing', 'MEMBER'), pg_has_role('reporter', oid, 'MEMBER') FROM pg_roles WHERE rolname = 'intern'"))
          .isEqualTo("f|f|f");
    } finally {
      execute(source, "DROP ROLE billing, reporter, intern");
    }
  }

  @Test
  void leavesASilentNode() throws Exception {
    execute(source, KEYLESS_TABLE);
    migrate().assertSuccess();
    execute(target, "BEGIN", "LOCK TABLE receipt IN SHARE MODE");
    execute(source, "INSERT INTO receipt (payer) VALUES ('second')");
    Process command = createCommand(getSourceConnection()).redirectErrorStream(true).start();
    try (BufferedReader output = command.inputReader()) {
      assertThat(output.readLine()).contains("lag");
      cluster.pause(1);
      try {
        assertThat(output.lines().filter(line -> line.startsWith("Continuing after")).findFirst())
            .isPresent();
      } finally {
        cluster.resume(1);
      }
      target.close();
      target = connect(cluster.getSqlPort(1), "quorate");
      assertThat(output.lines().toList()).anyMatch(line -> line.startsWith("The cluster follows"));
      assertThat(command.waitFor()).isZero();
    } finally {
      command.destroyForcibly();
    }
  }

  /** Leaves a cutover unfinished after it has let writers start, by a row that differs. */
  private void failComparison() throws Exception {
    execute(target, "INSERT INTO receipt VALUES (0, 'stray')");
    CommandResult result = migrate("--cutover", getReverseOption());
    assertThat(result.output())
        .contains("Writers can start", "DIFFERS", database + "_reverse ENABLE");
    assertThat(result.exitCode()).isOne();
    execute(target, "DELETE FROM receipt WHERE number = 0");
  }

  private static void assertRefused(CommandResult result, String... expectedTexts) {
    assertThat(result.output()).contains(expectedTexts).doesNotContain("Writers can start");
    assertThat(result.exitCode()).isOne();
  }

  private String getReverseOption() {
    return "--reverse=%s dbname=%s password=%s"
        .formatted(cluster.getConnectionString(1), database, PASSWORD);
  }

  private CommandResult migrate(String... arguments) throws Exception {
    return CommandResult.run(createCommand(getSourceConnection(), arguments));
  }

  private String getSourceConnection() {
    return postgres.getConnectionString() + " dbname=" + database;
  }

  private ProcessBuilder createCommand(String sourceConnection, String... arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                "migrate",
                "--source=" + sourceConnection,
                "--database=" + database,
                "--name=" + database,
                "--jobs=1",
                "--pg-bin=" + PostgresServer.findProgram(""),
                "--hosts=" + String.join(",", cluster.getSqlAddresses())));
    command.addAll(List.of(arguments));
    return Launcher.createProcessBuilder(command);
  }

  private Connection connect(int port, String user) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/%s?user=%s".formatted(port, database, user));
  }
}
