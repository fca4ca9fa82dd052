package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ForwardingConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An advisory lock function reaches the coordinator or fails, and a lost lock ends its session. */
class AdvisoryLockRoutingTest extends ScriptedClusterTest {
  private static final String TRY_LOCK = "SELECT pg_try_advisory_xact_lock(1)";

  @BeforeEach
  void createTable() {
    queryInOtherSession(
        "CREATE TABLE job (id int PRIMARY KEY, owner text); INSERT INTO job VALUES (1, 'none')");
  }

  @Test
  void transactionWithAStaleSnapshotLocksOnTheCoordinator() {
    ClientConnection session = connect(FOLLOWER);
    session.query("BEGIN; TABLE job; SAVEPOINT a");
    queryInOtherSession("UPDATE job SET owner = 'other'");
    session.query("SELECT pg_sleep(0)");

    assertThat(session.query("SELECT pg_advisory_xact_lock(1)")).endsWith("C(SELECT 1)");
    assertThat(queryInOtherSession(TRY_LOCK)).startsWith("D(f)");
    session.query("ROLLBACK TO a");
    assertThat(queryInOtherSession(TRY_LOCK)).startsWith("D(t)");
    assertThat(session.query(TRY_LOCK)).startsWith("D(t)");
    failOver(true);
    assertThat(session.query("TABLE job")).isEqualTo("E(40001)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pg_advisory_unlock(1)", "pg_advisory_unlock_all()"})
  void readOnlyTransactionReleasesALock(String unlockCall) {
    ClientConnection session = connect(FOLLOWER);
    session.query("SELECT pg_advisory_lock(1)");
    session.query("BEGIN READ ONLY; SELECT 1; SELECT " + unlockCall + "; COMMIT");

    assertThat(queryInOtherSession(TRY_LOCK)).startsWith("D(t)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pg_advisory_unlock(1)", "pg_advisory_unlock_all()"})
  void statementThatReleasedALockDoesNotRunAgain(String unlockCall) {
    ClientConnection session = connect(1);
    session.query("SELECT pg_advisory_lock(1)");
    cluster.depose();
    var pending = session.sendQuery("UPDATE job SET owner = 'first' RETURNING " + unlockCall);
    cluster.loop.runFor(REQUEST_MICROS);
    electSuccessor(false);

    assertThat(session.awaitLastReply(pending)).isEqualTo("E(40001)");
    assertThat(queryInOtherSession("SELECT owner FROM job")).startsWith("D(none)");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, FOLLOWER})
  void queryFailsBeforeItsNodeKnowsOfTheSuccessor(int nodeId) {
    ClientConnection session = connect(nodeId);
    session.query("SELECT pg_advisory_lock(1)");
    cluster.depose();
    cluster.elect(cluster.getNode(2), 0);
    assertThat(queryInOtherSession(TRY_LOCK)).startsWith("D(t)");
    var pending = session.sendQuery("TABLE job");
    cluster.loop.runFor(REQUEST_MICROS);
    cluster.announceTerm();

    assertThat(session.awaitLastReply(pending)).isEqualTo("E(57P01)");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, FOLLOWER})
  void lossOfALockThatAnOpenPortalTookEndsTheSession(int nodeId) {
    ClientConnection session = connect(nodeId);
    session.query("BEGIN");
    session.addExecution("SELECT id FROM job WHERE pg_try_advisory_lock(id)", List.of(), false, 1);
    assertThat(session.awaitLastReply(session.sendSync())).isEqualTo("D(1) s");
    electSuccessor(true);

    assertThat(session.query("COMMIT")).isEqualTo("E(57P01)");
  }

  @ParameterizedTest
  @CsvSource({"1, FROM job", "3, FROM job", "3, ''", "3, 'FROM job, generate_series(1, 1000)'"})
  void lossOfALockThatACursorTookEndsTheSession(int nodeId, String fromClause) {
    ClientConnection session = connect(nodeId);
    session.query(
        "BEGIN; DECLARE c CURSOR FOR SELECT pg_try_advisory_lock(1), repeat('x', 10000) "
            + fromClause);
    assertThat(session.query("FETCH c")).startsWith("D(t,");
    electSuccessor(true);
    assertThat(session.query("FETCH c")).isEqualTo("E(57P01)");
  }

  @Test
  void switchoverWaitsUntilALockIsReleased() {
    ClientConnection session = connect(FOLLOWER);
    session.query("SELECT pg_advisory_lock(1)");
    var drain = cluster.getCoordinator().drain();
    cluster.loop.runFor(REQUEST_MICROS);
    assertThat(drain).isNotDone();

    session.close();
    cluster.loop.runFor(REQUEST_MICROS);
    assertThat(drain).isDone();
  }

  @Test
  void queryFailsBeforeItsNodeKnowsOfALostChannel() {
    ClientConnection session = connect(FOLLOWER);
    session.query("SELECT pg_advisory_lock(1)");
    for (ForwardingConnection connection : cluster.connections) {
      connection.replies.cut();
      connection.serverEnd.closeNow();
    }
    assertThat(connect(1).query(TRY_LOCK)).startsWith("D(t)");

    assertThat(session.query("TABLE job")).isEqualTo("E(57P01)");
  }
}
