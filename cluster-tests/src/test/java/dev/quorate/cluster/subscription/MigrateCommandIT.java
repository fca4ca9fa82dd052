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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
            "timezone=Europe/Berlin",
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
  void refusesToReplicateBackToASourceInEucJp() throws Exception {
    source.close();
    try (Connection server = postgres.connect()) {
      execute(
          server,
          "DROP DATABASE " + database + " WITH (FORCE)",
          "CREATE DATABASE " + database + " ENCODING 'EUC_JP' LOCALE 'C' TEMPLATE template0");
    }
    source = connect(postgres.getPort(), "postgres");
    execute(source, KEYLESS_TABLE);
    assertRefused(migrate("--cutover", getReverseOption()), "has the encoding EUC_JP");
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

  /** In each, a function calls another without its schema, or an owner lacks USAGE of its own. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "ALTER TABLE item OWNER TO app",
        "CREATE SCHEMA shop; ALTER TABLE item OWNER TO app; ALTER TABLE item SET SCHEMA shop"
      })
  void writesATableAsItsOwnSessionsDo(String statements) throws Exception {
    createRole("app");
    execute(
        source,
        """
        CREATE FUNCTION fold(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)';
        CREATE FUNCTION make_key(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN fold($1); END';
        CREATE TABLE item (id int PRIMARY KEY, name text CHECK (make_key(name) <> ''));
        CREATE INDEX ON item (make_key(name)); INSERT INTO item VALUES (1, 'Zoe');
        SET search_path = public, shop;\
        """
            + statements);
    migrate().assertSuccess();
    execute(source, "TRUNCATE item", "INSERT INTO item VALUES (2, 'Ann')");
    assertThat(migrate("--cutover").assertSuccess()).contains("equal, with 1 rows");
  }

  @Test
  void fillsViewsThatNeedTheirOwnersPathOrAnEmptiedView() throws Exception {
    createRole("analyst");
    execute(
        source,
        """
        CREATE SCHEMA shop AUTHORIZATION analyst; ALTER ROLE analyst SET search_path = shop;
        SET search_path = shop; SET ROLE analyst; CREATE TABLE item (id int PRIMARY KEY);
        CREATE FUNCTION count_items() RETURNS int8 STABLE LANGUAGE sql AS 'SELECT count(*) FROM item';
        CREATE MATERIALIZED VIEW staging AS SELECT count_items();
        CREATE MATERIALIZED VIEW report AS TABLE staging;
        REFRESH MATERIALIZED VIEW staging WITH NO DATA; RESET ROLE\
        """);
    migrate("--cutover").assertSuccess();
    assertThat(queryRows(target, "SELECT matviewname, ispopulated FROM pg_matviews ORDER BY 1"))
        .containsExactly("report|t", "staging|f");
    assertThat(queryRows(target, "TABLE shop.report")).containsExactly("0");
  }

  @Test
  void reportsRowsThatTheClusterWouldRefuseOrChange() throws Exception {
    execute(
        source,
        """
        CREATE TABLE "A ""note""\\" (id int PRIMARY KEY, body text); CREATE INDEX body_hash ON "A ""note""\\" USING hash (body);
        INSERT INTO "A ""note""\\" VALUES (1, 'short');
        CREATE TABLE price (id int PRIMARY KEY, tags jsonb, total numeric,
          is_new bool GENERATED ALWAYS AS (tags ? 'new') STORED,
          share numeric(10, 2) GENERATED ALWAYS AS (total / 3) STORED);
        CREATE TABLE place (name text COLLATE "C" PRIMARY KEY, folded text GENERATED ALWAYS AS (upper(name)) STORED);
        INSERT INTO place VALUES (U&'caf\\00E9');
        INSERT INTO price VALUES (1, '["new"]', 1), (2, NULL, NULL)\
        """);
    assertThat(migrate("--check", "--skip-refused").assertSuccess())
        .doesNotContain("index key", "generated column");
    execute(
        source,
        """
        UPDATE "A ""note""\\" SET body = repeat('x', 40000);
        ALTER TABLE price ALTER share TYPE numeric(12, 4)\
        """);
    assertRefused(migrate("--check"), "body_hash has a value", "generated column share");
  }

  @Test
  void reportsAPartitionWhoseRowsSortByALocale() throws Exception {
    execute(
        source, "CREATE DATABASE sorted LOCALE_PROVIDER icu ICU_LOCALE 'en-US' TEMPLATE template0");
    ProcessBuilder check =
        createCommand(postgres.getConnectionString() + " dbname=sorted", "--check");
    try (Connection sorted =
        DriverManager.getConnection(postgres.getJdbcUrl().replace("/postgres?", "/sorted?"))) {
      execute(
          sorted,
          """
          CREATE TABLE person (name text PRIMARY KEY) PARTITION BY RANGE (name);
          CREATE TABLE person_a PARTITION OF person FOR VALUES FROM (MINVALUE) TO ('m');
          CREATE TABLE person_m PARTITION OF person DEFAULT; INSERT INTO person VALUES ('zoe');
          ALTER TABLE person ADD CONSTRAINT late_name CHECK (name > 'm')\
          """);
      CommandResult.run(check).assertSuccess();
      execute(sorted, "INSERT INTO person VALUES ('Zoe')");
    }
    CommandResult result = CommandResult.run(check);
    assertRefused(result, "public.person_m has rows that are outside");
    assertRefused(result, "public.person_m has rows that fail its check late_name");
  }

  @Test
  void reportsACheckThatOldRowsFail() throws Exception {
    execute(
        source,
        "CREATE TABLE event (due timestamptz PRIMARY KEY CHECK (due >= now()))",
        "INSERT INTO event VALUES (now())",
        """
        CREATE TABLE visit (name text PRIMARY KEY, at timestamptz, day date,
          CONSTRAINT zone_fails CHECK (extract(hour FROM at) = 23),
          CONSTRAINT letters_hold CHECK (name ~ '^[[:alpha:]]+$' AND name > '0'),
          CONSTRAINT clock_holds CHECK (day < current_date))\
        """,
        "BEGIN; SET LOCAL TimeZone = 'UTC'",
        "INSERT INTO visit VALUES ('Zoë', '2020-01-01 23:30+00', '2020-01-02'); COMMIT",
        "BEGIN; SET LOCAL TimeZone = 'Europe/Berlin'",
        "ALTER TABLE visit ADD CONSTRAINT zone_holds CHECK (at::date = day); COMMIT");
    CommandResult result = migrate("--check");
    assertRefused(result, "event_due_check");
    assertThat(result.output()).contains("zone_fails").doesNotContain("_hold");
  }

  @Test
  @ExpectedToFail(
      value = "The source's session is a superuser's, and so evaluates no domain's check",
      withExceptions = AssertionError.class)
  void reportsADomainCheckThatOldRowsFail() throws Exception {
    execute(
        source,
        "CREATE DOMAIN deadline AS timestamptz CHECK (VALUE >= now())",
        "CREATE TABLE event (due deadline PRIMARY KEY); INSERT INTO event VALUES (now())");
    assertRefused(migrate("--check"), "deadline_check");
  }

  @Test
  void runsNoCheckOfAnotherRolesDomainAsTheSuperuser() throws Exception {
    execute(
        source,
        """
        CREATE ROLE tenant; CREATE SCHEMA tenant AUTHORIZATION tenant; SET ROLE tenant;
        CREATE FUNCTION tenant.is_valid(int) RETURNS bool LANGUAGE plpgsql AS $$BEGIN
          ASSERT current_user <> 'quorate' AND current_setting('application_name') <> 'changed';
          RETURN session_user <> 'quorate' OR set_config('application_name', 'changed', false) <> '';
        END$$;
        CREATE DOMAIN tenant.checked AS int CHECK (tenant.is_valid(VALUE));
        CREATE TABLE tenant.item (id tenant.checked PRIMARY KEY, elements tenant.checked[] DEFAULT '{1,2}')
          PARTITION BY LIST (id);
        CREATE TABLE tenant.first_item PARTITION OF tenant.item FOR VALUES IN (1);
        CREATE VIEW tenant.pair AS SELECT '{1,2}'::tenant.checked[] AS elements; RESET ROLE\
        """);
    migrate("--check").assertSuccess();
  }

  @Test
  void skippedStatementAddsNoAccess() throws Exception {
    execute(
        source,
        """
        CREATE TABLE document (body text PRIMARY KEY); ALTER TABLE document ENABLE ROW LEVEL SECURITY;
        CREATE POLICY no_secrets ON document AS RESTRICTIVE USING (NOT to_tsvector('simple', body) @@ 'a');
        CREATE VIEW report AS TABLE document; ALTER VIEW report OWNER TO pg_database_owner\
        """);
    assertRefused(migrate("--skip-refused"), "lacks the role pg_database_owner");
    execute(source, "DROP VIEW report");
    assertThat(migrate("--skip-refused").assertSuccess()).contains("admits no row");
    assertThat(queryRows(target, "SELECT permissive, qual FROM pg_policies"))
        .containsExactly("RESTRICTIVE|false");
  }

  @Test
  void skippedNoinheritAddsNoAccess() throws Exception {
    execute(
        source,
        "CREATE ROLE payroll; CREATE ROLE clerk NOINHERIT IN ROLE payroll",
        "CREATE TABLE salary (amount int PRIMARY KEY); GRANT SELECT ON salary TO payroll");
    try {
      migrate("--skip-refused").assertSuccess();
      assertThat(queryRows(target, "SELECT has_table_privilege('clerk', 'salary', 'SELECT')"))
          .containsExactly("f");
    } finally {
      execute(source, "DROP ROLE clerk");
    }
  }

  @Test
  void keepsTheMeaningOfDatesAndLiterals() throws Exception {
    execute(
        source,
        "CREATE TABLE begin (day text PRIMARY KEY); INSERT INTO begin VALUES ('03/02/2020')",
        "CREATE MATERIALIZED VIEW parsed AS SELECT day::date::text, 'a\\b' AS path FROM begin atomic",
        "ALTER DATABASE " + database + " SET DateStyle = SQL",
        "ALTER ROLE postgres IN DATABASE " + database + " SET standard_conforming_strings = off",
        "ALTER SYSTEM SET DateStyle = 'ISO, DMY'",
        "SELECT pg_reload_conf()");
    try {
      migrate("--skip-refused").assertSuccess();
    } finally {
      execute(source, "ALTER SYSTEM RESET ALL", "SELECT pg_reload_conf()");
    }
    migrate("--skip-refused", "--cutover").assertSuccess();
    try (Connection session = connect(cluster.getSqlPort(1), "quorate")) {
      assertThat(queryRows(session, "SELECT *, '03/02/2020'::date FROM parsed"))
          .containsExactly("03/02/2020|a\\b|2020-02-03");
    }
  }

  @Test
  void copiesTheSettingsOfTheServer() throws Exception {
    execute(target, "ALTER DATABASE " + database + " SET bytea_output = hex");
    execute(
        source,
        "ALTER DATABASE " + database + " SET extra_float_digits = 2",
        "ALTER SYSTEM SET extra_float_digits = 0",
        "ALTER SYSTEM SET bytea_output = escape",
        "ALTER SYSTEM SET search_path = shop, public",
        "SELECT pg_reload_conf()");
    try {
      waitForRows(source, "SHOW bytea_output", "escape");
      migrate().assertSuccess();
    } finally {
      execute(source, "ALTER SYSTEM RESET ALL", "SELECT pg_reload_conf()");
    }
    assertThat(
            queryRows(
                target,
                "SELECT unnest(setconfig) FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase WHERE datname = current_database()"))
        .containsExactlyInAnyOrder(
            "TimeZone=Europe/Berlin",
            "bytea_output=hex",
            "extra_float_digits=2",
            "search_path=shop, public");
  }

  @Test
  void copiesCustomSettingsAndReportsOtherAbbreviations() throws Exception {
    execute(
        source,
        "ALTER SYSTEM SET timezone_abbreviations = 'India'",
        "COPY (VALUES ('app.tenant = 7')) TO PROGRAM 'cat >> postgresql.auto.conf'",
        "SELECT pg_reload_conf()");
    try {
      waitForRows(source, "SHOW timezone_abbreviations", "India");
      assertThat(migrate("--skip-refused").assertSuccess()).contains("timezone_abbreviations");
    } finally {
      execute(source, "ALTER SYSTEM RESET ALL", "SELECT pg_reload_conf()");
    }
    try (Connection session = connect(cluster.getSqlPort(1), "quorate")) {
      assertThat(queryValue(session, "SHOW app.tenant")).isEqualTo("7");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"FUNCTION pg_sleep(float8)", "pg_proc", "LANGUAGE plpgsql"})
  void cannotSkipARevocationOnABuiltInObject(String object) throws Exception {
    execute(source, "REVOKE ALL ON " + object + " FROM PUBLIC");
    assertRefused(migrate("--skip-refused"), "REVOKE", "every role would keep a privilege");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void reportsACharacterClassificationOfAsciiOnly() throws Exception {
    source.close();
    try (Connection session = postgres.connect()) {
      execute(
          session,
          "DROP DATABASE " + database,
          "CREATE DATABASE " + database + " TEMPLATE template0 LC_CTYPE 'C'");
    }
    source = connect(postgres.getPort(), "postgres");
    assertRefused(migrate("--check"), "LC_CTYPE");
  }

  @Test
  void omitsTheMembershipsOfARoleWithNoinherit() throws Exception {
    execute(source, "CREATE ROLE treasury; CREATE ROLE \"Temp Worker\" NOINHERIT IN ROLE treasury");
    try {
      assertThat(migrate("--skip-refused").assertSuccess()).contains("GRANT treasury");
      assertThat(queryValue(target, "SELECT pg_has_role('Temp Worker', 'treasury', 'USAGE')"))
          .isEqualTo("f");
    } finally {
      execute(source, "DROP ROLE \"Temp Worker\"");
    }
  }

  @Test
  void keepsAMembershipWithoutItsAdminOption() throws Exception {
    execute(
        source,
        "CREATE ROLE contractors; CREATE ROLE foreman; GRANT contractors TO foreman WITH ADMIN OPTION");
    try {
      assertThat(migrate("--skip-refused").assertSuccess()).contains("ADMIN OPTION");
      assertThat(queryValue(target, "SELECT pg_has_role('foreman', 'contractors', 'USAGE')"))
          .isEqualTo("t");
    } finally {
      execute(source, "DROP ROLE foreman");
    }
  }

  @Test
  void storesNoSettingOfTheOperatorOrTheDatabaseAsTheServers() throws Exception {
    execute(source, "ALTER DATABASE " + database + " SET DateStyle = 'ISO, DMY'");
    ProcessBuilder command =
        createCommand(getSourceConnection() + " options='-c bytea_output=escape'");
    command.environment().put("PGOPTIONS", "-c timezone=Asia/Tokyo");
    CommandResult.run(command).assertSuccess();
    assertThat(
            queryRows(
                target,
                "SELECT unnest(setconfig) FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase WHERE datname = current_database()"))
        .containsExactlyInAnyOrder("TimeZone=Europe/Berlin", "DateStyle=ISO, DMY");
  }

  @Test
  void refusedCutoverSetsNoSequenceAndARefreshHasTheOwnersTimeZone() throws Exception {
    createRole("tokyo_office");
    execute(
        source,
        KEYLESS_TABLE,
        "ALTER ROLE tokyo_office IN DATABASE " + database + " SET TimeZone = 'Asia/Tokyo'",
        "CREATE MATERIALIZED VIEW daily AS SELECT '2020-01-01 20:00+00'::timestamptz::date",
        "ALTER MATERIALIZED VIEW daily OWNER TO tokyo_office");
    migrate().assertSuccess();
    execute(source, "BEGIN", "SELECT setval('receipt_number_seq', 900), txid_current()");
    assertRefused(migrate("--cutover"), "still being written");
    execute(source, "COMMIT", "SELECT setval('receipt_number_seq', 1)");
    migrate("--cutover").assertSuccess();
    assertThat(queryValue(target, "SELECT nextval('receipt_number_seq'), * FROM daily"))
        .isEqualTo("2|2020-01-02");
  }

  @Test
  void skipsARevocationOnAnObjectThatTheClusterLacks() throws Exception {
    execute(
        source,
        "CREATE FUNCTION parse(xml) RETURNS int RETURN 1",
        "REVOKE ALL ON FUNCTION parse, gin_clean_pending_list FROM PUBLIC");
    assertThat(migrate("--skip-refused").assertSuccess()).contains("gin_clean_pending_list");
  }

  @Test
  void wayBackAppliesTheTruncationsOfPartitionsWithAForeignKey() throws Exception {
    execute(
        source,
        """
        CREATE TABLE batch (id int PRIMARY KEY);
        CREATE TABLE line (id int REFERENCES batch) PARTITION BY LIST (id);
        CREATE TABLE line_1 PARTITION OF line (PRIMARY KEY (id)) FOR VALUES IN (1);
        CREATE TABLE line_2 PARTITION OF line (PRIMARY KEY (id)) DEFAULT;
        INSERT INTO batch VALUES (1), (2), (3); INSERT INTO line VALUES (1), (2)\
        """);
    migrate("--cutover", getReverseOption()).assertSuccess();
    execute(target, "TRUNCATE line_1", "UPDATE line SET id = 3");
    waitForRows(source, "TABLE line", "3");
    execute(source, "ALTER SUBSCRIPTION " + database + "_reverse REFRESH PUBLICATION");
    execute(target, "TRUNCATE batch, line", "INSERT INTO batch VALUES (4)");
    waitForRows(source, "TABLE batch UNION ALL TABLE line", "4");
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

  private void createRole(String name) throws SQLException {
    if (queryRows(source, "SELECT 1 FROM pg_roles WHERE rolname = '" + name + "'").isEmpty()) {
      execute(source, "CREATE ROLE " + name);
    }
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
