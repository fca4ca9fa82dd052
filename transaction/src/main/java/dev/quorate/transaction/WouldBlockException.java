package dev.quorate.transaction;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Ends a statement attempt in non-blocking mode. The attempt has been discarded, and its locks and
 * its position in a lock queue are kept, except for the row locks of a long statement.
 */
public final class WouldBlockException extends RuntimeException {
  private enum Kind {
    STATEMENT,
    DISK_READ,
    SHARED_WORK,
    UNREPEATABLE_WAIT
  }

  private static final long serialVersionUID = 1;

  private final transient @Nullable CompletableFuture<?> readiness;
  private final Kind kind;

  public WouldBlockException(@Nullable CompletableFuture<?> readiness) {
    this(readiness, Kind.STATEMENT);
  }

  private WouldBlockException(@Nullable CompletableFuture<?> readiness, Kind kind) {
    super(null, null, false, false);
    this.readiness = readiness;
    this.kind = kind;
  }

  public static WouldBlockException forDiskRead() {
    return new WouldBlockException(null, Kind.DISK_READ);
  }

  /**
   * The statement may be short, but must load the catalog, sort another's large commit, or wait for
   * the log.
   */
  public static WouldBlockException forSharedWork() {
    return new WouldBlockException(null, Kind.SHARED_WORK);
  }

  /** A lock needs a wait, after which a rerun could give another result than this attempt would. */
  public static WouldBlockException forUnrepeatableWait() {
    return new WouldBlockException(CompletableFuture.completedFuture(null), Kind.UNREPEATABLE_WAIT);
  }

  /**
   * Returns whether the statement should run again in blocking mode, and so continue after its
   * wait. If it runs again in non-blocking mode, it waits as any other does.
   */
  public boolean prefersBlocking() {
    return kind == Kind.UNREPEATABLE_WAIT;
  }

  /** Returns whether the statement's own work is too much for an event loop. */
  public boolean isLongStatement() {
    return readiness == null && kind == Kind.STATEMENT;
  }

  /**
   * Returns whether {@link StatementOperations#allowDiskReads} may suffice instead of blocking
   * mode.
   */
  public boolean isDiskRead() {
    return kind == Kind.DISK_READ;
  }

  /**
   * Returns the future after whose completion, normal or not, the statement is to be run again; or
   * null if the statement cannot run on an event loop and is to be run again in blocking mode.
   */
  public @Nullable CompletableFuture<?> getReadiness() {
    return readiness;
  }
}
