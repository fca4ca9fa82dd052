package dev.quorate.cluster.subscription;

import static dev.quorate.cluster.Queries.execute;
import static dev.quorate.cluster.Queries.queryRows;
import static dev.quorate.cluster.Queries.queryValue;
import static dev.quorate.cluster.Queries.waitForRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cluster.CommandResult;
import dev.quorate.cluster.differential.PostgresServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A copy gets the rows of its snapshot, whatever commits on PostgreSQL at about that time. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class CopySnapshotIT {
  private static final String TABLE = "CREATE TABLE item (id int PRIMARY KEY, content text)";
  private static final String LOGGED_COMMIT = "SELECT pg_logical_emit_message(true, '', '')";

  private static PostgresServer postgres;
  private static LocalCluster cluster;

  private final List<Session> sessions = new ArrayList<>();
  private Connection source;
  private Connection target;

  private record Session(Connection connection, String processId) {
    Future<?> startStatement(String sql) {
      FutureTask<?> task =
          new FutureTask<>(() -> {
            execute(connection, sql);
            return null;
          });
      Thread.ofPlatform().daemon().start(task);
      return task;
    }

    void sendSignal(String name) throws Exception {
      CommandResult.run(new ProcessBuilder("sh", "-c", "kill -" + name + " " + processId))
          .assertSuccess();
    }
  }

  @BeforeAll
  static void startServers(@TempDir Path directory) throws Exception {
    // commit_delay has no effect without fsync.
    postgres =
        PostgresServer.start(
            "wal_level=logical", "fsync=on", "commit_siblings=0", "autovacuum=off");
    cluster = LocalCluster.builder(directory).nodeCount(1).memory("768m").start();
  }

  @AfterAll
  static void stopServers() throws Exception {
    cluster.close();
    postgres.close();
  }

  @BeforeEach
  void connect() throws Exception {
    source = postgres.connect();
    target = cluster.connect(1);
  }

  @AfterEach
  void dropObjects() throws Exception {
    for (Session session : sessions) {
      session.sendSignal("CONT");
      session.connection().abort(Runnable::run);
    }
    execute(target, "DROP SUBSCRIPTION sub", "DROP TABLE item");
    execute(source, "DROP PUBLICATION pub", "DROP TABLE IF EXISTS item");
    source.close();
    target.close();
  }

  @Test
  void copyWaitsForACommitThatItsSnapshotIncludes() throws Exception {
    execute(
        source, TABLE, "INSERT INTO item VALUES (1, 'old'), (2, 'old')", "CREATE PUBLICATION pub");
    execute(
        target,
        TABLE,
        "CREATE SUBSCRIPTION sub CONNECTION '%s' PUBLICATION pub"
            .formatted(postgres.getConnectionString()));
    Session lastAwaited = startCopyThatAwaitsOneTransaction();
    Session writer = openSession();
    execute(
        writer.connection(),
        "BEGIN",
        "UPDATE item SET content = 'new' WHERE id = 1",
        "DELETE FROM item WHERE id = 2",
        "INSERT INTO item VALUES (3, 'new')");

    Future<?> commit = pauseAfterCommitRecord(writer);
    execute(lastAwaited.connection(), "COMMIT");
    while (!isCopied() && !isCopyPollingLocks()) {
      Thread.sleep(10);
    }
    writer.sendSignal("CONT");
    commit.get();

    waitForRows(target, "SELECT srsubstate FROM pg_subscription_rel", "r");
    assertThat(queryRows(target, "TABLE item ORDER BY id")).containsExactly("1|new", "3|new");
    assertThat(queryRows(source, "TABLE item ORDER BY id")).containsExactly("1|new", "3|new");
  }

  @Test
  void copyNeedsNoPrivilegeOnTheLockView() throws Exception {
    execute(
        source,
        TABLE,
        "INSERT INTO item VALUES (1, 'old')",
        "CREATE PUBLICATION pub FOR TABLE item",
        "CREATE ROLE reader LOGIN REPLICATION",
        "GRANT SELECT ON item TO reader",
        "REVOKE SELECT ON pg_locks FROM PUBLIC");
    execute(
        target,
        TABLE,
        "CREATE SUBSCRIPTION sub CONNECTION '%s user=reader' PUBLICATION pub"
            .formatted(postgres.getConnectionString()));

    waitForRows(target, "TABLE item", "1|old");
  }

  @Test
  void copyRestartsIfItsStorageIsReplacedAfterTheSnapshot() throws Exception {
    execute(source, "CREATE PUBLICATION pub WITH (publish_via_partition_root)");
    execute(
        target,
        TABLE,
        "CREATE SUBSCRIPTION sub CONNECTION '%s' PUBLICATION pub WITH (disable_on_error)"
            .formatted(postgres.getConnectionString()));
    String rewrite = "ALTER TABLE item ALTER id TYPE bigint";

    assertCopyAfterChange(TABLE, rewrite);
    assertCopyAfterChange(
        "CREATE TABLE item (id int, content text) PARTITION BY RANGE (content); CREATE TABLE part PARTITION OF item DEFAULT",
        rewrite);
    assertCopyAfterChange(
        TABLE,
        """
        CREATE TABLE successor AS TABLE item; DROP TABLE item; ALTER TABLE successor RENAME TO item;
        ALTER PUBLICATION pub ADD TABLE item
        """);
  }

  @Test
  void copyRestartsIfAPartitionIsReplacedAfterTheSnapshot() throws Exception {
    execute(source, "CREATE PUBLICATION pub WITH (publish_via_partition_root)");
    execute(
        target,
        TABLE,
        "CREATE SUBSCRIPTION sub CONNECTION '%s' PUBLICATION pub"
            .formatted(postgres.getConnectionString()));

    assertCopyAfterChange(
        "CREATE TABLE item (id int, content text) PARTITION BY RANGE (id); CREATE TABLE part PARTITION OF item DEFAULT",
        "CREATE TABLE successor AS TABLE part; DROP TABLE part; ALTER TABLE item ATTACH PARTITION successor DEFAULT");
  }

  @Test
  void copyIgnoresAPartitionWhoseDetachmentIsPending() throws Exception {
    execute(
        source,
        "CREATE TABLE item (id int, content text) PARTITION BY LIST (id)",
        "CREATE TABLE kept PARTITION OF item FOR VALUES IN (1)",
        "CREATE TABLE leaving PARTITION OF item FOR VALUES IN (2)",
        "INSERT INTO item VALUES (1, 'old'), (2, 'old')",
        "CREATE PUBLICATION pub FOR TABLE item WITH (publish_via_partition_root)",
        // This is the state after a canceled DETACH PARTITION CONCURRENTLY.
        "UPDATE pg_inherits SET inhdetachpending = true WHERE inhrelid = 'leaving'::regclass");
    execute(
        target,
        TABLE,
        "CREATE SUBSCRIPTION sub CONNECTION '%s' PUBLICATION pub"
            .formatted(postgres.getConnectionString()));

    waitForRows(target, "TABLE item", "1|old");
  }

  /** With restarts, a table that is reloaded without a pause would never be copied. */
  @Test
  void copyNeedsNoRestartAfterATruncate() throws Exception {
    assertCopyWithoutRestart("TRUNCATE item; INSERT INTO item VALUES (1, 'old')");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void copyNeedsNoRestartAfterARewriteThatKeepsItsRows() throws Exception {
    assertCopyWithoutRestart("CLUSTER item USING item_pkey");
  }

  private void assertCopyWithoutRestart(String change) throws Exception {
    execute(source, "CREATE PUBLICATION pub");
    execute(
        target,
        TABLE,
        "CREATE SUBSCRIPTION sub CONNECTION '%s' PUBLICATION pub"
            .formatted(postgres.getConnectionString()));

    assertCopyAfterChange(TABLE, change);

    assertThat(queryRows(target, "SELECT sync_error_count FROM pg_stat_subscription_stats"))
        .containsExactly("0");
  }

  @Test
  void copyRestartsIfTheStreamDoesNotTruncateItsTable() throws Exception {
    execute(
        source,
        "CREATE TABLE other (id int)",
        "CREATE PUBLICATION pub FOR TABLE other WITH (publish_via_partition_root)");
    execute(
        target,
        TABLE,
        "CREATE TABLE other (id int)",
        "CREATE SUBSCRIPTION sub CONNECTION '%s' PUBLICATION pub WITH (copy_data = false)"
            .formatted(postgres.getConnectionString()));

    assertCopyAfterChange(
        """
        CREATE TABLE item (id int, content text) PARTITION BY LIST (content);
        CREATE TABLE part PARTITION OF item DEFAULT; CREATE TABLE empty PARTITION OF item FOR VALUES IN ('')
        """,
        "TRUNCATE other, empty; ALTER TABLE item ALTER id TYPE bigint");
    execute(source, "DROP TABLE other");
  }

  private void assertCopyAfterChange(String definition, String change) throws Exception {
    execute(source, definition, "INSERT INTO item VALUES (1, 'old')");
    Session lastAwaited = startCopyThatAwaitsOneTransaction();
    Session writer = openSession();
    execute(writer.connection(), "BEGIN", change);
    execute(lastAwaited.connection(), "COMMIT");
    waitForRows(source, "SELECT locktype FROM pg_locks WHERE NOT granted", "relation");
    execute(writer.connection(), "COMMIT");

    waitForRows(target, "SELECT DISTINCT srsubstate FROM pg_subscription_rel", "r");
    assertThat(queryRows(target, "TABLE item"))
        .as("%s; %s", definition, change)
        .containsExactly("1|old");
    execute(source, "DROP TABLE item");
    execute(target, "ALTER SUBSCRIPTION sub REFRESH PUBLICATION", "DELETE FROM item");
  }

  /** A new slot waits twice for the open transactions. It waits for none that begins later. */
  private Session startCopyThatAwaitsOneTransaction() throws Exception {
    Session first = openSession();
    Session second = openSession();
    execute(source, "ALTER PUBLICATION pub ADD TABLE item");
    String firstId = beginWithId(first);
    execute(target, "ALTER SUBSCRIPTION sub REFRESH PUBLICATION");
    String awaitedIds = "SELECT transactionid FROM pg_locks WHERE NOT granted";
    waitForRows(source, awaitedIds, firstId);
    String secondId = beginWithId(second);
    execute(first.connection(), "COMMIT");
    waitForRows(source, awaitedIds, secondId);
    return second;
  }

  private static String beginWithId(Session session) throws SQLException {
    execute(session.connection(), "BEGIN");
    return queryValue(session.connection(), "SELECT pg_current_xact_id()");
  }

  /** Commits in {@code writer}, and pauses it while it waits for another session's WAL flush. */
  private Future<?> pauseAfterCommitRecord(Session writer) throws Exception {
    Session flusher = pauseDuringFlush();
    Future<?> commit = writer.startStatement("COMMIT");
    while (!isWaitingForFlush(writer)) {
      Thread.sleep(10);
    }
    writer.sendSignal("STOP");
    flusher.sendSignal("CONT");
    return commit;
  }

  /** Returns a paused session that holds the WALWrite lock, as it does during its commit_delay. */
  private Session pauseDuringFlush() throws Exception {
    Session flusher = openSession();
    Session probe = openSession();
    execute(flusher.connection(), "SET commit_delay = 100000");
    while (true) {
      Future<?> flush = flusher.startStatement(LOGGED_COMMIT);
      // The signal must arrive during the delay, and the probe tells whether it has.
      Thread.sleep(30);
      flusher.sendSignal("STOP");
      Future<?> probeCommit = probe.startStatement(LOGGED_COMMIT);
      for (int pollCount = 0; pollCount < 200 && !probeCommit.isDone(); pollCount++) {
        Thread.sleep(10);
      }
      if (isWaitingForFlush(probe)) {
        return flusher;
      }
      flusher.sendSignal("CONT");
      flush.get();
      probeCommit.get();
    }
  }

  private boolean isWaitingForFlush(Session session) throws SQLException {
    return queryRows(
            source,
            "SELECT wait_event_type, wait_event FROM pg_stat_activity WHERE pid = "
                + session.processId())
        .contains("LWLock|WALWrite");
  }

  private boolean isCopied() throws SQLException {
    return !queryValue(target, "SELECT srsubstate FROM pg_subscription_rel").equals("i");
  }

  private boolean isCopyPollingLocks() throws SQLException {
    return !queryRows(
            source,
            "SELECT pid FROM pg_stat_activity WHERE backend_type = 'walsender' AND query ~ 'pg_lock' AND state <> 'active'")
        .isEmpty();
  }

  private Session openSession() throws SQLException {
    Connection connection = postgres.connect();
    Session session = new Session(connection, queryValue(connection, "SELECT pg_backend_pid()"));
    sessions.add(session);
    return session;
  }
}
