package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.Shedding;
import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sessions that a slow node has not yet shed take no locks. */
class LockGateTest extends ScriptedClusterTest {
  private static final String LOCKING_READ = "SELECT weight FROM item WHERE id = 1 FOR UPDATE";

  @ParameterizedTest
  @ValueSource(strings = {"SERIALIZABLE", "READ COMMITTED"})
  void lockWaitsUntilTheSheddingEnds(String isolation) {
    ClientConnection session = connectToSheddingNode();
    session.query("BEGIN ISOLATION LEVEL " + isolation);
    var pending = session.sendQuery(LOCKING_READ);
    cluster.loop.runFor(1_000_000);
    assertThat(pending).isNotDone();
    assertThat(cluster.getCoordinator().listLocks()).isEmpty();

    cluster.getNode(FOLLOWER).setShedding(Shedding.NONE);

    assertThat(session.awaitLastReply(pending)).isEqualTo("D(0) C(SELECT 1)");
    assertThat(session.query("COMMIT")).isEqualTo("C(COMMIT)");
  }

  @Test
  void waitEndsByItsOwnTimeoutOrEndsTheSession() {
    ClientConnection session = connectToSheddingNode();

    session.query("SET statement_timeout = 200");
    assertThat(session.query("UPDATE item SET weight = 1")).isEqualTo("E(57014)");
    assertThat(session.query("SELECT weight FROM item")).isEqualTo("D(0) C(SELECT 1)");
    session.query("RESET statement_timeout");
    assertThat(session.query("UPDATE item SET weight = 1")).contains("E(57P01)");
    assertThat(session.isOpen()).isFalse();
  }

  @Test
  void deferredWriteCommitsButTakesNoLockWhileIdle() {
    ClientConnection session = connectToSheddingNode();
    session.query("BEGIN; UPDATE item SET weight = weight + 1 WHERE id = 1");
    assertThat(session.query("COMMIT")).isEqualTo("C(COMMIT)");

    session.query("BEGIN; UPDATE item SET weight = weight + 1 WHERE id = 1");
    cluster.loop.runFor(2_000_000);
    assertThat(cluster.getCoordinator().listLocks()).isEmpty();
    cluster.loop.runFor(3_000_000);
    assertThat(session.isOpen()).isFalse();
    assertThat(queryInOtherSession("SELECT weight FROM item")).isEqualTo("D(1) C(SELECT 1)");
  }

  private ClientConnection connectToSheddingNode() {
    ClientConnection session = connect(FOLLOWER);
    session.query(
        "CREATE TABLE item (id int PRIMARY KEY, weight int); INSERT INTO item VALUES (1, 0);"
            + " SET quorate.local_execution = always");
    cluster.getNode(FOLLOWER).setShedding(Shedding.THROTTLED);
    return session;
  }
}
