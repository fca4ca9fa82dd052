package dev.quorate.server.forward;

import dev.quorate.server.execution.Backend;
import dev.quorate.sql.runtime.SessionState;
import java.util.concurrent.CompletableFuture;

/** One event loop's way to the coordinator of one term, which may be on this node. */
public interface Route {
  /** Returns a backend for the session of {@code state}, which may have one at a time. */
  Backend openBackend(SessionState state);

  long getTerm();

  /** Returns an unused ID of the term, or 0 if the caller must {@link #awaitTransactionIds}. */
  long takeTransactionId();

  /** Completes when there may be IDs to take, or the route is lost. The caller may fail it. */
  CompletableFuture<?> awaitTransactionIds();

  /** Returns whether the route answers no more requests. */
  boolean isLost();

  /** Returns whether the coordinator ended the route, as it does when its process exits. */
  boolean isClosedByPeer();
}
