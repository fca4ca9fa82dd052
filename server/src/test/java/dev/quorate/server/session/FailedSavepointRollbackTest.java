package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import dev.quorate.sql.catalog.ClusterVersion;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Drivers ignore an error of ROLLBACK TO SAVEPOINT, so the next statement must report it. */
class FailedSavepointRollbackTest extends ScriptedClusterTest {
  private ClientConnection session;

  @BeforeEach
  void createAccount() {
    session = connect(FOLLOWER);
    session.query("CREATE TABLE account (id int PRIMARY KEY, balance int)");
    session.query("INSERT INTO account VALUES (1, 10)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT", "COMMIT AND CHAIN"})
  void commitFailsAfterAFailover(String commitSql) {
    loseTransactionInSavepoint();
    assertThat(session.query(commitSql)).isEqualTo("E(40001)");
    assertThat(session.query("TABLE account")).isEqualTo("D(1,10) C(SELECT 1)");
    cluster.assertIdle();
  }

  @Test
  void commitFailsAfterAConflictInTheHandOver() {
    session.query("SET quorate.local_execution = always");
    session.query("BEGIN; SELECT balance FROM account WHERE id = 1");
    session.query("UPDATE account SET balance = 9 WHERE id = 1; SAVEPOINT inner_block");
    queryInOtherSession("UPDATE account SET balance = 15 WHERE id = 1");
    assertThat(session.query("ROLLBACK TO inner_block")).isEqualTo("C(ROLLBACK)");
    assertThat(session.query("COMMIT")).isEqualTo("E(40001)");
  }

  @Test
  void errorEndsWithItsTransaction() {
    loseTransactionInSavepoint();
    assertThat(session.query("ROLLBACK")).isEqualTo("C(ROLLBACK)");
    assertThat(session.query("BEGIN; ROLLBACK TO missing")).isEqualTo("E(3B001)");
    assertThat(session.query("COMMIT")).isEqualTo("C(ROLLBACK)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TABLE account", "INSERT INTO account VALUES (2, 0)", "SHOW TimeZone"})
  void statementAfterReleaseGetsTheError(String sql) {
    loseTransactionInSavepoint();
    session.addExecution("RELEASE inner_block", List.of(), true);
    assertThat(session.awaitLastReply(session.sendSync())).isEqualTo("C(RELEASE)");
    assertThat(session.query("DEALLOCATE ALL")).isEqualTo("C(DEALLOCATE ALL)");
    assertThat(session.query(sql)).isEqualTo("E(40001)");
    assertThat(session.query(sql)).isEqualTo("E(25P02)");
    assertThat(session.query("COMMIT")).isEqualTo("E(40001)");
    assertThat(session.query("TABLE account")).isEqualTo("D(1,10) C(SELECT 1)");
    cluster.assertIdle();
  }

  @ParameterizedTest
  @CsvSource({"COMMIT, E(40001)", "ROLLBACK, C(ROLLBACK)"})
  void automaticSavepointDoesNotPreventTheEndOfTheBlock(String sql, String expectedReply) {
    loseTransactionInSavepoint();
    assertThat(session.query("SAVEPOINT automatic; " + sql)).isEqualTo(expectedReply);
    assertThat(session.query("TABLE account")).isEqualTo("D(1,10) C(SELECT 1)");
    cluster.assertIdle();
  }

  @ParameterizedTest
  @CsvSource({"earlier, C(COMMIT), 9", "later, E(40001), 10"})
  void onlyASavepointFromBeforeTheErrorClearsIt(
      String savepointName, String expectedReply, int expectedBalance) {
    session.query("SET quorate.local_execution = always");
    session.query("BEGIN; UPDATE account SET balance = 9 WHERE id = 1; SAVEPOINT earlier");
    session.query("UPDATE account SET balance = 8 WHERE id = 1");
    session.query("SET LOCAL statement_timeout = 100");
    cluster.depose();
    cluster.crashCoordinator();
    cluster.getNode(FOLLOWER).endTerm(cluster.getTermLog().getTerm(), false);
    cluster.loop.runFor(REQUEST_MICROS);
    assertThat(session.query("ROLLBACK TO earlier")).isEqualTo("C(ROLLBACK)");
    electSuccessor(false);
    assertThat(session.query("SAVEPOINT later")).isEqualTo("C(SAVEPOINT)");
    assertThat(session.query("TABLE account")).isEqualTo("E(40001)");
    assertThat(session.query("ROLLBACK TO " + savepointName + "; COMMIT")).isEqualTo(expectedReply);
    assertThat(session.query("TABLE account"))
        .isEqualTo("D(1," + expectedBalance + ") C(SELECT 1)");
  }

