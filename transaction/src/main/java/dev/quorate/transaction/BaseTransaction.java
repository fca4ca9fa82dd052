package dev.quorate.transaction;

import java.util.concurrent.CompletableFuture;

/** What read-only and read-write transactions share: waiting, interruption and cursors. */
abstract class BaseTransaction implements Transaction {
  static final CompletableFuture<?> COMPLETED = CompletableFuture.completedFuture(null);

  final StatementControl control = new StatementControl();
  final OpenCursors cursors = new OpenCursors();

  @Override
  public final void setBlocking(boolean blocking) {
    control.setBlocking(blocking);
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
}
