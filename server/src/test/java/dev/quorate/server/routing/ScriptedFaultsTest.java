package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ClientConnection.Response;
import dev.quorate.server.simulation.ModelState;
import dev.quorate.server.simulation.SimulatedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults at exact points of a request, from a session on node 3, which never coordinates. */
class ScriptedFaultsTest {
  private static final String INCREMENT = "UPDATE account SET balance = balance + 1 WHERE id = 1";
  private static final String READ = "SELECT balance FROM account WHERE id = 1";
  private static final long STALL_MICROS = 60_000_000;

  private SimulatedCluster cluster;
  private ClientConnection session;

  @BeforeEach
  void createTables(@TempDir Path directory) throws IOException {
    cluster = new SimulatedCluster(directory, 0);
    session = new ClientConnection(cluster, cluster.getNode(3));
    session.query(ModelState.SCHEMA + "; SET quorate.local_execution = always");
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  private String queryInOtherSession(String sql) {
    return new ClientConnection(cluster, cluster.getNode(2)).query(sql);
  }

  /** Nodes 1 and 2 take turns. The session's node does not know of the successor yet. */
  private void crashCoordinator(boolean keepsTail) {
    cluster.depose();
    cluster.crashCoordinator();
    cluster.loop.runFor(10_000);
    elect(keepsTail);
  }

  private void elect(boolean keepsTail) {
    cluster.elect(
        cluster.getNode(3 - cluster.getCoordinatorNode().id),
        keepsTail ? cluster.getTermLog().getTailLength() : 0);
  }

  /** Makes the coordinator hold back each statement, or else each commit, and sends them to it. */
  private void runUntilRequestWaits(boolean waitsInCommit) {
    cluster.loop.runUntil("the term has started", () -> cluster.getCoordinator() != null);
    if (waitsInCommit) {
      cluster.getTermLog().stall(STALL_MICROS);
    } else {
      var _ = cluster.getCoordinator().drain();
    }
    cluster.announceTerm();
    cluster.loop.runFor(100_000);
  }

  @ParameterizedTest
  @CsvSource({"%s, false", "%s, true", "BEGIN; %s; COMMIT, false", "BEGIN; %s; COMMIT, true"})
  void transactionIsRepeatedAfterOneCrashButNotAfterTwo(String script, boolean waitsInCommit) {
    session.query("SET quorate.local_execution = off");
    for (int crashCount : new int[] {1, 2, 0, 1}) {
      CompletableFuture<Response> pending = session.sendQuery(script.formatted(INCREMENT));
      for (int count = 0; count < crashCount; count++) {
        runUntilRequestWaits(waitsInCommit);
        crashCoordinator(false);
      }
      cluster.announceTerm();
      assertThat(session.awaitLastReply(pending)).startsWith(crashCount == 2 ? "E(40001)" : "C(");
      session.query("ROLLBACK");
    }
    assertThat(session.query(READ)).startsWith("D(6)");
  }

  @Test
  void settledCommitOfAPipelineCountsAsNoCrash() {
    session.query("SET quorate.local_execution = off; BEGIN; " + INCREMENT);
    for (String sql : List.of(INCREMENT, INCREMENT, "COMMIT")) {
      session.addExecution(sql, List.of(), false);
    }
    CompletableFuture<Response> commit = session.sendSync();
    runUntilRequestWaits(true);
    crashCoordinator(true);
    cluster.announceTerm();
    assertThat(session.awaitLastReply(commit)).isEqualTo("C(COMMIT)");

    CompletableFuture<Response> update = session.sendQuery(INCREMENT);
    runUntilRequestWaits(false);
    crashCoordinator(false);
    cluster.announceTerm();
    assertThat(session.awaitLastReply(update)).isEqualTo("C(UPDATE 1)");
  }

  @ParameterizedTest
  @CsvSource({"500, C(UPDATE 1)", "2000, E(40001)"})
  void silentCoordinatorCountsOnlyIfTheStatementRanLong(long runMillis, String expectedReply) {
    CompletableFuture<Response> pending = session.sendQuery(INCREMENT);
    for (int count = 0; count < 2; count++) {
      runUntilRequestWaits(false);
      cluster.depose();
      cluster.loop.runFor(1_000 * runMillis);
      elect(false);
    }
    cluster.announceTerm();
    assertThat(session.awaitLastReply(pending)).isEqualTo(expectedReply);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void successorSettlesAnEarlierTermWhileItsLogIsStalled(boolean keepsTail) {
    // The revealed ID rules out a replay, which would need the log.
    session.query("BEGIN; SELECT pg_current_xact_id(); " + INCREMENT);
    CompletableFuture<Response> commit = session.sendQuery("COMMIT");
    runUntilRequestWaits(true);
    crashCoordinator(keepsTail);
    cluster.getTermLog().stall(STALL_MICROS);
    int commitLsn = cluster.log.size();
    cluster.announceTerm();
    assertThat(session.awaitLastReply(commit)).isEqualTo(keepsTail ? "C(COMMIT)" : "E(40001)");
    assertThat(cluster.log).hasSize(commitLsn);
    assertThat(session.query(READ)).startsWith(keepsTail ? "D(4)" : "D(3)");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void transactionThatOnlyReadsOutlivesATimeoutOfItsHandOver(boolean reachesCoordinator) {
    session.query("SET statement_timeout = 300; BEGIN; SAVEPOINT a; " + READ);
    if (reachesCoordinator) {
      var _ = cluster.getCoordinator().drain();
    } else {
      cluster.connections.forEach(connection -> connection.requests.stall(500_000));
    }
    assertThat(session.query("SELECT pg_sleep(0)")).isEqualTo("E(57014)");
    cluster.getCoordinator().resume();
    queryInOtherSession(INCREMENT);
    assertThat(session.query("ROLLBACK TO a; " + READ)).startsWith("D(3)");
    assertThat(session.query("COMMIT")).isEqualTo("C(COMMIT)");
  }

  @Test
  void valuesDrawnAfterTheLossOfALockAreProvisionalToo() {
    String insert = "INSERT INTO entry (tag) VALUES (%d)";
    session.query("BEGIN; " + READ + " FOR UPDATE; " + insert.formatted(1));
    crashCoordinator(true);
    cluster.announceTerm();
    assertThat(session.query(insert.formatted(2) + "; COMMIT")).isEqualTo("C(COMMIT)");
    assertThat(session.query("SELECT tag FROM entry ORDER BY id")).startsWith("D(1) D(2)");
  }

  @Test
  void sequenceValueWaitsUntilItsBlockIsDurable() {
    CompletableFuture<Response> draw = session.sendQuery("BEGIN; SELECT nextval('stamp')");
    runUntilRequestWaits(true);
    assertThat(draw).isNotDone();
    crashCoordinator(false);
    cluster.announceTerm();
    assertThat(session.awaitLastReply(draw)).startsWith("D(1)");
    assertThat(queryInOtherSession("SELECT nextval('stamp')")).startsWith("D(2)");
  }

  @Test
  void currvalIsUndefinedIfTheReplyThatReplacedItIsLost() {
    session.query("BEGIN; " + INCREMENT + "; INSERT INTO entry (tag) VALUES (1)");
    queryInOtherSession(INCREMENT);
    CompletableFuture<Response> commit = session.sendQuery("COMMIT");
    runUntilRequestWaits(true);
    crashCoordinator(true);
    cluster.announceTerm();
    assertThat(session.awaitLastReply(commit)).isEqualTo("C(COMMIT)");
    assertThat(session.query("SELECT id FROM entry")).startsWith("D(2)");
    assertThat(session.query("SELECT currval('entry_id_seq')")).isEqualTo("E(55000)");
  }

  @Test
  void commitRequestThatArrivesAfterItsSettlementIsRefused() {
    assertThat(session.query("BEGIN; " + INCREMENT + "; COMMIT")).isEqualTo("C(COMMIT)");
    session.query("BEGIN; " + INCREMENT);
    cluster.connections.forEach(connection -> connection.requests.stall(500_000));
    CompletableFuture<Response> commit = session.sendQuery("COMMIT");
    cluster.loop.runFor(10_000);
    cluster.connections.forEach(connection -> connection.clientEnd.closeNow());
    assertThat(session.awaitLastReply(commit)).isEqualTo("C(COMMIT)");
    cluster.loop.runFor(1_000_000);
    assertThat(session.query(READ)).startsWith("D(5)");
  }
}
