package dev.quorate.server.diagnostics;

import static dev.quorate.server.session.TestCluster.COORDINATOR;
import static dev.quorate.server.session.TestCluster.FOLLOWER;
import static dev.quorate.server.session.TestCluster.assertSqlState;
import static dev.quorate.server.session.TestCluster.execute;
import static dev.quorate.server.session.TestCluster.queryValue;
import static dev.quorate.server.session.TestCluster.startInBackground;
import static dev.quorate.server.session.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.session.TestCluster;
import dev.quorate.transaction.LockInfo;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/** The holder is on the follower, and the waiter on the coordinator. */
@Timeout(60)
class WaitEventTest {
  private static final String UPDATE = "UPDATE t SET v = v + 1 WHERE k = 1";

  private TestCluster cluster;
  private Connection holder;
  private Connection waiter;
  private Connection monitor;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory);
    holder = cluster.connect(FOLLOWER);
    waiter = cluster.connect(COORDINATOR);
    monitor = cluster.connect(FOLLOWER);
    execute(holder, "CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)");
  }

  @AfterEach
  void stopCluster() throws SQLException {
    holder.close();
    waiter.close();
    monitor.close();
    cluster.close();
  }

  private static int getProcessId(Connection connection) throws SQLException {
    return connection.unwrap(PGConnection.class).getBackendPID();
  }

  private String queryActivity(Connection connection, String expression) throws SQLException {
    return queryValue(
        monitor,
        "SELECT " + expression + " FROM quorate_activity WHERE pid = " + getProcessId(connection));
  }

  private void waitForEvent(Connection connection, String expectedEvent) throws Exception {
    waitUntil(() ->
        expectedEvent.equals(queryActivity(connection, "wait_event_type || ':' || wait_event")));
  }

  private void assertBlockedBy(Connection blocked, Connection blocker) throws SQLException {
    assertThat(queryActivity(blocked, "pg_blocking_pids(pid)"))
        .isEqualTo("{" + getProcessId(blocker) + "}");
  }

  @ParameterizedTest
  @CsvSource({
    "tuple, SELECT * FROM t FOR UPDATE",
    "relation, LOCK TABLE t",
    "advisory, SELECT pg_advisory_lock(7)",
    "idempotency_key, SELECT quorate_set_idempotency_key('k')"
  })
  void namesTheLockAndItsHolder(String expectedEvent, String sql) throws Exception {
    execute(holder, "BEGIN; " + sql);
    Future<?> blocked = startInBackground(() -> execute(waiter, "BEGIN; " + sql));

    waitForEvent(waiter, "Lock:" + expectedEvent);
    waitForEvent(holder, "Client:ClientRead");
    assertBlockedBy(waiter, holder);
    assertThat(queryActivity(holder, "pg_blocking_pids(pid)")).isEqualTo("{}");
    holder.close();
    blocked.get();
    assertThat(queryActivity(waiter, "pg_blocking_pids(pid)")).isEqualTo("{}");
  }

  @Test
  void commitWaitsForTheLocksOfItsDeferredWrites() throws Exception {
    execute(holder, "BEGIN; SELECT * FROM t FOR UPDATE");
    execute(waiter, "SET quorate.local_execution = always");
    Future<?> commit = startInBackground(() -> execute(waiter, "BEGIN; " + UPDATE + "; COMMIT"));

    waitForEvent(waiter, "Lock:tuple");
    assertThat(queryActivity(waiter, "query")).isEqualTo("COMMIT");
    assertBlockedBy(waiter, holder);
    execute(holder, "ROLLBACK");
    commit.get();
  }

  @Test
  void writerBehindAQueuedTableLockIsBlockedByThatRequest() throws Exception {
    execute(holder, "BEGIN; SELECT * FROM t FOR UPDATE");
    Future<?> alter = startInBackground(() -> execute(waiter, "ALTER TABLE t ADD w int"));
    waitForEvent(waiter, "Lock:relation");
    try (Connection writer = cluster.connect(FOLLOWER)) {
      Future<?> insert = startInBackground(() -> execute(writer, "INSERT INTO t VALUES (2, 0)"));

      waitForEvent(writer, "Lock:relation");
      assertBlockedBy(writer, waiter);
      assertBlockedBy(waiter, holder);
      execute(holder, "ROLLBACK");
      alter.get();
      insert.get();
    }
  }

  @Test
  void autocommitStatementHasATransactionIdAndIsCanceledFromAnotherNode() throws Exception {
    Future<?> update =
        startInBackground(() ->
            execute(holder, "WITH u AS (" + UPDATE + " RETURNING 1) SELECT pg_sleep(60) FROM u"));
    // One listing is checked, since a lock of the set-up or of a first attempt can vanish.
    waitUntil(() -> {
      String transactionId = queryActivity(holder, "backend_xid");
      List<LockInfo> locks = cluster.database.getCoordinator().listLocks();
      return !locks.isEmpty()
          && locks.getFirst().processId() == getProcessId(holder)
          && Long.toString(locks.getFirst().transactionId()).equals(transactionId);
    });

    execute(monitor, "CREATE USER reader");
    String cancel = "SELECT pg_cancel_backend(" + getProcessId(holder) + ")";
    try (Connection reader = cluster.connect(COORDINATOR, "user=reader")) {
      assertSqlState("42501", () -> execute(reader, cancel));
    }
    assertThat(queryValue(waiter, cancel)).isEqualTo("t");
    assertSqlState("57014", update::get);
    assertThat(queryValue(waiter, "SELECT pg_cancel_backend(7000000)")).isEqualTo("f");
  }

  @Test
  void forwardedTransactionSeesTheSessionsOfItsOwnNode() throws SQLException {
    execute(holder, "BEGIN ISOLATION LEVEL READ COMMITTED; " + UPDATE);

    assertThat(queryValue(holder, "SELECT array_agg(node_id) FROM pg_stat_activity"))
        .isEqualTo("{2,2}");
  }
}
