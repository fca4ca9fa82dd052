package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ForwardingConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The ID in an 08007 gets its outcome with no election, although its node never returns. */
class UnknownOutcomeTest extends ScriptedClusterTest {
  private static final Pattern TRANSACTION_ID = Pattern.compile("Transaction ID: ([0-9]+)");
  private static final long RESOLUTION_MICROS = 3_000_000;

  @ParameterizedTest
  @CsvSource({
    "SELECT 1, INSERT INTO item VALUES (2), false, aborted",
    "SELECT 1, INSERT INTO item VALUES (2), true, committed",
    "SELECT 1, INSERT INTO item VALUES (1), true, aborted",
    "SELECT 1, DELETE FROM item WHERE id = 2, true, aborted",
    "BEGIN; INSERT INTO item VALUES (2), COMMIT, false, aborted",
    "BEGIN; INSERT INTO item VALUES (2), COMMIT, true, committed",
    // It waits for the lock of key 3, and so has logged nothing.
    "BEGIN; INSERT INTO item VALUES (3), COMMIT, true, aborted"
  })
  void outcomeBecomesFinal(
      String firstSql, String lastSql, boolean reachesCoordinator, String expectedOutcome) {
    ClientConnection session = connect(FOLLOWER);
    session.query("CREATE TABLE item (id int PRIMARY KEY); SET quorate.local_execution = always");
    // Each kind of transaction makes the coordinator reserve IDs for the next one.
    session.query("BEGIN; INSERT INTO item VALUES (0); COMMIT");
    session.query("INSERT INTO item VALUES (1)");
    connect(1).query("BEGIN; INSERT INTO item VALUES (3)");
    session.query(firstSql);
    for (ForwardingConnection connection : cluster.connections) {
      connection.replies.cut();
      if (!reachesCoordinator) {
        connection.requests.cut();
      }
    }
    var pending = session.sendQuery(lastSql);
    cluster.loop.runFor(REQUEST_MICROS);
    cluster.getNode(FOLLOWER).endTerm(cluster.getTermLog().getTerm(), true);
    assertThat(session.awaitLastReply(pending)).isEqualTo("E(08007)");
    String id =
        TRANSACTION_ID.matcher(session.getLastError()).results().findFirst().orElseThrow().group(1);
    cluster.loop.runFor(RESOLUTION_MICROS);

    assertThat(queryInOtherSession("SELECT pg_xact_status('" + id + "')"))
        .startsWith("D(" + expectedOutcome + ")");
  }
}
