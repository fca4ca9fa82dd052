package dev.quorate.transaction.engine;

import dev.quorate.replication.TransactionIds;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.RowPredicate;
import dev.quorate.transaction.SuspendedStatement;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.WouldBlockException;
import dev.quorate.transaction.control.StatementControl;
import dev.quorate.transaction.cursors.OpenCursors;
import dev.quorate.transaction.versions.RangeRead;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What read-only and read-write transactions share: waiting, interruption and cursors. */
abstract class BaseTransaction implements Transaction {
  static final CompletableFuture<?> COMPLETED = CompletableFuture.completedFuture(null);

  final StatementControl control = new StatementControl();

  /** Those of the running statement. A {@link SuspendedFrame} takes them, and puts them back. */
  OpenCursors cursors = new OpenCursors(this, control);

  /** Null until a statement is suspended. */
  private @Nullable List<SuspendedFrame> suspendedFrames;

  /** The ID of the read-write transaction given to {@link #setParent}, or NONE. */
  long parentId = TransactionIds.NONE;

  /** The thread inside {@link #runStatement}, if any. Only assertions read it. */
  private @Nullable Thread statementThread;

  /** Implements {@link #runStatement}. */
  abstract <T extends @Nullable Object> T runAttempts(Supplier<T> attempt);

  abstract long getMaxRowBytes();

  @Override
  public final <T extends @Nullable Object> T runStatement(Supplier<T> attempt) {
    assertNotShared();
    Thread outerThread = statementThread;
    statementThread = Thread.currentThread();
    try {
      return runAttempts(attempt);
    } finally {
      statementThread = outerThread;
    }
  }

  abstract SuspendedFrame suspendFrame();

  @Override
  public final SuspendedStatement suspendStatement() {
    if (!control.isBlocking()) {
      // The iterators of a non-blocking attempt can never read the disk.
      cursors.endAttempt();
      if (!cursors.isEmpty()) {
        throw WouldBlockException.forSharedWork();
      }
    }
    SuspendedFrame frame = suspendFrame();
    if (suspendedFrames == null) {
      suspendedFrames = new ArrayList<>();
    }
    suspendedFrames.add(frame);
    return frame;
  }

  final boolean hasSuspendedFrames() {
    return suspendedFrames != null && !suspendedFrames.isEmpty();
  }

  final void removeSuspendedFrame(SuspendedFrame frame) {
    Objects.requireNonNull(suspendedFrames).remove(frame);
  }

  /** Closes every cursor and suspended statement, before the transaction ends. */
  final void closeCursors() {
    cursors.closeFrom(0);
    while (suspendedFrames != null && !suspendedFrames.isEmpty()) {
      suspendedFrames.getLast().close();
    }
  }

  /** Asserts that no other thread is running a statement, unless the caller is one of its forks. */
  final void assertNotShared() {
    assert statementThread == null
            || statementThread.equals(Thread.currentThread())
            || Thread.holdsLock(this)
        : "the transaction is in use by " + statementThread;
  }

  /** Opens a cursor that belongs to {@code owner}, and is validated by {@code read} if any. */
  abstract KeyCursor openCursor(
      byte[] from, byte[] to, boolean reverse, @Nullable RangeRead read, OpenCursors owner);

  @Override
  public final KeyCursor scan(
      byte[] from, byte[] to, boolean reverse, long columnMask, @Nullable RowPredicate predicate) {
    return openCursor(from, to, reverse, new RangeRead(from, to, columnMask, predicate), cursors);
  }

  @Override
  public final KeyCursor scanWithoutValidation(byte[] from, byte[] to, boolean reverse) {
    return openCursor(from, to, reverse, null, cursors);
  }

  @Override
  public final void setParent(Transaction parent) {
    parentId = parent instanceof ReadWriteTransaction writer ? writer.id : TransactionIds.NONE;
  }

  @Override
  public final void setBlocking(boolean blocking) {
    control.setBlocking(blocking);
  }

  @Override
  public final boolean isBlocking() {
    return control.isBlocking();
  }

  @Override
  public final void allowDiskReads() {
    control.allowDiskReads();
  }

  @Override
  public final void setThrottle(Runnable throttle) {
    control.setThrottle(throttle);
  }

  @Override
  public final void countWork(int rowCount) {
    control.countWork(rowCount);
  }

  @Override
  public final void interrupt(RuntimeException reason) {
    control.interrupt(reason);
  }

  @Override
  public final void clearInterrupt(RuntimeException reason) {
    control.clearInterrupt(reason);
  }
}
