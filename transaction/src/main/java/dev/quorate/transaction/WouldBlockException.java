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
  private final boolean diskRead;

  public WouldBlockException(@Nullable CompletableFuture<?> readiness) {
    this(readiness, false);
  }

  private WouldBlockException(@Nullable CompletableFuture<?> readiness, boolean diskRead) {
    super(null, null, false, false);
    this.readiness = readiness;
    this.diskRead = diskRead;
  }

  public static WouldBlockException forDiskRead() {
    return new WouldBlockException(null, true);
  }

  /**
   * Returns whether {@link StatementOperations#allowDiskReads} may suffice instead of blocking
   * mode.
   */
  public boolean isDiskRead() {
    return diskRead;
  }

  /**
   * Returns the future after whose completion, normal or not, the statement is to be run again; or
   * null if the statement cannot run on an event loop and is to be run again in blocking mode.
   */
  public @Nullable CompletableFuture<?> getReadiness() {
    return readiness;
  }
}
