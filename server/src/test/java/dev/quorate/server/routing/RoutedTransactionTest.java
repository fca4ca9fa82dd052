package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.execution.ExecutionServices;
import dev.quorate.server.execution.LocalBackend;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.Request;
import dev.quorate.server.forward.Router;
import dev.quorate.server.session.TestCluster;
import dev.quorate.server.session.TestNode;
import dev.quorate.sql.builtin.AdvisoryLocks;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.settings.SessionSettings;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RoutedTransactionTest {
  /** A client that disconnects in an autocommit statement must not trigger its retry. */
  @Test
  void startsNoTransactionAfterItsSessionHasEnded(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory)) {
      TestNode node = cluster.getNode(TestCluster.FOLLOWER);
      EventLoop eventLoop = node.getEventLoopGroup().next();
      ExecutionServices services =
          new ExecutionServices(null, node.getDatabase(), null, null, null, null, null, null, null);
      SessionState state =
          new SessionState(
              DatabaseDefinition.DEFAULT_OID, 1, SessionSettings.create("quorate", Map.of()));
      RoutedTransaction transaction =
          new RoutedTransaction(state, new Router(node, services, eventLoop));
      transaction.close();

      assertThat(transaction.submitOrStart(Request.Step.CREATE_SAVEPOINT, false))
          .isCompletedWithValueMatching(reply -> reply.status() == Reply.Status.FAILED);
    }
  }

  /** A worker may still be using the advisory locks, until the coordinator's backend has closed. */
  @Test
  void readOnlyBackendLeavesTheSessionsResourcesAlone() {
    SessionState state =
        new SessionState(
            DatabaseDefinition.DEFAULT_OID, 1, SessionSettings.create("quorate", Map.of()));
    AdvisoryLocks locks = state.getResource(AdvisoryLocks.class, AdvisoryLocks::new);
    ExecutionServices services =
        new ExecutionServices(null, null, null, null, null, null, null, null, null);

    new LocalBackend(services, ImmediateEventExecutor.INSTANCE, null, state, null).close();
    assertThat(state.findResource(AdvisoryLocks.class)).isSameAs(locks);
  }
}
