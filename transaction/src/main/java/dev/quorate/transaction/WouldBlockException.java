package dev.quorate.transaction;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Ends a statement attempt in non-blocking mode. The attempt has been discarded, and its locks and
 * its position in a lock queue are kept.
 */
public final class WouldBlockException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient @Nullable CompletableFuture<?> readiness;

  WouldBlockException(@Nullable CompletableFuture<?> readiness) {
    super(null, null, false, false);
    this.readiness = readiness;
  }

  /**
   * Returns the future after whose completion, normal or not, the statement is to be run again; or
   * null if the statement is too long for an event loop and is to be run again in blocking mode.
   */
  public @Nullable CompletableFuture<?> getReadiness() {
    return readiness;
  }
}
