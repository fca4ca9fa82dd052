package dev.quorate.transaction.engine;

import dev.quorate.transaction.SuspendedStatement;
import dev.quorate.transaction.cursors.OpenCursors;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The part of a {@link SuspendedStatement} that is the same in every transaction: its cursors. */
abstract class SuspendedFrame implements SuspendedStatement {
  private final BaseTransaction transaction;

  /** Null once the frame is closed. */
  private @Nullable OpenCursors cursors;

  /** Takes the open cursors of {@code transaction}. */
  SuspendedFrame(BaseTransaction transaction) {
    this.transaction = transaction;
    cursors = transaction.cursors;
    transaction.cursors = new OpenCursors(transaction, transaction.control);
  }

  abstract <T extends @Nullable Object> T runAtSnapshot(Supplier<T> continuation);

  abstract void releaseSnapshot();

  @Override
  public final <T extends @Nullable Object> T resume(Supplier<T> continuation) {
    // A step of an open cursor cannot be repeated after a wait.
    transaction.control.requireBlockingForSharedWork();
    OpenCursors outerCursors = transaction.cursors;
    transaction.cursors = Objects.requireNonNull(cursors, "the suspended statement is closed");
    try {
      return runAtSnapshot(continuation);
    } finally {
      transaction.cursors = outerCursors;
    }
  }

  @Override
  public final void close() {
    if (cursors != null) {
      cursors.closeFrom(0);
      cursors = null;
      releaseSnapshot();
      transaction.removeSuspendedFrame(this);
    }
  }
}
