package dev.quorate.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drivers ignore an error of ROLLBACK TO SAVEPOINT, so COMMIT must report it again. */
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
    assertThat(session.query("ROLLBACK TO inner_block")).isEqualTo("E(40001)");
    assertThat(session.query("COMMIT")).isEqualTo("E(40001)");
  }

  @Test
  void errorEndsWithItsTransaction() {
    loseTransactionInSavepoint();
    assertThat(session.query("ROLLBACK")).isEqualTo("C(ROLLBACK)");
    assertThat(session.query("BEGIN; ROLLBACK TO missing")).isEqualTo("E(3B001)");
    assertThat(session.query("COMMIT")).isEqualTo("C(ROLLBACK)");
  }

  private void loseTransactionInSavepoint() {
    session.query("BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE account SET balance = 9");
    session.query("SELECT txid_current(); SAVEPOINT inner_block");
    failOver(false);
    assertThat(session.query("ROLLBACK TO inner_block")).isEqualTo("E(40001)");
  }
}
