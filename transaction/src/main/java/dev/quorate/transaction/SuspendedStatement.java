package dev.quorate.transaction;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The frame of a statement that continues in later statements of its transaction: a snapshot that
 * no longer moves, a position in the transaction's writes, and open cursors.
 */
public interface SuspendedStatement extends AutoCloseable {
  /**
   * Runs {@code continuation} in this frame, as a part of the running attempt. Its reads miss the
   * commits and the writes since the suspension, and those writes count as the statement's own.
   *
   * @throws TransactionException at SERIALIZABLE, if its reads do not hold at the transaction's
   *     snapshot
   * @throws WouldBlockException in non-blocking mode, before {@code continuation} starts
   */
  <T extends @Nullable Object> T resume(Supplier<T> continuation);

  /**
   * Releases the snapshot and the cursors, as the transaction's end does. A frame must not be
   * resumed after this, or after a rollback to an earlier savepoint.
   */
  @Override
  void close();
}
