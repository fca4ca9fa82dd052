package dev.quorate.sql.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.catalog.ClusterVersion;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An upgrade from cluster version 3, directly or through a release of version 4. */
class Version3UpgradeTest {
  private static final String SHADOWED_QUERY =
      "SELECT (SELECT count(*) FROM staff s WHERE home_depot = depot_id), depot_id"
          + " FROM shipment s JOIN depot d USING (depot_id) GROUP BY s.depot_id";

  private TestDatabase database;
  private TestSession session;

  @BeforeEach
  void createTables(@TempDir Path directory) {
    database = new TestDatabase(directory, ClusterVersion.V3);
    session = database.connect();
    session.execute(
        """
        CREATE TABLE shipment (id int PRIMARY KEY, depot_id int);
        CREATE TABLE old_shipment (id int PRIMARY KEY, depot_id int);
        CREATE TABLE depot (depot_id bigint PRIMARY KEY);
        CREATE TABLE staff (home_depot bigint);
        INSERT INTO shipment VALUES (1, 7);
        INSERT INTO depot VALUES (7);
        INSERT INTO staff VALUES (7)
        """);
  }

  @AfterEach
  void closeDatabase() {
    session.close();
    database.close();
  }

  @ParameterizedTest
  @CsvSource({
    "READ COMMITTED, true",
    "READ COMMITTED, false",
    "SERIALIZABLE, true",
    "SERIALIZABLE, false"
  })
  void uniqueIndexRefusesTheDuplicateOfARowFromBeforeTheRaise(
      String isolation, boolean commitsFirst) {
    String insert = "INSERT INTO closing VALUES ('%s 12:00+00')";
    session.execute(
        """
        CREATE TABLE closing (closed_at timestamptz);
        CREATE UNIQUE INDEX ON closing (date_trunc('day', closed_at, 'MSK'))
        """);
    session.execute("BEGIN ISOLATION LEVEL " + isolation + ";" + insert.formatted("2009-07-14"));
    database.raiseClusterVersion();
    try (TestSession other = database.connect()) {
      other.execute(insert.formatted("2026-01-01"));
      if (!commitsFirst) {
        other.execute(insert.formatted("2009-07-14"));
      }
      assertThat(session.getSqlState("COMMIT")).isEqualTo("40001");
      if (commitsFirst) {
        session.execute(insert.formatted("2009-07-14"));
      }

      assertThat(other.getSqlState(insert.formatted("2009-07-14"))).isEqualTo("23505");
    }
    database.migrate();
    assertThat(CatalogRecords.findProblems(database, "closing")).isEmpty();
  }

  @Test
  void raiseSparesTheWritersOfUnchangedConstraints() {
    session.execute(
        """
        CREATE TABLE closing (closed_at timestamptz);
        CREATE UNIQUE INDEX ON closing (date_trunc('day', closed_at, 'MSK'));
        CREATE TABLE account (email text);
        CREATE UNIQUE INDEX ON account (lower(email));
        CREATE INDEX ON account (reverse(email))
        """);
    session.execute(
        "BEGIN ISOLATION LEVEL READ COMMITTED; TABLE closing; INSERT INTO account VALUES ('a')");
    database.raiseClusterVersion();
    assertThat(session.getSqlState("INSERT INTO closing VALUES (now()); COMMIT"))
        .isEqualTo("00000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (r).depot_id FROM (SELECT s AS r FROM shipment s UNION ALL SELECT o FROM old_shipment o) u",
        "SELECT (COALESCE(old_shipment, shipment)).depot_id FROM shipment LEFT JOIN old_shipment USING (id)",
        "SELECT (CASE WHEN s.id = 1 THEN s.* ELSE o.* END).depot_id FROM shipment s LEFT JOIN old_shipment o ON true",
        "WITH RECURSIVE w(n, r) AS (SELECT 1, s FROM shipment s UNION ALL SELECT n + 1, ROW(n, 0) FROM w WHERE n < 2)"
            + " SELECT n, r::text FROM w",
        SHADOWED_QUERY,
        "SELECT (SELECT count(s) FROM staff s WHERE s.home_depot = depot_id), EXISTS (SELECT s.* FROM (VALUES (7)) s"
            + " JOIN staff ON s.column1 = home_depot WHERE home_depot IN (SELECT depot_id FROM unnest('{1}'::int[]) s))"
            + " FROM shipment s JOIN depot d USING (depot_id) GROUP BY s.depot_id",
        "SELECT (SELECT count(*) FROM staff shipment, (SELECT shipment.depot_id AS id) t WHERE t.id = depot_id)"
            + " FROM shipment JOIN depot USING (depot_id) GROUP BY shipment.depot_id",
        "SELECT DISTINCT (COALESCE(o, s)).id, (SELECT count(*) FROM staff s WHERE home_depot = depot_id), depot_id"
            + " FROM shipment s JOIN depot USING (depot_id) LEFT JOIN old_shipment o (id, old_id) ON true"
            + " ORDER BY depot_id"
      })
  void viewKeepsItsResultAndItsDumpRestores(String query) {
    session.execute("CREATE VIEW report AS " + query);
    List<String> expected = session.query("TABLE report");
    assertThat(expected).isNotEmpty();
    database.raiseClusterVersion();

    assertThat(session.query("TABLE report")).isEqualTo(expected);
    assertThat(session.query(session.query("SELECT pg_get_viewdef('report')").getFirst()))
        .isEqualTo(expected);
  }

