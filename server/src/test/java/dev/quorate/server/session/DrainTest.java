package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.transaction.engine.Coordinator;
import java.time.Duration;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An open transaction can finish while a switchover makes new ones wait. */
class DrainTest extends WireSessionTest {
  private static final String BULK_LOAD =
      "CREATE TABLE loaded AS SELECT id, repeat('x', 1000) FROM generate_series(1, 20000) id";

  @Test
  @ExpectedToFail(
      value = "the load's side transaction waits for the drain to end",
      withExceptions = AssertionError.class)
  void openTransactionCanStartABulkLoad() throws Exception {
    client.query("BEGIN; INSERT INTO item VALUES (2)");
    Coordinator coordinator = cluster.database.getCoordinator();
    var _ = coordinator.drain();
    Future<String> load = TestCluster.startInBackground(() -> client.query(BULK_LOAD));
    try {
      assertThat(load).succeedsWithin(Duration.ofSeconds(2));
    } finally {
      coordinator.resume();
      load.get();
    }
  }
}
