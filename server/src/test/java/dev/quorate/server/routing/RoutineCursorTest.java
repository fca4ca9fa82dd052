package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** A client uses a routine's cursor as one of its own, on every route. */
@Timeout(120)
class RoutineCursorTest extends ScriptedClusterTest {
  /**
   * Each line is a query, with PostgreSQL's last reply after {@code =>} unless any success does.
   */
  enum Scenario {
    NAME_STAYS_IN_USE(
        """
        SELECT open_numbers(10, 0); FETCH numbers => D(10) C(FETCH 1)
        SELECT open_numbers(20, 0) => E(42P03)
        """),
    CLOSE_FREES_THE_NAME(
        """
        SELECT open_numbers(10, 0); CLOSE numbers
        SELECT open_numbers(20, 0); FETCH numbers; CLOSE numbers
        SELECT open_numbers(30, 0); CLOSE ALL
        SELECT open_numbers(40, 0); FETCH numbers; CLOSE ALL
        SELECT open_numbers(50, 0); FETCH numbers => D(50) C(FETCH 1)
        CLOSE numbers; CLOSE numbers => E(34000)
        """),
    POSITION_IS_KEPT(
        """
        SELECT open_numbers(10, 3); FETCH PRIOR numbers => D(11) C(FETCH 1)
        FETCH FIRST numbers => D(10) C(FETCH 1)
        CLOSE numbers; SELECT open_numbers(20, 9); FETCH BACKWARD 2 numbers => D(24) D(23) C(FETCH 2)
        """),
    EARLIER_CURSOR_SURVIVES_A_ROLLBACK(
        """
        SELECT open_numbers(10, 0); SAVEPOINT step; FETCH numbers; ROLLBACK TO step
        FETCH 2 numbers => D(11) D(12) C(FETCH 2)
        ROLLBACK TO step; SELECT open_numbers(20, 0) => E(42P03)
        ROLLBACK TO step; CLOSE numbers; ROLLBACK TO step; FETCH numbers => E(34000)
        """),
    LATER_CURSOR_IS_CLOSED_BY_A_ROLLBACK(
        """
        SAVEPOINT step; SELECT open_numbers(10, 0); FETCH numbers; ROLLBACK TO step
        SELECT open_numbers(20, 0); FETCH numbers => D(20) C(FETCH 1)
        ROLLBACK TO step; CLOSE numbers => E(34000)
        ROLLBACK TO step; SELECT open_numbers(30, 0); FETCH numbers; ROLLBACK TO step
        DECLARE numbers CURSOR FOR SELECT 7; FETCH numbers => D(7) C(FETCH 1)
        """),
    ROUTINE_CLOSES_A_FETCHED_CURSOR(
        """
        SELECT open_numbers(10, 0); FETCH numbers
        SELECT close_numbers(), open_numbers(20, 0); FETCH numbers => D(20) C(FETCH 1)
        SELECT 1; FETCH numbers => D(21) C(FETCH 1)
        SELECT close_numbers(); FETCH numbers => E(34000)
        """),
    DECLARE_FINDS_THE_NAME_IN_USE(
        """
        SELECT open_numbers(10, 0)
        DECLARE numbers CURSOR FOR SELECT 7 => E(42P03)
        """),
    ROUTINE_FINDS_A_DECLARED_NAME_IN_USE(
        """
        DECLARE numbers CURSOR FOR SELECT 7; SAVEPOINT step
        SELECT open_numbers(10, 0) => E(42P03)
        ROLLBACK TO step; FETCH numbers => D(7) C(FETCH 1)
        CLOSE numbers; SELECT open_numbers(20, 0); FETCH numbers => D(20) C(FETCH 1)
        CLOSE numbers; DECLARE numbers CURSOR FOR SELECT 8; ROLLBACK TO step
        SELECT open_numbers(30, 0); FETCH numbers => D(30) C(FETCH 1)
        """),
    HELD_CURSOR_KEEPS_ITS_NAME(
        """
        DECLARE numbers CURSOR WITH HOLD FOR SELECT 7; COMMIT
        SELECT open_numbers(10, 0) => E(42P03)
        CLOSE ALL; BEGIN; DECLARE numbers CURSOR FOR SELECT 8; COMMIT
        BEGIN; SELECT open_numbers(20, 0); FETCH numbers => D(20) C(FETCH 1)
        """),
    COMMIT_CLOSES_THE_CURSOR(
        """
        SELECT open_numbers(10, 0); FETCH numbers; COMMIT
        BEGIN; SELECT open_numbers(20, 0); FETCH numbers => D(20) C(FETCH 1)
        """);

    private final String script;

    Scenario(String script) {
      this.script = script;
    }
  }

