package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A query that starts at its first Execute misses its transaction's later writes in a replay too.
 */
class BoundPortalReplayTest extends ScriptedClusterTest {
  @ParameterizedTest
  @ValueSource(strings = {"always", "off"})
  void failoverKeepsItsRows(String mode) {
    ClientConnection session = connect(FOLLOWER);
    session.query("CREATE TABLE item (id int PRIMARY KEY); SET quorate.local_execution = " + mode);
    session.query("BEGIN; INSERT INTO item VALUES (1)");
    session.addMessage('P', "", "TABLE item FOR UPDATE", (short) 0);
    session.addMessage('B', "p", "", (short) 0, (short) 0, (short) 0);
    session.query("INSERT INTO item VALUES (2)");
    electSuccessor(true);
    session.addMessage('E', "p", 0);
    assertThat(session.awaitLastReply(session.sendSync())).isEqualTo("D(1) C(SELECT 1)");
    electSuccessor(true);

    assertThat(session.query("COMMIT")).isEqualTo("C(COMMIT)");
    assertThat(session.query("TABLE item")).isEqualTo("D(1) D(2) C(SELECT 2)");
    cluster.assertIdle();
  }

  @Test
  void readCommittedQuerySurvivesTheLossOfItsSnapshot() {
    ClientConnection session = connect(FOLLOWER);
    session.query("CREATE TABLE item AS SELECT 1 AS id");
    session.query("BEGIN ISOLATION LEVEL READ COMMITTED");
    session.addMessage('P', "", "TABLE item FOR UPDATE", (short) 0);
    session.addMessage('B', "p", "", (short) 0, (short) 0, (short) 0);
    cluster.loop.runUntil("Bind is answered", session.sendSync()::isDone);
    electSuccessor(true);
    session.addMessage('E', "p", 0);
    assertThat(session.awaitLastReply(session.sendSync())).isEqualTo("D(1) C(SELECT 1)");
    electSuccessor(true);

    assertThat(session.query("COMMIT")).isEqualTo("C(COMMIT)");
    cluster.assertIdle();
  }
}
