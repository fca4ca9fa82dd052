package dev.quorate.server.routing;

import static dev.quorate.server.session.TestCluster.COORDINATOR;
import static dev.quorate.server.session.TestCluster.FOLLOWER;
import static dev.quorate.server.session.TestCluster.execute;
import static dev.quorate.server.session.TestCluster.startInBackground;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.server.session.TestCluster;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.Transaction;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void longInsertCommitsWhileItsSourceIsWritten(@TempDir Path directory) throws Exception {
    runBesideInserts(
        directory,
        writer -> {
          execute(
              writer,
              "INSERT INTO summary SELECT count(*) FROM item"
                  + SLOW_CONDITION.replace("0.05", "1.6"));
          // The source has grown since the snapshot of the attempt that committed.
          assertThat(
                  TestCluster.queryColumn(
                      writer, "SELECT item_count < (SELECT count(*) - 2 FROM item) FROM summary"))
              .containsExactly("t");
        });
  }

  @Test
  void longInsertIntoItsBusySourceDoesNotBlockTheWriters(@TempDir Path directory) throws Exception {
    runBesideInserts(
        directory,
        writer ->
            assertThatThrownBy(() ->
                    execute(
                        writer,
                        "INSERT INTO item (weight) SELECT count(*) FROM item"
                            + SLOW_CONDITION.replace("0.05", "1.6")))
                .hasFieldOrPropertyWithValue("SQLState", "40001")
                .hasMessageContaining("READ COMMITTED"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SELECT count(*) FROM summary", "LOCK summary IN ACCESS SHARE MODE", "SELECT 1"})
  void readOnlySnapshotIsSerializedWithALongInsert(String firstUse, @TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory);
        Connection inserter = cluster.connect(FOLLOWER);
        Connection reader = cluster.connect(FOLLOWER);
        Connection writer = cluster.connect(COORDINATOR)) {
      execute(
          writer,
          "CREATE TABLE item AS SELECT 1 AS id, 0 AS weight; CREATE TABLE summary (weight int)");
      Future<?> insertion =
          startInBackground(() ->
              execute(
                  inserter,
                  "INSERT INTO summary SELECT weight FROM item"
                      + SLOW_CONDITION.replace("0.05", "2")));
      TestCluster.waitUntil(() -> {
        execute(writer, "UPDATE item SET weight = weight + 1");
        return insertion.isDone() || hasFence(cluster);
      });
      long fenceNanos = System.nanoTime();
      // By then the attempt has its snapshot, and has not ended, unless the host is very slow.
      Thread.sleep(200);
      execute(writer, "UPDATE item SET weight = -1");
      execute(reader, "BEGIN READ ONLY; TABLE item");
      boolean isEarly = System.nanoTime() - fenceNanos < 500_000_000;
      try {
        execute(reader, firstUse);
        insertion.get();
        List<String> stored = TestCluster.queryColumn(writer, "TABLE summary");
        // The reader has seen the last update, so it may miss only a row that was copied after
        // that.
        assertThat(TestCluster.queryColumn(reader, "TABLE summary"))
            .isIn(stored, stored.equals(List.of("-1")) ? List.of() : stored);
      } catch (SQLException error) {
        assertThat(error.getSQLState()).isEqualTo("40001");
        assertThat(isEarly && firstUse.contains("summary")).isFalse();
      }
    }
  }

  private static boolean hasFence(TestCluster cluster) {
    Transaction transaction = cluster.database.begin(Isolation.READ_COMMITTED);
    try {
      return transaction.runStatement(() -> {
        try (KeyCursor fences =
            transaction.scanWithoutValidation(
                KeySpace.READ_FENCE.getPrefix(0), KeySpace.READ_FENCE.getEnd(), false)) {
          return fences.next();
        }
      });
    } finally {
      transaction.rollback().join();
    }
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
