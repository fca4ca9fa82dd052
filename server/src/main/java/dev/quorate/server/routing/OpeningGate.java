package dev.quorate.server.routing;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Can delay the request that opens a session's transaction on the coordinator, or replays it. */
@FunctionalInterface
public interface OpeningGate {
  /**
   * Returns null if the request may be sent now. Otherwise the caller asks again when the result
   * completes, and fails the request if it fails.
   *
   * @param startNanos the time of the request's first attempt, on the event loop's clock
   */
  @Nullable CompletableFuture<?> findWait(boolean isCommit, long startNanos);
}
