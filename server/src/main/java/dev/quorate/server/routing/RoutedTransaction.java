package dev.quorate.server.routing;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.quorate.server.execution.Errors;
import dev.quorate.server.execution.LocalBackend;
import dev.quorate.server.execution.LockSummary;
import dev.quorate.server.execution.Pipeline;
import dev.quorate.server.execution.ReplayStep;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.Reply.Status;
import dev.quorate.server.execution.ReplyDigest;
import dev.quorate.server.execution.Request;
import dev.quorate.server.execution.Request.PortalCall;
import dev.quorate.server.execution.Request.Step;
import dev.quorate.server.execution.TransactionPacer.Work;
import dev.quorate.server.forward.Routes;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.StatementKind;
import dev.quorate.sql.ast.UtilityStatement;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.effect.PlanEffects;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ForwardedFunctionCalls;
import dev.quorate.sql.runtime.SessionState;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of one session, one after another, and where their requests run. It is confined
 * to the session's event loop.
 *
 * <pre>
 * IDLE --+--> READ_ONLY ----------------------------+--> IDLE
 *        +--> LOCAL --+--> STALE -------------------+
 *        |            +-------------> COMMITTING ---+
 *        |            v hand-over         ^
 *        +-------> FORWARDED -------------+
 * </pre>
 */
public final class RoutedTransaction {
  private enum State {
    IDLE,
    /**
     * Requests run on this node's replica, and cannot write. The coordinator has only the
     * transaction's ID and advisory locks, if it asks for any.
     */
    READ_ONLY,
    /** Statements run on this node's replica, and reach the coordinator later, by replay. */
    LOCAL,
    /**
     * The hand-over failed, as when rows that the transaction had read have changed. It has not
     * written, and continues at its snapshot as in {@code READ_ONLY}.
     */
    STALE,
    /** Each request goes to the coordinator. */
    FORWARDED,
    COMMITTING
  }

  private static final CompletableFuture<Reply> COMPLETED = completedFuture(Reply.COMPLETE);

  /** What a session that begins just after an outage has probably lost on the node that failed. */
  private static final long RECONNECTION_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A savepoint command that takes longer probably waits for a deferred lock or a coordinator. */
  private static final long SAVEPOINT_CANCEL_DELAY_MILLIS = 250;

  private final SessionState session;
  private final Routes routes;
  private final LocalBackend replicaBackend;
  private final CoordinatorLink link;

  private State state = State.IDLE;
  private @Nullable CompletableFuture<?> pendingStart;

  /** The result of the last {@link #submitWithCancelDelay}. */
  private CompletableFuture<Reply> savepointReply = COMPLETED;

  /** Present in states {@code LOCAL} and {@code STALE}. */
  private @Nullable LocalExecution local;

  /** The reply to the next request, after a failure that no request was waiting for. */
  private @Nullable Reply unreportedFailure;

  /** Set by a conflict, so that the retry takes real locks and cannot lose the same race. */
  private boolean forwardsNextTransaction;

  /** Whether the last reply was intermediate, and no request has followed it yet. */
  private boolean isStatementSuspended;

  /** Whether the coordinator got the last statement of state {@code READ_ONLY} or {@code STALE}. */
  private boolean isReadForwarded;

  /** In those states, the IDs of the portals that were opened on the coordinator. */
  private final Set<Integer> forwardedPortalIds = new HashSet<>(0);

  private boolean isFirstTransaction = true;
  private boolean isClosed;

  public RoutedTransaction(SessionState session, Routes routes) {
    this.session = session;
    this.routes = routes;
    replicaBackend = routes.openReplicaBackend(session);
    link = new CoordinatorLink(session, routes);
  }

  /** See {@link Routes#supportsPortalCalls}. */
  public boolean supportsPortalCalls() {
    return routes.supportsPortalCalls();
  }

  public boolean isStarted() {
    return state != State.IDLE;
  }