  @Test
  void constantHasTheResultOfTheClustersVersion() {
    String query = "SELECT date_trunc('day', %s, 'MSK') AT TIME ZONE 'UTC'";
    String constant = "timestamptz '2009-07-14 12:00+00'";
    session.execute("CREATE TABLE closing AS SELECT " + constant + " AS closed_at");
    assertThat(session.query(query.formatted(constant)))
        .isEqualTo(session.query(query.formatted("closed_at") + " FROM closing"));
  }

  @Test
  void regprocConstantKeepsItsOverload() {
    session.execute("CREATE VIEW report AS SELECT 'initcap'::regproc::regprocedure::text");
    int oid = Integer.parseInt(session.query("SELECT 'report'::regclass::oid").getFirst());
    CatalogRecords.replaceText(database, oid, "initcap", "lower");
    database.raiseClusterVersion();
    assertThat(session.query("TABLE report")).containsExactly("lower(text)");
  }

  @Test
  void viewsThatVersion4HasBrokenAreRepaired() {
    session.execute("CREATE VIEW report AS " + SHADOWED_QUERY);
    session.execute(
        """
        CREATE VIEW depot_id AS SELECT (r).depot_id
        FROM (SELECT s AS r FROM shipment s UNION ALL SELECT o FROM old_shipment o) u
        """);
    database.raiseClusterVersion(ClusterVersion.V4);
    assertThat(session.getSqlState("TABLE report")).isEqualTo("42703");
    assertThat(session.getSqlState("TABLE depot_id")).isEqualTo("42703");
    database.raiseClusterVersion();
    assertThat(session.query("SELECT * FROM report, depot_id")).containsExactly("1|7|7");
  }

  @ParameterizedTest
  @EnumSource(names = {"V3", "V4"})
  void definitionsKeepAnEnumWithTheNameOfANewType(ClusterVersion version) {
    session.execute(
        """
        CREATE TYPE trigger AS ENUM ('manual', 'timer');
        CREATE TABLE job (cause trigger DEFAULT 'manual'::trigger CHECK (cause <> 'timer'::trigger));
        CREATE INDEX ON job (cause) WHERE cause = 'manual'::trigger;
        CREATE VIEW report AS SELECT cause FROM job WHERE cause::text::trigger = 'manual';
        INSERT INTO job DEFAULT VALUES
        """);
    assertThat(session.query("SELECT pg_get_viewdef('report')")).asString().contains("::trigger");
    database.raiseClusterVersion(version);
    database.migrate();
    database.raiseClusterVersion();
    database.migrate();

    session.execute("INSERT INTO job DEFAULT VALUES");
    assertThat(session.query("TABLE report")).containsExactly("manual", "manual");
    assertThat(CatalogRecords.findProblems(database, "job")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          CREATE VIEW activity AS SELECT * FROM pg_stat_user_tables                         | 0A000
          CREATE VIEW activity AS SELECT relname FROM pg_stat_user_tables                   | 00000
          CREATE VIEW unit AS SELECT * FROM unnest(ARRAY[ROW(1, 2)]) AS u(id int, kg int)   | 0A000
          CREATE VIEW unit AS SELECT * FROM json_to_record('{}') AS u(id int)               | 00000
          CREATE TABLE label (header bytea DEFAULT convert_to('a', 'LATIN1'))               | 0A000
          CREATE TABLE label (header bytea DEFAULT convert_to('a', 'UTF-8'))                | 00000
          """)
  void definitionThatTheEarlierReleaseCannotEvaluateIsRefused(String definition, String state) {
    assertThat(session.getSqlState(definition)).isEqualTo(state);
  }

  @Test
  @ExpectedToFail(
      value = "The check does not know which literals the earlier release refuses",
      withExceptions = AssertionError.class)
  void literalThatTheEarlierReleaseCannotReadIsRefused() {
    assertThat(session.getSqlState("CREATE VIEW report AS SELECT interval '2 millenniums'"))
        .isEqualTo("0A000");
  }
}
