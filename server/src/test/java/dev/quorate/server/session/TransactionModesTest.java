package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A transaction's modes and snapshot are fixed by its first query, and by no earlier command. */
class TransactionModesTest extends WireSessionTest {
  private static final String SET_ROLE = "SET LOCAL ROLE quorate";
  private static final String SET_CONSTRAINTS = "SET CONSTRAINTS ALL DEFERRED";
  private static final String SET_ISOLATION = "; SET TRANSACTION ISOLATION LEVEL READ COMMITTED";

  @Test
  void firstQuerySeesEveryEarlierCommit() throws IOException {
    int id = 1;
    for (String command :
        List.of(
            SET_ROLE,
            SET_CONSTRAINTS,
            "SET TRANSACTION READ ONLY; " + SET_ROLE,
            "SAVEPOINT s; " + SET_CONSTRAINTS,
            "LOCK item IN ACCESS SHARE MODE",
            "LOCK item IN ROW SHARE MODE; " + SET_ROLE)) {
      assertThat(client.query("BEGIN; " + command)).endsWith("Z(T)");
      queryInOtherSession("UPDATE item SET id = " + ++id);
      assertThat(client.query("TABLE item")).as(command).contains("D(" + id + ")");
      queryInOtherSession("UPDATE item SET id = 0");
      assertThat(client.query(SET_ROLE + "; TABLE item; COMMIT")).contains("D(" + id + ")");
    }
  }

  @Test
  void isolationCanBeSetAfterOtherSettings() throws IOException {
    for (String command : List.of(SET_ROLE, SET_CONSTRAINTS)) {
      assertThat(client.query("BEGIN; " + command + SET_ISOLATION + "; COMMIT"))
          .endsWith("C(SET) C(COMMIT) Z(I)");
    }
  }

  @Test
  @ExpectedToFail("LOCK opens the coordinator's transaction, whose isolation level is final")
  void isolationCanBeSetAfterLock() throws IOException {
    assertThat(client.query("BEGIN; LOCK item" + SET_ISOLATION)).endsWith("C(SET) Z(T)");
  }

  @Test
  void deferrableModeLastsForItsTransaction() throws IOException {
    String show = "; SHOW transaction_deferrable";
    assertThat(client.query("BEGIN; SET transaction_deferrable = on" + show)).contains("D(on)");
    assertThat(client.query("RESET ALL; COMMIT AND CHAIN" + show)).contains("D(on)");
    assertThat(client.query("DELETE FROM item RETURNING current_setting('transaction_deferrable')"))
        .contains("D(on)");
    assertThat(client.query("COMMIT" + show)).contains("D(off)");
    client.query("SET default_transaction_deferrable = on");
    assertThat(client.query(show)).contains("D(on)");
    assertThat(client.query("BEGIN NOT DEFERRABLE" + show)).contains("D(off)");
  }

  @Test
  void modesCanBeSetByName() throws IOException {
    client.query("BEGIN; SET transaction_isolation = 'READ COMMITTED'");
    client.query("SET LOCAL transaction_read_only = true; SET transaction_deferrable = on");
    assertThat(client.query("SHOW transaction_isolation")).contains("D(read committed)");
    assertThat(client.query("DELETE FROM item")).isEqualTo("E(25006) Z(E)");
    client.query("ROLLBACK");
    assertThat(client.query("SET transaction_read_only = on")).isEqualTo("C(SET) Z(I)");
    assertThat(client.query("DELETE FROM item; SET transaction_isolation = 'read committed'"))
        .isEqualTo("C(DELETE 1) E(25001) Z(I)");
    assertThat(client.query("SET transaction_isolation = 'weak'")).isEqualTo("E(22023) Z(I)");
  }
}