  /** Returns whether a transaction is open that holds, or may come to hold, locks. */
  public boolean isReadWrite() {
    return state == State.LOCAL || state == State.FORWARDED;
  }

  /** Returns whether a failover or a failed replay has aborted the whole transaction. */
  public boolean isLost() {
    return link.hasLostTransaction();
  }

  /** Returns the ID of the open transaction, or 0 if it has none yet. */
  public long getTransactionId() {
    return link.getTransactionId();
  }

  public boolean holdsSessionLocks() {
    return link.holdsSessionLocks();
  }

  /** Returns whether the session's advisory locks ended with their coordinator or channel. */
  public boolean hasLostSessionLocks() {
    return link.hasLostSessionLocks();
  }

  /** Returns false if the last statement may be what made coordinators fail. */
  public boolean mayRepeatStatement() {
    return link.mayRepeatStatement();
  }

  /** Sends a request of a transaction that has started. */
  public CompletableFuture<Reply> submit(Request request) {
    return dispatch(request, isReadWrite() && admitLocally(request));
  }

  /** Returns a savepoint as the reply's value. See {@link #submitOrStart}. */
  public CompletableFuture<Reply> createSavepoint(boolean expectsNoWrites) {
    return submitWithCancelDelay(() -> submitOrStart(Step.CREATE_SAVEPOINT, expectsNoWrites));
  }

  public CompletableFuture<Reply> rollBackToSavepoint(int savepoint) {
    return submitWithCancelDelay(() -> submit(new Request.RollbackToSavepoint(savepoint)));
  }

  /**
   * A client cannot recover from the failure of a savepoint command, so a cancel or timeout applies
   * to {@code submission} only after {@link #SAVEPOINT_CANCEL_DELAY_MILLIS}.
   */
  private CompletableFuture<Reply> submitWithCancelDelay(
      Supplier<CompletableFuture<Reply>> submission) {
    SqlException reason = link.getInterruptReason();
    boolean isCanceled = reason != null && isCancelOrTimeout(reason);
    if (isCanceled) {
      link.setInterruptReason(null);
    }
    savepointReply = submission.get();
    if (isCanceled) {
      interrupt(requireNonNull(reason));
    }
    return savepointReply;
  }

  private CompletableFuture<Reply> dispatch(Request request, boolean mayRunLocally) {
    if (request != Step.STOP && isInterrupted()) {
      return failInterruptedStatement();
    }
    isStatementSuspended = false;
    return route(request, mayRunLocally)
        .thenCompose(reply -> {
          isStatementSuspended = reply.isIntermediate();
          // The interrupt has crossed this reply, and would otherwise fail a later request.
          return isStatementSuspended && request != Step.STOP && isInterrupted()
              ? failInterruptedStatement()
              : completedFuture(reply);
        });
  }

  /** Requests that the coordinator has started early get their own replies first. */
  public boolean isInterrupted() {
    return link.getInterruptReason() != null && !link.hasPrefetched();
  }

  private Reply createInterruptReply() {
    return Reply.createFailure(Status.FAILED, requireNonNull(link.getInterruptReason()));
  }

  private CompletableFuture<Reply> failInterruptedStatement() {
    Reply failure = createInterruptReply();
    return (isStatementSuspended ? stopStatement() : COMPLETED).thenApply(_ -> failure);
  }

  private CompletableFuture<Reply> route(Request request, boolean mayRunLocally) {
    if (isClosed || unreportedFailure != null) {
      return completedFuture(takeFailure());
    }
    return switch (state) {
      case IDLE, COMMITTING -> completedFuture(Reply.createLost());
      case READ_ONLY, STALE -> submitReadOnly(request);
      case LOCAL ->
          mayRunLocally
              ? requireNonNull(local).run(request).thenCompose(this::handleLocalResult)
              : handOver(ReplayStep.of(request, session));
      case FORWARDED -> forwardOrDefer(ReplayStep.of(request, session));
    };
  }

