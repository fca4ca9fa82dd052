package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Work takes no virtual time, so a wait for a table lock stands in for a long statement. */
class ReplayDeadlineTest extends ScriptedClusterTest {
  private static final long OUTAGE_BOUND_MICROS = 3_000_000;

  private ClientConnection session;
  private ClientConnection blocker;

  @BeforeEach
  void createTables() {
    session = connect(FOLLOWER);
    blocker = connect(FOLLOWER);
    session.query("CREATE TABLE summary (id int); CREATE TABLE ledger (id int)");
    session.query("SET quorate.local_execution = off");
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT INTO ledger VALUES (1)", "TABLE ledger", "COMMIT"})
  void slowReplayOfAWriterIsRefusedInTime(String sql) {
    session.query("BEGIN; INSERT INTO summary VALUES (1)");
    failOver(true);
    blocker.query("BEGIN; LOCK summary");
    var pending = session.sendQuery(sql);
    cluster.loop.runFor(OUTAGE_BOUND_MICROS);

    assertThat(pending).isDone();
    assertThat(session.awaitLastReply(pending)).isEqualTo("E(40001)");
    session.query("ROLLBACK");
    blocker.query("COMMIT");
    assertThat(session.query("TABLE summary")).isEqualTo("C(SELECT 0)");
    cluster.assertIdle();
  }

  @Test
  void statementAfterTheReplayHasNoDeadline() {
    session.query("BEGIN; INSERT INTO summary VALUES (1)");
    failOver(true);
    blocker.query("BEGIN; LOCK ledger");
    var pending = session.sendQuery("INSERT INTO ledger VALUES (1); COMMIT");
    cluster.loop.runFor(2 * OUTAGE_BOUND_MICROS);
    blocker.query("COMMIT");

    assertThat(session.awaitLastReply(pending)).isEqualTo("C(COMMIT)");
  }
}
