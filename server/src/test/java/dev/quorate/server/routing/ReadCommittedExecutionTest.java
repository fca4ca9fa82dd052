package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.execution.ReplayCounters;
import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ClientConnection.Response;
import dev.quorate.server.simulation.ScriptedClusterTest;
import dev.quorate.sql.catalog.ClusterVersion;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A READ COMMITTED statement that runs on its session's node has a forwarded one's results. */
class ReadCommittedExecutionTest extends ScriptedClusterTest {
  private static final String BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED";
  private static final String INCREMENT = "UPDATE item SET amount = amount + 1 WHERE id = 1";
  private static final String READ = "SELECT amount FROM item WHERE id = 1";
  private static final String TRY_LOCK = "SELECT FROM item WHERE id = 1 FOR UPDATE NOWAIT";

  private ClientConnection session;
  private ClientConnection other;

  @BeforeEach
  void createTable() {
    session = connect(FOLLOWER);
    other = connect(1);
    other.query("SET quorate.local_execution = off");
    session.query(
        """
        CREATE TABLE item (id int PRIMARY KEY, amount int CHECK (amount < 100));
        CREATE TABLE child (id int PRIMARY KEY, item_id int REFERENCES item);
        INSERT INTO item VALUES (1, 10), (2, 20)
        """);
    // The replica applies the rows, and caches the catalog.
    session.query("TABLE item");
    session.query(BEGIN);
  }

  private ReplayCounters getCounters() {
    return cluster.getCoordinatorNode().server.getExecutionServices().replayCounters();
  }

  private void stallReplica() {
    cluster.getNode(FOLLOWER).applyQueue.stall(5 * REQUEST_MICROS);
  }

  @Test
  void eachQuerySeesTheLatestCommitWithoutTheCoordinator() {
    assertThat(session.query(READ)).startsWith("D(10)");
    stallReplica();
    other.query(INCREMENT);

    assertThat(session.query(READ)).startsWith("D(11)");
    assertThat(cluster.getCoordinator().getOpenTransactionCount()).isZero();
    failOver(true);
    assertThat(session.query(READ + "; COMMIT")).isEqualTo("C(COMMIT)");
  }

  @Test
  void pointStatementsHoldTheirLocksWithoutRunningOnTheCoordinator() {
    double executedCount = getCounters().executedSteps().count();
    double repeatedCount = getCounters().repeatedSteps().count();
    assertThat(session.query(INCREMENT + " RETURNING amount")).isEqualTo("D(11) C(UPDATE 1)");
    assertThat(session.query("SELECT amount FROM item WHERE id = 2 FOR UPDATE"))
        .startsWith("D(20)");
    assertThat(session.query("INSERT INTO child VALUES (1, 2)")).isEqualTo("C(INSERT 0 1)");

    assertThat(getCounters().repeatedSteps().count()).isEqualTo(repeatedCount + 3);
    assertThat(getCounters().executedSteps().count()).isEqualTo(executedCount);
    assertThat(other.query(TRY_LOCK)).isEqualTo("E(55P03)");
    assertThat(other.query(TRY_LOCK.replace("= 1", "= 2"))).isEqualTo("E(55P03)");
    assertThat(session.query("COMMIT; " + READ)).startsWith("D(11)");
    cluster.assertIdle();
  }

  @Test
  void laterStatementsSeeTheWritesAndTheIdOfTheirTransaction() {
    session.query(INCREMENT);
    assertThat(session.query(INCREMENT + " RETURNING amount")).startsWith("D(12)");
    assertThat(session.query(READ)).startsWith("D(12)");
    assertThat(session.query("SELECT txid_current_if_assigned() IS NULL")).startsWith("D(f)");
    session.query("DELETE FROM item WHERE id = 1");
    assertThat(session.query(INCREMENT)).isEqualTo("C(UPDATE 0)");
    assertThat(session.query("SAVEPOINT s; INSERT INTO child VALUES (1, 1)")).isEqualTo("E(23503)");
    assertThat(session.query("ROLLBACK TO s; INSERT INTO item VALUES (3, 0); COMMIT; TABLE item"))
        .isEqualTo("D(2,20) D(3,0) C(SELECT 2)");
  }

