package dev.quorate.server.routing;

import static dev.quorate.server.session.TestCluster.COORDINATOR;
import static dev.quorate.server.session.TestCluster.FOLLOWER;
import static dev.quorate.server.session.TestCluster.execute;
import static dev.quorate.server.session.TestCluster.startInBackground;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.server.session.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(120)
class WholeTableWriteTest {
  /** It makes each attempt long enough for an insert to commit meanwhile. */
  private static final String SLOW_PREDICATE = "id <> 1 OR pg_sleep(0.05)::text = ''";

  private static final String SLOW_CONDITION = " WHERE " + SLOW_PREDICATE;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE item SET weight = 1",
        "DELETE FROM item",
        "INSERT INTO summary SELECT count(*) FROM item",
        "INSERT INTO item (weight) SELECT count(*) FROM item",
        "CREATE TABLE duplicate AS SELECT * FROM item",
        "CREATE MATERIALIZED VIEW duplicate AS SELECT * FROM item"
      })
  void autocommitWriteSucceedsBesideSteadyInserts(String sql, @TempDir Path directory)
      throws Exception {
    runBesideInserts(
        directory, writer -> assertThat(execute(writer, sql + SLOW_CONDITION)).isPositive());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE item_view SET weight = 1 WHERE %s",
        "DELETE FROM item_view WHERE %s",
        "MERGE INTO item USING (SELECT 1) one ON true WHEN MATCHED AND (%s) THEN DELETE",
        "DO $$ BEGIN UPDATE item SET weight = 1 WHERE %s; END $$",
        "DO $$ BEGIN INSERT INTO summary SELECT count(*) FROM item WHERE %s; END $$",
        "SELECT run($$UPDATE item SET weight = 1 WHERE %s$$)",
        "SELECT run($$REFRESH MATERIALIZED VIEW total$$)",
        "REFRESH MATERIALIZED VIEW total",
        "REFRESH MATERIALIZED VIEW report",
        "CREATE TABLE duplicate AS SELECT * FROM list_items() WHERE %s",
        "DO $$ BEGIN REFRESH MATERIALIZED VIEW total; END $$",
        "CREATE TABLE published.duplicate AS SELECT * FROM item WHERE %s"
      })
  void indirectWriteSucceedsBesideSteadyInserts(String template, @TempDir Path directory)
      throws Exception {
    runBesideInserts(
        directory,
        writer -> {
          execute(
              writer,
              """
              CREATE VIEW item_view AS TABLE item;
              CREATE FUNCTION run(sql text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; END';
              CREATE FUNCTION to_cents(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 100';
              CREATE FUNCTION list_items() RETURNS SETOF item STABLE LANGUAGE sql AS 'TABLE public.item';
              CREATE ROLE reader;
              GRANT SELECT ON item TO reader;
              CREATE MATERIALIZED VIEW report AS SELECT count(*) FROM item%1$s WITH NO DATA;
              ALTER MATERIALIZED VIEW report OWNER TO reader;
              CREATE SCHEMA published;
              CREATE PUBLICATION changes FOR TABLES IN SCHEMA published;
              CREATE MATERIALIZED VIEW total AS SELECT to_cents(count(*)::int) FROM item%s WITH NO DATA
              """
                  .formatted(SLOW_CONDITION));
          try (Statement statement = writer.createStatement()) {
            statement.execute(template.formatted(SLOW_PREDICATE));
          }
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT INTO summary", "CREATE TABLE duplicate AS"})
  void longLoadDoesNotBlockTheWritersOfItsSource(String command, @TempDir Path directory)
      throws Exception {
    runBesideInserts(
        directory,
        writer ->
            assertThatThrownBy(() ->
                    execute(
                        writer,
                        command
                            + " SELECT count(*) FROM item"
                            + SLOW_CONDITION.replace("0.05", "1.6")))
                .hasFieldOrPropertyWithValue("SQLState", "40001")
                .hasMessageContaining("READ COMMITTED"));
  }

  @Test
  @ExpectedToFail("Commit order is log order, so a change of the source fails each attempt")
  void longInsertCommitsWhileItsSourceIsWritten(@TempDir Path directory) throws Exception {
    String sql =
        "INSERT INTO summary SELECT count(*) FROM item" + SLOW_CONDITION.replace("0.05", "1.6");
    runBesideInserts(directory, writer -> assertThat(execute(writer, sql)).isOne());
  }

  @Test
  void requestedSourceLockHasATimeLimit(@TempDir Path directory) throws Exception {
    runBesideInserts(
        directory,
        writer -> {
          execute(writer, "SET quorate.exclude_writers = on");
          assertThatThrownBy(() ->
                  execute(
                      writer,
                      "INSERT INTO summary SELECT count(*) FROM item"
                          + SLOW_CONDITION.replace("0.05", "60")))
              .hasMessageContaining("blocked the writers");
        });
  }

  @Test
  void insertOfATriggerDoesNotLimitTheTimeOfAnUpdate(@TempDir Path directory) throws Exception {
    runBesideInserts(
        directory,
        writer -> {
          execute(
              writer,
              """
              CREATE TABLE setting (id int);
              CREATE FUNCTION copy_settings() RETURNS trigger LANGUAGE plpgsql AS
                'BEGIN INSERT INTO summary TABLE setting; RETURN NULL; END';
              CREATE TRIGGER audit BEFORE UPDATE ON item EXECUTE FUNCTION copy_settings();
              SET quorate.exclude_writers = on
              """);
          String sql = "UPDATE item SET weight = 1" + SLOW_CONDITION.replace("0.05", "3");
          assertThat(execute(writer, sql)).isPositive();
        });
  }

  /** The sequence counts the attempts, of which the fifth locks its source for too long. */
  @Test
  void routineThatExceedsTheTimeOfItsLocksRunsAgainWithoutThem(@TempDir Path directory)
      throws Exception {
    runBesideInserts(
        directory,
        writer -> {
          execute(writer, "CREATE SEQUENCE attempt");
          execute(
              writer,
              """
              DO $$ DECLARE number int := nextval('attempt'); BEGIN
                IF number <= 5 THEN INSERT INTO summary SELECT count(*) FROM item; END IF;
                PERFORM pg_sleep(CASE number WHEN 5 THEN 60 ELSE 0.05 END);
              END $$
              """);
        });
  }

  /** The setting asks for the locks of a fifth attempt, which a block keeps until its end. */
  @ParameterizedTest
  @CsvSource({
    "UPDATE item SET weight = 1, 55P03",
    "INSERT INTO summary SELECT count(*) FROM item, 55P03",
    "UPDATE item SET weight = 1 WHERE id = 1, 00000"
  })
  void shortWriteLocksOnlyTheTablesThatItScans(
      String sql, String expectedState, @TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory);
        Connection observer = cluster.connect(COORDINATOR);
        Connection writer = cluster.connect(FOLLOWER)) {
      execute(writer, "CREATE TABLE item (id int PRIMARY KEY, weight int)");
      execute(writer, "CREATE TABLE summary (item_count int)");
      execute(writer, "BEGIN; SET LOCAL quorate.exclude_writers = on");
      execute(writer, sql);
      Throwable failure =
          catchThrowable(() -> execute(observer, "BEGIN; LOCK item IN ROW EXCLUSIVE MODE NOWAIT"));
      assertThat(failure instanceof SQLException error ? error.getSQLState() : "00000")
          .isEqualTo(expectedState);
    }
  }

  private static void runBesideInserts(Path directory, ThrowingConsumer<Connection> test)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory);
        Connection inserter = cluster.connect(COORDINATOR);
        Connection writer = cluster.connect(FOLLOWER)) {
      execute(writer, "CREATE TABLE item (id serial PRIMARY KEY, weight int)");
      execute(writer, "CREATE TABLE summary (item_count int)");
      execute(writer, "INSERT INTO item DEFAULT VALUES");
      AtomicBoolean isStopped = new AtomicBoolean();
      Future<?> inserts =
          startInBackground(() -> {
            while (!isStopped.get()) {
              execute(inserter, "INSERT INTO item DEFAULT VALUES");
            }
            return null;
          });
      try {
        test.accept(writer);
      } finally {
        isStopped.set(true);
        inserts.get();
      }
    }
  }
}
