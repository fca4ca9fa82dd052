package dev.quorate.server.routing;

import static dev.quorate.server.session.TestCluster.assertSqlState;
import static dev.quorate.server.session.TestCluster.execute;
import static dev.quorate.server.session.TestCluster.startInBackground;
import static dev.quorate.server.session.TestCluster.waitUntil;

import dev.quorate.server.session.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class AdvisoryDeadlockTest {
  /** Each session takes its own lock and then asks for the other's. */
  @ParameterizedTest
  @CsvSource({
    "SELECT pg_advisory_lock(1), SELECT pg_advisory_lock(2)",
    "SELECT pg_advisory_lock(1), BEGIN; UPDATE t SET k = 1",
    "BEGIN; UPDATE t SET k = 1, SELECT pg_advisory_lock(2)"
  })
  void cycleThroughASessionLevelLockIsDetected(
      String firstLock, String secondLock, @TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory);
        Connection first = cluster.connect(TestCluster.COORDINATOR);
        Connection second = cluster.connect(TestCluster.FOLLOWER)) {
      execute(first, "CREATE TABLE t (k int); INSERT INTO t VALUES (0)");
      execute(first, firstLock);
      execute(second, secondLock);
      Future<?> waitingStatement = startInBackground(() -> execute(first, secondLock));
      waitUntil(() ->
          cluster.database.getCoordinator().listLocks().stream().anyMatch(lock -> !lock.granted()));

      // The first session may not have run its own detection yet, which makes it the victim.
      assertSqlState(
          "40P01",
          () -> {
            Future<?> closingStatement = startInBackground(() -> execute(second, firstLock));
            waitUntil(() -> hasFailed(waitingStatement) || hasFailed(closingStatement));
            (hasFailed(closingStatement) ? closingStatement : waitingStatement).get();
          });
    }
  }

  private static boolean hasFailed(Future<?> statement) {
    return statement.state() == Future.State.FAILED;
  }
}
