package dev.quorate.server.routing;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.quorate.server.execution.LocalBackend;
import dev.quorate.server.execution.LockSummary;
import dev.quorate.server.execution.ReplayStep;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.Request;
import dev.quorate.server.execution.Request.Step;
import dev.quorate.server.execution.StatementSource;
import dev.quorate.server.forward.Routes;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.runtime.VolatileValues;
import dev.quorate.sql.settings.LocalExecutionMode;
import dev.quorate.transaction.LocalStatementMode;
import dev.quorate.transaction.LocalTransaction;
import dev.quorate.transaction.LocalTransaction.StatementEffects;
import java.util.concurrent.CompletableFuture;

/**
 * Runs the statements of a READ COMMITTED transaction on this node first. Until the coordinator has
 * the transaction, a query needs nothing more. Any other reply waits until the coordinator has
 * taken the statement's locks and validated its reads, or has executed it instead. No lock is
 * deferred, so waits and errors are those of a forwarded statement. See
 * journal/read-committed-routing.md.
 */
final class ReadCommittedExecution {
  private final SessionState session;
  private final LocalBackend backend;
  private final CoordinatorLink link;
  private final Routes routes;
  private final StepForwarder forwarder;

  /** Whether a query on this node has sent a part of its result. */
  private boolean isStreaming;

  ReadCommittedExecution(
      SessionState session,
      LocalBackend backend,
      CoordinatorLink link,
      Routes routes,
      StepForwarder forwarder) {
    this.session = session;
    this.backend = backend;
    this.link = link;
    this.routes = routes;
    this.forwarder = forwarder;
  }

  /** Returns whether no coordinator has, or has had, a statement of the transaction. */
  boolean isOnlyLocal() {
    return link.isUnopened() && link.getRecord().hasOnlySavepoints();
  }

  /**
   * With {@code isPipelined}, later requests may travel with this one, which must leave at once.
   */
  CompletableFuture<Reply> submit(Request request, boolean isPipelined) {
    if (isStreaming) {
      return backend.submit(request).thenApply(this::followStream);
    }
    ReplayStep step = ReplayStep.of(request, session);
    if (session.getSettings().getLocalExecutionMode() == LocalExecutionMode.OFF
        || routes.isReplicaLagging()
        // A read index would take as long as a route, and its failure would only start that wait.
        || routes.getRoute() == null) {
      return forwarder.forwardOrDefer(step);
    }
    if (request instanceof Request.Describe && isOnlyLocal()) {
      backend.beginLocalStatement(LocalStatementMode.CURRENT);
      return backend
          .submit(request)
          .thenCompose(reply -> {
            endLocalStatement();
            return reply.error() == null ? completedFuture(reply) : forward(step);
          });
    }
    if (!(request instanceof Request.Execute execute) || !isSimpleStatement(execute)) {
      return forwarder.forwardOrDefer(step);
    }
    if (isOnlyLocal() && !request.getSyntacticEffects().needsCoordinator()) {
      return execute(execute, step, LocalStatementMode.CURRENT);
    }
    if (isPipelined || !mayValidate(execute)) {
      return forwarder.forwardOrDefer(step);
    }
    return execute(
        execute, step, isOnlyLocal() ? LocalStatementMode.APPLIED : LocalStatementMode.CACHED);
  }

  private static boolean isSimpleStatement(Request.Execute request) {
    SqlStatement statement = request.findStatement();
    return statement != null
        && statement.isDataStatement()
        && statement.getText().length() <= StatementSource.MAX_INLINE_LENGTH
        && !statement.getSyntacticEffects().contains(Effect.PREVENTS_REPLAY)
        && request.portalCall() == null
        && request.rowLimit() == 0;
  }

  private boolean mayValidate(Request.Execute request) {
    return routes.supportsRemoteValidation()
        && !request.hasFlag(Request.Execute.COMMIT_FOLLOWS)
        && !link.hasPrefetched()
        // The schema version does not cover their definitions or their truncation.
        && session.getTemporaryObjects().isEmpty()
        && requireNonNull(request.findStatement()).getValidationBackoff().countExecution();
  }

  private CompletableFuture<Reply> execute(
      Request.Execute request, ReplayStep step, LocalStatementMode mode) {
    SessionState.Checkpoint checkpoint = session.createCheckpoint();
    LocalTransaction local = backend.beginLocalStatement(mode);
    boolean isCurrent = mode == LocalStatementMode.CURRENT;
    session.clearPlanEffects();
    return backend
        .executeLocally(local, request, VolatileValues.NONE, isCurrent, isCurrent)
        .thenCompose(reply -> {
          if (reply.isIntermediate()) {
            return completedFuture(followStream(reply));
          }
          StatementEffects effects = local.getStatementEffects();
          byte[] uncachedKey = local.findUncachedKey();
          endLocalStatement();
          session.restore(checkpoint);
          if (uncachedKey != null) {
            // Otherwise only the coordinator would ever read this block.
            backend.cacheRow(uncachedKey);
          }
          if (!(reply.detail() instanceof Reply.Recording(long[] values, LockSummary locks))) {
            // An error may come from the snapshot's age, or from what this node cannot do.
            return forward(step);
          }
          if (isCurrent) {
            boolean onlyReads =
                !session.getPlanEffects().needsCoordinator()
                    && !effects.locksKeys()
                    && !effects.hasPlaceholders();
            return onlyReads ? completedFuture(reply) : forward(step);
          }
          // Sequence and clock values must follow the statement's locks.
          if (effects.accessLog() == null || effects.hasPlaceholders() || values.length > 0) {
            requireNonNull(request.findStatement()).getValidationBackoff().recordMissingLog();
            return forward(step);
          }
          return validate(
              step,
              step.withValues(values, locks, false)
                  .withResult(null, effects.accessLog(), effects.writesRows()),
              reply);
        });
  }

  /** The record gets {@code step} as if it had been forwarded, so a failover executes it. */
  private CompletableFuture<Reply> validate(
      ReplayStep step, ReplayStep executedStep, Reply localReply) {
    SqlException reason = link.getInterruptReason();
    if (reason != null) {
      return completedFuture(Reply.createFailure(Reply.Status.FAILED, reason));
    }
    return link.send(executedStep)
        .thenApply(reply ->
            forwarder.recordForwarded(
                step,
                reply.tag().equals(Reply.VALIDATED_TAG)
                    ? localReply.withDetail(reply.detail())
                    : reply));
  }

  private CompletableFuture<Reply> forward(ReplayStep step) {
    SqlException reason = link.getInterruptReason();
    return reason == null
        ? forwarder.forwardOrDefer(step)
        : completedFuture(Reply.createFailure(Reply.Status.FAILED, reason));
  }

  private Reply followStream(Reply reply) {
    isStreaming = reply.isIntermediate();
    if (!isStreaming) {
      endLocalStatement();
    }
    return reply;
  }

  private void endLocalStatement() {
    if (!link.isClosed()) {
      var _ = backend.submit(Step.ROLLBACK);
    }
  }
}
