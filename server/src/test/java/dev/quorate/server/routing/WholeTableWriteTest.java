package dev.quorate.server.routing;

import static dev.quorate.server.session.TestCluster.COORDINATOR;
import static dev.quorate.server.session.TestCluster.FOLLOWER;
import static dev.quorate.server.session.TestCluster.execute;
import static dev.quorate.server.session.TestCluster.startInBackground;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.server.session.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(120)
class WholeTableWriteTest {
  /** It makes each attempt long enough for an insert to commit meanwhile. */
  private static final String SLOW_CONDITION = " WHERE id <> 1 OR pg_sleep(0.05)::text = ''";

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

  @Test
  void longInsertDoesNotBlockTheWritersOfItsSource(@TempDir Path directory) throws Exception {
    runBesideInserts(
        directory,
        writer ->
            assertThatThrownBy(() ->
                    execute(
                        writer,
                        "INSERT INTO summary SELECT count(*) FROM item"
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
