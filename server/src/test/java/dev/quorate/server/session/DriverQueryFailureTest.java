package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Errors of the statements that psqlODBC sends by itself within an application's transaction. */
class DriverQueryFailureTest extends ScriptedClusterTest {
  private static final String CATALOG_QUERY = "SELECT 1 FROM pg_class WHERE relname = 'account'";

  private ClientConnection session;

  @BeforeEach
  void createAccount() {
    session = connect(FOLLOWER);
    session.query("CREATE TABLE account (id int PRIMARY KEY, balance int)");
    session.query("INSERT INTO account VALUES (1, 10)");
  }

  @Test
  void commitRepeatsTheErrorOfAFailover() {
    loseTransaction();
    assertThat(session.query("TABLE account")).isEqualTo("E(40001)");
    assertThat(session.query(CATALOG_QUERY)).isEqualTo("E(25P02)");
    assertThat(session.query("COMMIT")).isEqualTo("E(40001)");
    assertThat(session.query("BEGIN; TABLE account; COMMIT")).isEqualTo("C(COMMIT)");
    assertThat(session.query("BEGIN; INSERT INTO account VALUES (1, 0)")).isEqualTo("E(23505)");
    assertThat(session.query("COMMIT")).isEqualTo("C(ROLLBACK)");
    cluster.assertIdle();
  }

  @Test
  void commitReportsTheConflictOfADeferredWrite() {
    session.query("SET quorate.local_execution = always");
    session.query("BEGIN; INSERT INTO account VALUES (2, 20)");
    queryInOtherSession("INSERT INTO account VALUES (2, 30)");
    assertThat(session.query(CATALOG_QUERY)).isEqualTo("D(1) C(SELECT 1)");
    assertThat(session.query("COMMIT")).isEqualTo("E(40001)");
    cluster.assertIdle();
  }

  @Test
  void commitFailsAfterTheTimeoutOfADeferredLock() {
    session.query("SET quorate.local_execution = always; SET statement_timeout = 100");
    connect(1).query("BEGIN; SELECT FROM account WHERE id = 1 FOR UPDATE");
    session.query("BEGIN; UPDATE account SET balance = 9 WHERE id = 1");
    assertThat(session.query(CATALOG_QUERY)).isEqualTo("E(57014)");
    assertThat(session.query("COMMIT")).isEqualTo("E(40001)");
  }

  @Test
  void catalogQueryInAnOutageClosesTheConnection() {
    startOutageAfterWrite();
    assertClosesConnection(CATALOG_QUERY, "57P03");
  }

  @Test
  void commitRepeatsTheErrorOfAnOutage() {
    startOutageAfterWrite();
    assertThat(session.query("TABLE account")).isEqualTo("E(57P03)");
    assertThat(session.query("COMMIT")).isEqualTo("E(57P03)");
  }

  @Test
  void commitAndChainOfAFailedBlockOpensTheNextOne() {
    loseTransaction();
    assertThat(session.query("TABLE account")).isEqualTo("E(40001)");
    assertThat(session.query("COMMIT AND CHAIN")).isEqualTo("C(ROLLBACK)");
    session.query("UPDATE account SET balance = 8");
    assertThat(session.query("ROLLBACK; TABLE account")).isEqualTo("D(1,10) C(SELECT 1)");
  }

  @Test
  void commitFailsAfterTheTimeoutOfACatalogQuery() {
    connect(1).query("BEGIN; SELECT pg_advisory_xact_lock(1)");
    session.query("SET statement_timeout = 100");
    session.query("BEGIN; UPDATE account SET balance = 9");
    assertThat(session.query("SELECT pg_advisory_xact_lock(1) FROM pg_class"))
        .isEqualTo("E(57014)");
    assertThat(session.query("COMMIT")).isEqualTo("E(40001)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TABLE account", "COMMIT", "ROLLBACK TO earlier; COMMIT"})
  void catalogQueryLeavesAFailoverToTheNextStatement(String nextSql) {
    loseTransaction();
    assertThat(session.query("SELECT current_schema()")).isEqualTo("D(public) C(SELECT 1)");
    assertThat(session.query("SAVEPOINT later; " + CATALOG_QUERY)).isEqualTo("D(1) C(SELECT 1)");
    failOver(false);
    assertThat(session.query(CATALOG_QUERY)).isEqualTo("D(1) C(SELECT 1)");
    assertThat(session.query(nextSql)).isEqualTo("E(40001)");
    assertThat(session.query("ROLLBACK; TABLE account")).isEqualTo("D(1,10) C(SELECT 1)");
    cluster.assertIdle();
  }

