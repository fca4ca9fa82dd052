package dev.quorate.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A READ COMMITTED statement waits for a row whose primary key then changes. */
class ReadCommittedRerunTest extends ScriptedClusterTest {
  @Test
  void statementUpdatesTheMovedRow() {
    assertThat(updateBehindAMove("1")).isEqualTo("C(UPDATE 2)");
  }

  @Test
  @ExpectedToFail("The statement would have to run again, which it cannot after setval")
  void statementThatHasCalledSetvalUpdatesTheMovedRow() {
    assertThat(updateBehindAMove("setval('counter', 1)")).isEqualTo("C(UPDATE 2)");
  }

  private String updateBehindAMove(String newWeight) {
    ClientConnection mover = connect(2);
    mover.query(
        "CREATE TABLE item (id int PRIMARY KEY, weight int); CREATE SEQUENCE counter;"
            + " INSERT INTO item VALUES (1), (2)");
    mover.query("BEGIN; UPDATE item SET id = 3 WHERE id = 2");
    ClientConnection session = connect(FOLLOWER);
    var pending =
        session.sendQuery(
            "BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE item SET weight = " + newWeight);
    cluster.loop.runFor(REQUEST_MICROS);
    mover.query("COMMIT");
    return session.awaitLastReply(pending);
  }
}