  @CartesianTest
  void followsPostgreSql(
      @CartesianTest.Values(ints = {1, FOLLOWER}) int nodeId,
      @CartesianTest.Enum TransactionRoute route) {
    ClientConnection session = openSession(nodeId);
    ClientConnection writer = connect(2);
    for (Scenario scenario : Scenario.values()) {
      route.begin(session, writer);
      for (String line : scenario.script.lines().toList()) {
        String[] parts = line.split(" => ", 2);
        String reply = session.query(parts[0]);
        if (parts.length == 1) {
          assertThat(reply).as("%s: %s", scenario, line).doesNotContain("E(");
        } else {
          assertThat(reply).as("%s: %s", scenario, line).isEqualTo(parts[1]);
        }
      }
      // The transaction after a conflict is forwarded.
      session.query("ROLLBACK; UPDATE job SET version = version");
    }
    cluster.assertIdle();
  }

  @ParameterizedTest
  @ValueSource(strings = {"state", "ARRAY[state]", "invoice", "'private.invoice'::regclass"})
  void fetchNeedsNoPrivilegeOnTheSchemaOfAType(String column) {
    ClientConnection session = openSession(FOLLOWER);
    session.query(
        """
        CREATE SCHEMA private;
        CREATE TYPE private.state AS ENUM ('open');
        CREATE TABLE private.invoice AS SELECT 'open'::private.state AS state;
        CREATE FUNCTION open_invoices() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS $$
        DECLARE invoices CURSOR FOR SELECT %s FROM private.invoice; BEGIN OPEN invoices; END $$;
        CREATE ROLE reader
        """
            .formatted(column));
    String expected = session.query("SELECT " + column + " FROM private.invoice");

    assertThat(session.query("SET ROLE reader; BEGIN; SELECT open_invoices(); FETCH invoices"))
        .isEqualTo(expected.replace("SELECT", "FETCH"));
  }

  @Test
  void cursorIsAPortalOfTheProtocol() {
    ClientConnection session = openSession(FOLLOWER);
    session.query("BEGIN; SELECT open_numbers(10, 0)");
    session.addMessage('E', "numbers", 2);
    assertThat(session.awaitLastReply(session.sendSync())).isEqualTo("D(10) D(11) s");

    session.addMessage('C', new byte[] {'P'}, "numbers");
    session.addExecution("SELECT open_numbers(20, 0)", List.of(), false);
    assertThat(session.awaitLastReply(session.sendSync())).endsWith("C(SELECT 1)");

    session.addMessage('D', new byte[] {'P'}, "numbers");
    session.addExecution("FETCH numbers", List.of(), false);
    assertThat(session.awaitLastReply(session.sendSync())).isEqualTo("D(20) C(FETCH 1)");
  }

  @CartesianTest
  void cursorOfAReaderOutlivesTheTermOfItsNode(
      @CartesianTest.Values(strings = {"BEGIN READ ONLY", "BEGIN"}) String begin,
      @CartesianTest.Values(booleans = {false, true}) boolean isRequestInFlight) {
    ClientConnection session = openSession(1);
    session.query(begin + "; TABLE job");
    queryInOtherSession("UPDATE job SET version = 1");
    session.query("SELECT open_numbers(10, 0)");
    if (isRequestInFlight) {
      connect(FOLLOWER).query("BEGIN; SELECT pg_advisory_xact_lock(1)");
    } else {
      electSuccessor(true);
    }
    var lock = session.sendQuery("SELECT pg_advisory_xact_lock_shared(1)");
    if (isRequestInFlight) {
      cluster.loop.runFor(REQUEST_MICROS);
      assertThat(lock).isNotDone();
      electSuccessor(true);
    }

    assertThat(session.awaitLastReply(lock)).endsWith("C(SELECT 1)");
    assertThat(session.query("FETCH numbers")).isEqualTo("D(10) C(FETCH 1)");
    assertThat(session.query("COMMIT")).isEqualTo("C(COMMIT)");
    cluster.assertIdle();
  }

  private ClientConnection openSession(int nodeId) {
    ClientConnection session = connect(nodeId);
    session.query(
        """
        CREATE TABLE job AS SELECT 0 AS version;
        CREATE FUNCTION open_numbers(start int, skipped_count int) RETURNS void LANGUAGE plpgsql AS $$
        DECLARE numbers refcursor := 'numbers';
        BEGIN
          OPEN numbers SCROLL FOR SELECT generate_series(start, start + 4);
          MOVE FORWARD skipped_count FROM numbers;
        END $$;
        CREATE FUNCTION close_numbers() RETURNS void LANGUAGE plpgsql AS $$
        DECLARE numbers refcursor := 'numbers'; BEGIN CLOSE numbers; END $$;
        SET quorate.local_execution = always
        """);
    return session;
  }
}
