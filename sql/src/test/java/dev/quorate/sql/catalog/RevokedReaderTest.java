package dev.quorate.sql.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.error.SqlException;
import dev.quorate.transaction.control.MemoryLimits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A privilege is withdrawn during a statement whose snapshot then moves. */
class RevokedReaderTest extends DatabaseTest {
  private static final int HISTORY_BYTES = 100_000;

  @Override
  protected TestDatabase createDatabase(Path directory) {
    MemoryLimits limits = MemoryLimits.forHeap(Runtime.getRuntime().maxMemory());
    return new TestDatabase(
        directory,
        ClusterVersion.NEWEST,
        new MemoryLimits(limits.transactionBytes(), limits.budget(), HISTORY_BYTES, Duration.ZERO));
  }

  /** The result is the number of rows from after the change that the query sees, or its error. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          GRANT SELECT ON salary TO analyst | salary | REVOKE SELECT ON salary FROM analyst | 42501
          GRANT SELECT (id, amount) ON salary TO PUBLIC | salary | REVOKE SELECT (amount) ON salary FROM PUBLIC | 42501
          GRANT SELECT ON salary TO staff | salary | REVOKE SELECT ON salary FROM staff | 42501
          GRANT SELECT ON salary TO staff | salary | REVOKE staff FROM analyst | 42501
          ALTER ROLE analyst SUPERUSER | salary | ALTER ROLE analyst NOSUPERUSER | 42501
          SELECT | report | REVOKE SELECT ON report FROM PUBLIC | 42501
          GRANT SELECT ON salary TO auditor; ALTER VIEW report OWNER TO auditor | report | REVOKE SELECT ON salary FROM auditor | 42501
          GRANT SELECT ON salary TO analyst | salary | ALTER TABLE salary ENABLE ROW LEVEL SECURITY | 0
          GRANT SELECT ON salary TO staff; GRANT staff TO auditor; ALTER VIEW report OWNER TO auditor | report | REVOKE staff FROM auditor | 42501
          GRANT SELECT ON salary, filler TO PUBLIC | salary | REVOKE SELECT ON filler FROM PUBLIC | 1
          GRANT SELECT ON salary TO analyst; GRANT staff TO auditor; ALTER VIEW report OWNER TO auditor | salary | REVOKE staff FROM auditor | 1
          GRANT SELECT ON salary TO analyst, auditor | salary | REVOKE SELECT ON salary FROM auditor; DROP ROLE auditor | 1
          GRANT ALL ON salary TO analyst | salary | REVOKE DELETE ON salary FROM analyst; ALTER ROLE analyst PASSWORD 'new' | 1
          """)
  void queryThatWaitsForAnAdvisoryLockSeesNoRowFromAfterItsLoss(
      String grant, String source, String change, String expectedResult) {
    // A query that loses nothing must not be rerun, and this one could not be.
    String effect = expectedResult.equals("1") ? "setval('counter', 1)" : "0";
    assertThat(
            queryAcrossChange(
                grant,
                source,
                change,
                "SERIALIZABLE",
                effect + " + length(pg_advisory_xact_lock(1)::text)",
                0))
        .isEqualTo(expectedResult);
  }

  @ParameterizedTest
  @CsvSource({"SERIALIZABLE", "READ COMMITTED"})
  void laggingQueryKeepsItsSnapshotAfterALoss(String isolation) {
    assertThat(
            queryAcrossChange(
                "GRANT SELECT ON salary TO analyst",
                "salary",
                "REVOKE SELECT ON salary FROM analyst",
                isolation,
                "(SELECT 0 FROM gate FOR UPDATE)",
                HISTORY_BYTES / 3))
        .isEqualTo("0");
  }

  /** The query evaluates {@code wait} between its lookups in {@code source}. */
  private String queryAcrossChange(
      String grant, String source, String change, String isolation, String wait, int fillerBytes) {
    session.execute(
        """
        CREATE ROLE analyst; CREATE ROLE staff; CREATE ROLE auditor; GRANT staff TO analyst;
        CREATE TABLE salary (id int PRIMARY KEY, amount int);
        CREATE VIEW report AS TABLE salary;
        CREATE TABLE gate AS SELECT 1 AS id;
        CREATE TABLE filler (padding text);
        CREATE SEQUENCE counter;
        GRANT ALL ON gate, report, counter TO PUBLIC;
        """
            + grant);
    session.execute("BEGIN; SELECT pg_advisory_xact_lock(1) FROM gate FOR UPDATE");
    other.startStatementsBlocking();
    other.execute("SET ROLE analyst; BEGIN ISOLATION LEVEL " + isolation);
    String query =
        """
        SELECT count((SELECT amount FROM %s WHERE id = n)), sum(CASE n WHEN 2 THEN %s END)
        FROM generate_series(1, 3000) n
        """
            .formatted(source, wait);
    CompletableFuture<String> result =
        runInBackground(() -> {
          try {
            return other.query(query).getFirst().substring(0, 1);
          } catch (SqlException e) {
            return e.getCode();
          }
        });
    waitUntilBlocked(result);
    try (TestSession writer = database.connect()) {
      writer.execute(change);
      writer.execute("INSERT INTO salary VALUES (3000, 7)");
      writer.execute("INSERT INTO filler VALUES (repeat('x', %d))".formatted(fillerBytes));
      // A read waits until the replica has applied every commit.
      writer.execute("TABLE gate");
    }
    session.execute("ROLLBACK");
    return result.join();
  }
}
