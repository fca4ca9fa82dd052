package dev.quorate.server.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.quorate.server.execution.LockSummary;
import dev.quorate.server.execution.ReplayStep;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.Reply.Status;
import dev.quorate.server.execution.ReplyDigest;
import dev.quorate.server.execution.Request;
import dev.quorate.server.execution.Request.Step;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.SessionState;
import java.util.concurrent.CompletableFuture;

/** Has the coordinator run a session's steps, and records them for a replay after a failover. */
final class StepForwarder {
  private static final CompletableFuture<Reply> COMPLETED = completedFuture(Reply.COMPLETE);

  private final SessionState session;
  private final CoordinatorLink link;

  /** Set by a conflict, so that the retry takes real locks and cannot lose the same race. */
  private boolean forwardsNextTransaction;

  StepForwarder(SessionState session, CoordinatorLink link) {
    this.session = session;
    this.link = link;
  }

  /** Returns whether the next read-write transaction must be forwarded from its start. */
  boolean isNextTransactionRequired() {
    return forwardsNextTransaction;
  }

  void requireNextTransaction(boolean hasConflict) {
    forwardsNextTransaction |= hasConflict;
  }

  /** Follows the routing of a read-write transaction's first request. */
  void startTransaction() {
    forwardsNextTransaction = false;
  }

  /**
   * Savepoints before the first statement travel with it. By themselves they would bind the
   * transaction to a coordinator whose switchover does not wait for it.
   */
  CompletableFuture<Reply> forwardOrDefer(ReplayStep step) {
    ReplayRecord record = link.getRecord();
    if (link.isUnopened() && record.hasOnlySavepoints()) {
      if (step.request() instanceof Request.RollbackToSavepoint) {
        return COMPLETED;
      }
      if (step.request() == Step.CREATE_SAVEPOINT && record.hasRoomFor(step)) {
        return completedFuture(Reply.createComplete(record.addUnsentSavepoint(step)));
      }
    }
    return forward(step);
  }

  CompletableFuture<Reply> forward(ReplayStep step) {
    return link.send(step).thenApply(reply -> recordForwarded(step, reply));
  }

  /** Returns {@code reply}, after recording what a replay needs to repeat it. */
  Reply recordForwarded(ReplayStep step, Reply reply) {
    Request request = step.request();
    boolean hasNoEffect =
        reply.status() == Status.TEMPLATE_REJECTED
            || (request instanceof Request.Describe && reply.error() == null);
    if (hasNoEffect) {
      return reply;
    }
    // An autocommit statement is run again instead, since its client has seen nothing.
    if (reply.detail() instanceof Reply.Recording(long[] values, LockSummary locks)
        && request instanceof Request.Execute
        && (session.isInTransactionBlock() || !request.hasFlag(Request.Execute.COMMIT_FOLLOWS))) {
      link.getRecord()
          .addSent(
              step.withValues(values, locks, false).withResult(ReplyDigest.of(reply), null, false));
    } else {
      link.getRecord().forbidReplay();
    }
    return noteConflict(reply);
  }

  Reply noteConflict(Reply reply) {
    SqlException error = reply.error();
    boolean isCanceledReplay =
        reply.status() == Status.ABORTED
            && error != null
            && error.getState() == SqlState.QUERY_CANCELED;
    forwardsNextTransaction |= isCanceledReplay || reply.detail() instanceof Reply.Mismatch;
    return reply;
  }
}
