package dev.quorate.sql.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.catalog.ClusterVersion;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The results and definitions that cluster version 4 corrects. */
class Version4MigrationTest {
  private static final String CREATE_ITEM =
      """
      CREATE TABLE item (codes int[], has_null bool GENERATED ALWAYS AS (NULL::int = ANY (ARRAY[codes])) STORED);
      CREATE INDEX ON item (codes) WHERE (NULL::int = ANY (ARRAY[codes])) IS NOT NULL;
      """;
  private static final String INSERT = "INSERT INTO item VALUES ('{}')";
  private static final String LOOKUP =
      "SELECT has_null FROM item WHERE (NULL::int = ANY (ARRAY[codes])) IS NOT NULL";

  private TestDatabase database;
  private TestSession session;

  @BeforeEach
  void createTables(@TempDir Path directory) {
    database = new TestDatabase(directory, ClusterVersion.V3);
    session = database.connect();
    session.execute(
        CREATE_ITEM
            + """
            CREATE TABLE a (kg int, code varchar(3) PRIMARY KEY);
            CREATE TABLE b (kg numeric, code text);
            INSERT INTO a VALUES (2, 'abc');
            INSERT INTO b VALUES (2.00, 'abc')
            """);
  }

  @AfterEach
  void closeDatabase() {
    session.close();
    database.close();
  }

  @Test
  void starInTheValuesOfAnOldViewStaysTheWholeRow() {
    String query = "SELECT v.column1::text FROM a, LATERAL (VALUES (%s)) v";
    assertThat(session.getSqlState("CREATE VIEW whole AS " + query.formatted("a.*")))
        .isEqualTo("0A000");
    session.execute("CREATE VIEW whole AS " + query.formatted("a"));
    int oid = Integer.parseInt(session.query("SELECT 'whole'::regclass::oid").getFirst());
    CatalogRecords.replaceText(database, oid, "VALUES (a)", "VALUES (a.*)");
    assertThat(session.query("TABLE whole")).containsExactly("(2,abc)");

    database.raiseClusterVersion();

    assertThat(session.query("TABLE whole")).containsExactly("(2,abc)");
  }

  @Test
  void nullEqualsNoElementOfNestedEmptyArrays() {
    session.execute(INSERT);
    assertThat(session.query(LOOKUP)).isEmpty();
    database.raiseClusterVersion();
    database.migrate();
    assertItemIsRepaired();
  }

  @Test
  void repairWaitsForAWriterFromBeforeTheRaise() throws InterruptedException {
    session.execute("BEGIN ISOLATION LEVEL READ COMMITTED;" + INSERT);
    database.raiseClusterVersion();
    CompletableFuture<List<String>> migration = new CompletableFuture<>();
    Thread thread =
        Thread.ofPlatform()
            .start(() -> migration.completeAsync(database::migrate, Runnable::run).join());
    thread.join(500);
    session.execute("COMMIT");
    migration.join();
    assertItemIsRepaired();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7})
  void repairThatSpansTheRaiseIsRepeated(int transactionNumber, @TempDir Path directory) {
    closeDatabase();
    database = new TestDatabase(directory, ClusterVersion.V2);
    session = database.connect();
    session.execute(CREATE_ITEM + INSERT);
    database.raiseClusterVersion(ClusterVersion.V3);
    AtomicInteger transactionCount = new AtomicInteger();
    database.setSideTransactionListener(() -> {
      if (transactionCount.incrementAndGet() == transactionNumber) {
        database.raiseClusterVersion();
      }
    });
    database.migrate();
    database.migrate();
    assertItemIsRepaired();
  }

  @Test
  void temporaryIndexFromBeforeTheRaiseIsUnused() {
    String lookup = "SELECT codes FROM scratch WHERE (NULL::int = ANY (ARRAY[codes]))::int = 0";
    session.execute(
        """
        CREATE TEMP TABLE scratch AS SELECT array_fill(1, ARRAY[size]) AS codes FROM generate_series(0, 200) size;
        CREATE INDEX derived ON scratch (((NULL::int = ANY (ARRAY[codes]))::int))
        """);
    database.raiseClusterVersion();
    assertThat(session.query(lookup)).containsExactly("{}");
    session.execute("REINDEX INDEX derived");
    assertThat(session.query("EXPLAIN " + lookup)).asString().contains("derived");
  }

  /** Release 0.1.0 stored a literal as it was written. */
  @Test
  void timeInASkippedHourHasTheEarlierOffset() {
    session.execute("CREATE TABLE shift (start timetz GENERATED ALWAYS AS ('02:30:00-04') STORED)");
    int oid = Integer.parseInt(session.query("SELECT 'shift'::regclass::oid").getFirst());
    CatalogRecords.replaceText(database, oid, "02:30:00-04", "2024-03-10 02:30 America/New_York");
    assertThat(session.query("INSERT INTO shift DEFAULT VALUES RETURNING start"))
        .containsExactly("02:30:00-04");
    database.raiseClusterVersion();
    database.migrate();
    assertThat(session.query("TABLE shift")).containsExactly("02:30:00-05");
  }

  @Test
  void viewMergesToTheColumnWithoutACast() {
    session.execute("CREATE VIEW weight AS SELECT kg FROM a JOIN b USING (kg)");
    assertThat(session.query("TABLE weight")).containsExactly("2");
    database.raiseClusterVersion();
    assertThat(session.query("TABLE weight")).containsExactly("2.00");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "VALUES (1) FOR UPDATE",
        "SELECT (VALUES (kg) FOR SHARE) FROM a",
        "SELECT kg FROM a JOIN b USING (kg) GROUP BY a.kg ORDER BY kg",
        "SELECT * FROM a NATURAL JOIN b GROUP BY a.kg, a.code",
        "SELECT (SELECT kg + 1) FROM a JOIN b USING (kg) GROUP BY a.kg HAVING kg > 1",
        "SELECT DISTINCT kg FROM a JOIN b USING (kg) ORDER BY a.kg::numeric",
        "SELECT kg FROM a JOIN (VALUES (2::int8)) c (kg) USING (kg) JOIN b USING (kg) GROUP BY a.kg"
      })
  void viewThatVersion4RefusesKeepsItsResultAndItsDumpRestores(String query) {
    assertThat(session.getSqlState("CREATE VIEW report AS " + query)).isEqualTo("00000");
    List<String> expected = session.query("SELECT to_json(report) FROM report");
    assertThat(expected).isNotEmpty();
    database.raiseClusterVersion();

    assertThat(session.getSqlState("CREATE VIEW refused AS " + query))
        .isIn("0A000", "42803", "42P10");
    assertThat(session.query("SELECT to_json(report) FROM report")).isEqualTo(expected);
    session.execute(
        "CREATE VIEW restored AS " + session.query("SELECT pg_get_viewdef('report')").getFirst());
    assertThat(session.query("SELECT to_json(restored) FROM restored")).isEqualTo(expected);
  }

  private void assertItemIsRepaired() {
    assertThat(session.query(LOOKUP)).containsExactly("f");
    assertThat(CatalogRecords.findProblems(database, "item")).isEmpty();
  }
}
