package dev.quorate.server.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.quorate.server.execution.LocalBackend;
import dev.quorate.server.execution.ReplayStep;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.Reply.Status;
import dev.quorate.server.execution.ReplyDigest;
import dev.quorate.server.execution.Request;
import dev.quorate.server.execution.Request.PortalCall;
import dev.quorate.server.execution.Request.Step;
import dev.quorate.server.routing.RoutingPolicy.StatementRoute;
import dev.quorate.sql.Command;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.effect.PlanEffects;
import dev.quorate.sql.runtime.ForwardedFunctionCalls;
import dev.quorate.sql.runtime.ForwardedFunctionCalls.Call;
import dev.quorate.sql.runtime.ForwardedFunctionCalls.Result;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.transaction.LocalTransaction.SequenceDemand;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs one transaction that cannot write on this node's replica. The coordinator has only the
 * transaction's ID and locks, if it asks for any.
 */
final class ReplicaExecution {
  /** Why the transaction cannot write, which decides what follows a refused statement. */
  enum Mode {
    /** It is expected not to. Its caller starts a refused statement again, on the coordinator. */
    TENTATIVE,
    /** Is {@link #TENTATIVE} for one statement outside the session's transaction. */
    STANDALONE,
    /** The client has declared it READ ONLY, so a refused statement gets 25006. */
    READ_ONLY,
    /** Its hand-over failed, as when rows that it read have changed, so one gets 40001. */
    STALE
  }

  /** A forwarded statement with one of these may leave a lock, if only through a view. */
  private static final PlanEffects LOCKING_EFFECTS =
      PlanEffects.of(
          Effect.READS_RELATIONS,
          Effect.LOCKS_STORED_ROWS,
          Effect.LOCKS_TABLES,
          Effect.TAKES_TRANSACTION_LOCK);

  /** {@code coordinatorHandle} is 0 if it precedes all that the coordinator has run. */
  private record Savepoint(long undoPosition, int coordinatorHandle) {}

  private final Mode mode;
  private final SessionState session;
  private final LocalBackend backend;
  private final CoordinatorLink link;
  private final @Nullable ForwardedFunctionCalls calls;

  /** Indexed by handle. The first stands for those of local execution, which has ended. */
  private final List<Savepoint> savepoints = new ArrayList<>(1);

  /** The portals that were opened on the coordinator. */
  private final Set<Integer> forwardedPortalIds = new HashSet<>(0);

  /** The route of the last statement, which the requests that continue it follow. */
  private StatementRoute route = StatementRoute.REPLICA;

  /** Whether the last statement has moved; see {@link ForwardedFunctionCalls#forwardsStatement}. */
  private boolean forwardsDraws;

  /** Takes over the transaction of {@code backend}, which must be read-only. */
  ReplicaExecution(Mode mode, SessionState session, LocalBackend backend, CoordinatorLink link) {
    this.mode = mode;
    this.session = session;
    this.backend = backend;
    this.link = link;
    calls = mode == Mode.TENTATIVE || mode == Mode.STANDALONE ? null : new ForwardedFunctionCalls();
    session.setForwardedFunctionCalls(calls);
    savepoints.add(new Savepoint(session.getUndoPosition(), 0));
  }

  CompletableFuture<Reply> submit(Request request) {
    if (request != Step.CONTINUE && request != Step.STOP) {
      if (link.hasLostTransaction()) {
        return restoreTableLocks(request);
      }
      route = chooseRoute(request);
      forwardsDraws = false;
      if (calls != null) {
        calls.setMayForwardStatement(
            mode == Mode.STALE
                && !session.isReadOnly()
                && link.isUnopened()
                && request instanceof Request.Execute execute
                && execute.portalCall() == null);
      }
      session.clearPlanEffects();
      session.setCoordinatorTransactionId(link.getTransactionId());
    }
    if (request == Step.CREATE_SAVEPOINT) {
      return createSavepoint();
    }
    if (request instanceof Request.RollbackToSavepoint(int handle)) {
      return rollBackToSavepoint(Math.max(handle, 0));
    }
    if (route == StatementRoute.COORDINATOR) {
      return forwardsDraws
          ? forwardDraws(request)
          : forward(request, request.getSyntacticEffects());
    }
    if (calls == null) {
      return backend.submit(request);
    }
    CompletableFuture<Reply> result = new CompletableFuture<>();
    serveCalls(calls, backend.submit(request), result);
    return result.thenCompose(reply -> {
      if (mode != Mode.STALE || !reply.needsCoordinator()) {
        return completedFuture(reply);
      }
      if (!calls.forwardsStatement(session.getPlanEffects())) {
        return completedFuture(Reply.createFailure(Status.FAILED, Reply.MISMATCH_ERROR));
      }
      route = StatementRoute.COORDINATOR;
      forwardsDraws = true;
      return forwardDraws(request);
    });
  }