  /**
   * Sends {@code request}, starting a transaction if none is open.
   *
   * @param expectsNoWrites whether a transaction that starts now is to try being read-only
   */
  public CompletableFuture<Reply> submitOrStart(Request request, boolean expectsNoWrites) {
    if (state != State.IDLE || isInterrupted()) {
      return submit(request);
    }
    long earlierWaitNanos = isFirstTransaction && routes.hadRecentOutage() ? RECONNECTION_NANOS : 0;
    isFirstTransaction = false;
    CompletableFuture<Long> start =
        routes.awaitStart(
            session.isInTransactionBlock() ? Work.BLOCK : Work.REQUEST, earlierWaitNanos);
    if (start.isDone()) {
      return start(request, expectsNoWrites, earlierWaitNanos);
    }
    pendingStart = start;
    return start
        .handle((waitedNanos, failure) -> {
          pendingStart = null;
          return failure == null
              ? start(request, expectsNoWrites, earlierWaitNanos + waitedNanos)
              : completedFuture(Reply.createFailure(Status.FAILED, Errors.toSqlException(failure)));
        })
        .thenCompose(Function.identity());
  }

  /** See {@link Backend#prefetch}. */
  public void prefetch(Supplier<Pipeline> lookahead) {
    if (state == State.FORWARDED) {
      link.prefetch(lookahead);
    }
  }

  public boolean hasPrefetched() {
    return link.hasPrefetched();
  }

  /** Runs {@code request} in a read-only transaction of its own; none may be open. */
  public CompletableFuture<Reply> submitOutsideTransaction(Request request) {
    state = State.READ_ONLY;
    replicaBackend.beginTransaction(0);
    return submit(request).thenCompose(reply -> rollback().thenApply(_ -> reply));
  }

  /** Ends the statement that sent the last intermediate reply, and returns its final reply. */
  public CompletableFuture<Reply> stopStatement() {
    return submit(Step.STOP)
        .thenCompose(reply -> reply.isIntermediate() ? stopStatement() : completedFuture(reply));
  }

  /** Returns whether the client has been told of a write whose locks are not taken yet. */
  public boolean hasDeferredLocks() {
    return state == State.LOCAL && link.getRecord().hasUnsentWrites();
  }

  /** Takes the deferred locks between requests. A failure becomes the reply to the next one. */
  public CompletableFuture<?> takeDeferredLocks() {
    return link.send(null)
        .thenCompose(reply -> {
          if (acceptConfirmation(reply)) {
            return COMPLETED;
          }
          leaveLocalState(State.FORWARDED);
          noteConflict(reply);
          // An interrupt is reported by its own statement, and must not reach a later one.
          unreportedFailure = isInterrupted() ? null : reply;
          return link.abort().thenApply(_ -> reply);
        });
  }

  /** Ends the transaction. The reply is never {@link Status#IN_DOUBT}. */
  public CompletableFuture<Reply> commit() {
    if (state == State.IDLE) {
      return COMPLETED;
    }
    if (isClosed || unreportedFailure != null) {
      Reply failure = takeFailure();
      return rollback().thenApply(_ -> failure);
    }
    ReplayRecord record = link.getRecord();
    // Without writes there is nothing to undo, and an error would hide a granted advisory lock.
    if (isInterrupted() && (record.hasWrites() || link.getTransactionId() != 0)) {
      Reply failure = createInterruptReply();
      return rollback().thenApply(_ -> failure);
    }
    if (state != State.FORWARDED && !record.hasWrites()) {
      // Every reply is true of one snapshot, so the transaction is serialized there.
      if (link.isUnopened()) {
        return rollback().thenApply(_ -> Reply.COMPLETE);
      }
      record.discardUnsentSteps();
    }
    if (state == State.READ_ONLY) {
      var _ = replicaBackend.submit(Step.ROLLBACK);
    }
    leaveLocalState(State.COMMITTING);
    return link.send(ReplayStep.of(Step.COMMIT, session))
        .thenApply(reply -> {
          state = State.IDLE;
          link.reset();
          return noteConflict(reply);
        });
  }

