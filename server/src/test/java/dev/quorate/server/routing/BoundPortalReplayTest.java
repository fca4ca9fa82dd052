package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replay rebuilds a suspended query, or its next fetch gets 40001. */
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

  /** Its rows must come from one snapshot, and a replay has only a later one. */
  @ParameterizedTest
  @CsvSource({"false, D(2)", "true, E(40001)"})
  void readCommittedQueryNeedsTheSnapshotOfItsFirstRow(boolean failsAgain, String expectedReply) {
    ClientConnection session = connect(FOLLOWER);
    session.query("CREATE TABLE item AS SELECT generate_series(1, 3) AS id");
    session.query("BEGIN ISOLATION LEVEL READ COMMITTED");
    session.addMessage('P', "", "TABLE item FOR UPDATE", (short) 0);
    session.addMessage('B', "p", "", (short) 0, (short) 0, (short) 0);
    cluster.loop.runUntil("Bind is answered", session.sendSync()::isDone);
    electSuccessor(true);
    session.addMessage('E', "p", 1);
    assertThat(session.awaitLastReply(session.sendSync())).startsWith("D(1)");
    if (failsAgain) {
      electSuccessor(true);
    }

    session.addMessage('E', "p", 1);
    assertThat(session.awaitLastReply(session.sendSync())).startsWith(expectedReply);
    session.query("ROLLBACK");
    cluster.assertIdle();
  }

  @Test
  void readCommittedCursorReportsTheLossOfItsSnapshot() {
    ClientConnection session = connect(FOLLOWER);
    session.query("CREATE TABLE item AS SELECT 1 AS id");
    session.query(
        "BEGIN ISOLATION LEVEL READ COMMITTED; DECLARE c CURSOR FOR TABLE item FOR UPDATE");
    electSuccessor(true);
    assertThat(session.query("FETCH c")).isEqualTo("E(40001)");
    cluster.assertIdle();
  }

  @Test
  void suspendedCursorContinuesAfterAFailover() {
    ClientConnection session = connect(FOLLOWER);
    session.query("CREATE TABLE item AS SELECT generate_series(1, 3) AS id; CREATE SEQUENCE s");
    session.query("BEGIN; DECLARE c CURSOR FOR SELECT id, nextval('s') = 1 FROM item");
    assertThat(session.query("FETCH c")).isEqualTo("D(1,t) C(FETCH 1)");
    session.query("INSERT INTO item VALUES (4)");
    failOver(true);
    assertThat(session.query("FETCH ALL c")).isEqualTo("D(2,f) D(3,f) C(FETCH 2)");
    assertThat(session.query("COMMIT; SELECT count(*) FROM item")).isEqualTo("D(4) C(SELECT 1)");
    cluster.assertIdle();
  }

  @Test
  void replayFailsIfAFetchedRowHasChanged() {
    ClientConnection session = connect(FOLLOWER);
    session.query("CREATE TABLE item AS SELECT generate_series(1, 3) AS id");
    session.query("BEGIN; DECLARE c CURSOR FOR TABLE item FOR UPDATE; FETCH c");
    failOver(true);
    queryInOtherSession("DELETE FROM item WHERE id = 1");
    assertThat(session.query("FETCH c")).isEqualTo("E(40001)");
    cluster.assertIdle();
  }

  @Test
  void lostSnapshotFailsNoTransactionThatFetchesNoMore() {
    ClientConnection session = connect(FOLLOWER);
    session.query("CREATE TABLE item AS SELECT generate_series(1, 3) AS id");
    session.query(
        "BEGIN ISOLATION LEVEL READ COMMITTED; DECLARE c CURSOR FOR TABLE item FOR UPDATE");
    session.query("FETCH c; DELETE FROM item WHERE id = 1");
    failOver(true);
    assertThat(session.query("COMMIT; TABLE item")).isEqualTo("D(2) D(3) C(SELECT 2)");
    cluster.assertIdle();
  }
}
