package dev.quorate.server.routing;

import static dev.quorate.server.session.TestCluster.execute;
import static dev.quorate.server.session.TestCluster.startInBackground;
import static dev.quorate.server.session.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.session.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class AdvisoryLockRetryTest {
  /** The first write meets its conflict in the statement, and the second at commit. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET k = locked.k + 1 FROM locked",
        "INSERT INTO copies SELECT k FROM locked"
      })
  void retriedAutocommitStatementHoldsItsSessionLockOnce(String write, @TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory);
        Connection holder = cluster.connect(TestCluster.COORDINATOR);
        Connection worker = cluster.connect(TestCluster.FOLLOWER)) {
      execute(
          holder, "CREATE TABLE t (k int); CREATE TABLE copies (k int); INSERT INTO t VALUES (0)");
      execute(holder, "SELECT pg_advisory_lock(1)");
      execute(worker, "SELECT pg_advisory_lock(2)");
      Future<?> statement =
          startInBackground(() ->
              execute(
                  worker,
                  "WITH locked AS MATERIALIZED (SELECT k, pg_advisory_lock(1) FROM t) " + write));
      waitUntil(() ->
          cluster.database.getCoordinator().listLocks().stream().anyMatch(lock -> !lock.granted()));
      execute(holder, "UPDATE t SET k = 10");
      execute(holder, "SELECT pg_advisory_unlock(1)");
      statement.get();

      assertThat(cluster.database.getCoordinator().listLocks()).hasSize(2);
      execute(worker, "SELECT pg_advisory_unlock(1)");
      assertThat(cluster.database.getCoordinator().listLocks()).hasSize(1);
    }
  }
}