  @Test
  void rollbackToTheNameOfAFailedSavepointKeepsTheError() {
    disablePortalSuspension();
    session.query("BEGIN; SAVEPOINT automatic; UPDATE account SET balance = 9");
    session.query(
        "DECLARE c CURSOR FOR SELECT repeat('x', 1000), 1 / (2000 - n) FROM generate_series(1, 2000) n");
    assertThat(session.query("SAVEPOINT automatic")).isEqualTo("C(SAVEPOINT)");
    assertThat(session.query("TABLE account")).isEqualTo("E(22012)");
    assertThat(session.query("ROLLBACK TO automatic; COMMIT")).isEqualTo("E(22012)");
    assertThat(session.query("TABLE account")).isEqualTo("D(1,10) C(SELECT 1)");
    cluster.assertIdle();
  }

  @Test
  void rollbackKeepsTheErrorOfASavepointThatTheClientIgnored() {
    disablePortalSuspension();
    session.query("BEGIN; SAVEPOINT automatic; UPDATE account SET balance = 9");
    session.query(
        "DECLARE c CURSOR FOR SELECT repeat('x', 1000), 1 / (2000 - n) FROM generate_series(1, 2000) n");
    assertThat(session.query("SAVEPOINT named")).isEqualTo("C(SAVEPOINT)");
    assertThat(session.query("TABLE account")).isEqualTo("E(22012)");
    assertThat(session.query("INSERT INTO account VALUES (2, 0)")).isEqualTo("E(25P02)");
    assertThat(session.query("ROLLBACK TO automatic; COMMIT")).isEqualTo("E(22012)");
    cluster.assertIdle();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT txid_current(), pg_sleep(0)",
        "DECLARE c CURSOR FOR SELECT repeat('x', 1000) FROM generate_series(1, 2000)"
      })
  void automaticSavepointAfterAnIdleFailoverDoesNotPreventRollback(String sql) {
    session.query("BEGIN; UPDATE account SET balance = 9; " + sql);
    failOver(false);
    assertThat(session.query("SAVEPOINT automatic; ROLLBACK")).isEqualTo("C(ROLLBACK)");
    assertThat(session.query("TABLE account")).isEqualTo("D(1,10) C(SELECT 1)");
  }

  @ParameterizedTest
  @CsvSource({"1, off", "1, always", "3, off", "3, always"})
  void cancelOfARollbackReachesNoLaterStatement(int nodeId, String localMode) {
    session = connect(nodeId);
    addCanceledRollback(localMode);
    assertThat(session.awaitLastReply(session.sendSync())).isEqualTo("C(ROLLBACK)");
    assertThat(session.query("TABLE account")).isEqualTo("D(1,9) C(SELECT 1)");
    assertThat(session.query("COMMIT; TABLE account")).isEqualTo("D(1,9) C(SELECT 1)");
  }

  @Test
  void cancelOfASavepointReachesNoLaterStatement() {
    addCanceledRollback("off");
    session.addExecution("SAVEPOINT later", List.of(), false);
    assertThat(session.awaitLastReply(session.sendSync())).isEqualTo("C(SAVEPOINT)");
    assertThat(session.query("ROLLBACK TO later; COMMIT; TABLE account"))
        .isEqualTo("D(1,9) C(SELECT 1)");
  }

  @Test
  void cancelOfASavepointEndsDespiteAQueuedFlush() {
    addCanceledSavepoint();
    session.addMessage('H');
    var _ = session.flush();
    session.sendQueryAfterCancel("UPDATE account SET balance = 8");
    cluster.loop.runFor(REQUEST_MICROS);
    assertThat(session.query("TABLE account")).isEqualTo("D(1,8) C(SELECT 1)");
  }

  @Test
  void cancelOfASavepointFailsAPartlyReceivedStatement() {
    addCanceledSavepoint();
    session.addMessage('Q', "UPDATE account SET balance = 8");
    assertThat(session.awaitLastReply(session.flushExceptLast(5))).isEqualTo("C(SAVEPOINT)");
    assertThat(session.awaitLastReply(session.flush())).isEqualTo("E(57014)");
  }

  /** The last message, Execute, has 10 bytes. */
  @ParameterizedTest
  @ValueSource(ints = {1, 6, 9, 10, 11, 18, 25, 40})
  void cancelOfASavepointFailsAPartlyReceivedExecution(int missingByteCount) {
    addCanceledSavepoint();
    session.addExecution("UPDATE account SET balance = 8", List.of(), false);
    assertThat(session.awaitLastReply(session.flushExceptLast(missingByteCount)))
        .isEqualTo("C(SAVEPOINT)");
    cluster.loop.runFor(REQUEST_MICROS);
    assertThat(session.awaitLastReply(session.sendSync())).isEqualTo("E(57014)");
    assertThat(session.query("ROLLBACK TO automatic; COMMIT; TABLE account"))
        .isEqualTo("D(1,9) C(SELECT 1)");
  }

  private void addCanceledSavepoint() {
    session.query("BEGIN; UPDATE account SET balance = 9");
    session.addMessage('H');
    session.addExecution("SHOW TimeZone", List.of(), false);
    session.addMessage('Q', "SAVEPOINT automatic");
    session.cancelAtNextOutput();
  }

  @Test
  void cancelOfAnAutomaticSavepointFailsItsStatement() {
    addCanceledSavepoint();
    session.addExecution("UPDATE account SET balance = 8", List.of(), false);
    assertThat(session.awaitLastReply(session.sendSync())).isEqualTo("C(SAVEPOINT)");
    cluster.loop.runFor(REQUEST_MICROS);
    assertThat(session.getLastError()).contains("57014");
    assertThat(session.query("ROLLBACK TO automatic; COMMIT; TABLE account"))
        .isEqualTo("D(1,9) C(SELECT 1)");
  }

  @Test
  void cancelOfARollbackFailsTheRestOfItsPipeline() {
    addCanceledRollback("off");
    session.addExecution("TABLE account", List.of(), false);
    assertThat(session.awaitLastReply(session.sendSync())).isEqualTo("E(57014)");
  }

  @Test
  void postponedCancelEndsWithItsRollback() {
    ClientConnection holder = connect(2);
    holder.query("BEGIN; SELECT pg_advisory_xact_lock(1)");
    addCanceledRollback("off");
    session.awaitLastReply(session.sendSync());
    var pending = session.sendQuery("SELECT pg_advisory_xact_lock(1); COMMIT");
    cluster.loop.runFor(10 * REQUEST_MICROS);
    holder.query("COMMIT");
    assertThat(session.awaitLastReply(pending)).isEqualTo("C(COMMIT)");
  }

  @Test
  void secondRollbackKeepsTheError() {
    loseTransactionInSavepoint();
    assertThat(session.query("TABLE account")).isEqualTo("E(40001)");
    assertThat(session.query("ROLLBACK TO inner_block; RELEASE inner_block"))
        .isEqualTo("C(RELEASE)");
    assertThat(session.query("COMMIT")).isEqualTo("E(40001)");
  }

  @Test
  void commitFailsAfterTheTimeoutOfADeferredLock() {
    session.query("SET quorate.local_execution = always; SET statement_timeout = 100");
    ClientConnection holder = connect(1);
    holder.query("BEGIN; SELECT FROM account WHERE id = 1 FOR UPDATE");
    session.query("BEGIN; UPDATE account SET balance = 9 WHERE id = 1; SAVEPOINT inner_block");
    assertThat(session.query("ROLLBACK TO inner_block; RELEASE inner_block"))
        .isEqualTo("C(RELEASE)");
    holder.query("COMMIT");
    assertThat(session.query("COMMIT")).isEqualTo("E(40001)");
    assertThat(session.getLastError()).contains("statement timeout");
    assertThat(session.query("TABLE account")).isEqualTo("D(1,10) C(SELECT 1)");
    cluster.assertIdle();
  }

  @Test
  void commitRepeatsTheErrorOfSavepoint() {
    session.query("BEGIN; UPDATE account SET balance = 9; SELECT txid_current(), pg_sleep(0)");
    failOver(false);
    assertThat(session.query("SAVEPOINT first_row")).isEqualTo("C(SAVEPOINT)");
    assertThat(session.query("INSERT INTO account VALUES (2, 0)")).isEqualTo("E(40001)");
    assertThat(session.query("SAVEPOINT second_row")).isEqualTo("E(25P02)");
    assertThat(session.query("COMMIT")).isEqualTo("E(40001)");
    assertThat(session.query("TABLE account")).isEqualTo("D(1,10) C(SELECT 1)");
    cluster.assertIdle();
  }

  @Test
  void rollbackToAnEarlierSavepointClearsTheErrorOfSavepoint() {
    disablePortalSuspension();
    session.query("BEGIN; UPDATE account SET balance = 9; SAVEPOINT outer_block");
    session.query(
        "DECLARE c CURSOR FOR SELECT repeat('x', 1000), 1 / (2000 - n) FROM generate_series(1, 2000) n");
    assertThat(session.query("SAVEPOINT inner_block")).isEqualTo("C(SAVEPOINT)");
    assertThat(session.query("TABLE account")).isEqualTo("E(22012)");
    assertThat(session.query("ROLLBACK TO outer_block; COMMIT")).isEqualTo("C(COMMIT)");
    assertThat(session.query("TABLE account")).isEqualTo("D(1,9) C(SELECT 1)");
  }

  @ParameterizedTest
  @CsvSource({
    "SAVEPOINT later, C(SAVEPOINT), T",
    "RELEASE inner_block, C(RELEASE), T",
    "ROLLBACK TO inner_block, C(ROLLBACK), T",
    "SHOW TimeZone, E(40001), E",
    "COMMIT, E(40001), I",
    "ROLLBACK, C(ROLLBACK), I"
  })
  void statementHandlesTheErrorOfClosingAPausedPortal(
      String sql, String expectedReply, char expectedStatus) {
    for (String closingMessage : List.of("Query", "Bind", "Close")) {
      pausePortalInSavepoint();
      electSuccessor(false);
      if (closingMessage.equals("Close")) {
        session.addMessage('C', new byte[] {'P'}, "");
      }
      if (closingMessage.equals("Query")) {
        session.addMessage('Q', sql);
      } else {
        session.addExecution(sql, List.of(), false);
        session.addMessage('S');
      }
      var pending = session.flush();
      assertThat(session.awaitLastReply(pending)).as(closingMessage).isEqualTo(expectedReply);
      assertThat(pending.join().status()).as(closingMessage).isEqualTo(expectedStatus);
      if (expectedStatus != 'I') {
        assertThat(session.query("COMMIT")).as(closingMessage).isEqualTo("E(40001)");
      }
      assertThat(session.query("TABLE account")).isEqualTo("D(1,10) C(SELECT 1)");
    }
    cluster.assertIdle();
  }

  @Test
  void commitRepeatsTheErrorOfSavepointWithAPendingPortal() {
    disablePortalSuspension();
    session.query("BEGIN; UPDATE account SET balance = 9");
    session.addMessage(
        'P', "large", "SELECT repeat('x', 1000) FROM generate_series(1, 2000)", (short) 0);
    session.addMessage('B', "pending", "large", (short) 0, (short) 0, (short) 0);
    cluster.loop.runUntil("the portal is bound", session.sendSync()::isDone);
    failOver(false);
    assertThat(session.query("SAVEPOINT inner_block")).isEqualTo("C(SAVEPOINT)");
    assertThat(session.query("COMMIT")).isEqualTo("E(40001)");
  }

  @Test
  @ExpectedToFail(
      value = "A failed wait for a deferred lock aborts the whole transaction",
      withExceptions = AssertionError.class)
  void cancelInASavepointKeepsTheEarlierWrites() {
    session.query("SET quorate.local_execution = always");
    connect(1).query("BEGIN; SELECT FROM account WHERE id = 1 FOR UPDATE");
    session.query("BEGIN; INSERT INTO account VALUES (2, 20); SAVEPOINT inner_block");
    var pending =
        session.sendQuery(
            "UPDATE account SET balance = 9 WHERE id = 1; SELECT * FROM account WHERE id = 1");
    cluster.loop.runFor(REQUEST_MICROS);
    session.cancel();
    assertThat(session.awaitLastReply(pending)).isEqualTo("E(57014)");
    assertThat(session.query("ROLLBACK TO inner_block; COMMIT")).isEqualTo("C(COMMIT)");
  }

  @Test
  void errorOfAnUnfetchedRowDoesNotFailTheCommit() {
    session.query("BEGIN; UPDATE account SET balance = 9; SAVEPOINT automatic");
    session.query(
        "DECLARE c CURSOR FOR SELECT repeat('x', 1000), 1 / (2000 - n) FROM generate_series(1, 2000) n");
    session.query("SAVEPOINT automatic; TABLE account");
    assertThat(session.query("ROLLBACK TO automatic; COMMIT")).isEqualTo("C(COMMIT)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SAVEPOINT inner_block", "ROLLBACK TO inner_block"})
  void commitRepeatsTheRefusalToPrepareASavepointCommand(String sql) {
    for (int index = 0; index < 10_000; index++) {
      session.addMessage('P', "filler" + index, "SHOW TimeZone", (short) 0);
    }
    cluster.loop.runUntil("the statements are prepared", session.sendSync()::isDone);
    session.query("BEGIN; UPDATE account SET balance = 9; SAVEPOINT inner_block");
    session.addExecution(sql, List.of(), true);
    assertThat(session.awaitLastReply(session.sendSync())).isEqualTo("E(54000)");
    assertThat(session.query("COMMIT")).isEqualTo("E(54000)");
    // A simulated session is never closed, and later tests share the memory budget.
    session.query("DEALLOCATE ALL");
    assertThat(session.query("TABLE account")).isEqualTo("D(1,10) C(SELECT 1)");
  }

  @Test
  void rollbackKeepsTheRefusalToBindASavepoint() {
    session.query("BEGIN; SAVEPOINT automatic; UPDATE account SET balance = 9");
    session.addMessage('P', "", "SAVEPOINT automatic", (short) 0);
    for (int index = 0; index <= 1_000; index++) {
      session.addMessage('B', "portal" + index, "", (short) 0, (short) 0, (short) 0);
    }
    assertThat(session.awaitLastReply(session.sendSync())).isEqualTo("E(54000)");
    assertThat(session.query("ROLLBACK TO automatic; COMMIT")).isEqualTo("E(54000)");
  }

  @Test
  void statementTimeoutInASavepointKeepsTheEarlierWrites() {
    session.query("SET quorate.local_execution = always");
    connect(1).query("BEGIN; SELECT FROM account WHERE id = 1 FOR UPDATE");
    session.query("BEGIN; INSERT INTO account VALUES (2, 20); SAVEPOINT inner_block");
    session.query("SET LOCAL statement_timeout = 100");
    assertThat(
            session.query(
                "UPDATE account SET balance = 9 WHERE id = 1; SELECT * FROM account WHERE id = 1"))
        .isEqualTo("E(57014)");
    assertThat(session.query("ROLLBACK TO inner_block; COMMIT")).isEqualTo("C(COMMIT)");
    assertThat(session.query("TABLE account")).isEqualTo("D(1,10) D(2,20) C(SELECT 2)");
  }

  /** Queues a ROLLBACK TO that starts after a cancel has arrived. */
  private void addCanceledRollback(String localMode) {
    session.query("SET quorate.local_execution = " + localMode);
    session.query("BEGIN; UPDATE account SET balance = 9 WHERE id = 1; SAVEPOINT earlier");
    session.query("UPDATE account SET balance = 8 WHERE id = 1");
    session.addExecution("SHOW TimeZone", List.of(), false);
    // The session yields after so many steps, and the cancel finds no statement.
    for (int count = 0; count < 300; count++) {
      session.addMessage('H');
    }
    session.addExecution("ROLLBACK TO earlier", List.of(), false);
    session.cancelAtNextOutput();
  }

  private void pausePortalInSavepoint() {
    disablePortalSuspension();
    session.query("BEGIN; UPDATE account SET balance = 9; SAVEPOINT inner_block");
    session.addExecution(
        "SELECT n FROM generate_series(1, 20) n WHERE pg_try_advisory_xact_lock(n)",
        List.of(),
        false,
        1);
    assertThat(session.awaitLastReply(session.sendSync())).isEqualTo("D(1) s");
  }

  private void loseTransactionInSavepoint() {
    session.query("BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE account SET balance = 9");
    session.query("SELECT txid_current(); SAVEPOINT inner_block");
    failOver(false);
    assertThat(session.query("ROLLBACK TO inner_block")).isEqualTo("C(ROLLBACK)");
  }

  /** At cluster version 3, SAVEPOINT and Close must end a running portal, which can fail. */
  private void disablePortalSuspension() {
    cluster.version = ClusterVersion.V3;
  }
}
