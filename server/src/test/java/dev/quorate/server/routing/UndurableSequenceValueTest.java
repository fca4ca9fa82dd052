package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ClientConnection.Response;
import dev.quorate.server.simulation.ScriptedClusterTest;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sequence value whose reservation a failover loses reaches no row, reply or session. */
class UndurableSequenceValueTest extends ScriptedClusterTest {
  private static final String INSERT = "INSERT INTO shipment DEFAULT VALUES RETURNING id";

  @BeforeEach
  void createTables() {
    queryInOtherSession(
        """
        CREATE TABLE shipment (id serial PRIMARY KEY);
        CREATE TABLE audit_log (message int);
        CREATE TABLE stock (id int PRIMARY KEY, quantity int);
        INSERT INTO stock VALUES (1, 0)
        """);
  }

  private CompletableFuture<Response> sendWhileLogIsStalled(ClientConnection session, String sql) {
    cluster.getTermLog().stall(STALL_MICROS);
    CompletableFuture<Response> pending = session.sendQuery(sql);
    cluster.loop.runFor(REQUEST_MICROS);
    return pending;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, FOLLOWER})
  void replayedImplicitBlockReturnsAReservedValue(int nodeId) {
    ClientConnection session = connect(nodeId);
    var pending = sendWhileLogIsStalled(session, "SET LOCAL lock_timeout = 0; " + INSERT);
    electSuccessor(false);

    assertThat(session.awaitLastReply(pending)).isEqualTo("D(1) C(INSERT 0 1)");
    assertThat(queryInOtherSession(INSERT)).isEqualTo("D(2) C(INSERT 0 1)");
  }

  @Test
  void rowsOfATableWithoutAKeySurviveACrashAndTheNextInsert() {
    ClientConnection session = connect(FOLLOWER);
    var pending =
        sendWhileLogIsStalled(
            session, "SET LOCAL lock_timeout = 0; INSERT INTO audit_log VALUES (1), (2)");
    failOver(false);

    assertThat(session.awaitLastReply(pending)).isEqualTo("C(INSERT 0 2)");
    assertThat(session.query("INSERT INTO audit_log VALUES (3); TABLE audit_log"))
        .isEqualTo("D(1) D(2) D(3) C(SELECT 3)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "BEGIN; SELECT pg_current_xact_id(); "})
  void lostInsertLeavesCurrvalUndefined(String prefix) {
    ClientConnection session = connect(1);
    var pending = sendWhileLogIsStalled(session, prefix + INSERT);
    cluster.depose();
    cluster.getNode(1).endTerm(cluster.getTermLog().getTerm(), true);
    assertThat(session.awaitLastReply(pending)).startsWith("E(");
    electSuccessor(false);

    assertThat(session.query("ROLLBACK; SELECT currval('shipment_id_seq')")).isEqualTo("E(55000)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE reset_view",
        "BEGIN; TABLE reset_view",
        "INSERT INTO reset_log DEFAULT VALUES"
      })
  void storedSetvalWhoseReplyIsLostDoesNotRunAgain(String sql) {
    String expression = "setval('shipment_id_seq', 100) || pg_advisory_xact_lock(1)::text";
    ClientConnection other = connect(1);
    other.query("CREATE VIEW reset_view AS SELECT " + expression + " AS result");
    other.query("CREATE TABLE reset_log (result text DEFAULT (" + expression + "))");
    other.query("SELECT pg_advisory_lock(1)");
    ClientConnection session = connect(FOLLOWER);
    var pending = session.sendQuery(sql);
    cluster.loop.runFor(REQUEST_MICROS);
    cluster.connections.forEach(connection -> connection.replies.cut());
    assertThat(other.query("SELECT pg_advisory_unlock(1); " + INSERT)).startsWith("D(101)");
    assertThat(session.awaitLastReply(pending)).isEqualTo("E(40001)");
    assertThat(other.query(INSERT)).startsWith("D(102)");
    assertThat(session.query("ROLLBACK; " + sql)).contains("C(");
  }

  @Test
  void idleTransactionDoesNotKeepAnUndurableRedraw() {
    String update = "UPDATE stock SET quantity = quantity + 1 WHERE id = 1";
    ClientConnection session = connect(FOLLOWER);
    session.query("SET quorate.local_execution = always");
    session.query("BEGIN; " + update + "; INSERT INTO shipment DEFAULT VALUES");
    // After setval, the next draw needs a new block.
    queryInOtherSession(update + "; SELECT setval('shipment_id_seq', 100)");
    cluster.getTermLog().stall(STALL_MICROS);
    cluster.loop.runUntil(
        "the deferred locks are taken", () -> !cluster.getCoordinator().listLocks().isEmpty());
    cluster.loop.runFor(REQUEST_MICROS);
    cluster.depose();
    cluster.crashCoordinator();
    cluster.getNode(FOLLOWER).endTerm(cluster.getTermLog().getTerm(), true);
    session.query("ROLLBACK");
    electSuccessor(false);

    assertThat(queryInOtherSession(INSERT)).startsWith("D(101)");
    assertThat(session.query("SELECT currval('shipment_id_seq')")).startsWith("D(1)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT %s", "BEGIN; SELECT %s", "DO $$ BEGIN PERFORM %s; END $$"})
  void setvalWhoseReplyIsLostDoesNotRunAgain(String template) {
    ClientConnection session = connect(FOLLOWER);
    cluster.connections.forEach(connection -> connection.replies.cut());
    var pending = session.sendQuery(template.formatted("setval('shipment_id_seq', 100)"));
    cluster.loop.runFor(REQUEST_MICROS);
    assertThat(connect(1).query(INSERT)).startsWith("D(101)");

    assertThat(session.awaitLastReply(pending)).isEqualTo("E(40001)");
    assertThat(connect(1).query(INSERT)).startsWith("D(102)");
  }
}