  /**
   * The coordinator may have a later definition, such as a domain's check, that writes. Its
   * transaction lacks the reads, and held nothing before this statement.
   */
  private CompletableFuture<Reply> forwardDraws(Request request) {
    return forward(request, PlanEffects.of(Effect.CHANGES_SEQUENCE))
        .thenCompose(reply ->
            link.getTransactionId() == 0
                ? completedFuture(reply)
                : link.rollback()
                    .thenApply(_ -> Reply.createFailure(Status.FAILED, Reply.MISMATCH_ERROR)));
  }

  /** Submits {@code request} if a replay finds that no one has held a conflicting lock since. */
  private CompletableFuture<Reply> restoreTableLocks(Request request) {
    return link.replayLostTransaction()
        .thenCompose(
            reply -> reply.error() == null ? submit(request) : link.abort().thenApply(_ -> reply));
  }

  boolean isStandalone() {
    return mode == Mode.STANDALONE;
  }

  /** Follows the transaction's last statement. */
  void finish() {
    session.setForwardedFunctionCalls(null);
  }

  /** The snapshot has nothing to undo, but routines change the session's resources. */
  private CompletableFuture<Reply> createSavepoint() {
    return forwardIfOpen(Step.CREATE_SAVEPOINT)
        .thenApply(reply -> {
          if (reply.error() != null) {
            return reply;
          }
          Savepoint savepoint = new Savepoint(session.getUndoPosition(), (int) reply.value());
          if (!savepoints.getLast().equals(savepoint)) {
            savepoints.add(savepoint);
          }
          return Reply.createComplete(savepoints.size() - 1);
        });
  }

  private CompletableFuture<Reply> rollBackToSavepoint(int handle) {
    Savepoint savepoint = savepoints.get(handle);
    return forwardIfOpen(new Request.RollbackToSavepoint(savepoint.coordinatorHandle()))
        .thenApply(reply -> {
          if (reply.error() == null) {
            savepoints.subList(handle + 1, savepoints.size()).clear();
            session.undoTo(savepoint.undoPosition());
          }
          return reply;
        });
  }

  /** Without the check of exclusion, a replay would hide that a writer has passed the lock. */
  private boolean isTableLock(Request request) {
    SqlStatement statement = request.findStatement();
    return statement != null
        && statement.getCommand() == Command.LOCK_TABLES
        && link.checksExclusion();
  }

  private CompletableFuture<Reply> forwardIfOpen(Request request) {
    return link.isUnopened()
        ? completedFuture(Reply.COMPLETE)
        : forward(request, request.getSyntacticEffects());
  }

  /** A portal stays where it was opened. */
  private StatementRoute chooseRoute(Request request) {
    PortalCall call = request instanceof Request.Execute execute ? execute.portalCall() : null;
    if (call != null && call.action() != PortalCall.Action.OPEN) {
      return forwardedPortalIds.contains(call.portalId())
          ? StatementRoute.COORDINATOR
          : StatementRoute.REPLICA;
    }
    StatementRoute chosenRoute = chooseInitialRoute(request);
    if (call != null && chosenRoute == StatementRoute.COORDINATOR) {
      if (link.isUnopened()) {
        forwardedPortalIds.clear();
      }
      forwardedPortalIds.add(call.portalId());
    }
    return chosenRoute;
  }

