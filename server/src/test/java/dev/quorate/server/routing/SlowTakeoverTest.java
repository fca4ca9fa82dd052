package dev.quorate.server.routing;

import static dev.quorate.server.session.TestCluster.COORDINATOR;
import static dev.quorate.server.session.TestCluster.FOLLOWER;
import static dev.quorate.server.session.TestCluster.assertSqlState;
import static dev.quorate.server.session.TestCluster.execute;
import static dev.quorate.server.session.TestCluster.queryValue;
import static dev.quorate.server.session.TestCluster.startInBackground;
import static dev.quorate.server.session.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.server.CoordinatorView;
import dev.quorate.server.session.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** After a failover, the successor or the client's node takes long to apply the log. */
@Timeout(60)
class SlowTakeoverTest {
  /** Well under the 10 s of the other timeouts, with a margin for a busy host. */
  private static final int REFUSAL_TIMEOUT_SECONDS = 6;

  private TestCluster cluster;
  private Connection client;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory);
    client = cluster.connect(FOLLOWER);
    execute(client, "CREATE TABLE t (k int PRIMARY KEY)");
  }

  @AfterEach
  void stopCluster() throws SQLException {
    client.close();
    cluster.close();
  }

  @Test
  void writeIsRefusedWithoutEffect() throws Exception {
    electWithoutTakeover();
    Future<?> write = startInBackground(() -> execute(client, "INSERT INTO t VALUES (1)"));

    assertSqlState("57P03", () -> write.get(REFUSAL_TIMEOUT_SECONDS, TimeUnit.SECONDS));
    cluster.announceCoordinator(COORDINATOR);
    assertThat(execute(client, "INSERT INTO t VALUES (1)")).isOne();
  }

  @Test
  void transactionThatOnlyReadsWaits() throws Exception {
    execute(client, "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT FROM t");
    electWithoutTakeover();
    Future<?> read = startInBackground(() -> execute(client, "SELECT FROM t; COMMIT"));

    assertThatThrownBy(() -> read.get(3_500, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    cluster.announceCoordinator(COORDINATOR);
    read.get();
  }

  @Test
  void commitInDoubtWaitsForItsOutcome() throws Exception {
    execute(client, "BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO t VALUES (1)");
    String id = queryValue(client, "SELECT pg_current_xact_id()");
    cluster.database.setStalled(true);
    Future<?> commit = startInBackground(() -> execute(client, "COMMIT"));
    waitUntil(() -> cluster.database.getCoordinator().listLocks().isEmpty());
    electWithoutTakeover();

    assertThatThrownBy(() -> commit.get(3_500, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    cluster.announceCoordinator(COORDINATOR);
    assertSqlState("40001", commit::get);
    assertThat(queryValue(client, "SELECT pg_xact_status('" + id + "')")).isEqualTo("aborted");
  }

  @Test
  void loginIsRefusedOnlyInAFailover() throws Exception {
    CompletableFuture<Void> caughtUp = new CompletableFuture<>();
    cluster.database.delayReadsUntil(caughtUp);
    Future<Connection> earlierLogin = startInBackground(() -> cluster.connect(FOLLOWER));
    assertThatThrownBy(() -> earlierLogin.get(3_500, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    caughtUp.complete(null);
    earlierLogin.get().close();

    cluster.failOverTo(COORDINATOR);
    execute(client, "INSERT INTO t VALUES (1)");
    cluster.database.delayReadsUntil(new CompletableFuture<>());
    Future<?> login = startInBackground(() -> cluster.connect(FOLLOWER));
    assertSqlState("57P03", () -> login.get(REFUSAL_TIMEOUT_SECONDS, TimeUnit.SECONDS));
  }

  private void electWithoutTakeover() {
    cluster.announceElection(false);
    cluster.database.restartTerm();
    long term = cluster.database.getCoordinator().getTerm();
    for (int nodeId : List.of(COORDINATOR, FOLLOWER)) {
      cluster.getNode(nodeId).setView(new CoordinatorView(term, COORDINATOR, null, false));
      // A request could otherwise take the route of the previous term.
      cluster.getNode(nodeId).awaitViewRefresh();
    }
  }
}
