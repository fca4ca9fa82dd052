package dev.quorate.server.routing;

import static dev.quorate.server.session.TestCluster.COORDINATOR;
import static dev.quorate.server.session.TestCluster.FOLLOWER;
import static dev.quorate.server.session.TestCluster.assertSqlState;
import static dev.quorate.server.session.TestCluster.execute;
import static dev.quorate.server.session.TestCluster.queryColumn;
import static dev.quorate.server.session.TestCluster.queryValue;
import static dev.quorate.server.session.TestCluster.startInBackground;
import static dev.quorate.server.session.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.server.session.TestCluster;
import dev.quorate.server.session.WireClient;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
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

/** A follower's session through each point at which its coordinator or channel can be lost. */
@Timeout(60)
class FailoverTest {
  private static final String INCREMENT = "UPDATE counter SET n = n + 1 WHERE id = 1";

  private TestCluster cluster;
  private Connection connection;
  private Connection observer;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory);
    connection = cluster.connect(FOLLOWER);
    observer = cluster.connect(COORDINATOR);
    execute(
        connection,
        "CREATE TABLE counter (id int PRIMARY KEY, n int); INSERT INTO counter VALUES (1, 0)");
  }

  @AfterEach
  void stopCluster() throws SQLException {
    connection.close();
    observer.close();
    cluster.close();
  }

  private void assertCounter(int expectedValue) throws SQLException {
    assertThat(queryValue(observer, "SELECT n FROM counter"))
        .isEqualTo(String.valueOf(expectedValue));
  }

  private static void assertWaiting(Future<?> statement) {
    assertThatThrownBy(() -> statement.get(300, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
  }

  /** Starts {@code sql}, and returns when its commit record is appended but not durable. */
  private Future<?> startStalledCommit(String sql) throws Exception {
    cluster.database.setStalled(true);
    Future<?> statement =
        startInBackground(() ->
            sql.contains("RETURNING") ? queryValue(connection, sql) : execute(connection, sql));
    assertWaiting(statement);
    waitUntil(() -> cluster.database.getCoordinator().getOpenTransactionCount() == 0);
    return statement;
  }

  @Test
  void sessionKeepsItsSettingsAndPreparedStatements() throws Exception {
    execute(connection, "SET application_name = 'survivor'");
    execute(connection, "PREPARE increment AS " + INCREMENT);
    try (PreparedStatement statement = connection.prepareStatement(INCREMENT)) {
      for (int round = 0; round < 8; round++) {
        assertThat(statement.executeUpdate()).isEqualTo(1);
        cluster.failOverTo(round % 2 == 0 ? FOLLOWER : COORDINATOR);
      }
    }
    execute(connection, "EXECUTE increment");
    assertThat(queryValue(connection, INCREMENT + " RETURNING current_setting('application_name')"))
        .isEqualTo("survivor");
    assertCounter(10);
  }

  @Test
  void openTransactionFailsAndNoSavepointRevivesIt() throws Exception {
    execute(connection, "BEGIN; " + INCREMENT + "; SAVEPOINT a");
    cluster.failOverTo(COORDINATOR);

    assertSqlState("40001", () -> execute(connection, INCREMENT));
    execute(connection, "ROLLBACK TO a");
    assertSqlState("40001", () -> execute(connection, INCREMENT));
    assertSqlState("40001", () -> execute(connection, "COMMIT"));
    assertCounter(0);
  }

  @Test
  void newWorkWaitsForTheSuccessor() throws Exception {
    execute(connection, "BEGIN");
    cluster.database.restartTerm();
    cluster.announceElection(false);
    Future<Integer> update = startInBackground(() -> execute(connection, INCREMENT));
    assertWaiting(update);

    cluster.announceCoordinator(COORDINATOR);
    assertThat(update.get()).isEqualTo(1);
    execute(connection, "COMMIT");
    assertCounter(1);
  }

  @Test
  void lostFirstStatementRunsAgainWithoutItsTemporaryTable() throws Exception {
    // In a new term, the reply waits until the first block of OIDs is durable.
    cluster.failOverTo(COORDINATOR);
    cluster.database.setStalled(true);
    execute(observer, "BEGIN");
    Future<Integer> creation =
        startInBackground(
            () -> execute(observer, "CREATE TEMP TABLE IF NOT EXISTS scratch AS SELECT 7 AS n"));
    assertWaiting(creation);

    cluster.failOverTo(COORDINATOR);
    creation.get();
    assertThat(queryValue(observer, "SELECT sum(n) FROM scratch")).isEqualTo("7");
  }

  @Test
  void commitInDoubtThatWasLostIsReplayed() throws Exception {
    execute(connection, "BEGIN; " + INCREMENT);
    Future<?> commit = startStalledCommit("COMMIT");
    cluster.failOverTo(COORDINATOR);

    commit.get();
    assertCounter(1);
  }

  @Test
  void commitInDoubtThatWasLostGetsSerializationFailureIfItsIdIsKnown() throws Exception {
    execute(connection, "BEGIN; SELECT pg_current_xact_id(); " + INCREMENT);
    Future<?> commit = startStalledCommit("COMMIT");
    cluster.failOverTo(COORDINATOR);

    assertSqlState("40001", commit::get);
    assertCounter(0);
  }

  @Test
  void commitInDoubtThatSurvivedSucceeds() throws Exception {
    execute(connection, "BEGIN; " + INCREMENT);
    Future<?> commit = startStalledCommit("COMMIT");
    cluster.announceElection(false);
    cluster.getNode(FOLLOWER).closeForwardingChannels();
    cluster.database.setStalled(false);
    assertWaiting(commit);
    cluster.failOverTo(FOLLOWER);

    commit.get();
    assertCounter(1);
  }

  @Test
  void autocommitThatWasLostRunsAgain() throws Exception {
    Future<?> update = startStalledCommit(INCREMENT + " RETURNING n");
    cluster.failOverTo(COORDINATOR);

    assertThat(update.get()).isEqualTo("1");
    assertCounter(1);
  }

  @Test
  void autocommitExecuteCommandThatWasLostRunsAgain() throws Exception {
    execute(connection, "PREPARE increment AS " + INCREMENT);
    Future<?> update = startStalledCommit("EXECUTE increment");
    cluster.failOverTo(COORDINATOR);

    assertThat(update.get()).isEqualTo(1);
    assertCounter(1);
  }

  @Test
  void autocommitExecuteCommandThatWasLostEvaluatesItsArgumentsAgain() throws Exception {
    execute(connection, "PREPARE increment (bigint) AS " + INCREMENT + " AND $1 = txid_current()");
    Future<?> update = startStalledCommit("EXECUTE increment (txid_current())");
    cluster.failOverTo(COORDINATOR);

    assertThat(update.get()).isEqualTo(1);
    assertCounter(1);
  }

  @Test
  void autocommitDeclareRunsOnTheSessionsNode() throws Exception {
    // Local execution would keep even a read-write transaction on this node.
    execute(connection, "SET quorate.local_execution = off");
    // A forwarded transaction, which a failover would abort, would wait for the paused node.
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    cluster.getNode(COORDINATOR).pauseUntil(resumption);
    try {
      startInBackground(() ->
              execute(connection, "DECLARE c CURSOR WITH HOLD FOR SELECT count(*) FROM counter"))
          .get(20, TimeUnit.SECONDS);
    } finally {
      resumption.complete(null);
    }
    cluster.failOverTo(COORDINATOR);

    assertThat(queryValue(connection, "FETCH c")).isEqualTo("1");
  }

  @Test
  void autocommitThatSurvivedItsChannelReturnsItsRowsAndDoesNotRunAgain() throws Exception {
    Future<?> update = startStalledCommit(INCREMENT + " RETURNING n");
    cluster.getNode(FOLLOWER).closeForwardingChannels();
    assertWaiting(update);
    cluster.database.setStalled(false);

    assertThat(update.get()).isEqualTo("1");
    assertCounter(1);
  }

  @Test
  void predictedCommitThatWasLostRunsAgain() throws Exception {
    execute(connection, INCREMENT);
    Future<?> update = startStalledCommit(INCREMENT);
    cluster.failOverTo(COORDINATOR);

    assertThat(update.get()).isEqualTo(1);
    assertCounter(2);
  }

  @Test
  void predictionIsNeverReportedForAStatementThatDidNotRun() throws Exception {
    execute(connection, INCREMENT);
    execute(observer, "BEGIN; DELETE FROM counter");
    Future<?> update = startInBackground(() -> execute(connection, INCREMENT));
    assertWaiting(update);
    cluster.getNode(FOLLOWER).closeForwardingChannels();
    assertWaiting(update);
    execute(observer, "COMMIT");

    assertThat(update.get()).isEqualTo(0);
  }

  @Test
  void mispredictedCommitThatSurvivedItsChannelReturnsItsRealCount() throws Exception {
    execute(connection, "INSERT INTO counter VALUES (2, 0)");
    Future<?> update = startStalledCommit("UPDATE counter SET n = n + 1");
    cluster.getNode(FOLLOWER).closeForwardingChannels();
    cluster.database.setStalled(false);

    assertThat(update.get()).isEqualTo(2);
    assertThat(queryColumn(observer, "SELECT n FROM counter")).containsExactly("1", "1");
  }

  @Test
  void predictedCommitThatSurvivedItsChannelReturnsItsCount() throws Exception {
    execute(connection, INCREMENT);
    Future<?> update = startStalledCommit(INCREMENT);
    cluster.getNode(FOLLOWER).closeForwardingChannels();
    assertWaiting(update);
    cluster.database.setStalled(false);

    assertThat(update.get()).isEqualTo(1);
    assertCounter(2);
  }

  /** The statement is long only in its replay, which would otherwise outlast the test. */
  @Test
  void replayOfALongStatementIsInterrupted() throws Exception {
    execute(connection, "BEGIN ISOLATION LEVEL READ COMMITTED");
    execute(
        connection,
        "INSERT INTO counter SELECT 2, count(*) FROM counter, generate_series(1, n) a, generate_series(1, n) b WHERE a + b = 0");
    cluster.failOverTo(COORDINATOR);
    execute(observer, "UPDATE counter SET n = 1000000");

    assertThatThrownBy(() -> execute(connection, "INSERT INTO counter VALUES (3, 0)"))
        .hasFieldOrPropertyWithValue("SQLState", "40001")
        .hasMessageContaining("took too long to repeat");
  }

  @Test
  void concurrentIndexBuildThatWasLostDoesNotRunAgain() throws Exception {
    Future<?> build =
        startStalledCommit("CREATE INDEX CONCURRENTLY IF NOT EXISTS by_n ON counter (n)");
    cluster.failOverTo(COORDINATOR);
    assertSqlState("08007", build::get);

    execute(observer, "BEGIN; " + INCREMENT);
    build =
        startInBackground(() -> execute(connection, "CREATE INDEX CONCURRENTLY ON counter (n)"));
    assertWaiting(build);
    cluster.failOverTo(COORDINATOR);
    assertSqlState("08007", build::get);
  }

  @Test
  void lostQuorumReportsAnUnknownOutcomeWithItsIdAndRefusesNewWork() throws Exception {
    execute(connection, "CREATE TEMP TABLE scratch (n int)");
    execute(connection, "BEGIN; " + INCREMENT);
    String transactionId = queryValue(connection, "SELECT pg_current_xact_id()");
    Future<?> commit = startStalledCommit("COMMIT");
    cluster.announceElection(true);

    assertSqlState("08007", commit::get);
    assertThatThrownBy(commit::get).hasMessageContaining(transactionId);
    assertSqlState("57P03", () -> execute(connection, INCREMENT));

    cluster.database.setStalled(false);
    cluster.announceCoordinator(COORDINATOR);
    assertThat(queryValue(connection, "SELECT count(*) FROM scratch")).isEqualTo("0");
  }

  @Test
  void replyThatDependsOnAnUndurableCommitIsHeldAndNeverShown() throws Exception {
    Future<?> update = startStalledCommit("UPDATE counter SET n = 5 WHERE id = 1 AND n = 0");
    execute(observer, "BEGIN");
    Future<String> read =
        startInBackground(
            () -> queryValue(observer, "SELECT n FROM counter WHERE id = 1 FOR UPDATE"));
    assertWaiting(read);
    cluster.announceElection(true);
    assertSqlState("08007", update::get);
    cluster.failOverTo(COORDINATOR);

    assertThat(read.get()).isEqualTo("0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void isolatedNodeReportsALostTransactionOnlyOnceItHasARoute(boolean receivesHeartbeats)
      throws Exception {
    loseTransactionOnIsolatedCoordinator();
    // Two round trips on the session's event loop, after which its router has seen the election.
    execute(observer, "SET application_name = 'first'");
    execute(observer, "SET application_name = 'second'");
    cluster.getNode(COORDINATOR).setIsolated(!receivesHeartbeats);
    Future<?> update = startInBackground(() -> execute(observer, INCREMENT));
    assertWaiting(update);

    cluster.announceCoordinator(FOLLOWER);
    assertSqlState("40001", update::get);
  }

  @Test
  void statementTimeoutEndsTheDelayOfALostTransactionOnAnIsolatedNode() throws Exception {
    execute(observer, "SET statement_timeout = 500");
    loseTransactionOnIsolatedCoordinator();
    Future<?> update = startInBackground(() -> execute(observer, INCREMENT));
    // Without the interrupt, the router would end the wait after 5 s.
    assertSqlState("40001", () -> update.get(4, TimeUnit.SECONDS));
  }

  @Test
  void isolatedNodeEndsAWaitAlthoughItReportsNoLostQuorum() throws Exception {
    loseTransactionOnIsolatedCoordinator();
    Future<?> update = startInBackground(() -> execute(observer, INCREMENT));
    // The timeout of a node that is not isolated is 10 s.
    assertSqlState("40001", () -> update.get(9, TimeUnit.SECONDS));
  }

  private void loseTransactionOnIsolatedCoordinator() throws Exception {
    execute(observer, "BEGIN; " + INCREMENT + "; SAVEPOINT a");
    cluster.getNode(COORDINATOR).setIsolated(true);
    cluster.announceElection(false);
    cluster.database.restartTerm();
  }

  @Test
  void silentNodeLosesItsLocks() throws Exception {
    execute(connection, "BEGIN; " + INCREMENT + " RETURNING n");
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    cluster.getNode(FOLLOWER).pauseUntil(resumption);
    try {
      assertThat(execute(observer, INCREMENT)).isEqualTo(1);
    } finally {
      resumption.complete(null);
    }
    assertThatThrownBy(() -> execute(connection, INCREMENT))
        .extracting("SQLState")
        .isEqualTo("40001");
    assertCounter(1);
  }

  @Test
  void switchoverFailsNoTransaction() throws Exception {
    execute(connection, "BEGIN; " + INCREMENT);
    CompletableFuture<?> drained = cluster.database.getCoordinator().drain();
    Future<Integer> latecomer = startInBackground(() -> execute(observer, INCREMENT));
    assertWaiting(latecomer);
    execute(connection, "COMMIT");
    drained.get();
    cluster.failOverTo(FOLLOWER);

    assertThat(latecomer.get()).isEqualTo(1);
    assertCounter(2);
  }

  @Test
  void sessionThatLostAnAdvisoryLockIsEnded() throws Exception {
    queryColumn(connection, "SELECT pg_advisory_lock(1)");
    cluster.failOverTo(COORDINATOR);

    assertThatThrownBy(() -> waitUntil(() -> queryValue(connection, "SELECT 1").isEmpty()))
        .extracting("SQLState")
        .isEqualTo("57P01");
  }

  @Test
  void sessionThatLostAnAdvisoryLockDuringCopyIsEnded() throws Exception {
    try (WireClient client = new WireClient(cluster.getPort(FOLLOWER))) {
      client.query("SELECT pg_advisory_lock(1)");
      client.add('Q', "COPY counter FROM STDIN").readUntil('G');
      cluster.failOverTo(FOLLOWER);

      assertThat(client.add('c').readUntil('Z')).isEqualTo("E(40001) Z(I)");
      waitUntil(() -> client.query("SELECT 1").equals("E(57P01) EOF"));
    }
  }

  /** A socket read can end anywhere, and only Sync shows that a statement is in autocommit mode. */
  @Test
  void autocommitThatWasLostRunsAgainIfItsSyncArrivedLate() throws Exception {
    try (WireClient client = new WireClient(cluster.getPort(FOLLOWER))) {
      cluster.database.setStalled(true);
      client.run(INCREMENT).flush();
      Future<String> transcript = startInBackground(() -> client.readUntil('Z'));
      assertWaiting(transcript);
      client.add('S').flush();
      assertWaiting(transcript);
      waitUntil(() -> cluster.database.getCoordinator().getOpenTransactionCount() == 0);
      cluster.failOverTo(COORDINATOR);

      assertThat(transcript.get()).isEqualTo("1 2 C(UPDATE 1) Z(I)");
    }
    assertCounter(1);
  }
}