  public CompletableFuture<?> rollback() {
    if (state == State.IDLE || state == State.COMMITTING) {
      return COMPLETED;
    }
    unreportedFailure = null;
    isStatementSuspended = false;
    if (state == State.READ_ONLY) {
      state = State.IDLE;
      CompletableFuture<?> ended = isClosed ? COMPLETED : replicaBackend.submit(Step.ROLLBACK);
      // The record is unused unless a request was forwarded.
      return link.getRecord().isReplayable()
          ? ended
          : CompletableFuture.allOf(ended, link.rollback());
    }
    leaveLocalState(State.IDLE);
    return link.rollback();
  }

  /**
   * Fails the running or waiting request, unless it has appended a commit record, and every later
   * one until {@link #resetInterrupt}. A suspended statement fails only if it is resumed meanwhile.
   */
  public void interrupt(SqlException reason) {
    CompletableFuture<Reply> pending = savepointReply;
    if (pending.isDone() || !isCancelOrTimeout(reason)) {
      applyInterrupt(reason);
      return;
    }
    var _ =
        routes
            .awaitDelay(SAVEPOINT_CANCEL_DELAY_MILLIS)
            .thenRun(() -> {
              if (!pending.isDone() && link.getInterruptReason() == null) {
                applyInterrupt(reason);
              }
            });
  }

  private boolean isCancelOrTimeout(SqlException reason) {
    return reason.getState() == SqlState.QUERY_CANCELED && !isClosed;
  }

  private void applyInterrupt(SqlException reason) {
    link.setInterruptReason(reason);
    if (pendingStart != null) {
      pendingStart.completeExceptionally(reason);
    } else if (!isStatementSuspended) {
      replicaBackend.interrupt(reason);
      link.interrupt(reason);
    }
  }

  /**
   * Ends the interrupt between two client statements, unless {@code remainingReason} continues it.
   */
  public void resetInterrupt(@Nullable SqlException remainingReason) {
    link.setInterruptReason(remainingReason);
  }

  /** Throws the interrupt's reason, for work that sends no request. */
  public void checkNotInterrupted() {
    if (isInterrupted()) {
      throw requireNonNull(link.getInterruptReason());
    }
  }

  /** Releases what the session holds beyond a transaction, here and on the coordinator. */
  public void releaseResources() {
    replicaBackend.close();
    link.disconnect();
  }

  public void close() {
    isClosed = true;
    interrupt(createClosedError());
    replicaBackend.close();
    link.close();
  }

  private CompletableFuture<Reply> start(
      Request request, boolean expectsNoWrites, long waitedNanos) {
    if (isClosed) {
      return completedFuture(Reply.createFailure(Status.FAILED, createClosedError()));
    }
    if (!expectsNoWrites && !link.holdsSessionLocks() && AdminCalls.isStandaloneCall(request)) {
      // A switchover would wait for the transaction that its own call had opened.
      return submitOutsideTransaction(request);
    }
    link.setQueuedNanos(waitedNanos);
    // Only the coordinator can release the session's advisory locks, or tell that they still hold.
    // An autocommit query of quorate_status must still describe this node.
    return expectsNoWrites
            && (!link.holdsSessionLocks()
                || (request.hasFlag(Request.Execute.COMMIT_FOLLOWS)
                    && AdminCalls.readsNodeStatus(request)))
        ? startReadOnly(request)
        : startReadWrite(request);
  }

  private CompletableFuture<Reply> startReadOnly(Request request) {
    state = State.READ_ONLY;
    replicaBackend.beginTransaction(0);
    return submit(request)
        // Only planning finds that a read writes, as through a view that calls nextval.
        .thenCompose(reply ->
            isRefusedWrite(reply)
                ? rollback().thenCompose(_ -> submitOrStart(request, false))
                : completedFuture(reply));
  }

