package dev.quorate.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.Member;
import dev.quorate.server.bootstrap.InProcessCluster;
import dev.quorate.server.replica.LocalReplica;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The first node that gets a request never answers it, and is then replaced as coordinator. */
class AdminRouterTest {
  /** Well below the timeout of a channel. */
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final CompletableFuture<Integer> silentId = new CompletableFuture<>();
  private final CompletableFuture<Void> testEnd = new CompletableFuture<>();

  @TempDir Path directory;

  @Test
  void successorListsTheLocks() throws IOException {
    CompletableFuture<Integer> answer = sendToSilentCoordinator(new AdminRequest.ListLocks());

    assertThat(answer.join()).isNotEqualTo(silentId.join());
  }

  @Test
  void changeFailsAndIsNotRepeated() throws IOException {
    assertThat(sendToSilentCoordinator(new AdminRequest.Promote(4)).exceptionNow())
        .hasMessageContaining("no longer the coordinator, and may have carried out");
  }

  private CompletableFuture<Integer> sendToSilentCoordinator(AdminRequest request)
      throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 3)) {
      List<AdminRouter> routers =
          cluster.listNodeIds().stream().map(nodeId -> startRouter(cluster, nodeId)).toList();
      CompletableFuture<Integer> answer =
          CompletableFuture.supplyAsync(
              () -> routers.getLast().sendToCoordinator(request, Integer.class),
              task -> Thread.ofPlatform().daemon().start(task));
      cluster.waitUntil("the request to arrive", silentId::isDone);
      LocalReplica silent = cluster.getReplica(silentId.join());
      cluster.waitUntil(
          "a handover",
          () ->
              silent.getTracker().getView().localCoordinator() == null
                  || silent.startHandover(Member.NO_NODE).handle((_, e) -> e == null).join());
      assertThat(answer.handle((_, _) -> true)).succeedsWithin(TIMEOUT);
      return answer;
    } finally {
      testEnd.complete(null);
    }
  }

  private AdminRouter startRouter(InProcessCluster cluster, int nodeId) {
    AdminRouter router =
        new AdminRouter(
            nodeId,
            cluster.getReplica(nodeId),
            _ -> {
              if (silentId.complete(nodeId)) {
                testEnd.join();
              }
              return nodeId;
            });
    router.startAccepting();
    return router;
  }
}
