package dev.quorate.server.routing;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.quorate.server.execution.Errors;
import dev.quorate.server.execution.LocalBackend;
import dev.quorate.server.execution.Pipeline;
import dev.quorate.server.execution.ReplayStep;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.Reply.Status;
import dev.quorate.server.execution.Request;
import dev.quorate.server.execution.Request.Step;
import dev.quorate.server.execution.TransactionPacer.Work;
import dev.quorate.server.execution.TransactionWindow;
import dev.quorate.server.forward.Routes;
import dev.quorate.server.routing.ReplicaExecution.Mode;
import dev.quorate.server.routing.RoutingPolicy.StatementRoute;
import dev.quorate.server.routing.TransactionState.Failed;
import dev.quorate.server.routing.TransactionState.Local;
import dev.quorate.server.routing.TransactionState.Plain;
import dev.quorate.server.routing.TransactionState.ReadCommitted;
import dev.quorate.server.routing.TransactionState.Reading;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.effect.PlanEffects;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.plpgsql.CursorFunctions;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.transaction.Transaction;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of one session, one after another, and where their requests run. It is confined
 * to the session's event loop.
 */
public final class RoutedTransaction {
  private static final CompletableFuture<Reply> COMPLETED = completedFuture(Reply.COMPLETE);

  /** What a session that begins just after an outage has probably lost on the node that failed. */
  private static final long RECONNECTION_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final SessionState session;
  private final Routes routes;
  private final LocalBackend replicaBackend;
  private final CoordinatorLink link;
  private final StepForwarder forwarder;

  private final InterruptState interrupts;
  private final StartPriority priority;
  private TransactionState state = Plain.IDLE;

  /** Null unless a transaction block has started. */
  private TransactionWindow.@Nullable Slot slot;

  private boolean isFirstTransaction = true;
  private boolean isPipelined;

  public RoutedTransaction(SessionState session, Routes routes) {
    this.session = session;
    this.routes = routes;
    replicaBackend = routes.openReplicaBackend(session);
    link = new CoordinatorLink(session, routes);
    forwarder = new StepForwarder(session, link);
    priority = new StartPriority(routes::readNanos);
    interrupts = new InterruptState(replicaBackend, link, routes);
  }

  /** See {@link Routes#supportsPortalCalls}. */
  public boolean supportsPortalCalls() {
    return routes.supportsPortalCalls();
  }

  public boolean isStarted() {
    return state != Plain.IDLE;
  }

  /** See {@link CoordinatorLink#mayHaveWritten}. */
  public boolean mayHaveWritten() {
    return link.mayHaveWritten();
  }

  /** Returns false if no routine has opened a cursor in the transaction, which forbids a replay. */
  public boolean mayHaveRoutineCursors() {
    return state instanceof Reading
        ? CursorFunctions.hasOpenCursors(session)
        : isStarted() && supportsPortalCalls() && !link.getRecord().isReplayable();
  }

  /** Returns whether a failover or a failed replay has aborted the whole transaction. */
  public boolean isLost() {
    return link.hasLostTransaction();
  }

  /** Returns the ID of the open transaction, or 0 if it has none yet. */
  public long getTransactionId() {
    return link.getTransactionId();
  }

  /** Returns, once, whether a procedure has committed the session's present settings. */
  public boolean takeCommittedSettingsFlag() {
    return link.takeCommittedSettingsFlag();
  }

  /** See {@link ProcedureCommits#areTemporaryObjectsInDoubt}. */
  public boolean areTemporaryObjectsInDoubt() {
    return link.procedureCommits.areTemporaryObjectsInDoubt();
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
    forgetStartWait();
    return dispatch(
        request,
        (state instanceof Local || state == Plain.FORWARDED || state instanceof Failed)
            && RoutingPolicy.chooseRoute(
                    request.getSyntacticEffects(),
                    new RoutingPolicy.Buffering(admitLocally(request)))
                == StatementRoute.LOCAL);
  }

  /** Returns a savepoint as the reply's value. See {@link #submitOrStart}. */
  public CompletableFuture<Reply> createSavepoint(boolean expectsNoWrites) {
    return interrupts.submitWithCancelDelay(
        () -> submitOrStart(Step.CREATE_SAVEPOINT, expectsNoWrites));
  }

  public CompletableFuture<Reply> rollBackToSavepoint(int savepoint) {
    return interrupts.submitWithCancelDelay(
        () -> submit(new Request.RollbackToSavepoint(savepoint)));
  }