  private CompletableFuture<Reply> submitReadOnly(Request request) {
    ForwardedFunctionCalls calls =
        mayForwardFunctionCalls(request) ? new ForwardedFunctionCalls() : null;
    if (request != Step.CONTINUE && request != Step.STOP) {
      session.setForwardedFunctionCalls(calls);
      if (link.hasLostTransaction()) {
        return completedFuture(Reply.createLost());
      }
      isReadForwarded = chooseReadForwarding(request);
      session.setCoordinatorState(link.getTransactionId(), link.holdsSessionLocks());
    }
    if (!isReadForwarded) {
      return calls == null ? submitToSnapshot(request) : submitWithCalls(request, calls);
    }
    // A savepoint of state LOCAL precedes everything that the coordinator has run.
    Request forwarded =
        request instanceof Request.RollbackToSavepoint(int savepoint) && savepoint < 0
            ? new Request.RollbackToSavepoint(0)
            : request;
    SqlStatement statement = request.findStatement();
    // A transaction there that holds nothing would only make this one fail in a failover.
    boolean mayEndAtOnce =
        link.isUnopened()
            && statement != null
            && statement.isQueryWithoutWrites()
            && !statement
                .getSyntacticEffects()
                .containsAny(
                    PlanEffects.of(
                        Effect.READS_RELATIONS, Effect.WRITES_ROWS, Effect.TAKES_TRANSACTION_LOCK))
            && !request.hasFlag(Request.Execute.COMMIT_FOLLOWS);
    return link.send(ReplayStep.of(forwarded, session))
        .thenCompose(reply -> {
          link.getRecord().forbidReplay();
          return mayEndAtOnce
                  && reply.status() == Status.COMPLETE
                  && !reply.tag().equals(Reply.SUSPENDED_TAG)
                  && link.getTransactionId() == 0
              ? link.rollback().thenApply(_ -> reply)
              : completedFuture(reply);
        });
  }

  /** Returns whether the coordinator runs {@code request}. A portal stays where it was opened. */
  private boolean chooseReadForwarding(Request request) {
    PortalCall call = request instanceof Request.Execute execute ? execute.portalCall() : null;
    if (call != null && call.action() != PortalCall.Action.OPEN) {
      return forwardedPortalIds.contains(call.portalId());
    }
    boolean isForwarded =
        (state == State.STALE || session.isReadOnly()) && needsCoordinator(request);
    if (call != null && isForwarded) {
      if (link.isUnopened()) {
        forwardedPortalIds.clear();
      }
      forwardedPortalIds.add(call.portalId());
    }
    return isForwarded;
  }

  private CompletableFuture<Reply> submitToSnapshot(Request request) {
    return state == State.STALE ? submitToStaleSnapshot(request) : replicaBackend.submit(request);
  }

  private boolean mayForwardFunctionCalls(Request request) {
    SqlStatement statement = request.findStatement();
    return statement != null
        && statement.getKind() == StatementKind.WRITE
        && (statement.isQueryWithoutWrites()
            || statement.getSyntaxTree() instanceof UtilityStatement.Do)
        && (state == State.STALE || session.isReadOnly());
  }

  /** Runs a query at the snapshot, and again after each call that the coordinator makes for it. */
  private CompletableFuture<Reply> submitWithCalls(Request request, ForwardedFunctionCalls calls) {
    return submitToSnapshot(request)
        .thenCompose(reply -> {
          ForwardedFunctionCalls.Call call = reply.error() == null ? null : calls.getMissingCall();
          if (call == null || session.hasIrreversibleEffect()) {
            return completedFuture(reply);
          }
          return link.send(ReplayStep.of(ForwardedFunctionRequests.createRequest(call), session))
              // The coordinator's own node answers at once, which would deepen the stack.
              .thenCombine(routes.awaitDelay(0), (callReply, _) -> callReply)
              .thenCompose(callReply -> {
                link.getRecord().forbidReplay();
                if (callReply.error() != null || isInterrupted()) {
                  return completedFuture(
                      callReply.error() != null ? callReply : createInterruptReply());
                }
                calls.addResult(call, ForwardedFunctionRequests.readResult(callReply));
                session.setCoordinatorState(link.getTransactionId(), link.holdsSessionLocks());
                return submitWithCalls(request, calls);
              });
        });
  }

