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
import org.junitpioneer.jupiter.ExpectedToFail;

/** The open bugs of an upgrade from cluster version 3. */
class Version3KnownIssuesTest {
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

  @Test
  @ExpectedToFail(
      value = "The scan for rows without an entry does not see open transactions",
      withExceptions = AssertionError.class)
  void uniqueIndexRefusesTheDuplicateOfARowFromBeforeTheRaise() {
    String insert = "INSERT INTO closing VALUES ('%s 12:00+00')";
    session.execute(
        """
        CREATE TABLE closing (closed_at timestamptz);
        CREATE UNIQUE INDEX ON closing (date_trunc('day', closed_at, 'MSK'))
        """);
    session.execute("BEGIN ISOLATION LEVEL READ COMMITTED;" + insert.formatted("2009-07-14"));
    database.raiseClusterVersion();
    try (TestSession other = database.connect()) {
      other.execute(insert.formatted("2026-01-01"));
      session.execute("COMMIT");

      assertThat(other.getSqlState(insert.formatted("2009-07-14"))).isEqualTo("23505");
    }
  }

  @Test
  @ExpectedToFail("From version 4, the whole rows of two tables unite to a record without fields")
  void viewOfTwoTablesWholeRowsKeepsItsResult() {
    session.execute(
        """
        CREATE VIEW report AS SELECT (r).depot_id
        FROM (SELECT s AS r FROM shipment s UNION ALL SELECT o FROM old_shipment o) u
        """);
    assertRaiseKeepsReport("7");
  }

  @Test
  @ExpectedToFail("The migration qualifies a USING column with an alias that a subquery shadows")
  void viewWithAShadowedAliasKeepsItsResult() {
    session.execute(
        """
        CREATE VIEW report AS SELECT (SELECT count(*) FROM staff s WHERE home_depot = depot_id), depot_id
        FROM shipment s JOIN depot d USING (depot_id) GROUP BY s.depot_id
        """);
    assertRaiseKeepsReport("1|7");
  }

  @Test
  @ExpectedToFail("A stored cast has no schema, and the new built-in type takes precedence")
  void viewWithAnEnumNamedTriggerKeepsItsResult() {
    session.execute(
        """
        CREATE TYPE public.trigger AS ENUM ('manual');
        CREATE TYPE trigges AS ENUM ('manual');
        CREATE TABLE job AS SELECT 'manual'::public.trigger AS cause;
        CREATE VIEW report AS SELECT cause FROM job WHERE cause::text::trigges = 'manual'
        """);
    int oid = Integer.parseInt(session.query("SELECT 'report'::regclass::oid").getFirst());
    CatalogRecords.replaceText(database, oid, "trigges", "trigger");
    assertRaiseKeepsReport("manual");
  }

  @Test
  @ExpectedToFail(
      value = "Only the names of relations, functions and operators are compared",
      withExceptions = AssertionError.class)
  void definitionThatTheEarlierReleaseCannotEvaluateIsRefused() {
    assertThat(
            List.of(
                "CREATE VIEW activity AS SELECT * FROM pg_stat_user_tables",
                "CREATE VIEW unit AS SELECT * FROM unnest(ARRAY[ROW(1, 2)]) AS u(id int, kg int)",
                "CREATE TABLE label (header bytea DEFAULT convert_to('a', 'LATIN1'))"))
        .map(session::getSqlState)
        .containsOnly("0A000");
  }

  private void assertRaiseKeepsReport(String expectedRow) {
    database.raiseClusterVersion();
    database.migrate();
    assertThat(session.query("TABLE report")).containsExactly(expectedRow);
  }
}
