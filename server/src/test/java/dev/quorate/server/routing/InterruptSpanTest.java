package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cancel, a timeout and keep-alives last from a statement's arrival to its reply. */
class InterruptSpanTest extends ScriptedClusterTest {
  private static final String UPDATE = "UPDATE item SET total = total + 1 WHERE id = 1";
  private static final String WIDE_ROWS = "SELECT repeat('x', 1000) FROM generate_series(1, 3000)";
  private static final long LOCK_DEFERRAL_MICROS = 1_200_000;

  private ClientConnection session;

  @BeforeEach
  void createItem() {
    session = connect(FOLLOWER);
    session.query("CREATE TABLE item (id int PRIMARY KEY, total int)");
    session.query("INSERT INTO item VALUES (1, 0)");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void interruptedAutocommitWriteIsNotRunAgain(boolean isTimeout) {
    session.query("SET statement_timeout = " + (isTimeout ? 50 : 0));
    cluster.getTermLog().stall(STALL_MICROS);
    var pending = session.sendQuery(UPDATE);
    cluster.loop.runFor(REQUEST_MICROS);
    if (!isTimeout) {
      cancelStatement();
    }
    failOver(false);
    assertThat(session.awaitLastReply(pending)).isEqualTo("E(57014)");
    assertTotal(0);
  }

  @Test
  void canceledWriteThatHadCommittedSucceeds() {
    cluster.getTermLog().stall(STALL_MICROS);
    var pending = session.sendQuery(UPDATE);
    cluster.loop.runFor(REQUEST_MICROS);
    cancelStatement();
    failOver(true);
    assertThat(session.awaitLastReply(pending)).isEqualTo("C(UPDATE 1)");
    assertTotal(1);
  }

  @Test
  void cancelReachesThePrefetchedStatementsOfAPipeline() {
    connect(2).query("BEGIN; SELECT pg_advisory_xact_lock(1)");
    session.query("BEGIN ISOLATION LEVEL READ COMMITTED; " + UPDATE);
    // The first statement has run when the cancel arrives, and waits for this commit.
    cluster.getTermLog().stall(4 * REQUEST_MICROS);
    var _ = connect(1).sendQuery("INSERT INTO item VALUES (2, 0)");
    cluster.loop.runFor(REQUEST_MICROS);
    for (String sql : List.of("TABLE item", "SELECT pg_advisory_xact_lock(1)", "COMMIT")) {
      session.addExecution(sql, List.of(), false);
    }
    var pending = session.sendSync();
    cluster.loop.runFor(REQUEST_MICROS);
    cancelStatement();
    assertRepliesPromptly(pending, "E(57014)");
    assertTotal(0);
  }

  @ParameterizedTest
  @CsvSource({"1, COMMIT, true", "3, COMMIT, true", "3, COMMIT, false", "3, SHOW work_mem, false"})
  void statementBehindDeferredLocksIsInterrupted(int nodeId, String sql, boolean isTimeout) {
    session = connect(nodeId);
    blockDeferredLock("SET statement_timeout = " + (isTimeout ? 700 : 0));
    var pending = session.sendQuery(sql);
    cluster.loop.runFor(6 * REQUEST_MICROS);
    assertThat(session.getKeepAliveCount()).isEqualTo(2);
    if (!isTimeout) {
      cancelStatement();
    }
    assertRepliesPromptly(pending, "E(57014)");
    assertThat(session.query("ROLLBACK; SELECT 1")).isEqualTo("D(1) C(SELECT 1)");
  }

  @Test
  void rollbackBehindDeferredLocksSurvivesACancel() {
    blockDeferredLock("RESET statement_timeout");
    var pending = session.sendQuery("ROLLBACK");
    cluster.loop.runFor(REQUEST_MICROS);
    cancelStatement();
    assertRepliesPromptly(pending, "C(ROLLBACK)");
  }

  @Test
  void commitBehindDeferredLocksIsNotIdle() {
    ClientConnection holder = blockDeferredLock("SET idle_in_transaction_session_timeout = 2000");
    var pending = session.sendQuery("COMMIT");
    cluster.loop.runFor(2 * LOCK_DEFERRAL_MICROS);
    holder.query("COMMIT");
    assertRepliesPromptly(pending, "C(COMMIT)");
    assertTotal(2);
  }

  @Test
  void cancelThatMissesItsFetchSparesTheCursor() {
    session.query("BEGIN; DECLARE wide CURSOR FOR " + WIDE_ROWS);
    // The session yields after so many steps, and the cancel finds no statement.
    session.cancelAtNextOutput();
    session.addExecution("MOVE 1 IN wide", List.of(), false);
    for (int count = 0; count < 300; count++) {
      session.addMessage('H');
    }
    assertThat(session.awaitLastReply(session.sendSync())).isEqualTo("C(MOVE 1)");
    assertThat(session.query("MOVE ALL IN wide")).isEqualTo("C(MOVE 2999)");
  }

  @Test
  void heldCursorThatFailsInItsCommitGetsNoTag() {
    var pending =
        session.sendQuery(
            "DECLARE wide CURSOR WITH HOLD FOR SELECT repeat('x', 1000), 1 / (2000 - n) FROM generate_series(1, 2000) n");
    assertThat(session.awaitLastReply(pending)).isEqualTo("E(22012)");
    assertThat(pending.join().replies()).hasSize(1);
    assertThat(session.query("FETCH wide")).isEqualTo("E(34000)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"FORWARD", "BACKWARD"})
  void cancelEndsAFetchOfBufferedRows(String direction) {
    session.query("DECLARE wide SCROLL CURSOR WITH HOLD FOR " + WIDE_ROWS);
    session.query("MOVE 1500 IN wide");
    session.cancelAtNextOutput();
    assertThat(session.query("FETCH " + direction + " ALL FROM wide")).isEqualTo("E(57014)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET app.tenant = 1", UPDATE})
  void batchThatArrivesInPartsGetsKeepAlives(String sql) {
    session.query("BEGIN");
    for (int count = 0; count < 10; count++) {
      session.addExecution(sql, List.of(), false);
      var _ = session.flush();
      cluster.loop.runFor(REQUEST_MICROS);
    }
    assertThat(session.getKeepAliveCount()).isEqualTo(3);
    session.awaitLastReply(session.sendSync());
    cluster.loop.runFor(5 * REQUEST_MICROS);
    assertThat(session.query("COMMIT")).isEqualTo("C(COMMIT)");
    assertThat(session.getKeepAliveCount()).isEqualTo(3);
  }

  @Test
  void waitForSyncIsNoPartOfTheStatement() {
    session.query("SET statement_timeout = 50");
    session.addExecution(UPDATE, List.of(), false);
    var _ = session.flush();
    cluster.loop.runFor(REQUEST_MICROS);
    assertThat(session.awaitLastReply(session.sendSync())).isEqualTo("C(UPDATE 1)");
  }

  /** Leaves {@link #session} idle and waiting for a row lock, and returns the lock's holder. */
  private ClientConnection blockDeferredLock(String settingSql) {
    ClientConnection holder = connect(2);
    holder.query("SET quorate.local_execution = off; BEGIN; " + UPDATE);
    session.query("SET quorate.local_execution = always; BEGIN; " + UPDATE + "; " + settingSql);
    cluster.loop.runFor(LOCK_DEFERRAL_MICROS);
    return holder;
  }

  private void cancelStatement() {
    session.cancel();
    cluster.loop.runFor(REQUEST_MICROS);
  }

  private void assertRepliesPromptly(
      CompletableFuture<ClientConnection.Response> pending, String expectedReply) {
    cluster.loop.runFor(5 * REQUEST_MICROS);
    assertThat(pending).isDone();
    assertThat(session.awaitLastReply(pending)).isEqualTo(expectedReply);
  }

  private void assertTotal(int expectedTotal) {
    assertThat(queryInOtherSession("SELECT total FROM item WHERE id = 1"))
        .isEqualTo("D(" + expectedTotal + ") C(SELECT 1)");
  }
}
