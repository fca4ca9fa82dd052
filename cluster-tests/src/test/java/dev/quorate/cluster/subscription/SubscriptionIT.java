package dev.quorate.cluster.subscription;

import static dev.quorate.cluster.Queries.execute;
import static dev.quorate.cluster.Queries.queryRows;
import static dev.quorate.cluster.Queries.queryValue;
import static dev.quorate.cluster.Queries.waitForRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cluster.CommandResult;
import dev.quorate.cluster.differential.PostgresServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Subscribes a cluster to a PostgreSQL server. */
@Timeout(180)
final class SubscriptionIT {
  private static final String PASSWORD = "hunter2secret";

  private static PostgresServer postgres;
  private static LocalCluster cluster;

  private Connection source;
  private Connection target;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws Exception {
    postgres = PostgresServer.start("wal_level=logical");
    cluster = LocalCluster.builder(directory).nodeCount(3).start();
  }

  @AfterAll
  static void stopServers() throws Exception {
    cluster.close();
    postgres.close();
  }

  @BeforeEach
  void connect() throws Exception {
    source = postgres.connect();
    target = cluster.connect(cluster.waitForCoordinator() % 3 + 1);
  }

  @AfterEach
  void dropObjects() throws Exception {
    execute(target, "RESET ROLE", "DROP SUBSCRIPTION IF EXISTS sub");
    waitForRows(source, "SELECT slot_name FROM pg_replication_slots");
    execute(source, "DROP PUBLICATION IF EXISTS pub, other");
    executeOnBoth("DROP SCHEMA public CASCADE; CREATE SCHEMA public");
    source.close();
    target.close();
  }

  @Test
  void copiesAndFollowsEveryKindOfChange() throws Exception {
    executeOnBoth(
        """
        CREATE TYPE mood AS ENUM ('sad', 'glad');
        CREATE TABLE "Typed ""x"" table" (
          id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, amount numeric, ratio float8, tags text[],
          data bytea, document jsonb, period interval, created timestamptz, mood mood, note text,
          doubled int GENERATED ALWAYS AS (id * 2) STORED);
        CREATE TABLE keyless (label text, amount numeric, document json);
        CREATE TABLE coded (id int PRIMARY KEY, code text NOT NULL UNIQUE, hits int);
        CREATE TABLE parent (id int PRIMARY KEY);
        CREATE TABLE child (id int PRIMARY KEY, parent_id int REFERENCES parent ON DELETE CASCADE)
        """);
    String insertTyped =
        """
        INSERT INTO "Typed ""x"" table" (amount, ratio, tags, data, document, period, created, mood, note)
        SELECT i * 1.50, i / 7.0::float8, ARRAY[E'a\\tb', NULL, 'ü'], '\\x00ff', '{"k": [1]}',
          '-1 day 02:03', '2026-03-04 05:06:07.8+01', 'glad',
          (SELECT string_agg(md5(j::text), '') FROM generate_series(i, i + 400) j)
        FROM generate_series(1, 3) i;
        """;
    execute(
        source,
        "ALTER TABLE keyless REPLICA IDENTITY FULL",
        "ALTER TABLE coded REPLICA IDENTITY USING INDEX coded_code_key",
        insertTyped,
        "INSERT INTO keyless VALUES ('a', 1.0, NULL), ('a', 1.00, NULL), ('b', 2, '[]'), ('b', 2, '[]')",
        "INSERT INTO coded VALUES (1, 'x', 0), (2, 'y', 0)",
        "INSERT INTO parent VALUES (1), (2); INSERT INTO child VALUES (1, 1), (2, 2)");
    subscribe("FOR ALL TABLES", "");
    waitUntilCaughtUp();
    String[] tables = {"\"Typed \"\"x\"\" table\"", "keyless", "coded", "parent", "child"};
    assertEqualTables(tables);

    execute(
        source,
        insertTyped,
        "UPDATE \"Typed \"\"x\"\" table\" SET amount = NULL WHERE id < 5",
        "UPDATE \"Typed \"\"x\"\" table\" SET id = DEFAULT WHERE id = 2",
        "DELETE FROM keyless WHERE amount::text = '1.00'",
        "UPDATE keyless SET label = 'c' WHERE ctid = (SELECT min(ctid) FROM keyless WHERE label = 'b')",
        "UPDATE coded SET id = id + 10, hits = 1; UPDATE coded SET code = 'z' WHERE code = 'x'; DELETE FROM coded WHERE code = 'y'",
        "DELETE FROM parent WHERE id = 1");
    waitUntilCaughtUp();
    assertEqualTables(tables);

    execute(target, "ALTER SUBSCRIPTION sub SET (binary = true)");
    execute(source, "TRUNCATE parent, child; INSERT INTO parent VALUES (7)", insertTyped);
    waitUntilCaughtUp();
    assertEqualTables(tables);
    waitForRows(
        source,
        "SELECT confirmed_flush_lsn >= '%s' FROM pg_replication_slots"
            .formatted(queryValue(target, "SELECT latest_end_lsn FROM pg_stat_subscription")),
        "t");
  }

