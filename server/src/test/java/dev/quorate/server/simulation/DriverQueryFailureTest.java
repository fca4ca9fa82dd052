package dev.quorate.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    assertThat(session.query(CATALOG_QUERY)).isEqualTo("E(40001)");
    assertThat(session.query(CATALOG_QUERY)).isEqualTo("E(25P02)");
    assertThat(session.query("COMMIT")).isEqualTo("E(40001)");
    assertThat(session.query("BEGIN; TABLE account; COMMIT")).isEqualTo("C(COMMIT)");
    assertThat(session.query("BEGIN; INSERT INTO account VALUES (1, 0)")).isEqualTo("E(23505)");
    assertThat(session.query("COMMIT")).isEqualTo("C(ROLLBACK)");
    cluster.assertIdle();
  }

  @Test
  void commitRepeatsTheConflictOfADeferredWrite() {
    session.query("SET quorate.local_execution = always");
    session.query("BEGIN; INSERT INTO account VALUES (2, 20)");
    queryInOtherSession("INSERT INTO account VALUES (2, 30)");
    assertThat(session.query(CATALOG_QUERY)).isEqualTo("E(40001)");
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
  void commitRepeatsTheErrorOfAnOutage() {
    session.query("BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE account SET balance = 9");
    cluster.depose();
    cluster.crashCoordinator();
    cluster.getNode(FOLLOWER).endTerm(cluster.getTermLog().getTerm(), false);
    assertThat(session.query(CATALOG_QUERY)).isEqualTo("E(57P03)");
    assertThat(session.query("COMMIT")).isEqualTo("E(57P03)");
  }

  @Test
  void commitAndChainOfAFailedBlockOpensTheNextOne() {
    loseTransaction();
    assertThat(session.query(CATALOG_QUERY)).isEqualTo("E(40001)");
    assertThat(session.query("COMMIT AND CHAIN")).isEqualTo("C(ROLLBACK)");
    session.query("UPDATE account SET balance = 8");
    assertThat(session.query("ROLLBACK; TABLE account")).isEqualTo("D(1,10) C(SELECT 1)");
  }

  @Test
  @ExpectedToFail(
      value = "psqlODBC ignores a timeout in SQLDescribeCol, and takes ROLLBACK for success",
      withExceptions = AssertionError.class)
  void commitFailsAfterTheTimeoutOfACatalogQuery() {
    connect(1).query("BEGIN; SELECT pg_advisory_xact_lock(1)");
    session.query("SET statement_timeout = 100");
    session.query("BEGIN; UPDATE account SET balance = 9");
    assertThat(session.query("SELECT pg_advisory_xact_lock(1) FROM pg_class"))
        .isEqualTo("E(57014)");
    assertThat(session.query("COMMIT")).isEqualTo("E(40001)");
  }

  @Test
  @ExpectedToFail(
      value = "psqlODBC answers the error of SQLTables with ROLLBACK and a new transaction",
      withExceptions = AssertionError.class)
  void catalogQueryLeavesAFailoverToTheNextStatement() {
    loseTransaction();
    assertThat(session.query(CATALOG_QUERY)).isEqualTo("D(1) C(SELECT 1)");
    assertThat(session.query("COMMIT")).isEqualTo("E(40001)");
  }

  @Test
  @ExpectedToFail(
      value = "psqlODBC answers the refusal of SAVEPOINT with ROLLBACK and a new transaction",
      withExceptions = AssertionError.class)
  void savepointLeavesItsRefusalToTheNextStatement() {
    session.query("BEGIN READ ONLY");
    for (int batchIndex = 0; batchIndex < 1_000; batchIndex++) {
      session.query("SAVEPOINT s;".repeat(100));
    }
    assertThat(session.query("SAVEPOINT automatic")).isEqualTo("C(SAVEPOINT)");
    assertThat(session.query("TABLE account")).isEqualTo("E(54000)");
  }

  private void loseTransaction() {
    session.query("BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE account SET balance = 9");
    session.query("SAVEPOINT automatic; RELEASE automatic");
    failOver(false);
  }
}
