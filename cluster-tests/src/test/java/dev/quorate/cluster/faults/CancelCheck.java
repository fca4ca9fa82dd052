package dev.quorate.cluster.faults;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.postgresql.PGConnection;

/** Requires a cancel request to take effect, which those of the workload need not. */
final class CancelCheck {
  private static final int CANCEL_INTERVAL_MILLIS = 50;

  private CancelCheck() {}

  static void checkEachNode(SqlAddresses addresses) throws SQLException {
    for (int nodeId : addresses.getNodeIds()) {
      try (Connection connection = addresses.connect(nodeId);
          Statement statement = connection.createStatement()) {
        FutureTask<Boolean> sleep =
            new FutureTask<>(() -> statement.execute("SELECT pg_sleep(30)"));
        Thread.ofPlatform().daemon().start(sleep);
        // A request that precedes the statement has no effect.
        while (!sleep.isDone()) {
          connection.unwrap(PGConnection.class).cancelQuery();
          Timing.sleepMillis(CANCEL_INTERVAL_MILLIS);
        }
        Throwable failure = sleep.state() == Future.State.FAILED ? sleep.exceptionNow() : null;
        if (!(failure instanceof SQLException error
            && SqlStates.QUERY_CANCELED.equals(error.getSQLState()))) {
          throw new IllegalStateException(
              "node %d did not cancel pg_sleep; its error was %s".formatted(nodeId, failure));
        }
      }
    }
  }
}