  private CompletableFuture<Reply> dispatch(Request request, boolean mayRunLocally) {
    if (state instanceof Reading(ReplicaExecution replica) && replica.isStandalone()) {
      return routeUnlessInterrupted(request, mayRunLocally)
          .thenCompose(reply ->
              reply.isIntermediate() ? completedFuture(reply) : rollback().thenApply(_ -> reply));
    }
    return routeUnlessInterrupted(request, mayRunLocally);
  }

  private CompletableFuture<Reply> routeUnlessInterrupted(Request request, boolean mayRunLocally) {
    if (request != Step.STOP && isInterrupted()) {
      return failInterruptedStatement();
    }
    interrupts.setStatementSuspended(false);
    return route(request, mayRunLocally)
        .thenCompose(reply -> {
          interrupts.setStatementSuspended(reply.isIntermediate());
          priority.recordReply(reply);
          // The interrupt has crossed this reply, and would otherwise fail a later request.
          return reply.isIntermediate() && request != Step.STOP && isInterrupted()
              ? failInterruptedStatement()
              : completedFuture(reply);
        });
  }

  public boolean isInterrupted() {
    return interrupts.isInterrupted();
  }

  private CompletableFuture<Reply> failInterruptedStatement() {
    Reply failure = interrupts.createFailure();
    return (interrupts.isStatementSuspended() ? stopStatement() : COMPLETED)
        .thenApply(_ -> failure);
  }

  private CompletableFuture<Reply> route(Request request, boolean mayRunLocally) {
    if (link.isClosed()) {
      return completedFuture(Reply.createLost());
    }
    return switch (state) {
      case Plain.IDLE, Plain.COMMITTING -> completedFuture(Reply.createLost());
      case Failed(Reply failure) -> {
        state = Plain.FORWARDED;
        yield completedFuture(failure);
      }
      case Reading(ReplicaExecution replica) -> submitToReplica(replica, request);
      case Local(LocalExecution local) when local.isStreaming() -> local.resumeStream(request);
      case Local(LocalExecution local) ->
          mayRunLocally
              ? local.run(request).thenCompose(result -> handleLocalResult(local, result))
              : handOver(local, ReplayStep.of(request, session));
      case ReadCommitted(ReadCommittedExecution execution) ->
          execution.submit(request, isPipelined);
      case Plain.FORWARDED -> forwarder.forwardOrDefer(ReplayStep.of(request, session));
    };
  }

  /**
   * Sends {@code request}, starting a transaction if none is open.
   *
   * @param expectsNoWrites whether no later request of a transaction that starts now can write
   */
  public CompletableFuture<Reply> submitOrStart(Request request, boolean expectsNoWrites) {
    return submitOrStart(request, expectsNoWrites, false);
  }

  /** With {@code isRefused}, this node's replica has refused the request. */
  private CompletableFuture<Reply> submitOrStart(
      Request request, boolean expectsNoWrites, boolean isRefused) {
    if (state != Plain.IDLE || isInterrupted()) {
      return submit(request);
    }
    long earlierWaitNanos = isFirstTransaction && routes.hadRecentOutage() ? RECONNECTION_NANOS : 0;
    isFirstTransaction = false;
    Work work = session.isInTransactionBlock() ? priority.chooseBlockWork() : Work.REQUEST;
    CompletableFuture<Long> start = routes.awaitStart(work, earlierWaitNanos, request);
    if (start.isDone()) {
      return start(request, work, expectsNoWrites, isRefused, earlierWaitNanos);
    }
    interrupts.setStartWait(start);
    return start
        .handle((waitedNanos, failure) ->
            failure == null
                ? start(request, work, expectsNoWrites, isRefused, earlierWaitNanos + waitedNanos)
                : failStart(failure))
        .thenCompose(Function.identity());
  }

  /** Sets the source of the time since the client's last data arrived, which deadlines include. */
  public void setRequestAge(LongSupplier requestAgeNanos) {
    link.setRequestAge(requestAgeNanos);
  }

  /** Sets what sends the client the messages that must precede a deferred trigger's effect. */
  public void setAnnouncementSender(Consumer<byte[]> sender) {
    link.setAnnouncementSender(sender);
  }

  public void setOpeningGate(OpeningGate gate) {
    link.setOpeningGate(gate);
  }

  /**
   * Returns whether the transaction is open on the coordinator, and its commit is not under way.
   */
  public boolean mayHoldLocks() {
    return link.isOpen() && state != Plain.COMMITTING;
  }

