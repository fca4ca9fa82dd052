package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.transaction.engine.Coordinator;
import java.time.Duration;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** An open transaction can finish while a switchover makes new ones wait. */
class DrainTest extends WireSessionTest {
  private static final String BULK_LOAD =
      "CREATE TABLE loaded AS SELECT id, repeat('x', 1000) FROM generate_series(1, 20000) id";

  /** A statement that waits for the drain never ends, so this only has to suit a busy machine. */
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Test
  void openTransactionCanStartABulkLoad() throws Exception {
    assertCommitsDuringDrain(BULK_LOAD);
  }

  @Test
  void openTransactionCanUseASessionLock() throws Exception {
    assertCommitsDuringDrain("SELECT pg_advisory_lock(1), pg_advisory_unlock(1)");
  }

  @Test
  void bulkLoadAfterABufferedWriteCompletesOnceTheDrainEnds() throws Exception {
    client.query("SET quorate.local_execution = always");
    client.query("BEGIN; INSERT INTO item VALUES (2)");
    Coordinator coordinator = cluster.database.getCoordinator();
    Future<?> drained = coordinator.drain();
    Future<String> reply = TestCluster.startInBackground(() -> client.query(BULK_LOAD));
    try {
      Thread.sleep(500);
      // After an idle second on a busy machine, the write has its lock, and the drain waits for it.
      assertThat(reply.isDone() && drained.isDone())
          .as("load ran on a drained coordinator")
          .isFalse();
    } finally {
      coordinator.resume();
    }

    assertThat(reply).succeedsWithin(TIMEOUT).isEqualTo("C(SELECT 20000) Z(T)");
    assertThat(client.query("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
    assertThat(queryInOtherSession("SELECT count(*) FROM item")).contains("D(2)");
    assertThat(queryInOtherSession("SELECT count(*) FROM loaded")).contains("D(20000)");
  }

  private void assertCommitsDuringDrain(String sql) throws Exception {
    client.query("BEGIN; INSERT INTO item VALUES (2); SELECT pg_current_xact_id()");
    Coordinator coordinator = cluster.database.getCoordinator();
    Future<?> drained = coordinator.drain();
    Future<String> reply = TestCluster.startInBackground(() -> client.query(sql));
    try {
      assertThat(reply).succeedsWithin(TIMEOUT).asString().endsWith("Z(T)");
      assertThat(drained).isNotDone();
      assertThat(client.query("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
      assertThat(drained).succeedsWithin(TIMEOUT);
    } finally {
      coordinator.resume();
      reply.get();
    }
  }
}