  /**
   * A query that needs the transaction's snapshot stays here; see {@link ForwardedFunctionCalls}.
   */
  private boolean needsCoordinator(Request request) {
    if (request == Step.CREATE_SAVEPOINT || request instanceof Request.RollbackToSavepoint) {
      return !link.isUnopened();
    }
    SqlStatement statement = request.findStatement();
    if (statement != null && statement.getSyntaxTree() instanceof UtilityStatement.LockTables) {
      return session.isReadOnly() && statement.getKind() == StatementKind.WRITE;
    }
    return statement != null
        && statement.isDataStatement()
        && (session.isSerializable()
            ? statement.getKind() == StatementKind.WRITE
                && (statement.isQueryWithoutWrites()
                    && !statement.getSyntacticEffects().contains(Effect.READS_RELATIONS))
                // Its writes would commit without a validation of the stale reads.
                && !(state == State.STALE
                    && statement.getSyntacticEffects().contains(Effect.WRITES_ROWS))
            : statement.getKind() == StatementKind.WRITE || link.holdsSessionLocks());
  }

  private CompletableFuture<Reply> startReadWrite(Request request) {
    // An autocommit statement costs one request either way, and is cheaper to run once.
    boolean isLocal =
        !request.hasFlag(Request.Execute.COMMIT_FOLLOWS)
            && admitLocally(request)
            && !forwardsNextTransaction
            && !routes.isReplicaLagging()
            && !link.holdsSessionLocks();
    forwardsNextTransaction = false;
    state = isLocal ? State.LOCAL : State.FORWARDED;
    local = isLocal ? new LocalExecution(session, replicaBackend, link, routes) : null;
    return dispatch(request, isLocal);
  }

  /**
   * Forwarded statements pass here too, so that all of a transaction's become frequent together.
   */
  private boolean admitLocally(Request request) {
    return session.isSerializable()
        && LocalExecution.tryAdmitRequest(request, session.getSettings().getLocalExecutionMode());
  }

  private CompletableFuture<Reply> handOver(ReplayStep step) {
    SqlStatement statement = step.request().findStatement();
    boolean mayWriteNoRows =
        statement == null
            || statement.getKind() == StatementKind.READ
            || (statement.isQueryWithoutWrites()
                && !statement.getSyntacticEffects().contains(Effect.READS_RELATIONS))
            || (statement.isQueryWithoutWrites()
                && !statement.getSyntacticEffects().contains(Effect.LOCKS_STORED_ROWS))
            || statement.getSyntaxTree() instanceof UtilityStatement.Do;
    if (!mayWriteNoRows || link.getRecord().hasWrites() || !link.isUnopened()) {
      leaveLocalState(State.FORWARDED);
      return forward(step);
    }
    return link.send(step)
        .thenCompose(reply -> {
          if (reply.status() == Status.FAILED && link.isUnopened()) {
            return completedFuture(reply);
          }
          if (reply.status() == Status.ABORTED && !isClosed) {
            link.reset();
            requireNonNull(local).continueReadOnly();
            state = State.STALE;
            SqlException reason = link.getInterruptReason();
            forwardsNextTransaction |= reason != null;
            return reason == null
                ? submitReadOnly(step.request())
                : completedFuture(Reply.createFailure(Status.FAILED, reason));
          }
          leaveLocalState(State.FORWARDED);
          return completedFuture(recordForwarded(step, reply));
        });
  }