  /** See {@link TransactionWindow.Slot#startClientWait}. */
  public void startClientWait(LongPredicate isClientIdle) {
    if (slot != null) {
      slot.startClientWait(isClientIdle);
    }
  }

  public void endClientWait() {
    if (slot != null) {
      slot.endClientWait();
    }
  }

  /** Says whether {@link #prefetch} may find requests behind the next ones. */
  public void setPipelined(boolean isPipelined) {
    this.isPipelined = isPipelined;
  }

  /** See {@link Backend#prefetch}. */
  public void prefetch(Supplier<Pipeline> lookahead) {
    if (state == Plain.FORWARDED || (state instanceof ReadCommitted && isPipelined)) {
      link.prefetch(lookahead);
    }
  }

  public boolean hasPrefetched() {
    return link.hasPrefetched();
  }

  /**
   * Runs {@code request} in a read-only transaction of its own, which ends with the final reply.
   * None may be open.
   */
  public CompletableFuture<Reply> submitOutsideTransaction(Request request) {
    beginReading(Mode.STANDALONE);
    return submit(request);
  }

  /** Starts a READ ONLY transaction as {@code reader}, which reads this node; none may be open. */
  public void adoptReader(Transaction reader) {
    if (link.isClosed()) {
      var _ = reader.rollback();
    } else {
      beginReading(Mode.READ_ONLY);
      replicaBackend.adoptReader(reader);
    }
  }

  /** Ends the statement that sent the last intermediate reply, and returns its final reply. */
  public CompletableFuture<Reply> stopStatement() {
    return submit(Step.STOP)
        .thenCompose(reply -> reply.isIntermediate() ? stopStatement() : completedFuture(reply));
  }

  /** Returns whether the client has been told of a write whose locks are not taken yet. */
  public boolean hasDeferredLocks() {
    return state instanceof Local && link.getRecord().hasUnsentWrites();
  }

  /** Takes the deferred locks between requests. A failure becomes the reply to the next one. */
  public CompletableFuture<?> takeDeferredLocks() {
    LocalExecution local = ((Local) state).execution();
    return link.send(null)
        .thenCompose(reply -> {
          if (acceptConfirmation(local, reply)) {
            return COMPLETED;
          }
          enterForwardedState();
          forwarder.noteConflict(reply);
          // An interrupt is reported by its own statement, and must not reach a later one.
          if (!isInterrupted()) {
            state = new Failed(reply);
          }
          return link.abort().thenApply(_ -> reply);
        });
  }

  /** Ends the transaction. The reply is never {@link Status#IN_DOUBT}. */
  public CompletableFuture<Reply> commit() {
    if (state == Plain.IDLE) {
      return COMPLETED;
    }
    if (link.isClosed() || state instanceof Failed) {
      Reply failure = state instanceof Failed(Reply reply) ? reply : Reply.createLost();
      return rollback().thenApply(_ -> failure);
    }
    ReplayRecord record = link.getRecord();
    // Without writes there is nothing to undo, and an error would hide a granted advisory lock.
    if (isInterrupted() && (record.hasWrites() || link.getTransactionId() != 0)) {
      Reply failure = interrupts.createFailure();
      return rollback().thenApply(_ -> failure);
    }
    boolean isForwarded =
        state == Plain.FORWARDED
            || (state instanceof ReadCommitted(ReadCommittedExecution execution)
                && !execution.isOnlyLocal());
    if (!isForwarded && !record.hasWrites()) {
      // Every reply is true of one snapshot, so the transaction is serialized there.
      if (link.isUnopened()) {
        return rollback().thenApply(_ -> Reply.COMPLETE);
      }
      record.discardUnsentSteps();
    }
    forgetStartWait();
    session.notifyCommitListener();
    var _ = enterState(Plain.COMMITTING);
    return link.send(ReplayStep.of(Step.COMMIT, session))
        .thenApply(reply -> {
          state = Plain.IDLE;
          releaseSlot();
          link.reset();
          priority.recordReply(reply);
          return forwarder.noteConflict(reply);
        });
  }

  public CompletableFuture<?> rollback() {
    if (state == Plain.IDLE || state == Plain.COMMITTING) {
      return COMPLETED;
    }
    releaseSlot();
    interrupts.setStatementSuspended(false);
    boolean isLinkUnused =
        state instanceof Reading && link.isUnopened() && link.getRecord().isReplayable();
    CompletableFuture<?> released = enterState(Plain.IDLE);
    return isLinkUnused ? released : link.rollback();
  }