  @Test
  void mapsFiltersColumnListsAndPartitions() throws Exception {
    execute(
        source,
        "CREATE TABLE item (id int PRIMARY KEY, name text, secret text)",
        "CREATE TABLE event (day int, id int, note text, PRIMARY KEY (day, id)) PARTITION BY HASH (id)",
        "CREATE TABLE event_all PARTITION OF event FOR VALUES WITH (MODULUS 1, REMAINDER 0)",
        "INSERT INTO item SELECT i, 'n' || i, 's' FROM generate_series(1, 4) i",
        "INSERT INTO event VALUES (1, 1, 'a'), (20, 2, 'b')");
    execute(
        target,
        "CREATE TABLE item (origin text DEFAULT 'local', name text, id bigint PRIMARY KEY)",
        "CREATE TABLE event (day int, id int, note text, PRIMARY KEY (day, id)) PARTITION BY RANGE (day)",
        "CREATE TABLE early PARTITION OF event FOR VALUES FROM (0) TO (10)",
        "CREATE TABLE late (note text, id int NOT NULL, day int NOT NULL)",
        "ALTER TABLE event ATTACH PARTITION late DEFAULT");
    subscribe(
        "FOR TABLE item (id, name) WHERE (id % 2 = 0), event WITH (publish_via_partition_root)",
        "");
    waitUntilCaughtUp();
    execute(target, "UPDATE item SET origin = 'edited' WHERE id = 2");
    execute(
        source,
        "INSERT INTO item VALUES (5, 'n5', 's'), (6, 'n6', 's')",
        "UPDATE item SET name = 'new' WHERE id <= 2; UPDATE item SET id = 7 WHERE id = 4",
        "UPDATE event SET day = 30 WHERE id = 1; UPDATE event SET note = 'c'",
        "INSERT INTO event VALUES (2, 3, 'd'); DELETE FROM event WHERE id = 2");
    waitUntilCaughtUp();
    assertThat(queryRows(target, "TABLE item")).containsExactly("edited|new|2", "local|n6|6");
    assertThat(queryRows(target, "TABLE early")).containsExactly("2|3|d");
    assertThat(queryRows(target, "TABLE late")).containsExactly("c|1|30");
  }

  @ParameterizedTest
  @CsvSource({"false, '', 09", "false, options=--timezone=Asia/Dubai, 04", "true, '', 09"})
  void readsEachRowOnceInThePublishersTimeZone(boolean isCluster, String option, String hour)
      throws Exception {
    String schema =
        """
        CREATE TABLE event (created timestamptz, shipped %s) PARTITION BY RANGE (created);
        CREATE TABLE early PARTITION OF event DEFAULT\
        """;
    String insert = "INSERT INTO event VALUES ('294276-12-31 23:59+00', '2026-01-01 00:00+00')";
    Connection server = isCluster ? target : source;
    execute(server, "CREATE DATABASE tokyo", "ALTER DATABASE tokyo SET TimeZone = 'Asia/Tokyo'");
    int port = isCluster ? cluster.getSqlPort(1) : postgres.getPort();
    String user = isCluster ? "quorate" : "postgres";
    try (Connection publisher =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:" + port + "/tokyo?user=" + user)) {
      execute(
          publisher,
          schema.formatted("timestamptz"),
          insert,
          "CREATE PUBLICATION pub FOR TABLE event WITH (publish_via_partition_root)",
          "CREATE PUBLICATION other FOR ALL TABLES",
          "SELECT pg_create_logical_replication_slot('sub', 'pgoutput')");
      execute(
          target,
          schema.formatted("timestamp"),
          "CREATE SUBSCRIPTION sub CONNECTION 'host=127.0.0.1 port=%d user=%s dbname=tokyo %s' PUBLICATION pub, other WITH (create_slot = false)"
              .formatted(port, user, option));
      waitForRows(target, "SELECT DISTINCT srsubstate FROM pg_subscription_rel", "r");
      String query =
          "SELECT created = '294276-12-31 23:59+00', to_char(shipped, 'HH24') FROM event";
      assertThat(queryRows(target, query)).containsExactly("t|" + hour);
      // A publisher west of UTC prints the minimum in this way.
      assertThat(
              queryValue(
                  target,
                  "SELECT '4714-11-23 19:00-05 BC'::timestamptz = '4714-11-24 00:00+00 BC'"))
          .isEqualTo("t");
      execute(publisher, insert);
      waitForRows(target, query, "t|" + hour, "t|" + hour);
    } finally {
      execute(target, "DROP SUBSCRIPTION IF EXISTS sub");
      execute(server, "DROP DATABASE tokyo WITH (FORCE)");
    }
  }

  @Test
  @ExpectedToFail(
      value = "The driver overrides the zone, and only a superuser can read the file",
      withExceptions = AssertionError.class)
  void readsInTheTimeZoneOfThePublishersConfigurationFile() throws Exception {
    execute(target, "CREATE TABLE event (shipped timestamp)");
    execute(
        source,
        "CREATE TABLE event AS SELECT timestamptz '2026-01-01 00:00+00' AS shipped",
        "CREATE PUBLICATION pub FOR TABLE event",
        "CREATE ROLE copier LOGIN REPLICATION; GRANT SELECT ON event TO copier",
        "ALTER SYSTEM SET TimeZone = 'Pacific/Chatham'",
        "SELECT pg_reload_conf()");
    try {
      execute(
          target,
          "CREATE SUBSCRIPTION sub CONNECTION 'host=127.0.0.1 port=%d user=copier dbname=postgres' PUBLICATION pub"
              .formatted(postgres.getPort()));
      waitForRows(target, "SELECT srsubstate FROM pg_subscription_rel", "r");
      assertThat(queryRows(target, "TABLE event")).containsExactly("2026-01-01 13:45:00");
    } finally {
      execute(source, "ALTER SYSTEM RESET TimeZone", "SELECT pg_reload_conf()");
    }
  }

