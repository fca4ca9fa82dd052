package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdleTransactionTest extends ScriptedClusterTest {
  private static final long SECOND_MICROS = 1_000_000;

  @BeforeEach
  void createAccount() {
    queryInOtherSession(
        "CREATE TABLE account (id int PRIMARY KEY); INSERT INTO account VALUES (1)");
  }

  @ParameterizedTest
  @CsvSource({"1, DELETE FROM account", "3, TABLE account FOR UPDATE", "3, LOCK account"})
  void idleTransactionEndsAfterBlockingForAMinute(int nodeId, String lockSql) {
    ClientConnection holder = connect(nodeId);
    holder.query("SET idle_in_transaction_session_timeout = 0");
    holder.query("RESET idle_in_transaction_session_timeout");
    holder.query("BEGIN; " + lockSql);
    cluster.loop.runFor(90 * SECOND_MICROS);
    ClientConnection waiter = connect(2);
    var deletion = waiter.sendQuery("DELETE FROM account");
    cluster.loop.runFor(50 * SECOND_MICROS);
    assertThat(holder.query("SELECT 1")).isEqualTo("D(1) C(SELECT 1)");
    cluster.loop.runFor(50 * SECOND_MICROS);
    assertThat(deletion).isNotDone();

    cluster.loop.runFor(11 * SECOND_MICROS);
    assertThat(holder.getLastError()).contains("FATAL", "25P03");
    assertThat(waiter.awaitLastReply(deletion)).isEqualTo("C(DELETE 1)");
  }

  @ParameterizedTest
  @CsvSource({"DEFAULT, SELECT pg_advisory_xact_lock(1)", "0, TABLE account FOR UPDATE"})
  void advisoryLockAndDisabledTimeoutMayBlockIndefinitely(String timeout, String lockSql) {
    ClientConnection holder = connect(FOLLOWER);
    holder.query("SET idle_in_transaction_session_timeout = " + timeout);
    holder.query("BEGIN; " + lockSql);
    var wait = connect(2).sendQuery(lockSql);
    cluster.loop.runFor(90 * SECOND_MICROS);
    assertThat(wait).isNotDone();
    assertThat(holder.query("COMMIT")).isEqualTo("C(COMMIT)");
  }
}
