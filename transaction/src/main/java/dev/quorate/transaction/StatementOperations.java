package dev.quorate.transaction;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** How a {@link Transaction} runs statements: their attempts, waits, replies and visibility. */
public interface StatementOperations {

  /**
   * Runs {@code attempt} as one atomic statement, and logs its writes if it succeeds. If it throws,
   * its writes are undone and the transaction stays usable.
   *
   * <p>An attempt that met a newer conflicting version is discarded and run again on a newer
   * snapshot, keeping its locks until the statement ends. So {@code attempt} must reset its output,
   * and look up the schema version, each time it starts.
   *
   * @throws WouldBlockException in non-blocking mode; call this method again as it directs
   */
  <T extends @Nullable Object> T runStatement(Supplier<T> attempt);

  /** Chooses between waiting (the default) and throwing {@link WouldBlockException}. */
  void setBlocking(boolean blocking);

  boolean isBlocking();

  /** Lets non-blocking mode read uncached rows, until the next {@link #setBlocking}. */
  void allowDiskReads();

  /** In blocking mode, runs {@code throttle}, which may pause, after every few thousand rows. */
  void setThrottle(Runnable throttle);

  /**
   * Declares that the running attempt is about to have an effect that cannot be discarded, such as
   * sending rows. A later conflict in it is a serialization failure instead of a rerun. In
   * non-blocking mode, this throws the {@link WouldBlockException} that asks for blocking mode.
   * Output must still wait for {@link #getReplyBarrier}.
   */
  void forbidRerun();

  /**
   * Makes the running or waiting statement throw {@code reason}. It has no effect between
   * statements.
   */
  void interrupt(RuntimeException reason);

  /** Undoes {@link #interrupt} with {@code reason}, unless another interrupt has followed it. */
  void clearInterrupt(RuntimeException reason);

  /** Limits each lock wait to {@code timeoutMillis}; 0 means no limit. */
  void setLockTimeout(long timeoutMillis);

  /**
   * Returns what must complete before any result or error of the statements so far leaves the
   * server, or null if nothing must. It fails with {@link TransactionException} if the results must
   * be dropped. Some replies need less; see {@link #getReplyBarrier(ReplyKind)}.
   */
  @Nullable CompletableFuture<?> getReplyBarrier();

  /** Returns the part of {@link #getReplyBarrier()} that a reply of {@code kind} must wait for. */
  default @Nullable CompletableFuture<?> getReplyBarrier(ReplyKind kind) {
    return kind == ReplyKind.DIRECT ? getReplyBarrier() : null;
  }

  /** Lets later snapshot reads of the running statement see its writes so far. */
  void exposeWrites();

  /**
   * Runs {@code statement} in a frame of its own, at any point of the running attempt. It treats
   * the writes so far as those of earlier statements, and at READ COMMITTED has a new snapshot.
   * Afterwards the enclosing statement has its snapshot and its cursors as before; it misses the
   * writes of {@code statement}, which count as its own.
   *
   * <p>A conflict reruns the outermost statement. The writes of a {@code statement} that throws are
   * kept, so a caller that handles the error calls {@link #undoWritesSince}.
   */
  <T extends @Nullable Object> T runNestedStatement(Supplier<T> statement);

  /** Returns a position for {@link #undoWritesSince}. */
  int getWritePosition();

  /** Undoes the running attempt's writes since {@code position}. Their locks and reads are kept. */
  void undoWritesSince(int position);

  /**
   * Keeps the frame of the running outermost statement beyond its end. This must be the attempt's
   * last operation, and the caller must close the result if the attempt is discarded.
   */
  SuspendedStatement suspendStatement();

  /** Moves the snapshot to the newest commit. The attempt is rerun if that changes what it read. */
  void refreshSnapshot();
}