  @Test
  void findsARowThatIsEqualToItsFullIdentity() throws Exception {
    execute(target, "CREATE TABLE charge (amount numeric, state text, document json)");
    execute(
        source,
        "CREATE TABLE charge (amount numeric(8, 1), state text, document json)",
        "ALTER TABLE charge REPLICA IDENTITY FULL",
        "INSERT INTO charge VALUES (1.5, NULL, '[]'), (1.5, 'open', '{}'), (1.5, 'open', '[]')");
    subscribe("FOR TABLE charge", "");
    waitUntilCaughtUp();
    execute(
        source,
        "ALTER TABLE charge ALTER amount TYPE numeric(10, 2)",
        "DELETE FROM charge WHERE state = 'open' AND document::text = '[]'",
        "UPDATE charge SET state = concat(state, document)");
    waitUntilCaughtUp();
    assertEqualTables("charge");
  }

  @Test
  void firesOnlyReplicaRowTriggersAsTheTableOwner() throws Exception {
    executeOnBoth("CREATE TABLE item (id int PRIMARY KEY, name text)");
    execute(
        target,
        """
        CREATE ROLE keeper; GRANT USAGE ON SCHEMA public TO keeper;
        CREATE TABLE audit (entry text); ALTER TABLE audit OWNER TO keeper;
        ALTER TABLE item OWNER TO keeper;
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO public.audit VALUES (concat_ws(' ', TG_NAME, TG_OP, current_user));
          NEW.name := upper(NEW.name); RETURN NEW; END $$;
        CREATE TRIGGER plain AFTER INSERT ON item FOR EACH ROW EXECUTE FUNCTION note();
        CREATE TRIGGER replica BEFORE INSERT OR UPDATE ON item FOR EACH ROW EXECUTE FUNCTION note();
        CREATE TRIGGER always AFTER DELETE ON item FOR EACH ROW EXECUTE FUNCTION note();
        CREATE TRIGGER whole AFTER UPDATE OR TRUNCATE ON item EXECUTE FUNCTION note();
        ALTER TABLE item ENABLE REPLICA TRIGGER replica, ENABLE ALWAYS TRIGGER always,
          ENABLE ALWAYS TRIGGER whole
        """);
    execute(source, "INSERT INTO item VALUES (1, 'a')");
    subscribe("FOR ALL TABLES", "");
    waitUntilCaughtUp();
    execute(
        source,
        "UPDATE item SET name = 'b'; DELETE FROM item; TRUNCATE item; INSERT INTO item VALUES (2, 'c')");
    waitUntilCaughtUp();
    assertThat(queryRows(target, "TABLE item")).containsExactly("2|C");
    assertThat(queryRows(target, "TABLE audit"))
        .containsExactly(
            "always DELETE keeper",
            "replica INSERT keeper",
            "replica INSERT keeper",
            "replica UPDATE keeper",
            "whole TRUNCATE keeper");
  }

  @Test
  void moveToAnotherPartitionFiresNoUpdateTrigger() throws Exception {
    execute(
        source,
        "CREATE TABLE item (id int PRIMARY KEY, name text)",
        "INSERT INTO item VALUES (1), (2)");
    execute(
        target,
        """
        CREATE TABLE item (id int PRIMARY KEY, name text) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF item FOR VALUES FROM (0) TO (10);
        CREATE TABLE high PARTITION OF item DEFAULT;
        CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          NEW.name := 'updated'; RETURN NEW; END $$;
        CREATE TRIGGER mark BEFORE UPDATE ON item FOR EACH ROW EXECUTE FUNCTION mark();
        ALTER TABLE item ENABLE REPLICA TRIGGER mark
        """);
    subscribe("FOR ALL TABLES", "");
    waitUntilCaughtUp();
    execute(source, "UPDATE item SET id = 4 WHERE id = 1; UPDATE item SET id = 20 WHERE id = 2");
    waitUntilCaughtUp();
    assertThat(queryRows(target, "TABLE item")).containsExactly("20|null", "4|updated");
  }