  @ParameterizedTest
  @ValueSource(strings = {"always", "off"})
  void writeOfAFunctionCountsAsAWrite(String mode) {
    session.query(
        "CREATE FUNCTION debit() RETURNS void LANGUAGE sql AS 'UPDATE account SET balance = 9 WHERE id = 1'");
    session.query("SET quorate.local_execution = " + mode);
    assertThat(session.query("BEGIN; SELECT debit()")).endsWith("C(SELECT 1)");
    failOver(false);
    queryInOtherSession("UPDATE account SET balance = 8");

    assertThat(session.query(CATALOG_QUERY)).isEqualTo("D(1) C(SELECT 1)");
    assertThat(session.query("COMMIT")).isEqualTo("E(40001)");
    assertThat(session.query("TABLE account")).isEqualTo("D(1,8) C(SELECT 1)");
  }

  @Test
  void catalogQueryAfterLostDdlClosesTheConnection() {
    session.query("BEGIN; CREATE TABLE note ()");
    failOver(false);
    assertClosesConnection(CATALOG_QUERY, "40001");
  }

  @Test
  void catalogQueryAfterAnIgnoredDeferredErrorClosesTheConnection() {
    loseTransaction();
    assertThat(session.query("SAVEPOINT later; SHOW max_identifier_length"))
        .isEqualTo("D(63) C(SHOW)");
    assertThat(session.query("SHOW TimeZone")).isEqualTo("E(40001)");
    assertClosesConnection(CATALOG_QUERY, "40001");
  }

  @Test
  void refusedSavepointClosesTheConnectionOnlyAfterWrites() {
    session.query("BEGIN READ ONLY");
    createMaxSavepoints();
    assertThat(session.query("SAVEPOINT automatic")).isEqualTo("E(54000)");
    assertThat(session.query("COMMIT")).isEqualTo("E(54000)");

    session = connect(1);
    session.query("BEGIN; UPDATE account SET balance = 9");
    createMaxSavepoints();
    assertClosesConnection("SAVEPOINT automatic", "54000");
    assertThat(queryInOtherSession("TABLE account")).isEqualTo("D(1,10) C(SELECT 1)");
  }

  @Test
  void cancelDoesNotFailDeallocate() {
    session.query("PREPARE plan AS TABLE account; BEGIN; UPDATE account SET balance = 9");
    session.addMessage('H');
    session.addExecution("SHOW TimeZone", List.of(), false);
    session.cancelAtNextOutput();
    assertThat(session.query("SAVEPOINT automatic; DEALLOCATE plan; RELEASE automatic"))
        .isEqualTo("C(RELEASE)");
    assertThat(session.query("PREPARE plan AS TABLE account")).isEqualTo("C(PREPARE)");
  }

  private void createMaxSavepoints() {
    for (int batchIndex = 0; batchIndex < 1_000; batchIndex++) {
      session.query("SAVEPOINT s;".repeat(100));
    }
  }

  private void assertClosesConnection(String sql, String expectedCause) {
    assertThat(session.query(sql)).isEqualTo("E(57P01)");
    assertThat(session.getLastError()).contains("FATAL", expectedCause);
    assertThat(session.isOpen()).isFalse();
  }

  private void startOutageAfterWrite() {
    session.query("BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE account SET balance = 9");
    cluster.depose();
    cluster.crashCoordinator();
    cluster.getNode(FOLLOWER).endTerm(cluster.getTermLog().getTerm(), false);
  }

  private void loseTransaction() {
    session.query("BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE account SET balance = 9");
    session.query("SAVEPOINT earlier");
    failOver(false);
  }
}