  /** The replica lacks the other session's commit, or that comes while the statement waits. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UPDATE item SET amount = 50 WHERE id = 1 | UPDATE item SET amount = amount + 1 WHERE id = 1 RETURNING amount | D(51) C(UPDATE 1)
          UPDATE item SET amount = 99 WHERE id = 1 | UPDATE item SET amount = amount + 1 WHERE id = 1 | E(23514)
          UPDATE item SET amount = 0 WHERE id = 1 | UPDATE item SET amount = 5 WHERE id = 1 AND amount = 10 | C(UPDATE 0)
          DELETE FROM item WHERE id = 1 | UPDATE item SET amount = 5 WHERE id = 1 | C(UPDATE 0)
          DELETE FROM item WHERE id = 1 | INSERT INTO child VALUES (1, 1) | E(23503)
          DELETE FROM item WHERE id = 1 | INSERT INTO item VALUES (1, 0) ON CONFLICT DO NOTHING | C(INSERT 0 1)
          INSERT INTO item VALUES (3, 0) | INSERT INTO item VALUES (3, 1) | E(23505)
          TRUNCATE item, child | UPDATE item SET amount = 5 WHERE id = 1 | C(UPDATE 0)
          """)
  void concurrentWriteDecidesTheReply(String otherSql, String sql, String expectedReply) {
    other.query(BEGIN + "; " + otherSql);
    CompletableFuture<Response> pending = session.sendQuery(sql);
    cluster.loop.runFor(REQUEST_MICROS);
    assertThat(pending).isNotDone();
    stallReplica();
    other.query("COMMIT");
    assertThat(session.awaitLastReply(pending)).isEqualTo(expectedReply);

    session.query("ROLLBACK; " + BEGIN);
    assertThat(session.query(sql)).isEqualTo(expectedReply);
    session.query("ROLLBACK");
    cluster.assertIdle();
  }

  @Test
  void equalRowThatReplacesTheAwaitedOneIsSkipped() {
    other.query(BEGIN + "; DELETE FROM item WHERE id = 1; INSERT INTO item VALUES (1, 10)");
    CompletableFuture<Response> pending = session.sendQuery(INCREMENT);
    cluster.loop.runFor(REQUEST_MICROS);
    other.query("COMMIT");

    assertThat(session.awaitLastReply(pending)).isEqualTo("C(UPDATE 0)");
    assertThat(other.query(TRY_LOCK)).endsWith("C(SELECT 1)");
  }

  @Test
  void absentRowIsNeitherAwaitedNorLocked() {
    stallReplica();
    other.query("DELETE FROM item WHERE id = 1");
    other.query(BEGIN + "; INSERT INTO item VALUES (1, 10), (3, 0)");

    assertThat(session.query(INCREMENT)).isEqualTo("C(UPDATE 0)");
    assertThat(session.query("DELETE FROM item WHERE id = 3")).isEqualTo("C(DELETE 0)");
    assertThat(session.query("DELETE FROM item WHERE id = 4")).isEqualTo("C(DELETE 0)");
    assertThat(other.query("INSERT INTO item VALUES (4, 0); COMMIT")).isEqualTo("C(COMMIT)");
  }

  /** The coordinator chooses the ID for a scan, and reports it only with the first write. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitInDoubtTakesEffectOnce(boolean keepsTail) {
    session.query("SELECT FROM child FOR UPDATE");
    session.query(INCREMENT);
    cluster.getTermLog().stall(STALL_MICROS);
    CompletableFuture<Response> pending = session.sendQuery("COMMIT");
    cluster.loop.runFor(REQUEST_MICROS);
    failOver(keepsTail);

    assertThat(session.awaitLastReply(pending)).isEqualTo("C(COMMIT)");
    assertThat(session.query(READ)).startsWith("D(11)");
  }

  @Test
  void coordinatorOfVersion3GetsNoAccessLog() {
    cluster.version = ClusterVersion.V3;
    double repeatedCount = getCounters().repeatedSteps().count();
    assertThat(session.query(INCREMENT)).isEqualTo("C(UPDATE 1)");
    assertThat(getCounters().repeatedSteps().count()).isEqualTo(repeatedCount);
  }
}