  @Test
  void triggersHaveTheDatabasesSettingsAndOneTransactionOfThePublisher() throws Exception {
    executeOnBoth("CREATE TABLE item (id int PRIMARY KEY, booked timestamptz)");
    execute(
        target,
        """
        ALTER DATABASE quorate SET TimeZone = 'America/New_York';
        ALTER TABLE item ADD day date, ADD transaction_id int8;
        CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          NEW.day := NEW.booked::date; NEW.transaction_id := txid_current(); RETURN NEW; END $$;
        CREATE TRIGGER stamp BEFORE INSERT ON item FOR EACH ROW EXECUTE FUNCTION stamp();
        ALTER TABLE item ENABLE REPLICA TRIGGER stamp
        """);
    subscribe("FOR ALL TABLES", "WITH (copy_data = false, enabled = false)");
    for (int id = 0; id < 20; id++) {
      execute(source, "INSERT INTO item VALUES (" + id + ", '2026-12-31 21:00-05')");
    }
    execute(target, "ALTER SUBSCRIPTION sub ENABLE");
    waitUntilCaughtUp();
    execute(target, "ALTER DATABASE quorate RESET TimeZone");
    assertThat(
            queryRows(target, "SELECT day, count(DISTINCT transaction_id) FROM item GROUP BY day"))
        .containsExactly("2026-12-31|20");
  }

