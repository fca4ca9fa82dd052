package dev.quorate.server.forward;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.quorate.server.execution.Backend;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.transaction.engine.Coordinator;
import java.util.concurrent.CompletableFuture;

/** The route of a node to its own coordinator. */
final class LocalRoute implements Route {
  private final Router router;
  private final Coordinator coordinator;

  LocalRoute(Router router, Coordinator coordinator) {
    this.router = router;
    this.coordinator = coordinator;
  }

  @Override
  public Backend openBackend(SessionState state) {
    return router.openLocalBackend(state, coordinator);
  }

  @Override
  public long getTerm() {
    return coordinator.getTerm();
  }

  @Override
  public long takeTransactionId() {
    return coordinator.reserveTransactionIds(1);
  }

  @Override
  public CompletableFuture<?> awaitTransactionIds() {
    return completedFuture(null);
  }

  @Override
  public boolean isLost() {
    return false;
  }

  @Override
  public boolean isClosedByPeer() {
    return false;
  }
}
