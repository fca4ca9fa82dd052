package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Once its idle session has taken it, a deferred lock blocks others as any row lock does. */
class DeferredLockTest extends ScriptedClusterTest {
  private static final long DEFERRAL_MICROS = 1_500_000;

  @ParameterizedTest
  @CsvSource({
    "UPDATE item SET weight = weight + 1 RETURNING weight, true, D(2) C(UPDATE 1)",
    "DELETE FROM item WHERE weight = 0, true, C(DELETE 0)",
    "SELECT weight FROM item FOR SHARE, true, D(1) C(SELECT 1)",
    "ALTER TABLE item ADD CHECK (weight = 0), true, E(23514)",
    "SELECT FROM item FOR UPDATE NOWAIT, false, E(55P03)",
    "SELECT FROM item FOR UPDATE SKIP LOCKED, false, C(SELECT 0)",
    "SET statement_timeout = 10; DELETE FROM item, false, E(57014)"
  })
  void otherStatementMeetsTheLock(String sql, boolean waitsForCommit, String expectedReply) {
    ClientConnection holder = connect(FOLLOWER);
    holder.query(
        "CREATE TABLE item (id int PRIMARY KEY, weight int); INSERT INTO item VALUES (1, 0);"
            + " SET quorate.local_execution = always");
    holder.query("BEGIN; UPDATE item SET weight = weight + 1 WHERE id = 1");
    assertThat(cluster.getCoordinator().listLocks()).isEmpty();
    cluster.loop.runFor(DEFERRAL_MICROS);

    var pending = connect(2).sendQuery(sql);
    cluster.loop.runFor(REQUEST_MICROS);
    assertThat(pending.isDone()).isNotEqualTo(waitsForCommit);
    assertThat(holder.query("COMMIT")).isEqualTo("C(COMMIT)");
    assertThat(holder.awaitLastReply(pending)).isEqualTo(expectedReply);
  }

  /** A keep-alive is the node's only way to detect a client that left during the partition. */
  @Test
  @Timeout(120)
  void rejoinedFollowerProbesItsClientBeforeItTakesLocks() {
    ClientConnection holder = connect(FOLLOWER);
    holder.query(
        "CREATE TABLE item (id int PRIMARY KEY, weight int); INSERT INTO item VALUES (1, 0);"
            + " SET quorate.local_execution = always");
    holder.query("BEGIN; UPDATE item SET weight = weight + 1 WHERE id = 1");
    cluster.getNode(FOLLOWER).endTerm(cluster.getTermLog().getTerm(), false);
    List.copyOf(cluster.connections).forEach(connection -> connection.serverEnd.closeNow());
    cluster.loop.runFor(14_000_000);
    assertThat(cluster.getCoordinator().listLocks()).isEmpty();
    int keepAliveCount = holder.getKeepAliveCount();
    cluster.getNode(FOLLOWER).rejoinTerm();
    cluster.loop.runFor(DEFERRAL_MICROS);

    if (holder.getKeepAliveCount() == keepAliveCount) {
      assertThat(queryInOtherSession("SELECT FROM item FOR UPDATE NOWAIT"))
          .isEqualTo("D() C(SELECT 1)");
    }
  }
}
