package dev.quorate.server.session;

import static dev.quorate.server.session.TestCluster.assertSqlState;
import static dev.quorate.server.session.TestCluster.execute;
import static dev.quorate.server.session.TestCluster.queryColumn;
import static dev.quorate.server.session.TestCluster.queryValue;
import static dev.quorate.server.session.TestCluster.startInBackground;
import static dev.quorate.server.session.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.StringWriter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Cancellation, timeouts and disconnection, on the coordinator and on a follower. */
@ParameterizedClass
@ValueSource(ints = {TestCluster.COORDINATOR, TestCluster.FOLLOWER})
@Timeout(60)
class InterruptionTest {
  private static final String UPDATE = "UPDATE t SET v = v + 1 WHERE k = 1";
  private static final String SLOW_UPDATE = UPDATE + " AND pg_sleep(0.001) IS NOT NULL";

  @Parameter int nodeId;
  private TestCluster cluster;
  private Connection connection;
  private Connection other;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory);
    connection = cluster.connect(nodeId);
    other = cluster.connect(nodeId);
    execute(connection, "CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)");
  }

  @AfterEach
  void stopCluster() throws SQLException {
    connection.close();
    other.close();
    cluster.close();
  }

  private int getProcessId() throws SQLException {
    return connection.unwrap(PGConnection.class).getBackendPID();
  }

  private Future<?> startBlockedUpdate() throws Exception {
    execute(other, "BEGIN; " + UPDATE);
    Future<?> update = startInBackground(() -> execute(connection, UPDATE));
    waitUntil(() ->
        cluster.database.getCoordinator().listLocks().stream().anyMatch(lock -> !lock.granted()));
    return update;
  }

  @Test
  void cancelRequestEndsALockWait() throws Exception {
    Future<?> update = startBlockedUpdate();
    connection.unwrap(PGConnection.class).cancelQuery();

    assertSqlState("57014", update::get);
    execute(other, "COMMIT");
    assertThat(queryValue(connection, "SELECT v FROM t")).isEqualTo("1");
  }

  @Test
  void cancelRequestEndsAScriptOfShortStatements() throws Exception {
    try (Connection simple = cluster.connect(nodeId, "user=quorate&preferQueryMode=simple")) {
      Future<?> script =
          startInBackground(
              () -> execute(simple, UPDATE + "; SELECT pg_sleep(0.001)".repeat(100_000)));
      waitUntil(() -> !cluster.database.getCoordinator().listLocks().isEmpty());
      simple.unwrap(PGConnection.class).cancelQuery();

      assertSqlState("57014", script::get);
      assertThat(queryValue(simple, "SELECT v FROM t")).isEqualTo("0");
    }
  }

  @Test
  void cancelBackendWithoutTheMemberListIsNoInternalError() {
    cluster.getNode(nodeId).makeStatusUnavailable();
    assertSqlState(
        "55000", () -> execute(other, "SELECT pg_cancel_backend(" + getProcessId() + ")"));
  }

  @Test
  void cancelBackendSparesTheNextStatement() throws Exception {
    for (int attempt = 0; attempt < 100; attempt++) {
      queryValue(other, "SELECT pg_cancel_backend(" + getProcessId() + ")");
      execute(connection, SLOW_UPDATE);
    }
    assertThat(queryValue(connection, "SELECT v FROM t")).isEqualTo("100");
  }

  @Test
  void cancelRequestToEitherNodeSparesTheNextStatement() throws Exception {
    try (WireClient client = new WireClient(cluster.getPort(nodeId))) {
      for (int attempt = 0; attempt < 200; attempt++) {
        client.cancel(cluster.getPort(attempt % 3 == 0 ? 3 - nodeId : nodeId));
        assertThat(client.query(SLOW_UPDATE)).isEqualTo("C(UPDATE 1) Z(I)");
      }
    }
  }

  @Test
  void cancelThatCameTooLateSparesAMessageThatFollowsAFlush() throws Exception {
    try (WireClient client = new WireClient(cluster.getPort(nodeId))) {
      assertThat(client.query("BEGIN; " + UPDATE)).endsWith("Z(T)");
      cluster.database.setStalled(true);
      client.run("COMMIT").add('H').flush();
      waitUntil(() -> cluster.database.getCoordinator().listLocks().isEmpty());
      client.cancel(cluster.getPort(nodeId));
      cluster.database.setStalled(false);
      assertThat(client.readUntil('C')).isEqualTo("1 2 C(COMMIT)");

      assertThat(client.run(UPDATE).sync()).isEqualTo("1 2 C(UPDATE 1) Z(I)");
    }
  }

  @Test
  void cancelNeverInterruptsACommit() throws Exception {
    execute(connection, "BEGIN; " + UPDATE + "; SET LOCAL statement_timeout = 200");
    cluster.database.setStalled(true);
    Future<?> commit = startInBackground(() -> execute(connection, "COMMIT"));
    Thread.sleep(400);
    connection.unwrap(PGConnection.class).cancelQuery();
    assertThat(commit).isNotDone();
    cluster.database.setStalled(false);

    commit.get();
    assertThat(queryValue(other, "SELECT v FROM t")).isEqualTo("1");
  }

  @Test
  void terminationEndsALockWait() throws Exception {
    Future<?> update = startBlockedUpdate();
    try (Connection administrator = cluster.connect(nodeId)) {
      queryValue(administrator, "SELECT pg_terminate_backend(" + getProcessId() + ")");
    }

    assertSqlState("57P01", update::get);
  }

  @Test
  void terminationNeverReportsAnErrorForACommitThatMaySucceed() throws Exception {
    try (WireClient committer = new WireClient(cluster.getPort(nodeId))) {
      committer.query("SET application_name = 'committer'; BEGIN; " + UPDATE);
      cluster.database.setStalled(true);
      committer.add('Q', "COMMIT").readUntil('S');
      queryValue(
          other,
          "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'committer'");
      cluster.database.setStalled(false);

      assertThat(committer.readUntil('\0')).isIn("C(COMMIT) Z(I) E(57P01) EOF", "EOF");
      assertThat(queryValue(other, "SELECT v FROM t")).isEqualTo("1");
    }
  }

  @Test
  void statementTimeoutEndsALongScan() throws SQLException {
    execute(connection, "SET statement_timeout = 100");
    String endlessQuery = "SELECT count(*) FROM generate_series(1, 100000000000)";

    assertSqlState("57014", () -> execute(connection, endlessQuery));
    assertSqlState("57014", () -> execute(connection, "UPDATE t SET v = (" + endlessQuery + ")"));
  }

  @Test
  void lockTimeoutEndsALockWait() throws SQLException {
    execute(other, "BEGIN; " + UPDATE);
    execute(connection, "SET lock_timeout = 50");

    assertSqlState("55P03", () -> execute(connection, UPDATE));
  }

  @Test
  void idleTransactionIsEndedAndFreesItsLocks() throws Exception {
    try (WireClient idle = new WireClient(cluster.getPort(nodeId))) {
      idle.query("SET idle_in_transaction_session_timeout = 100; BEGIN; " + UPDATE);

      assertThat(idle.readUntil('Z')).isEqualTo("E(25P03) EOF");
      assertThat(queryValue(connection, UPDATE + " RETURNING v")).isEqualTo("1");
    }
  }

  @Test
  void clientThatStopsReadingIsEndedAndFreesItsLocks() throws Exception {
    try (WireClient stalled = new WireClient(cluster.getPort(nodeId))) {
      stalled.query("SET idle_in_transaction_session_timeout = 500; BEGIN; " + UPDATE);
      stalled.add('Q', "SELECT repeat('x', 1000) FROM generate_series(1, 100000000000)").flush();

      assertThat(queryValue(connection, UPDATE + " RETURNING v")).isEqualTo("1");
    }
  }

  @Test
  void disconnectionInTheMiddleOfCopyFreesItsLocks() throws Exception {
    try (WireClient loader = new WireClient(cluster.getPort(nodeId))) {
      loader.add('Q', "BEGIN; " + UPDATE + "; COPY t FROM STDIN").readUntil('G');
    }
    assertThat(queryValue(connection, UPDATE + " RETURNING v")).isEqualTo("1");
  }

  @Test
  void nodeWithStalledDiskSendsNoKeepAlives() throws Exception {
    assertSilentAfter(node -> node.setDiskStalled(true));
  }

  @Test
  void isolatedNodeSendsNoKeepAlives() throws Exception {
    assertSilentAfter(node -> node.setIsolated(true));
  }

  private void assertSilentAfter(Consumer<TestNode> fault) throws Exception {
    try (Connection waiting = cluster.connect(nodeId, "user=quorate&socketTimeout=1")) {
      execute(other, "BEGIN; " + UPDATE);
      fault.accept(cluster.getNode(nodeId));
      assertSqlState("08006", () -> execute(waiting, UPDATE));
    }
  }

  @Test
  void waitingStatementSendsKeepAlives() throws Exception {
    execute(other, "BEGIN; " + UPDATE);
    try (WireClient waiting = new WireClient(cluster.getPort(nodeId))) {
      assertThat(waiting.add('Q', UPDATE).readUntil('S')).isEqualTo("S(in_hot_standby=off)");
      assertThat(waiting.readUntil('S')).isEqualTo("S(in_hot_standby=off)");
      execute(other, "ROLLBACK");
      assertThat(waiting.readUntil('Z')).isEqualTo("C(UPDATE 1) Z(I)");
    }
  }

  private static final String PAUSING_COPY =
      "COPY (SELECT repeat('x', 1000), pg_sleep(CASE n WHEN 600 THEN 2 ELSE 0 END)"
          + " FROM generate_series(1, 900) n) TO STDOUT";

  @Test
  void copyDataHasNoKeepAliveBetweenItsMessages() throws Exception {
    try (WireClient client = new WireClient(cluster.getPort(nodeId))) {
      client.add('Q', PAUSING_COPY + "; SELECT pg_sleep(1)").readUntil('d');

      assertThat(client.readUntil('S')).contains("d c ");
    }
  }

  @Test
  void pausingCopyOutlastsASocketTimeout() throws Exception {
    try (Connection client = cluster.connect(nodeId, "user=quorate&socketTimeout=1")) {
      StringWriter text = new StringWriter();
      client.unwrap(PGConnection.class).getCopyAPI().copyOut(PAUSING_COPY, text);

      assertThat(text.toString()).isEqualTo(("x".repeat(1000) + "\t\n").repeat(900));
    }
  }

  @Test
  void administratorSeesAndTerminatesASession() throws Exception {
    execute(connection, "BEGIN; " + UPDATE);
    String filter = " FROM pg_stat_activity WHERE pid = " + getProcessId();

    assertThat(queryValue(other, "SELECT state || ': ' || trim(query)" + filter))
        .isEqualTo("idle in transaction: " + UPDATE);
    assertThat(queryValue(other, "SELECT pg_terminate_backend(pid)" + filter)).isEqualTo("t");
    assertThat(queryValue(other, UPDATE + " RETURNING v")).isEqualTo("1");
    assertThat(queryColumn(other, "SELECT pid" + filter)).isEqualTo(List.of());
  }
}