  private CompletableFuture<Reply> submitToStaleSnapshot(Request request) {
    if (request == Step.CREATE_SAVEPOINT || request instanceof Request.RollbackToSavepoint) {
      return COMPLETED;
    }
    return requireNonNull(local)
        .runReadOnly(request)
        .thenApply(reply -> {
          if (!isRefusedWrite(reply)) {
            return reply;
          }
          forwardsNextTransaction = true;
          return Reply.createFailure(Status.FAILED, Reply.MISMATCH_ERROR);
        });
  }

  /** Returns whether a statement tried to write on the replica, where its client allows writing. */
  private boolean isRefusedWrite(Reply reply) {
    SqlException error = reply.error();
    return error != null
        && error.getState() == SqlState.READ_ONLY_SQL_TRANSACTION
        && !session.isReadOnly();
  }

  private CompletableFuture<Reply> handleLocalResult(LocalExecution.Result result) {
    return switch (result) {
      case LocalExecution.Answered(Reply reply) -> completedFuture(reply);
      case LocalExecution.Forwarded(ReplayStep step) -> forward(step);
      case LocalExecution.HandedOver(ReplayStep step) -> handOver(step);
      case LocalExecution.Unconfirmed unconfirmed ->
          link.send(unconfirmed.step()).thenApply(reply -> handleConfirmation(unconfirmed, reply));
    };
  }

  private Reply handleConfirmation(LocalExecution.Unconfirmed unconfirmed, Reply reply) {
    if (!acceptConfirmation(reply)) {
      requireNonNull(local).markDiverged();
      return recordForwarded(unconfirmed.step(), reply);
    }
    session.setSequenceValues(session.getSequenceValues().withAll(unconfirmed.drawnValues()));
    link.getRecord().addSent(unconfirmed.step());
    return unconfirmed.reply();
  }

  /** Returns whether {@code reply} confirms a replay. */
  private boolean acceptConfirmation(Reply reply) {
    if (!(reply.detail() instanceof Reply.Confirmation(boolean hasOtherWrites))) {
      return false;
    }
    if (hasOtherWrites) {
      requireNonNull(local).markDiverged();
      if (link.getRecord().hasProvisionalValues()) {
        link.getRecord().forbidReplay();
      }
    }
    return true;
  }

  /**
   * Savepoints before the first statement travel with it. By themselves they would bind the
   * transaction to a coordinator whose switchover does not wait for it.
   */
  private CompletableFuture<Reply> forwardOrDefer(ReplayStep step) {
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

  private CompletableFuture<Reply> forward(ReplayStep step) {
    return link.send(step).thenApply(reply -> recordForwarded(step, reply));
  }

  /** Returns {@code reply}, after recording what a replay needs to repeat it. */
  private Reply recordForwarded(ReplayStep step, Reply reply) {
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

  private Reply noteConflict(Reply reply) {
    SqlException error = reply.error();
    boolean isCanceledReplay =
        reply.status() == Status.ABORTED
            && error != null
            && error.getState() == SqlState.QUERY_CANCELED;
    forwardsNextTransaction |= isCanceledReplay || reply.detail() instanceof Reply.Mismatch;
    return reply;
  }

  private void leaveLocalState(State next) {
    if (local != null && next == State.FORWARDED) {
      replicaBackend.getReplayCounters().handOvers().increment();
    }
    if (local != null && !isClosed) {
      local.finish();
      // It releases the snapshot at once.
      var _ = replicaBackend.submit(Step.ROLLBACK);
    }
    local = null;
    state = next;
  }

  private Reply takeFailure() {
    Reply failure = unreportedFailure;
    unreportedFailure = null;
    return failure == null ? Reply.createLost() : failure;
  }

  private static SqlException createClosedError() {
    return new SqlException(SqlState.QUERY_CANCELED, "the session ended");
  }
}
