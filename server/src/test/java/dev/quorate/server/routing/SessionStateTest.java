package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A session's client is never wrong about what the session holds on the coordinator. */
class SessionStateTest extends ScriptedClusterTest {
  @ParameterizedTest
  @CsvSource({
    "ALTER TABLE item ADD note text, E(57P01)",
    "INSERT INTO item VALUES (3), C(DELETE 1)"
  })
  void unknownOutcomeEndsASessionWhoseTemporaryDefinitionsChanged(
      String sql, String expectedReply) {
    ClientConnection session = connect(FOLLOWER);
    session.query("CREATE TABLE item AS SELECT 1 AS id");
    session.query("CREATE TEMPORARY TABLE item AS SELECT 2 AS id");
    session.query("BEGIN; SELECT txid_current(); " + sql);
    cluster.connections.forEach(connection -> connection.requests.cut());
    var pending = session.sendQuery("COMMIT");
    cluster.loop.runFor(REQUEST_MICROS);
    cluster.getNode(FOLLOWER).endTerm(cluster.getTermLog().getTerm(), true);
    assertThat(session.awaitLastReply(pending)).isEqualTo("E(08007)");
    failOver(false);

    assertThat(session.query("DELETE FROM item")).isEqualTo(expectedReply);
    assertThat(queryInOtherSession("TABLE item")).isEqualTo("D(1) C(SELECT 1)");
  }

  @Test
  void discardAllWaitsForTheReleaseOfAdvisoryLocks() {
    ClientConnection session = connect(FOLLOWER);
    session.query("SELECT pg_advisory_lock(1)");
    cluster.connections.forEach(connection -> connection.requests.stall(REQUEST_MICROS));
    assertThat(session.query("DISCARD ALL")).isEqualTo("C(DISCARD ALL)");
    assertThat(connect(1).query("SELECT pg_try_advisory_xact_lock(1)")).startsWith("D(t)");
    cluster.assertIdle();
  }
}