  /**
   * Fails the running or waiting request, unless it has appended a commit record, and every later
   * one until {@link #resetInterrupt}. A suspended statement fails only if it is resumed meanwhile.
   */
  public void interrupt(SqlException reason) {
    interrupts.interrupt(reason);
  }

  /**
   * Ends the interrupt between two client statements, unless {@code remainingReason} continues it.
   */
  public void resetInterrupt(@Nullable SqlException remainingReason) {
    interrupts.reset(remainingReason);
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
    link.markClosed();
    releaseSlot();
    interrupt(createClosedError());
    replicaBackend.close();
    link.close();
  }

  private CompletableFuture<Reply> failStart(Throwable failure) {
    priority.recordFailedStart();
    return completedFuture(Reply.createFailure(Status.FAILED, Errors.toSqlException(failure)));
  }

  private CompletableFuture<Reply> start(
      Request request, Work work, boolean expectsNoWrites, boolean isRefused, long waitedNanos) {
    priority.recordStart();
    if (link.isClosed()) {
      return completedFuture(Reply.createFailure(Status.FAILED, createClosedError()));
    }
    boolean commitFollows = request.hasFlag(Request.Execute.COMMIT_FOLLOWS);
    boolean mayRunLocally =
        !commitFollows
            && (!session.isSerializable()
                || (admitLocally(request)
                    && !forwarder.isNextTransactionRequired()
                    && !routes.isReplicaLagging()));
    // The replica would refuse a call of a writing function only after a quorum round.
    SqlStatement statement = request.findStatement();
    boolean mayWrite =
        !expectsNoWrites
            || (!session.isReadOnly() && statement != null && statement.hasWritingPlan());
    StatementRoute route =
        RoutingPolicy.chooseRoute(
            request.getSyntacticEffects(),
            new RoutingPolicy.Starting(
                mayWrite, commitFollows, link.holdsSessionLocks(), !isRefused, mayRunLocally));
    link.setQueuedNanos(waitedNanos);
    if (work != Work.REQUEST) {
      releaseSlot();
      slot = routes.openSlot(work);
    }
    return switch (route) {
      case STANDALONE ->
          startTentatively(
              Mode.STANDALONE,
              request,
              ((Request.Execute) request).withFlag(Request.Execute.STANDALONE));
      case REPLICA -> startOnReplica(request);
      case LOCAL, COORDINATOR -> {
        forwarder.startTransaction();
        state = route == StatementRoute.LOCAL ? createLocalState() : Plain.FORWARDED;
        yield dispatch(request, route == StatementRoute.LOCAL);
      }
    };
  }

  /**
   * Gives the later requests of a block their own deadlines, so that its work is not lost to the
   * wait for its start. After an outage, the deadline is that of the whole transaction.
   */
  private void forgetStartWait() {
    if (slot != null && !routes.hadRecentOutage()) {
      link.setQueuedNanos(0);
    }
  }

  private void releaseSlot() {
    if (slot != null) {
      slot.release();
      slot = null;
    }
  }

  private TransactionState createLocalState() {
    return session.isSerializable()
        ? new Local(new LocalExecution(session, replicaBackend, link))
        : new ReadCommitted(
            new ReadCommittedExecution(session, replicaBackend, link, routes, forwarder));
  }

  private CompletableFuture<Reply> startOnReplica(Request request) {
    if (session.isReadOnly()) {
      beginReading(Mode.READ_ONLY);
      return submit(request);
    }
    return startTentatively(Mode.TENTATIVE, request, request);
  }

  /**
   * Runs {@code localRequest} on the replica, and {@code request} instead if that refuses it. A
   * plan can have effects that the syntax does not show, as in a view that calls nextval.
   */
  private CompletableFuture<Reply> startTentatively(
      Mode mode, Request request, Request localRequest) {
    beginReading(mode);
    long effectCount = session.getUnrepeatableEffectCount();
    return submit(localRequest)
        .thenCompose(reply -> {
          if (!reply.needsCoordinator()) {
            return completedFuture(reply);
          }
          if (session.getUnrepeatableEffectCount() != effectCount) {
            return completedFuture(
                Reply.createFailure(
                    Status.FAILED,
                    SqlException.unsupported(
                        "a query whose STABLE function needs the coordinator after an effect that no rollback undoes")));
          }
          return rollback().thenCompose(_ -> submitOrStart(request, false, true));
        });
  }

