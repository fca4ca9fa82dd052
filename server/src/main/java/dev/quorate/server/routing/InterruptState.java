package dev.quorate.server.routing;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.quorate.server.execution.LocalBackend;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.Reply.Status;
import dev.quorate.server.forward.Routes;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Delivers a session's cancels, timeouts and termination to whatever its request waits for. An
 * interrupt fails every later request too, until {@link #reset}.
 */
final class InterruptState {
  /** A savepoint command that takes longer probably waits for a deferred lock or a coordinator. */
  private static final long SAVEPOINT_CANCEL_DELAY_MILLIS = 250;

  private static final CompletableFuture<Reply> COMPLETED = completedFuture(Reply.COMPLETE);

  private final LocalBackend replicaBackend;
  private final CoordinatorLink link;
  private final Routes routes;

  /** The last wait for permission to start a transaction. */
  private CompletableFuture<?> startWait = COMPLETED;

  /** The result of the last {@link #submitWithCancelDelay}. */
  private CompletableFuture<Reply> savepointReply = COMPLETED;

  /** Whether the last reply was intermediate, and no request has followed it yet. */
  private boolean isStatementSuspended;

  InterruptState(LocalBackend replicaBackend, CoordinatorLink link, Routes routes) {
    this.replicaBackend = replicaBackend;
    this.link = link;
    this.routes = routes;
  }

  /** Requests that the coordinator has started early get their own replies first. */
  boolean isInterrupted() {
    return link.getInterruptReason() != null && !link.hasPrefetched();
  }

  /** Returns the reply to a request that {@link #isInterrupted}. */
  Reply createFailure() {
    return Reply.createFailure(Status.FAILED, requireNonNull(link.getInterruptReason()));
  }

  boolean isStatementSuspended() {
    return isStatementSuspended;
  }

  void setStatementSuspended(boolean isSuspended) {
    isStatementSuspended = isSuspended;
  }

  /** Makes an interrupt fail {@code wait}, for as long as it is pending. */
  void setStartWait(CompletableFuture<?> wait) {
    startWait = wait;
  }

  /**
   * A client cannot recover from the failure of a savepoint command, so a cancel or timeout applies
   * to {@code submission} only after {@link #SAVEPOINT_CANCEL_DELAY_MILLIS}.
   */
  CompletableFuture<Reply> submitWithCancelDelay(Supplier<CompletableFuture<Reply>> submission) {
    SqlException reason = link.getInterruptReason();
    boolean isCanceled = reason != null && isCancelOrTimeout(reason);
    if (isCanceled) {
      reset(null);
    }
    savepointReply = submission.get();
    if (isCanceled) {
      interrupt(requireNonNull(reason));
    }
    return savepointReply;
  }

  void interrupt(SqlException reason) {
    CompletableFuture<Reply> pending = savepointReply;
    if (pending.isDone() || !isCancelOrTimeout(reason)) {
      deliverInterrupt(reason);
      return;
    }
    var _ =
        routes
            .awaitDelay(SAVEPOINT_CANCEL_DELAY_MILLIS)
            .thenRun(() -> {
              if (!pending.isDone() && link.getInterruptReason() == null) {
                deliverInterrupt(reason);
              }
            });
  }

  void reset(@Nullable SqlException remainingReason) {
    link.setInterruptReason(remainingReason);
  }

  private boolean isCancelOrTimeout(SqlException reason) {
    return reason.getState() == SqlState.QUERY_CANCELED && !link.isClosed();
  }

  private void deliverInterrupt(SqlException reason) {
    link.setInterruptReason(reason);
    if (!startWait.completeExceptionally(reason) && !isStatementSuspended) {
      replicaBackend.interrupt(reason);
      link.interrupt(reason);
    }
  }
}
