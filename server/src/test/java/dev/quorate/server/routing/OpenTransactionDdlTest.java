package dev.quorate.server.routing;

import static dev.quorate.server.session.TestCluster.assertSqlState;
import static dev.quorate.server.session.TestCluster.execute;
import static dev.quorate.server.session.TestCluster.queryValue;
import static dev.quorate.server.session.TestCluster.startInBackground;
import static dev.quorate.server.session.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.session.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What another session's schema change means for an open transaction on a follower. */
@Timeout(60)
class OpenTransactionDdlTest {
  @ParameterizedTest
  @ValueSource(strings = {"INSERT INTO item VALUES (1)", "GRANT SELECT ON item TO PUBLIC"})
  void deadlockThroughAConcurrentIndexBuildIsDetected(String blocker, @TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory);
        Connection writer = cluster.connect(TestCluster.FOLLOWER);
        Connection migrator = cluster.connect(TestCluster.FOLLOWER)) {
      execute(migrator, "CREATE TABLE item (id int)");
      execute(migrator, "SET statement_timeout = '20s'; SELECT pg_advisory_lock(7)");
      execute(writer, "SET quorate.local_execution = off");
      execute(writer, "BEGIN; " + blocker);
      Future<?> lockWait =
          startInBackground(() -> execute(writer, "SELECT pg_advisory_xact_lock(7)"));
      Future<?> build =
          startInBackground(() -> execute(migrator, "CREATE INDEX CONCURRENTLY ON item (id)"));

      waitUntil(() -> lockWait.isDone() || build.state() == Future.State.FAILED);

      assertSqlState("40P01", (lockWait.isDone() ? lockWait : build)::get);
    }
  }

  @Test
  void widenedColumnDoesNotFailATransactionThatSelectedIt(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory);
        Connection writer = cluster.connect(TestCluster.FOLLOWER);
        Connection migrator = cluster.connect(TestCluster.FOLLOWER)) {
      execute(
          migrator,
          """
          CREATE TABLE invoice (id int PRIMARY KEY, reference varchar(40), total numeric(6, 2));
          INSERT INTO invoice VALUES (1, 'a', 0)\
          """);
      execute(writer, "SET quorate.local_execution = always");
      execute(writer, "BEGIN; SELECT * FROM invoice WHERE id = 1");
      execute(
          migrator,
          "ALTER TABLE invoice ALTER reference TYPE varchar(80), ALTER total TYPE numeric(9, 2)");

      execute(writer, "UPDATE invoice SET total = total + 1 WHERE id = 1; COMMIT");

      assertThat(queryValue(migrator, "SELECT total FROM invoice")).isEqualTo("1.00");
    }
  }
}