  private StatementRoute chooseInitialRoute(Request request) {
    return calls == null || request.findStatement() == null
        ? StatementRoute.REPLICA
        : RoutingPolicy.chooseRoute(
            request.getSyntacticEffects(),
            new RoutingPolicy.Reading(session.isSerializable(), link.holdsSessionLocks()));
  }

  private CompletableFuture<Reply> forward(Request request, PlanEffects effects) {
    // A transaction there that holds nothing would only make this one fail in a failover.
    boolean mayEndAtOnce =
        link.isUnopened()
            && !effects.containsAny(LOCKING_EFFECTS)
            && !request.hasFlag(Request.Execute.COMMIT_FOLLOWS);
    ReplayStep step = ReplayStep.of(request, session);
    return link.send(step)
        .thenCompose(reply -> {
          if (link.isUnopened() && link.getRecord().hasUnsentSteps()) {
            // A replay has lost the table locks, and has not taken them again.
            return link.abort().thenApply(_ -> reply);
          }
          if (isTableLock(request) && reply.detail() instanceof Reply.Recording) {
            link.getRecord().addSent(step.withResult(ReplyDigest.of(reply), null, false));
          } else {
            link.getRecord().forbidReplay();
          }
          return mayEndAtOnce
                  && reply.status() == Status.COMPLETE
                  && !reply.tag().equals(Reply.SUSPENDED_TAG)
                  && link.getTransactionId() == 0
              ? link.rollback().thenApply(_ -> reply)
              : completedFuture(reply);
        });
  }

  /**
   * Completes {@code result} with the first reply, from {@code pendingReply} on, that is no request
   * for a call. Composing the futures instead would retain one for each call.
   */
  private void serveCalls(
      ForwardedFunctionCalls calls,
      CompletableFuture<Reply> pendingReply,
      CompletableFuture<Reply> result) {
    var _ =
        pendingReply
            .thenAccept(reply -> {
              // The statement can reach its next call before the session has taken an earlier
              // chunk.
              Call call =
                  reply.status() == Status.PARTIAL && reply.output().length == 0
                      ? calls.getPendingCall()
                      : null;
              if (call != null) {
                serveCalls(
                    calls,
                    makeCall(call).thenCompose(value -> resumeStatement(calls, value)),
                    result);
              } else {
                result.complete(reply);
              }
            })
            .whenComplete((_, failure) -> {
              if (failure != null) {
                result.completeExceptionally(failure);
              }
            });
  }

  private CompletableFuture<Result> makeCall(Call call) {
    return switch (call) {
      case ForwardedFunctionCalls.FunctionCall function ->
          forward(
                  ForwardedFunctionRequests.createRequest(function, session.getClientEncoding()),
                  function.effects())
              .thenApply(reply ->
                  ForwardedFunctionRequests.readFunctionResult(reply, session.getClientEncoding()));
      case ForwardedFunctionCalls.TableLock lock ->
          forward(
                  ForwardedFunctionRequests.createRequest(lock),
                  PlanEffects.of(Effect.LOCKS_TABLES))
              .thenApply(reply ->
                  ForwardedFunctionRequests.readFunctionResult(reply, session.getClientEncoding()));
      // The coordinator confirms its term for this demand, and compares no schema version.
      case ForwardedFunctionCalls.SequenceRead(long sequenceId) -> {
        // This request would not take lost table locks again.
        if (!link.isUnopened()) {
          link.getRecord().forbidReplay();
        }
        yield link.allocateSequenceValues(
                new Request.AllocateSequenceValues(SequenceDemand.createForState(sequenceId), 0, 0))
            .thenApply(ForwardedFunctionRequests::readSequenceResult);
      }
    };
  }

  private CompletableFuture<Reply> resumeStatement(ForwardedFunctionCalls calls, Result result) {
    if (link.isClosed()) {
      // Closing the backend has stopped the statement.
      return completedFuture(Reply.createLost());
    }
    session.setCoordinatorTransactionId(link.getTransactionId());
    calls.setResult(result);
    return backend.submit(Step.CONTINUE);
  }
}
