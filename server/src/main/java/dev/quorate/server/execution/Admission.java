package dev.quorate.server.execution;

import dev.quorate.server.execution.AdmissionGate.Permit;
import dev.quorate.sql.error.SqlException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Takes one session's transactions through the coordinator's {@link TransactionPacer} and {@link
 * AdmissionGate}. It is confined to the event loop.
 */
final class Admission {
  private final TransactionPacer pacer;
  private final AdmissionGate gate;
  private final Executor eventLoop;
  private @Nullable CompletableFuture<?> wait;
  private @Nullable Permit permit;

  Admission(TransactionPacer pacer, AdmissionGate gate, Executor eventLoop) {
    this.pacer = pacer;
    this.gate = gate;
    this.eventLoop = eventLoop;
  }

  /** Completes on the event loop when the transaction may begin, or fails with the reason. */
  CompletableFuture<?> acquire(long waitedNanos, Request request) {
    CompletableFuture<Long> start =
        pacer.awaitStart(TransactionPacer.Work.REQUEST, waitedNanos, request);
    wait = start;
    return start
        .thenCompose(queuedNanos -> acquirePermit(waitedNanos + queuedNanos))
        .whenComplete((_, _) -> wait = null);
  }

  void recordLongStatement(StatementSource source) {
    pacer.recordLongStatement(source);
  }

  boolean isWaiting() {
    return wait != null;
  }

  void interrupt(SqlException reason) {
    if (wait != null) {
      wait.completeExceptionally(reason);
    }
  }

  void renewForStatement() {
    if (permit != null) {
      permit.renewForStatement();
    }
  }

  void renewForIdleTime() {
    if (permit != null) {
      permit.renewForIdleTime();
    }
  }

  void release() {
    if (permit != null) {
      permit.release();
      permit = null;
    }
  }

  private CompletableFuture<?> acquirePermit(long waitedNanos) {
    CompletableFuture<Permit> granted = gate.acquire(waitedNanos);
    wait = granted;
    return (granted.isDone() ? granted : granted.whenCompleteAsync((_, _) -> {}, eventLoop))
        .thenAccept(acquired -> permit = acquired);
  }
}