  private void beginReading(Mode mode) {
    replicaBackend.beginTransaction(0);
    state = new Reading(new ReplicaExecution(mode, session, replicaBackend, link));
  }

  private CompletableFuture<Reply> submitToReplica(ReplicaExecution replica, Request request) {
    return replica
        .submit(request)
        .thenApply(reply -> {
          forwarder.requireNextTransaction(Reply.MISMATCH_ERROR.equals(reply.error()));
          return reply;
        });
  }

  /**
   * Forwarded statements pass here too, so that all of a transaction's become frequent together.
   */
  private boolean admitLocally(Request request) {
    return session.isSerializable()
        && LocalExecution.tryAdmitRequest(request, session.getSettings().getLocalExecutionMode());
  }

  /** Moves the transaction to the coordinator. One that has only read can survive a failure. */
  private CompletableFuture<Reply> handOver(LocalExecution local, ReplayStep step) {
    PlanEffects effects = step.request().getSyntacticEffects();
    boolean mayWriteNoRows =
        !effects.containsAny(PlanEffects.DATA_EFFECTS)
            || effects.contains(Effect.RUNS_UNANALYZED_CODE);
    if (!mayWriteNoRows || link.getRecord().hasWrites() || !link.isUnopened()) {
      enterForwardedState();
      return forwarder.forward(step);
    }
    return link.send(step)
        .thenCompose(reply -> {
          if (reply.status() == Status.FAILED && link.isUnopened()) {
            return completedFuture(reply);
          }
          if (reply.status() == Status.ABORTED && !link.isClosed()) {
            link.reset();
            local.continueReadOnly();
            ReplicaExecution replica =
                new ReplicaExecution(Mode.STALE, session, replicaBackend, link);
            state = new Reading(replica);
            SqlException reason = link.getInterruptReason();
            forwarder.requireNextTransaction(reason != null);
            return reason == null
                ? submitToReplica(replica, step.request())
                : completedFuture(Reply.createFailure(Status.FAILED, reason));
          }
          enterForwardedState();
          return completedFuture(forwarder.recordForwarded(step, reply));
        });
  }

  private CompletableFuture<Reply> handleLocalResult(
      LocalExecution local, LocalExecution.Result result) {
    return switch (result) {
      case LocalExecution.Answered(Reply reply) -> completedFuture(reply);
      case LocalExecution.Forwarded(ReplayStep step) -> forwarder.forward(step);
      case LocalExecution.HandedOver(ReplayStep step) -> handOver(local, step);
      case LocalExecution.Unconfirmed unconfirmed ->
          link.send(unconfirmed.step())
              .thenApply(reply -> handleConfirmation(local, unconfirmed, reply));
    };
  }

  private Reply handleConfirmation(
      LocalExecution local, LocalExecution.Unconfirmed unconfirmed, Reply reply) {
    if (!acceptConfirmation(local, reply)) {
      local.markDiverged();
      return forwarder.recordForwarded(unconfirmed.step(), reply);
    }
    session.setSequenceValues(session.getSequenceValues().withAll(unconfirmed.drawnValues()));
    link.getRecord().addSent(unconfirmed.step());
    return unconfirmed.reply();
  }

  /** Returns whether {@code reply} confirms a replay. */
  private boolean acceptConfirmation(LocalExecution local, Reply reply) {
    if (!(reply.detail() instanceof Reply.Confirmation(boolean hasOtherWrites))) {
      return false;
    }
    if (hasOtherWrites) {
      local.markDiverged();
      if (link.getRecord().hasProvisionalValues()) {
        link.getRecord().forbidReplay();
      }
    }
    return true;
  }

  private void enterForwardedState() {
    if (state instanceof Local) {
      replicaBackend.getReplayCounters().handOvers().increment();
    }
    var _ = enterState(Plain.FORWARDED);
  }

  /** Releases this node's snapshot, if the present state has one, without waiting. */
  private CompletableFuture<?> enterState(Plain next) {
    TransactionState previous = state;
    state = next;
    switch (previous) {
      case Local(LocalExecution local) -> local.finish();
      case Reading(ReplicaExecution replica) -> replica.finish();
      case Plain _, Failed _, ReadCommitted _ -> {
        return COMPLETED;
      }
    }
    return link.isClosed() ? COMPLETED : replicaBackend.submit(Step.ROLLBACK);
  }

  private static SqlException createClosedError() {
    return new SqlException(SqlState.QUERY_CANCELED, "the session ended");
  }
}