  @Test
  void checksDeferrableConstraintsAtTheEndOfThePublishersTransaction() throws Exception {
    executeOnBoth(
        """
        CREATE TABLE line (
          id int PRIMARY KEY, first int UNIQUE DEFERRABLE, second int UNIQUE DEFERRABLE INITIALLY DEFERRED,
          third int, EXCLUDE ((third + 1) WITH =) DEFERRABLE)
        """);
    execute(
        target,
        "CREATE ROLE printer; GRANT USAGE ON SCHEMA public TO printer; ALTER TABLE line OWNER TO printer");
    execute(source, "INSERT INTO line SELECT i, i, i, i FROM generate_series(1, 3) i");
    subscribe("FOR ALL TABLES", "");
    waitUntilCaughtUp();
    execute(source, "UPDATE line SET first = first + 1, second = second + 1, third = third + 1");
    waitUntilCaughtUp();
    assertEqualTables("line");

    execute(target, "INSERT INTO line VALUES (10, 10)");
    execute(source, "INSERT INTO line VALUES (11, 10)");
    waitForRows(
        target, "SELECT last_error ~ '23505.* finished at' FROM pg_stat_subscription_stats", "t");
    assertThat(queryRows(target, "SELECT id FROM line WHERE first = 10")).containsExactly("10");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void defaultsOfTheDatabaseDoNotChangePublishedValues(boolean isBinary) throws Exception {
    executeOnBoth(
        "CREATE TABLE item (id int PRIMARY KEY, name text, day date, booked timestamptz, term interval, rate float8)");
    String insert =
        "INSERT INTO item VALUES (%d, 'Müller', '0012-03-04', '2026-03-04 05:06+07', '-1 day +2:00', 0.1::float8 + 0.2)";
    execute(source, insert.formatted(1));
    for (String setting :
        List.of(
            "client_encoding = LATIN1",
            "DateStyle = 'German, DMY'",
            "TimeZone = 'Asia/Tokyo'",
            "IntervalStyle = iso_8601",
            "extra_float_digits = -15",
            "default_transaction_read_only = on",
            "row_security = off")) {
      execute(target, "ALTER DATABASE quorate SET " + setting);
    }
    try {
      subscribe("FOR ALL TABLES", "WITH (binary = " + isBinary + ")");
      waitUntilCaughtUp();
      execute(source, insert.formatted(2));
      waitUntilCaughtUp();
    } finally {
      execute(target, "ALTER DATABASE quorate RESET ALL");
    }
    assertEqualTables("item");
  }

  @Test
  void copyKeepsItsTemporaryTableBesideAnotherCopy() throws Exception {
    executeOnBoth("CREATE TABLE first (id int); CREATE TABLE second (id int)");
    execute(source, "INSERT INTO first VALUES (1)", "INSERT INTO second VALUES (2)");
    execute(
        target,
        """
        ALTER TABLE first ADD row_count int8; ALTER TABLE second ADD row_count int8;
        CREATE FUNCTION count_rows() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          IF NEW.id = 2 THEN PERFORM pg_advisory_xact_lock(2); END IF;
          CREATE TEMPORARY TABLE scratch AS SELECT n, repeat('x', 100) FROM generate_series(1, 50000) n;
          IF NEW.id = 1 THEN PERFORM pg_advisory_xact_lock(1); END IF;
          NEW.row_count := (SELECT count(n) FROM pg_temp.scratch); RETURN NEW; END $$;
        CREATE TRIGGER counts BEFORE INSERT ON first FOR EACH ROW EXECUTE FUNCTION count_rows();
        CREATE TRIGGER counts BEFORE INSERT ON second FOR EACH ROW EXECUTE FUNCTION count_rows();
        ALTER TABLE first ENABLE ALWAYS TRIGGER counts; ALTER TABLE second ENABLE ALWAYS TRIGGER counts
        """,
        "SELECT pg_advisory_lock(1), pg_advisory_lock(2)");
    subscribe("FOR ALL TABLES", "");
    waitForRows(
        target, "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted", "2");
    execute(target, "SELECT pg_advisory_unlock(2)");
    waitForRows(target, "SELECT row_count FROM second", "50000");
    execute(target, "SELECT pg_advisory_unlock(1)");
    waitForRows(target, "SELECT count(*) FROM first", "1");
    assertThat(queryRows(target, "SELECT row_count FROM first")).containsExactly("50000");
  }

  @Test
  void stopsAtAPublisherThatReusesThePositionOfACopy() throws Exception {
    assertRewindIsNoticed(false);
  }

  @Test
  void stopsAtAPublisherThatReusesPositionsAppliedDuringACopy() throws Exception {
    assertRewindIsNoticed(true);
  }

  /** A second server stands for the first after a restore, while {@code tag} awaits its copy. */
  private void assertRewindIsNoticed(boolean isItemReady) throws Exception {
    String tables = "CREATE TABLE item (id int); CREATE TABLE tag (id int)";
    executeOnBoth(tables);
    try (PostgresServer restored = PostgresServer.start("wal_level=logical");
        Connection restoredSource = restored.connect();
        Connection blocker = cluster.connect(1)) {
      execute(
          restoredSource,
          tables,
          "CREATE PUBLICATION pub FOR TABLE item, tag",
          "SELECT pg_create_logical_replication_slot('sub', 'pgoutput')");
      execute(blocker, "BEGIN", "LOCK TABLE tag IN SHARE MODE");
      if (isItemReady) {
        subscribe("FOR TABLE item", "");
        waitUntilCaughtUp();
        execute(source, "ALTER PUBLICATION pub ADD TABLE tag");
        execute(target, "ALTER SUBSCRIPTION sub REFRESH PUBLICATION");
        waitForRows(source, "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'COPY%'", "1");
      } else {
        subscribe("FOR TABLE item, tag", "WITH (enabled = false)");
      }
      advanceLogPast(restoredSource, source);
      advanceLogPast(source, restoredSource);
      execute(source, "INSERT INTO item VALUES (1)");
      execute(target, "ALTER SUBSCRIPTION sub ENABLE");
      waitForRows(target, "TABLE item", "1");

      execute(restoredSource, "SELECT pg_sleep(2.1)", "INSERT INTO item VALUES (2)");
      advanceLogPast(restoredSource, source);
      execute(target, "ALTER SUBSCRIPTION sub CONNECTION '" + restored.getConnectionString() + "'");
      try {
        waitForRows(
            restoredSource, "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'COPY%'", "1");
        execute(blocker, "COMMIT");
        String isNoticed =
            "SELECT coalesce(last_error ~ 'after its restore', false) FROM pg_stat_subscription_stats";
        waitForRows(
            target,
            "SELECT (" + isNoticed + ") OR bool_and(srsubstate = 'r') FROM pg_subscription_rel",
            "t");
        assertThat(queryRows(target, isNoticed)).containsExactly("t");
      } finally {
        execute(
            target,
            "ALTER SUBSCRIPTION sub DISABLE",
            "ALTER SUBSCRIPTION sub CONNECTION '" + postgres.getConnectionString() + "'");
      }
    }
  }

  /** Leaves the log of {@code server} at the start of a segment after that of {@code other}. */
  private static void advanceLogPast(Connection server, Connection other) throws Exception {
    String query =
        "SELECT pg_switch_wal() <= '%s'::pg_lsn + 1000000 FROM pg_logical_emit_message(true, '', '')"
            .formatted(queryValue(other, "SELECT pg_current_wal_lsn()"));
    while (queryValue(server, query).equals("t")) {}
  }

  @Test
  void appliesBinaryArraysOfUserDefinedTypes() throws Exception {
    executeOnBoth(
        """
        CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE TYPE pair AS (moods mood[]);
        CREATE TABLE item (id int PRIMARY KEY, moods mood[], pairs pair[])
        """);
    subscribe("FOR ALL TABLES", "WITH (copy_data = false, binary)");
    execute(source, "INSERT INTO item VALUES (1, '{sad}', ARRAY[ROW('{glad}')::pair])");
    waitUntilCaughtUp();
    assertEqualTables("item");
  }

  @Test
  void truncatesATableThatAPartitionedTableReferences() throws Exception {
    executeOnBoth(
        """
        CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1);
        CREATE TABLE child (id int PRIMARY KEY REFERENCES parent) PARTITION BY LIST (id);
        CREATE TABLE child_all PARTITION OF child DEFAULT; INSERT INTO child VALUES (1)
        """);
    subscribe("FOR ALL TABLES", "WITH (copy_data = false)");
    execute(source, "TRUNCATE parent, child");
    waitUntilCaughtUp();
    assertEqualTables("parent", "child");
  }

  @Test
  void copiesATableThatForcesRowSecurity() throws Exception {
    executeOnBoth("CREATE TABLE item (id int PRIMARY KEY)");
    execute(
        target,
        """
        CREATE ROLE landlord; GRANT USAGE ON SCHEMA public TO landlord;
        ALTER TABLE item OWNER TO landlord, ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY
        """);
    execute(source, "INSERT INTO item VALUES (1), (2)");
    subscribe("FOR ALL TABLES", "");
    execute(source, "INSERT INTO item VALUES (3); DELETE FROM item WHERE id = 1");
    waitUntilCaughtUp();
    assertEqualTables("item");
  }

  @Test
  void truncatesConnectedTablesOfDifferentOwners() throws Exception {
    executeOnBoth(
        """
        CREATE TABLE parent (id serial PRIMARY KEY);
        CREATE TABLE child (id int PRIMARY KEY REFERENCES parent);
        INSERT INTO parent DEFAULT VALUES; INSERT INTO child VALUES (1)
        """);
    execute(
        target,
        """
        CREATE ROLE guardian; GRANT USAGE ON SCHEMA public TO guardian;
        ALTER TABLE parent OWNER TO guardian, ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER keep BEFORE DELETE ON child FOR EACH ROW EXECUTE FUNCTION keep_row();
        ALTER TABLE child ENABLE ALWAYS TRIGGER keep
        """);
    subscribe("FOR ALL TABLES", "WITH (copy_data = false)");
    execute(source, "TRUNCATE parent, child RESTART IDENTITY");
    waitUntilCaughtUp();
    assertEqualTables("parent", "child");
    assertThat(queryValue(target, "SELECT nextval('parent_id_seq')")).isEqualTo("1");
  }

  @Test
  void stopsAtChangesThatTheSlotHasDiscardedUntilTheyAreSkipped() throws Exception {
    executeOnBoth("CREATE TABLE item (id int PRIMARY KEY)");
    subscribe("FOR ALL TABLES", "");
    waitUntilCaughtUp();
    execute(target, "ALTER SUBSCRIPTION sub DISABLE");
    waitForRows(source, "SELECT active FROM pg_replication_slots", "f");
    execute(source, "INSERT INTO item VALUES (1)");
    String slotLsn =
        queryValue(
            source,
            "SELECT end_lsn FROM pg_replication_slot_advance('sub', pg_current_wal_flush_lsn())");
    execute(source, "INSERT INTO item VALUES (2)");
    execute(target, "ALTER SUBSCRIPTION sub ENABLE");
    waitForRows(
        target, "SELECT last_error ~ '" + slotLsn + "' FROM pg_stat_subscription_stats", "t");
    assertThat(queryRows(target, "TABLE item")).isEmpty();

    execute(target, "ALTER SUBSCRIPTION sub SKIP (lsn = '" + slotLsn + "')");
    waitUntilCaughtUp();
    assertThat(queryRows(target, "TABLE item")).containsExactly("2");
  }

  @Test
  void restoredClusterLeavesTheSlotToTheOriginalUntilItIsEnabled(@TempDir Path directory)
      throws Exception {
    executeOnBoth("CREATE TABLE item (id int PRIMARY KEY)");
    subscribe("FOR ALL TABLES", "");
    waitUntilCaughtUp();
    execute(
        target,
        "CREATE SUBSCRIPTION idle CONNECTION '%s' PUBLICATION pub WITH (enabled = false)"
            .formatted(postgres.getConnectionString()),
        "SELECT pg_create_logical_replication_slot('outbound', 'pgoutput')");
    String backup = directory.resolve("backup").toString();
    CommandResult.runQuorate(
            "backup", backup, "--hosts=" + String.join(",", cluster.getSqlAddresses()))
        .assertSuccess();
    execute(target, "ALTER SUBSCRIPTION sub DISABLE");
    execute(source, "INSERT INTO item VALUES (1)");

    Path restoredDirectory = directory.resolve("restored");
    CommandResult.runQuorate("restore", backup, "--members=1", "--data-dir=" + restoredDirectory)
        .assertSuccess();
    try (LocalCluster restored =
            LocalCluster.builder(restoredDirectory).nodeCount(1).memory("512m").start();
        Connection copy = restored.connect(1)) {
      execute(copy, "DROP SUBSCRIPTION idle");
      assertThat(queryRows(source, "SELECT slot_name FROM pg_replication_slots"))
          .containsExactly("idle", "sub");
      execute(target, "DROP SUBSCRIPTION idle", "SELECT pg_drop_replication_slot('outbound')");
      assertThat(queryRows(copy, "TABLE pg_replication_slots")).isEmpty();
      waitForRows(copy, "SELECT subenabled FROM pg_subscription", "f");
      assertThat(queryRows(copy, "TABLE item")).isEmpty();
      execute(target, "ALTER SUBSCRIPTION sub ENABLE");
      waitUntilCaughtUp();
      assertEqualTables("item");

      String lsn = queryValue(target, "SELECT latest_end_lsn FROM pg_stat_subscription");
      waitForRows(
          source, "SELECT confirmed_flush_lsn >= '" + lsn + "' FROM pg_replication_slots", "t");
      execute(copy, "ALTER SUBSCRIPTION sub ENABLE");
      waitForRows(copy, "SELECT last_error ~ 'has discarded' FROM pg_stat_subscription_stats", "t");
    }
  }

  @Test
  void followsAnotherClusterThroughRestartsOfTheStream(@TempDir Path directory) throws Exception {
    try (LocalCluster other = LocalCluster.builder(directory).nodeCount(1).memory("512m").start();
        Connection publisher = other.connect(1)) {
      execute(target, "CREATE TABLE item (id int PRIMARY KEY)");
      execute(
          publisher,
          "CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE unpublished (id int)",
          "CREATE PUBLICATION pub FOR TABLE item");
      execute(
          target,
          "CREATE SUBSCRIPTION sub CONNECTION '%s' PUBLICATION pub"
              .formatted(other.getConnectionString(1)));
      for (int id = 1; id <= 3; id++) {
        execute(publisher, "INSERT INTO item VALUES (" + id + ")");
        waitForRows(target, "SELECT count(*) FROM item", Integer.toString(id));
        execute(publisher, "INSERT INTO unpublished VALUES (1)");
        execute(target, "ALTER SUBSCRIPTION sub DISABLE");
        execute(publisher, "INSERT INTO unpublished VALUES (2)");
        execute(target, "ALTER SUBSCRIPTION sub ENABLE");
      }
      execute(target, "DROP SUBSCRIPTION sub");
    }
  }

  @Test
  void stopsExactlyBeforeAConflictUntilItIsSkipped() throws Exception {
    executeOnBoth("CREATE TABLE item (id int PRIMARY KEY, name text)");
    execute(source, "INSERT INTO item VALUES (0, 'not copied')");
    subscribe("FOR ALL TABLES", "WITH (copy_data = false, disable_on_error)");
    execute(target, "ALTER SUBSCRIPTION sub DISABLE", "INSERT INTO item VALUES (3, 'local')");
    execute(
        source,
        "UPDATE item SET name = 'missing'",
        "DELETE FROM item",
        "INSERT INTO item VALUES (1, 'a')",
        "INSERT INTO item VALUES (2, 'b'), (3, 'c')",
        "INSERT INTO item VALUES (4, 'd')");
    execute(target, "ALTER SUBSCRIPTION sub ENABLE");
    waitForRows(target, "SELECT subenabled FROM pg_subscription", "f");
    assertThat(queryRows(target, "TABLE item")).containsExactly("1|a", "3|local");
    String error = queryValue(target, "SELECT last_error FROM pg_stat_subscription_stats");
    assertThat(error).contains("item_pkey", "23505");
    assertThat(queryRows(target, "SELECT apply_error_count FROM pg_stat_subscription_stats"))
        .containsExactly("1");

    execute(
        target,
        "ALTER SUBSCRIPTION sub SKIP (lsn = '" + error.replaceAll("(?s).* at ", "") + "')",
        "ALTER SUBSCRIPTION sub ENABLE");
    waitUntilCaughtUp();
    assertThat(queryRows(target, "TABLE item")).containsExactly("1|a", "3|local", "4|d");
    assertThat(queryRows(target, "SELECT subskiplsn FROM pg_subscription")).containsExactly("0/0");
  }

  /** The tables have no key, so a change that is applied twice leaves an extra row. */
  @Test
  void appliesEachChangeOnceThroughAddedTablesAndFailovers() throws Exception {
    executeOnBoth("CREATE TABLE first (id int); CREATE TABLE second (id int)");
    execute(source, "CREATE SEQUENCE ids", "CREATE PUBLICATION other FOR TABLE second");
    AtomicBoolean isWriting = new AtomicBoolean(true);
    try (var executor = Executors.newSingleThreadExecutor();
        Connection writer = postgres.connect()) {
      Future<?> writes =
          executor.submit(() -> {
            while (isWriting.get()) {
              execute(
                  writer,
                  "INSERT INTO first VALUES (nextval('ids')); INSERT INTO second VALUES (lastval()); SELECT pg_sleep(0.001)");
            }
            return null;
          });
      try {
        subscribe("FOR TABLE first", "");
        waitUntilCaughtUp();
        try (Connection blocker = cluster.connect(cluster.waitForCoordinator() % 3 + 1)) {
          execute(blocker, "BEGIN", "LOCK TABLE second IN SHARE MODE");
          execute(target, "ALTER SUBSCRIPTION sub ADD PUBLICATION other");
          waitForRows(source, "SELECT count(*) FROM pg_replication_slots WHERE temporary", "1");
          // The ready table advances while the copy waits.
          waitForPosition();
          execute(blocker, "COMMIT");
        }
        waitUntilCaughtUp();
        for (int count = 0; count < 2; count++) {
          int coordinatorId = cluster.waitForCoordinator();
          target.close();
          target = cluster.connect(coordinatorId % 3 + 1);
          cluster.kill(coordinatorId);
          waitUntilCaughtUp();
          cluster.start(coordinatorId);
          cluster.waitUntilCaughtUp();
        }
      } finally {
        isWriting.set(false);
      }
      writes.get();
    }
    waitUntilCaughtUp();
    assertEqualTables("first", "second");
  }

  @Test
  void repeatsAFailedCopyWhileOtherTablesAdvance() throws Exception {
    executeOnBoth("CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE tag (id int PRIMARY KEY)");
    executeOnBoth("INSERT INTO item VALUES (2)");
    execute(source, "INSERT INTO item VALUES (1)");
    subscribe("FOR ALL TABLES", "");
    execute(source, "INSERT INTO tag VALUES (1)");
    waitForRows(target, "TABLE tag", "1");
    waitForRows(target, "SELECT sync_error_count > 0 FROM pg_stat_subscription_stats", "t");
    execute(target, "DELETE FROM item");
    waitUntilCaughtUp();
    assertEqualTables("item", "tag");
  }

  @Test
  void keepsThePasswordFromOtherRolesErrorsAndLogs() throws Exception {
    execute(source, "CREATE PUBLICATION pub");
    String uri =
        "postgresql://postgres:" + PASSWORD + "@127.0.0.1:" + postgres.getPort() + "/postgres";
    execute(
        target,
        "SET log_min_duration_statement = 0",
        "CREATE SUBSCRIPTION sub CONNECTION '" + uri + "' PUBLICATION pub");
    assertRefused("CREATE SUBSCRIPTION bad '" + uri + "' PUBLICATION pub", "42601");
    assertRefused("ALTER SUBSCRIPTION sub CONNECTION 'password=a " + PASSWORD + "'", "42601");
    assertRefused("ALTER SUBSCRIPTION sub CONNECTION 'socketFactory=java.io.File'", "42601");
    assertRefused("CREATE SUBSCRIPTION bad CONNECTION '" + uri + "x' PUBLICATION pub", "08006");
    execute(target, "ALTER SUBSCRIPTION sub CONNECTION '" + uri + "x'");
    waitForRows(target, "SELECT apply_error_count > 0 FROM pg_stat_subscription_stats", "t");
    assertThat(queryValue(target, "SELECT last_error FROM pg_stat_subscription_stats"))
        .contains("could not connect to the publisher")
        .doesNotContain(PASSWORD);
    assertRefused("DROP SUBSCRIPTION sub", "08006");
    execute(target, "ALTER SUBSCRIPTION sub CONNECTION '" + uri + "'");

    try (Connection observer = cluster.connect(cluster.waitForCoordinator() % 3 + 1)) {
      for (String view : new String[] {"pg_stat_activity", "pg_stat_statements"}) {
        assertThat(String.join("\n", queryRows(observer, "SELECT query FROM " + view)))
            .contains("ALTER SUBSCRIPTION")
            .doesNotContain(PASSWORD);
      }
    }
    execute(target, "CREATE ROLE visitor", "SET ROLE visitor");
    assertThat(queryRows(target, "SELECT subname, subconninfo FROM pg_subscription"))
        .containsExactly("sub|null");
    assertRefused("ALTER SUBSCRIPTION sub REFRESH PUBLICATION", "42501");
    assertRefused("CREATE SUBSCRIPTION bad CONNECTION '" + uri + "' PUBLICATION pub", "42501");
    StringBuilder logs = new StringBuilder();
    for (int nodeId : cluster.getNodeIds()) {
      logs.append(Files.readString(cluster.getLogFile(nodeId)));
    }
    assertThat(logs).contains("CREATE SUBSCRIPTION sub").doesNotContain(PASSWORD);
  }

  @Test
  void restoresFromADump() throws Exception {
    subscribe("", "WITH (synchronous_commit = on, disable_on_error)");
    execute(target, "COMMENT ON SUBSCRIPTION sub IS 'inbound'");
    String dump =
        CommandResult.run(
                new ProcessBuilder(
                    PostgresServer.findProgram("pg_dump"), cluster.getConnectionString(1)))
            .assertSuccess();
    String definition =
        "SELECT subname, subconninfo, subslotname, subpublications, subsynccommit, subdisableonerr,"
            + " obj_description(oid, 'pg_subscription') FROM pg_subscription";
    String expected = queryValue(target, definition);
    execute(target, "DROP SUBSCRIPTION sub");
    execute(
        target,
        dump.lines()
            .filter(line -> line.matches("[A-Z ]+ SUBSCRIPTION .*"))
            .toArray(String[]::new));
    assertThat(queryValue(target, definition)).isEqualTo(expected).endsWith("|inbound");
  }

  private void assertRefused(String sql, String sqlState) {
    assertThatExceptionOfType(SQLException.class)
        .isThrownBy(() -> execute(target, sql))
        .withMessageNotContaining(PASSWORD)
        .extracting(SQLException::getSQLState)
        .isEqualTo(sqlState);
  }

  private void subscribe(String publishedTables, String options) throws SQLException {
    execute(source, "CREATE PUBLICATION pub " + publishedTables);
    execute(
        target,
        "CREATE SUBSCRIPTION sub CONNECTION '%s' PUBLICATION pub %s"
            .formatted(postgres.getConnectionString(), options));
  }

  private void waitUntilCaughtUp() throws Exception {
    waitForRows(target, "SELECT srrelid FROM pg_subscription_rel WHERE srsubstate <> 'r'");
    waitForPosition();
  }

  private void waitForPosition() throws Exception {
    String lsn = queryValue(source, "SELECT pg_current_wal_flush_lsn()");
    waitForRows(target, "SELECT latest_end_lsn >= '" + lsn + "' FROM pg_stat_subscription", "t");
  }

  private void executeOnBoth(String sql) throws SQLException {
    execute(source, sql);
    execute(target, sql);
  }

  private void assertEqualTables(String... names) throws SQLException {
    for (String name : names) {
      String sql = "SELECT t::text FROM " + name + " t";
      List<String> actual = queryRows(target, sql);
      List<String> expected = queryRows(source, sql);
      assertThat(actual.equals(expected))
          .withFailMessage(() ->
              "table %s lacks %s, and has the extra rows %s"
                  .formatted(name, subtractRows(expected, actual), subtractRows(actual, expected)))
          .isTrue();
    }
  }

  /** A report of all rows would be truncated. */
  private static List<String> subtractRows(List<String> rows, List<String> removedRows) {
    List<String> difference = new ArrayList<>(rows);
    removedRows.forEach(difference::remove);
    return difference;
  }
}
