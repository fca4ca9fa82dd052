package dev.quorate.sql.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.TimeZoneData;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A JDK with other rules is simulated by editing the catalog: the entries are computed for Tokyo,
 * which then becomes Tehran, and the stored checksum of Tehran changes.
 */
class TimeZoneDataTest {
  private static final String LOOKUP =
      "SELECT id FROM event WHERE happened AT TIME ZONE 'Asia/Tehran' = '2024-01-01 03:30'";

  private TestDatabase database;
  private TestSession session;

  @BeforeEach
  void createTable(@TempDir Path directory) {
    database = new TestDatabase(directory);
    session = database.connect();
    session.execute(
        """
        CREATE TABLE event (id int PRIMARY KEY, happened timestamptz, zone text DEFAULT 'UTC');
        INSERT INTO event SELECT id, timestamptz '2024-01-01 00:00Z' + id * interval '1 day' FROM generate_series(0, 500) id
        """);
  }

  @AfterEach
  void closeDatabase() {
    session.close();
    database.close();
  }

  @Test
  void indexWithOtherRulesIsUnusedUntilItIsRepaired() {
    session.execute(
        "CREATE UNIQUE INDEX local_time ON event ((happened AT TIME ZONE 'Asia/Tokyo'))");
    replaceTokyoWithTehran();
    String duplicate = "INSERT INTO event VALUES (-1, '2024-01-01 00:00Z')";

    assertThat(session.query(LOOKUP)).containsExactly("0");
    assertThat(session.getSqlState(duplicate)).isEqualTo("40001");

    database.migrate();
    assertThat(session.query("EXPLAIN " + LOOKUP)).asString().contains("local_time");
    assertThat(session.query(LOOKUP)).containsExactly("0");
    assertThat(session.getSqlState(duplicate)).isEqualTo("23505");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          (((happened AT TIME ZONE 'asia/tehran')::date))              | true
          (date_trunc('day', happened, 'Asia/Tehran'))                 | true
          (id) WHERE happened AT TIME ZONE 'Asia/Tehran' > '2024-06-01' | true
          ((happened AT TIME ZONE zone))                               | true
          ((happened AT TIME ZONE 'Europe/Paris'))                     | false
          ((happened AT TIME ZONE 'UTC'))                              | false
          (happened)                                                   | false
          """)
  void otherRulesAffectOnlyTheIndexesThatCanUseThem(String definition, boolean expectedNotice) {
    session.execute("CREATE INDEX local_time ON event " + definition);
    storeOtherRulesForTehran();
    Catalog catalog = CatalogRecords.readCatalog(database);
    assertThat(Migration.listNotices(catalog)).hasSize(expectedNotice ? 1 : 0);

    database.migrate();
    assertThat(Migration.listNotices(CatalogRecords.readCatalog(database))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"Asia/Tehran, 1", "UTC, 0"})
  void zoneInTheBodyOfANestedFunctionCounts(String zone, int expectedNoticeCount) {
    session.execute(
        """
        CREATE FUNCTION get_time(t timestamptz) RETURNS timestamp IMMUTABLE LANGUAGE plpgsql
          AS $$ BEGIN RETURN t AT TIME ZONE '%s'; END $$;
        CREATE FUNCTION get_day(timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT get_time($1)::date';
        CREATE INDEX local_day ON event (get_day(happened))
        """
            .formatted(zone));
    storeOtherRulesForTehran();

    assertThat(Migration.listNotices(CatalogRecords.readCatalog(database)))
        .hasSize(expectedNoticeCount);
  }

  @Test
  void repairedIndexThatCallsAFunctionIsTrusted() {
    session.execute(
        """
        CREATE FUNCTION get_day(timestamp) RETURNS date IMMUTABLE RETURN $1::date;
        CREATE INDEX local_day ON event (get_day(happened AT TIME ZONE 'Asia/Tehran'))
        """);
    storeOtherRulesForTehran();

    database.migrate();

    assertThat(Migration.listNotices(CatalogRecords.readCatalog(database))).isEmpty();
  }

  @Test
  void temporaryIndexOnANamedZoneOnlyEnforcesUniqueness() {
    session.execute(
        """
        CREATE TEMPORARY TABLE event AS SELECT * FROM event;
        CREATE UNIQUE INDEX local_time ON event ((happened AT TIME ZONE 'Asia/Tehran'))
        """);
    assertThat(session.query("EXPLAIN " + LOOKUP)).asString().doesNotContain("local_time");
    assertThat(session.getSqlState("INSERT INTO event VALUES (-1, '2024-01-01 00:00Z')"))
        .isEqualTo("23505");
  }

  @Test
  void generatedColumnWithOtherRulesIsRecomputedBeforeItIsWritten() {
    session.execute(
        """
        ALTER TABLE event
        ADD local_time timestamp GENERATED ALWAYS AS (happened AT TIME ZONE 'Asia/Tokyo') STORED UNIQUE
        """);
    replaceTokyoWithTehran();
    String duplicate = "INSERT INTO event VALUES (-1, '2024-01-01 00:00Z')";

    assertThat(session.getSqlState(duplicate)).isEqualTo("40001");
    assertThat(session.getSqlState("UPDATE event SET happened = now() WHERE id = 0"))
        .isEqualTo("40001");
    session.execute("UPDATE event SET zone = 'GMT' WHERE id = 0");

    database.migrate();
    assertThat(session.query("SELECT local_time FROM event WHERE id = 0"))
        .containsExactly("2024-01-01 03:30:00");
    assertThat(session.getSqlState(duplicate)).isEqualTo("23505");
    assertThat(Migration.listNotices(CatalogRecords.readCatalog(database))).isEmpty();
  }

  @Test
  @ExpectedToFail("Each coordinator computes with the rules of its own JDK")
  void otherRulesKeepCommittedGeneratedValues() {
    session.execute(
        """
        ALTER TABLE event
        ADD local_time timestamp GENERATED ALWAYS AS (happened AT TIME ZONE 'Asia/Tokyo') STORED
        """);
    replaceTokyoWithTehran();
    database.migrate();

    assertThat(session.query("SELECT local_time FROM event WHERE id = 0"))
        .containsExactly("2024-01-01 09:00:00");
  }

  @Test
  void checkWithOtherRulesIsValidatedAgain() {
    session.execute(
        """
        ALTER TABLE event
        ADD CONSTRAINT late CHECK (happened AT TIME ZONE 'Asia/Tokyo' >= '2024-01-01 09:00')
        """);
    replaceTokyoWithTehran();
    String insert = "INSERT INTO event VALUES (-1, '2024-01-02 00:00Z')";

    assertThat(session.getSqlState(insert)).isEqualTo("40001");
    assertThat(Migration.listNotices(CatalogRecords.readCatalog(database)))
        .singleElement()
        .asString()
        .contains("public.event", "time zone data");

    database.migrate();
    assertThat(session.query("SELECT convalidated FROM pg_constraint WHERE conname = 'late'"))
        .containsExactly("f");
    session.execute(insert);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ADD local_time timestamp GENERATED ALWAYS AS (happened AT TIME ZONE '%s') STORED",
        "ADD CHECK (happened AT TIME ZONE '%s' > '2000-01-01')"
      })
  void alterationEvaluatesOnlyStoredRules(String action) {
    storeOtherRulesForTehran();
    String alteration = "ALTER TABLE event " + action;

    assertThat(session.getSqlState(alteration.formatted("Asia/Tehran"))).isEqualTo("40001");
    session.execute(alteration.formatted("Europe/Paris"));
    session.execute("INSERT INTO event VALUES (-1, '2024-01-01 00:00Z')");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE INDEX failing ON event (%s)                            | P0001
          CREATE INDEX failing ON event (%s)                            | 23514
          CREATE INDEX failing ON event (%s)                            | U0001
          CREATE INDEX failing ON event (id) WHERE %s IS NOT NULL | 42883
          ALTER TABLE event ADD t timestamp GENERATED ALWAYS AS (%s) STORED | P0001
          """)
  void failingFunctionStopsNeitherVerificationNorTheMigrationOfAnotherDatabase(
      String definition, String sqlState) {
    session.execute("CREATE DATABASE billing");
    session.execute(
        """
        CREATE TABLE failure ();
        CREATE FUNCTION check_time(t timestamp) RETURNS timestamp IMMUTABLE LANGUAGE plpgsql AS $$
          BEGIN
            IF EXISTS (SELECT FROM failure) THEN RAISE SQLSTATE '%s'; END IF;
            RETURN t;
          END $$
        """
            .formatted(sqlState));
    session.execute(definition.formatted("check_time(happened AT TIME ZONE 'Asia/Tehran')"));
    session.execute("INSERT INTO failure DEFAULT VALUES");
    try (TestSession billing = database.connectTo("billing", "quorate")) {
      billing.execute(
          "CREATE TABLE event (t timestamptz); CREATE INDEX ON event ((t AT TIME ZONE 'Asia/Tehran'))");
    }
    assertThat(CatalogRecords.findProblems(database, "event")).hasSize(1);

    storeOtherRulesForTehran();
    database.migrate();

    assertThat(Migration.countPendingObjects(CatalogRecords.readCatalog(database))).isZero();
  }

  @ParameterizedTest
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  @ValueSource(
      strings = {
        "timezone('utc', now())",
        "timezone('Asia/Tehran', clock_timestamp())",
        "date_trunc('day', timezone('utc', $1)) + current_setting('app.term', true)::interval",
        "date_trunc('day', timezone('utc', $1)) + get_term()"
      })
  void columnThatCallsAUsersFunctionKeepsItsValues(String result) {
    session.execute(
        """
        CREATE SCHEMA app;
        CREATE FUNCTION public.get_term() RETURNS interval IMMUTABLE LANGUAGE sql AS $$ SELECT interval '1 day' $$;
        CREATE FUNCTION app.get_term() RETURNS interval IMMUTABLE LANGUAGE sql AS $$ SELECT interval '2 days' $$;
        SET search_path = app, public;
        SET app.term = '3 days';
        CREATE FUNCTION get_due(timestamptz) RETURNS timestamp IMMUTABLE LANGUAGE sql AS $$ SELECT %s $$;
        ALTER TABLE event ADD due timestamp GENERATED ALWAYS AS (get_due(happened)) STORED,
          ADD local_time timestamp GENERATED ALWAYS AS (happened AT TIME ZONE 'Asia/Tokyo') STORED
        """
            .formatted(result));
    String query = "SELECT id, due FROM event ORDER BY id";
    List<String> expected = session.query(query);
    replaceTokyoWithTehran();

    database.migrate();

    assertThat(session.query(query)).isEqualTo(expected);
    assertThat(session.query("SELECT local_time FROM event WHERE id = 0"))
        .containsExactly("2024-01-01 03:30:00");
    assertThat(Migration.countPendingObjects(CatalogRecords.readCatalog(database))).isZero();
  }

  @Test
  void repairAndVerificationUseTheSearchPathOfTheDatabase() {
    session.execute(
        """
        CREATE SCHEMA app;
        ALTER DATABASE quorate SET search_path = app, public;
        SET search_path = app, public;
        CREATE FUNCTION get_offset() RETURNS interval IMMUTABLE LANGUAGE sql AS $$ SELECT interval '6 hours' $$;
        CREATE FUNCTION get_day(timestamptz) RETURNS timestamp IMMUTABLE LANGUAGE sql
          AS $$ SELECT date_trunc('day', timezone('utc', $1) - get_offset()) $$;
        CREATE UNIQUE INDEX business_day ON event (get_day(happened))
        """);
    assertThat(CatalogRecords.findProblems(database, "event")).isEmpty();
    storeOtherRulesForTehran();

    database.migrate();

    assertThat(Migration.listNotices(CatalogRecords.readCatalog(database))).isEmpty();
  }

  @Test
  void releaseWithEqualRulesAffectsNothing() {
    session.execute("CREATE INDEX local_time ON event ((happened AT TIME ZONE zone))");
    TimeZoneData local = TimeZoneData.LOCAL;
    CatalogRecords.replaceText(database, local.oid(), '"' + local.version() + '"', "\"1999a\"");

    assertThat(Migration.listNotices(CatalogRecords.readCatalog(database))).isEmpty();
  }

  @Test
  void verificationFindsARowThatOtherRulesHaveRouted() {
    session.execute(
        """
        CREATE TABLE trip (departed timestamptz) PARTITION BY RANGE ((departed AT TIME ZONE 'Asia/Tokyo'));
        CREATE TABLE trip_2024 PARTITION OF trip FOR VALUES FROM ('2024-01-01') TO ('2025-01-01');
        INSERT INTO trip VALUES ('2023-12-31 16:00Z'), ('2024-06-01 00:00Z')
        """);
    assertThat(CatalogRecords.findProblems(database, "trip_2024")).isEmpty();

    int tableOid = Integer.parseInt(session.query("SELECT 'trip'::regclass::oid").getFirst());
    CatalogRecords.replaceText(database, tableOid, "Tokyo", "Tehran");

    assertThat(CatalogRecords.findProblems(database, "trip_2024"))
        .singleElement()
        .asString()
        .contains("1 rows are outside the bounds");
  }

  private void replaceTokyoWithTehran() {
    int tableOid = Integer.parseInt(session.query("SELECT 'event'::regclass::oid").getFirst());
    CatalogRecords.replaceText(database, tableOid, "Tokyo", "Tehran");
    storeOtherRulesForTehran();
  }

  private void storeOtherRulesForTehran() {
    TimeZoneData local = TimeZoneData.LOCAL;
    CatalogRecords.replaceText(database, local.oid(), '"' + local.version() + '"', "\"1999a\"");
    CatalogRecords.replaceText(
        database,
        local.oid(),
        "Tehran\":" + local.checksumsByZoneId().get("Asia/Tehran"),
        "Tehran\":1");
  }

  @Test
  void rowIsNotRoutedWithOtherRules() {
    session.execute(
        """
        CREATE TABLE visit (happened timestamptz) PARTITION BY LIST (((happened AT TIME ZONE 'Asia/Tehran')::date));
        CREATE TABLE visit_default PARTITION OF visit DEFAULT
        """);
    storeOtherRulesForTehran();
    String insert = "INSERT INTO visit VALUES ('2024-01-02 00:00Z')";

    assertThat(session.getSqlState(insert)).isEqualTo("40001");
    database.migrate();
    assertThat(session.getSqlState(insert)).isEqualTo("00000");
  }
}
