package dev.quorate.server.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A READ COMMITTED statement that has called setval, and so cannot run again, waits for a row. */
class ReadCommittedRerunTest extends ScriptedClusterTest {
  @Test
  void statementContinuesAfterItsRowHasMoved() {
    assertThat(updateBehind("UPDATE item SET id = 3 WHERE id = 2")).isEqualTo("C(UPDATE 2)");
  }

  @Test
  @ExpectedToFail("The statement would have to be planned and run again")
  void statementContinuesAfterAChangeOfASequenceThatItHasYetToUse() {
    assertThat(updateBehind("ALTER SEQUENCE second INCREMENT 2")).isEqualTo("C(UPDATE 2)");
  }

  private String updateBehind(String concurrentSql) {
    ClientConnection holder = connect(2);
    holder.query(
        """
        CREATE TABLE item (id int PRIMARY KEY, weight int);
        CREATE SEQUENCE first;
        CREATE SEQUENCE second;
        INSERT INTO item VALUES (1), (2)
        """);
    holder.query("BEGIN; SELECT FROM item WHERE id = 2 FOR UPDATE");
    ClientConnection session = connect(FOLLOWER);
    var pending =
        session.sendQuery(
            "BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE item SET weight ="
                + " CASE id WHEN 1 THEN setval('first', 1) ELSE nextval('second') END");
    cluster.loop.runFor(REQUEST_MICROS);
    holder.query(concurrentSql + "; COMMIT");
    return session.awaitLastReply(pending);
  }
}
