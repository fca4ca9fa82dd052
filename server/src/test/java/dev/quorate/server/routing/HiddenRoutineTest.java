package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** A routine in a query that names no table has its transaction's snapshot, reads and mode. */
class HiddenRoutineTest extends ScriptedClusterTest {
  /** A built-in call that needs the coordinator. */
  enum CoordinatorCall {
    TRANSACTION_ID("txid_current()"),
    TRANSACTION_LOCK("pg_try_advisory_xact_lock(1)"),
    SESSION_LOCK("pg_advisory_unlock_all()"),
    SEQUENCE_DRAW("nextval('counter')"),
    SEQUENCE_CHANGE("setval('counter', 7)");

    final String sql;

    CoordinatorCall(String sql) {
      this.sql = sql;
    }
  }

  private ClientConnection session;

  @BeforeEach
  void createSchema() {
    session = connect(FOLLOWER);
    session.query(
        """
        CREATE TABLE account AS SELECT 100 AS balance;
        CREATE SEQUENCE counter;
        CREATE FUNCTION get_balance() RETURNS int STABLE RETURN (SELECT balance FROM account);
        CREATE FUNCTION set_balance(value int) RETURNS boolean LANGUAGE plpgsql AS $$
        BEGIN UPDATE account SET balance = value; RETURN true; END $$;
        CREATE FUNCTION upper(value int) RETURNS boolean RETURN set_balance(value);
        CREATE DOMAIN new_balance AS int CHECK (set_balance(VALUE));
        SET quorate.local_execution = always
        """);
  }

  @CartesianTest
  void staleReaderCommitsNoWrite(@CartesianTest.Enum CoordinatorCall call) {
    for (String write : new String[] {"set_balance(90)", "upper(90)", "90::new_balance"}) {
      session.query("BEGIN; TABLE account");
      queryInOtherSession("UPDATE account SET balance = balance + 1000");
      session.query("SELECT pg_sleep(0)");
      assertThat(session.query("SELECT %s, %s".formatted(call.sql, write)))
          .as(write)
          .isEqualTo("E(40001)");
      session.query("ROLLBACK");
      // The transaction after a conflict is forwarded.
      session.query("UPDATE account SET balance = balance");
    }
    assertThat(session.query("TABLE account")).startsWith("D(3100)");
    cluster.assertIdle();
  }

  @CartesianTest
  void routineReadsTheSnapshot(
      @CartesianTest.Enum(mode = CartesianTest.Enum.Mode.MATCH_ALL, names = "(?!SEQUENCE_).*")
          CoordinatorCall call,
      @CartesianTest.Values(strings = {"BEGIN", "BEGIN READ ONLY"}) String begin) {
    session.query(begin + "; TABLE account");
    queryInOtherSession("UPDATE account SET balance = 200");
    session.query("SELECT pg_sleep(0)");
    assertThat(session.query("SELECT get_balance(), " + call.sql)).startsWith("D(100,");
    assertThat(session.query("COMMIT")).isEqualTo("C(COMMIT)");
    cluster.assertIdle();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN READ ONLY; SELECT try_write(), txid_current()",
        "BEGIN; SELECT 1; SET TRANSACTION READ ONLY; SELECT try_write(), txid_current()",
        "BEGIN READ ONLY; LOCK account IN SHARE MODE; SELECT try_write()",
        "BEGIN; SELECT FROM account FOR UPDATE; SET TRANSACTION READ ONLY; SELECT try_write()"
      })
  void replayOfAReadOnlyStatementWritesNothing(String sql) {
    session.query(
        """
        CREATE FUNCTION try_write() RETURNS void LANGUAGE plpgsql AS $$
        BEGIN UPDATE account SET balance = 0; EXCEPTION WHEN read_only_sql_transaction THEN NULL; END $$
        """);
    assertThat(session.query(sql + "; COMMIT")).isEqualTo("C(COMMIT)");
    session.query(sql);
    failOver(true);
    session.query("COMMIT");
    assertThat(session.query("TABLE account")).startsWith("D(100)");
  }
}
