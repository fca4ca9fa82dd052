package dev.quorate.server.routing;

import static dev.quorate.server.session.TestCluster.COORDINATOR;
import static dev.quorate.server.session.TestCluster.FOLLOWER;
import static dev.quorate.server.session.TestCluster.assertSqlState;
import static dev.quorate.server.session.TestCluster.execute;
import static dev.quorate.server.session.TestCluster.queryValue;
import static dev.quorate.server.session.TestCluster.startInBackground;
import static dev.quorate.server.session.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.server.NodeConfig;
import dev.quorate.server.session.TestCluster;
import dev.quorate.server.session.WireClient;
import dev.quorate.transaction.engine.Coordinator;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The holder of a lock is slow just after a failover. */
@Timeout(60)
class FailoverLockWaitTest {
  private static final int BACKLOG_CLIENT_COUNT = 1_000;
  private static final String UPDATE = "UPDATE t SET v = v + 1 WHERE k = 1";

  private final List<AutoCloseable> clients = new ArrayList<>();
  private TestCluster cluster;
  private Connection holder;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, NodeConfig.Secrets.NONE, 2 * BACKLOG_CLIENT_COUNT);
    holder = connect(FOLLOWER);
    execute(
        holder,
        "CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t SELECT generate_series(1, 2000), 0");
  }

  @AfterEach
  void stopCluster() throws Exception {
    for (AutoCloseable client : clients) {
      client.close();
    }
    cluster.close();
  }

  @Test
  void writesInTheBacklogAreRefusedWithoutEffect() throws Exception {
    failOverUnderClients(BACKLOG_CLIENT_COUNT);
    execute(holder, "BEGIN; SELECT pg_advisory_xact_lock(1); SELECT FROM t WHERE k = 1 FOR UPDATE");
    Future<?> advisoryWait = startStatement(FOLLOWER, "SELECT pg_advisory_xact_lock(1)");
    List<Future<?>> writes = new ArrayList<>();
    for (int nodeId : List.of(COORDINATOR, FOLLOWER)) {
      for (String sql :
          List.of(
              UPDATE,
              "BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO t VALUES (%d, 1); %s"
                  .formatted(-nodeId, UPDATE),
              "SET quorate.local_execution = always; BEGIN; " + UPDATE + "; COMMIT",
              "UPDATE t SET v = v + 1")) {
        writes.add(startStatement(nodeId, sql));
      }
    }

    for (Future<?> write : writes) {
      assertSqlState("40001", () -> write.get(10, TimeUnit.SECONDS));
    }
    assertThat(advisoryWait).isNotDone();
    execute(holder, "COMMIT");
    advisoryWait.get();
    execute(holder, UPDATE);
    assertThat(queryValue(holder, "SELECT sum(v) FROM t")).isEqualTo("1");
  }

  @Test
  void concurrentIndexBuildWaitsForTheHolder() throws Exception {
    failOverUnderClients(BACKLOG_CLIENT_COUNT);
    execute(holder, "BEGIN; SELECT FROM t WHERE k = 1 FOR UPDATE");
    Future<?> build = startStatement(FOLLOWER, "CREATE INDEX CONCURRENTLY t_v ON t (v)");
    // The build twice waits for the table's earlier writers, and only then for a row.
    Connection other = connect(FOLLOWER);
    String lockWaits = "SELECT count(*) FROM quorate_activity WHERE wait_event_type = 'Lock'";
    waitUntil(() -> queryValue(other, lockWaits).equals("1"));
    execute(other, "BEGIN; SELECT FROM t WHERE k = 2 FOR UPDATE");
    execute(holder, "COMMIT");
    waitUntil(() -> queryValue(holder, "SELECT count(to_regclass('t_v'))").equals("1"));
    execute(holder, "BEGIN; SELECT FROM t WHERE k = 1 FOR UPDATE");
    execute(other, "COMMIT");

    assertThatThrownBy(() -> build.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    execute(holder, "COMMIT");
    build.get();
  }

  @Test
  void writeAfterASmallFailoverWaitsForTheHolder() throws Exception {
    failOverUnderClients(10);
    execute(holder, "BEGIN; SELECT FROM t WHERE k = 1 FOR UPDATE");
    Future<?> write = startStatement(FOLLOWER, UPDATE);

    assertThatThrownBy(() -> write.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    execute(holder, "COMMIT");
    write.get();
  }

  @Test
  void deadlineCountsFromTheArrivalInTheSocket() throws Exception {
    failOverUnderClients(BACKLOG_CLIENT_COUNT);
    execute(connect(COORDINATOR), "BEGIN; SELECT FROM t WHERE k = 1 FOR UPDATE");
    Connection writer = connect(COORDINATOR);
    cluster
        .getNode(COORDINATOR)
        .pauseUntil(
            new CompletableFuture<>().completeOnTimeout(true, 1_500, TimeUnit.MILLISECONDS));

    assertEndsWithinThreeSeconds(startInBackground(() -> execute(writer, UPDATE)));
  }

  @Test
  void chainOfHoldersEndsWithinThreeSeconds() throws Exception {
    failOverUnderClients(10);
    for (int count = 1; count <= 3; count++) {
      startStatement(FOLLOWER, "SELECT FROM t WHERE k = 1 FOR UPDATE; SELECT pg_sleep(1.3)");
    }
    waitUntil(() ->
        queryValue(holder, "SELECT count(*) FROM quorate_activity WHERE wait_event = 'tuple'")
            .equals("2"));

    assertEndsWithinThreeSeconds(startStatement(FOLLOWER, UPDATE));
  }

  /** It repeats, since the refusal needs a check of the waiter during the first holder's second. */
  @Test
  void writeAfterASwitchoverWaitsForTwoHolders() throws Exception {
    String lockingUpdate = "BEGIN ISOLATION LEVEL READ COMMITTED; " + UPDATE;
    String lockWaits = "SELECT count(*) FROM quorate_activity WHERE wait_event = 'tuple'";
    for (int count = 0; count < 3; count++) {
      // As in every switchover, a drain precedes the term, and no node is told of an election.
      cluster.database.getCoordinator().drain().get();
      cluster.database.restartTerm();
      cluster.announceCoordinator(COORDINATOR);
      Connection secondHolder = connect(FOLLOWER);
      execute(holder, "BEGIN; SELECT FROM t WHERE k = 1 FOR UPDATE");
      Future<?> secondLock =
          startInBackground(() -> execute(secondHolder, lockingUpdate + " RETURNING k"));
      Connection observer = connect(FOLLOWER);
      waitUntil(() -> queryValue(observer, lockWaits).equals("1"));
      Future<?> write = startStatement(FOLLOWER, lockingUpdate + " RETURNING k; COMMIT");
      Thread.sleep(1_000);
      execute(holder, "COMMIT");
      secondLock.get();

      assertThatThrownBy(() -> write.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
      execute(secondHolder, "COMMIT");
      write.get();
    }
  }

  /** The handover delays as many clients as a large failover would. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyACompletedSwitchoverLiftsTheDeadline(boolean isAbandoned) throws Exception {
    Coordinator coordinator = cluster.database.getCoordinator();
    coordinator.drain().get();
    if (isAbandoned) {
      coordinator.resume();
      execute(holder, UPDATE);
    }
    failOverUnderClients(BACKLOG_CLIENT_COUNT);
    execute(holder, "BEGIN; SELECT FROM t WHERE k = 1 FOR UPDATE");
    Future<?> write = startStatement(FOLLOWER, UPDATE);

    if (isAbandoned) {
      assertSqlState("40001", () -> write.get(10, TimeUnit.SECONDS));
    } else {
      assertThatThrownBy(() -> write.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
      execute(holder, "COMMIT");
      write.get();
    }
  }

  @Test
  void schemaChangeDoesNotWaitForAnUnrelatedOne() throws Exception {
    execute(holder, "BEGIN; CREATE TABLE first_table (k int)");

    assertEndsWithinThreeSeconds(startStatement(FOLLOWER, "CREATE TABLE second_table (k int)"));
  }

  private static void assertEndsWithinThreeSeconds(Future<?> write) throws Exception {
    try {
      write.get(3, TimeUnit.SECONDS);
    } catch (ExecutionException refusal) {
      assertThat(refusal).cause().hasFieldOrPropertyWithValue("SQLState", "40001");
    }
  }

  /** Each client has a write that waits through the election. */
  private void failOverUnderClients(int clientCount) throws Exception {
    List<WireClient> writers = new ArrayList<>();
    for (int index = 0; index < clientCount; index++) {
      writers.add(new WireClient(cluster.getPort(FOLLOWER)));
    }
    clients.addAll(writers);
    cluster.announceElection(false);
    cluster.getNode(FOLLOWER).closeForwardingChannels();
    cluster.database.restartTerm();
    for (WireClient writer : writers) {
      writer.add('Q', "DELETE FROM t WHERE k = 0").flush();
    }
    String query =
        "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query ~ '^DEL'";
    waitUntil(() -> Integer.parseInt(queryValue(holder, query)) == clientCount);
    Thread.sleep(300);
    cluster.announceCoordinator(COORDINATOR);
    for (WireClient writer : writers) {
      writer.readUntil('Z');
    }
  }

  private Future<?> startStatement(int nodeId, String sql) throws SQLException {
    Connection connection = connect(nodeId);
    return startInBackground(() -> execute(connection, sql));
  }

  private Connection connect(int nodeId) throws SQLException {
    Connection connection = cluster.connect(nodeId);
    clients.add(connection);
    return connection;
  }
}
