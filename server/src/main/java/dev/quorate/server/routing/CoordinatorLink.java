package dev.quorate.server.routing;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.quorate.server.execution.Backend;
import dev.quorate.server.execution.Errors;
import dev.quorate.server.execution.FailoverBacklog;
import dev.quorate.server.execution.Pipeline;
import dev.quorate.server.execution.ReplayStep;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.Reply.Status;
import dev.quorate.server.execution.Request;
import dev.quorate.server.execution.Request.Step;
import dev.quorate.server.forward.Route;
import dev.quorate.server.forward.Routes;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.SessionState;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A session's part on the coordinator. It opens the transaction there when that is first needed,
 * sends the record ahead of each request, settles a commit in doubt, and rebuilds a lost
 * transaction by replay.
 *
 * <pre>
 * UNOPENED --first request--> OPEN --commit in doubt--> SETTLING
 *     ^                        |                           |
 *     +--replayable------------+---lost, or settled as aborted
 *                              +--otherwise--> ABORTED
 * </pre>
 */
final class CoordinatorLink {
  private enum State {
    /** No coordinator has the transaction, and no earlier ID of it can commit. */
    UNOPENED,
    OPEN,
    /** The transaction's ID may have committed. Nothing is sent until its outcome is final. */
    SETTLING,
    /** The transaction did not and will not commit. */
    ABORTED
  }

  private enum Scope {
    /** The request belongs to no transaction. */
    SESSION,
    /** The request needs the transaction, but none of its statements. */
    TRANSACTION,
    /** The request follows every answered one. */
    RECORD
  }

  /** One request, through all of its attempts. */
  private final class Call {
    final Scope scope;
    final SessionState.Checkpoint checkpoint;
    final long startNanos = routes.readNanos();
    @Nullable ReplayStep step;
    int retryCount;
    int conflictCount;

    Call(Scope scope, @Nullable ReplayStep step, SessionState.Checkpoint checkpoint) {
      this.scope = scope;
      this.step = step;
      this.checkpoint = checkpoint;
    }
  }

  /** A deposed coordinator answers at once, until this node learns of the change. */
  static final long RETRY_DELAY_MILLIS = 5;

  /** As long as the coordinator keeps the locks of a silent node. */
  private static final long STALL_CHECK_MILLIS = 700;

  /** How much of a request's time in its socket counts as waiting. A pause must refuse nothing. */
  private static final long MAX_UNREAD_NANOS = TimeUnit.MILLISECONDS.toNanos(1_300);

  static final int MAX_RETRY_COUNT = 2_000;
  private static final int MAX_CONFLICT_RETRY_COUNT = 3;

  private final SessionState session;
  private final Routes routes;
  private final CrashCounter crashes = new CrashCounter();
  final ProcedureCommits procedureCommits;

  private @Nullable Route route;
  private @Nullable Backend backend;
  private State state = State.UNOPENED;
  private ReplayRecord record = new ReplayRecord();

  /** The ID of the open transaction, or 0 while it has no effects and the coordinator chose it. */
  private long transactionId;

  /** Whether a reply has shown that the transaction has written, or has revealed its ID. */
  private boolean hasReportedEffects;

  /** How long the transaction waited to start on this node. */
  private long queuedNanos;

  private LongSupplier requestAgeNanos = () -> 0;
  private OpeningGate openingGate = (_, _) -> null;
  private Consumer<byte[]> announcementSender = _ -> {};

  /** Whether the transaction's first statement commits parts of its work as it runs. */
  private boolean commitsInSteps;

  /** Whether that statement is a CALL or DO, which announces its first commit. */
  private boolean hasCommittingProcedure;

  /** Whether its end, even by an error, leaves the settings of its last commit. */
  private boolean hasCommittedSettings;

  private @Nullable CompletableFuture<?> interruptibleWait;
  private @Nullable SqlException interruptReason;
  private boolean isClosed;

  CoordinatorLink(SessionState session, Routes routes) {
    this.session = session;
    this.routes = routes;
    procedureCommits = new ProcedureCommits(session);
  }

  void setRequestAge(LongSupplier requestAgeNanos) {
    this.requestAgeNanos = requestAgeNanos;
  }

  void setAnnouncementSender(Consumer<byte[]> announcementSender) {
    this.announcementSender = announcementSender;
  }

  void setOpeningGate(OpeningGate openingGate) {
    this.openingGate = openingGate;
  }

  void setQueuedNanos(long queuedNanos) {
    this.queuedNanos = queuedNanos;
  }

  ReplayRecord getRecord() {
    return record;
  }

  long getTransactionId() {
    return transactionId;
  }

  boolean isClosed() {
    return isClosed;
  }

  boolean isOpen() {
    return state == State.OPEN;
  }

  boolean isUnopened() {
    return state == State.UNOPENED;
  }

  /** Returns whether a read of this node could keep the transaction's locks from others. */
  boolean isOpenOnStalledNode() {
    return state == State.OPEN && routes.isDiskStalled();
  }

  boolean holdsSessionLocks() {
    return backend != null && backend.holdsSessionLocks();
  }

  /** Returns whether the session's advisory locks ended with their coordinator or channel. */
  boolean hasLostSessionLocks() {
    return !Objects.equals(route, routes.getRoute()) && holdsSessionLocks();
  }

  /** Returns whether the transaction has ended with its coordinator or channel. */
  boolean hasLostTransaction() {
    return state == State.ABORTED
        || (state == State.OPEN && !Objects.equals(route, routes.getRoute()));
  }

  /** See {@link Routes#supportsExclusionCheck}. */
  boolean checksExclusion() {
    return routes.supportsExclusionCheck();
  }

  boolean supportsLockDigests() {
    return routes.supportsLockDigests();
  }

  boolean mayRepeatStatement() {
    return crashes.allowsRepetition();
  }

  /** Sends the unsent steps and then {@code last}, if any. The reply is never in doubt. */
  CompletableFuture<Reply> send(@Nullable ReplayStep last) {
    if (state == State.UNOPENED) {
      procedureCommits.startTransaction();
      // An older coordinator does not announce the start of such a statement.
      commitsInSteps = isCommittedInSteps(last) && !routes.supportsCommitAnnouncements();
    }
    return attempt(new Call(Scope.RECORD, last, session.createCheckpoint()));
  }

  /** Rebuilds a transaction for which {@link #hasLostTransaction} holds, if that is possible. */
  CompletableFuture<Reply> replayLostTransaction() {
    return state == State.OPEN && record.isReplayable()
        ? recover(new Call(Scope.RECORD, null, session.createCheckpoint()), Reply.createLost())
        : completedFuture(Reply.createLost());
  }

  /** Opens the transaction, and binds it to its ID: a replay would need another. */
  CompletableFuture<Reply> revealId() {
    return attempt(createCall(Scope.TRANSACTION, Step.REVEAL_ID))
        .whenComplete((_, _) -> record.forbidReplay());
  }

  CompletableFuture<Reply> allocateSequenceValues(Request.AllocateSequenceValues request) {
    return attempt(createCall(Scope.SESSION, request));
  }

  /** See {@link Backend#prefetch}. */
  void prefetch(Supplier<Pipeline> lookahead) {
    if (state == State.OPEN) {
      long pipelineId = transactionId;
      getBackend().prefetch(lookahead, pipelineId, () -> resolveOutcome(pipelineId));
    }
  }

  boolean hasPrefetched() {
    return state == State.OPEN && getBackend().hasPrefetched();
  }

  /** Rolls back the transaction, if it is open, and prepares for the next one. */
  CompletableFuture<?> rollback() {
    CompletableFuture<?> ended = abort();
    reset();
    return ended;
  }

  /** Prepares for the next transaction, after the reply to a commit. */
  void reset() {
    state = State.UNOPENED;
    record.releaseMemory();
    record = new ReplayRecord();
    transactionId = 0;
    hasReportedEffects = false;
    commitsInSteps = false;
    hasCommittingProcedure = false;
  }

  @Nullable SqlException getInterruptReason() {
    return interruptReason;
  }

  /** Fails the later requests with {@code reason}, or none for null. It sends nothing. */
  void setInterruptReason(@Nullable SqlException reason) {
    interruptReason = reason;
  }

  /** Fails the current request, unless its commit record is appended or is being settled. */
  void interrupt(SqlException reason) {
    interruptReason = reason;
    if (interruptibleWait != null) {
      interruptibleWait.completeExceptionally(reason);
    } else if (state == State.OPEN) {
      getBackend().interrupt(reason);
    }
  }

  /** Releases what the session holds on the coordinator, its open transaction included. */
  void disconnect() {
    Backend closing = backend;
    backend = null;
    route = null;
    if (state == State.OPEN) {
      state = State.ABORTED;
    }
    if (closing == null) {
      return;
    }
    if (!isClosed && session.canForwardCalls()) {
      closing.closeBesideReader();
    } else {
      closing.close();
    }
  }

  /** Fails every later request. It precedes the interrupt that precedes {@link #close}. */
  void markClosed() {
    isClosed = true;
  }

  void close() {
    record.releaseMemory();
    disconnect();
  }

  private Call createCall(Scope scope, Request request) {
    return new Call(scope, ReplayStep.of(request, session), session.createCheckpoint());
  }

  private CompletableFuture<Reply> attempt(Call call) {
    if (state == State.ABORTED || isClosed) {
      return completedFuture(Reply.createLost());
    }
    // An interrupted transaction must still take its early replies, and end its statement.
    if (state == State.OPEN
        && (interruptReason == null
            || hasPrefetched()
            || (call.step != null && call.step.request() instanceof Step))) {
      return submit(call, false);
    }
    if (interruptReason != null) {
      return completedFuture(Reply.createFailure(Status.FAILED, interruptReason));
    }
    Route current = routes.getRoute();
    if (current == null) {
      return attemptAfter(
          isWrite(call) ? routes.awaitRouteWithDeadline() : routes.awaitRoute(), call);
    }
    if (hasLostSessionLocks()) {
      state = State.ABORTED;
      return completedFuture(Reply.createFailure(Status.LOST, Errors.createLostLocksError()));
    }
    if (!current.equals(route)) {
      disconnect();
      route = current;
      backend = current.openBackend(session);
    }
    if (call.scope == Scope.SESSION) {
      return submit(call, false);
    }
    CompletableFuture<?> gateWait =
        openingGate.findWait(call.step != null && call.step.request().mayCommit(), call.startNanos);
    if (gateWait != null) {
      return attemptAfter(gateWait, call);
    }
    if (needsReplay(call)) {
      transactionId = current.takeTransactionId();
      if (transactionId == 0) {
        return attemptAfter(current.awaitTransactionIds(), call);
      }
    }
    state = State.OPEN;
    long waitedNanos = queuedNanos + routes.readNanos() - call.startNanos;
    getBackend()
        .beginTransaction(
            Math.clamp(requestAgeNanos.getAsLong(), waitedNanos, waitedNanos + MAX_UNREAD_NANOS));
    return submit(call, true);
  }

  /** Returns whether a statement so far may have written, whatever its text. */
  boolean mayHaveWritten() {
    return hasReportedEffects || record.hasWrites();
  }

  /** A slow takeover refuses only writes, since a transaction that only reads must not fail. */
  private boolean isWrite(Call call) {
    if (mayHaveWritten() || call.step == null) {
      return true;
    }
    Request request = call.step.request();
    return request == Step.REVEAL_ID
        || (request instanceof Request.AllocateSequenceValues draw && draw.demand().count() > 0)
        || request.getSyntacticEffects().needsCoordinator();
  }

  private CompletableFuture<Reply> attemptAfter(CompletableFuture<?> wait, Call call) {
    interruptibleWait = wait;
    return wait.handle(
            (_, failure) -> {
              interruptibleWait = null;
              return failure == null
                  ? attempt(call)
                  : completedFuture(
                      Reply.createFailure(Status.FAILED, Errors.toSqlException(failure)));
            })
        .thenCompose(Function.identity());
  }

  private boolean needsReplay(Call call) {
    return switch (call.scope) {
      case SESSION -> false;
      case TRANSACTION -> true;
      case RECORD -> call.step == null || !call.step.isPlain() || record.hasUnsentSteps();
    };
  }

  private CompletableFuture<Reply> submit(Call call, boolean isFirst) {
    List<ReplayStep> answered =
        call.scope == Scope.RECORD && record.hasUnsentSteps() ? record.getUnsentSteps() : List.of();
    Request request =
        needsReplay(call)
            ? new Request.Replay(transactionId, answered, record.getGrantedSteps(), call.step)
            : requireNonNull(call.step).request();
    Route target = requireNonNull(route, "route");
    CompletableFuture<Reply> pending = getBackend().submit(request);
    if (call.scope == Scope.RECORD) {
      pending = crashes.observe(request, pending, target, routes);
    }
    return pending.thenCompose(reply ->
        switch (reply.status() == Status.FAILED && request.mayCommit()
            ? Status.ABORTED
            : reply.status()) {
          case IN_DOUBT -> settleCommit(call);
          case LOST -> recover(call, reply);
          case ABORTED -> handleAbort(call, answered, reply, isFirst);
          case PARTIAL -> {
            if (request.mayCommit()) {
              if (reply.output().length > 0) {
                announcementSender.accept(reply.output());
              }
              yield continueCommit(call, isFirst);
            }
            recordSuccess(call, reply);
            yield completedFuture(reply);
          }
          default -> {
            recordSuccess(call, reply);
            yield completedFuture(reply);
          }
        });
  }

  /** Follows the announcement of a commit, which has brought the state of deferred triggers. */
  private CompletableFuture<Reply> continueCommit(Call call, boolean isFirst) {
    record.markAllSent();
    session.notifyCommitListener();
    return submit(call, isFirst)
        .thenApply(reply -> {
          if (reply.error() != null) {
            // The announced values may have no durable reservation.
            session.setSequenceValues(call.checkpoint.sequenceValues());
          }
          return reply;
        });
  }

  private static boolean isCommittedInSteps(@Nullable ReplayStep step) {
    return step != null
        && step.request() instanceof Request.Execute execute
        && execute.source().commitsInSteps();
  }

  private void recordSuccess(Call call, Reply reply) {
    commitsInSteps |= isCommittedInSteps(call.step);
    if (reply.status() == Status.COMPLETE
        && call.step != null
        && call.step.request() == Step.COMMIT) {
      // The backend of a pipeline settles its commit by itself.
      crashes.reset();
    }
    if (reply.status() == Status.PARTIAL && procedureCommits.recordReply(reply)) {
      commitsInSteps = true;
      hasCommittingProcedure = true;
      hasCommittedSettings = true;
    }
    if (call.scope == Scope.RECORD) {
      record.markAllSent();
      if (call.step != null && call.step.request() != Step.CREATE_SAVEPOINT) {
        transactionId = Math.max(transactionId, reply.value());
        hasReportedEffects |= reply.value() != 0;
      }
    }
  }

  private CompletableFuture<Reply> handleAbort(
      Call call, List<ReplayStep> answered, Reply reply, boolean isFirst) {
    if (reply.detail() instanceof Reply.Mismatch(int stepIndex)) {
      ReplayStep step = answered.get(stepIndex);
      SqlStatement statement = step.request().findStatement();
      if (step.writesRows() && statement != null) {
        statement.getLockDeferral().recordMisprediction();
      }
    } else if (isFirst
        && requireNonNull(reply.error()).getState().getCode().startsWith("40")
        && !FailoverBacklog.isRefusal(reply.error())
        && !Objects.equals(reply.error().getMessage(), Reply.LOST_LOCK_ERROR.getMessage())
        && call.conflictCount++ < MAX_CONFLICT_RETRY_COUNT) {
      // A deadlock or a conflict within this one request, whose locks no client has relied on.
      return recover(call, reply);
    }
    state = State.ABORTED;
    return completedFuture(reply);
  }

  private CompletableFuture<Reply> settleCommit(Call call) {
    if (transactionId == 0) {
      return recover(call, Reply.createLost());
    }
    state = State.SETTLING;
    return resolveOutcome(transactionId)
        .thenCompose(outcome -> {
          if (outcome.status() == Status.LOST) {
            return recover(call, outcome);
          }
          crashes.reset();
          if (record.hasProvisionalValues()) {
            // The lost reply may have replaced them, and currval must not give a value of no row.
            session.setSequenceValues(record.removeProvisionalValues(session.getSequenceValues()));
          }
          return completedFuture(outcome);
        });
  }

  /** Returns {@link #hasCommittedSettings}, and clears it for the next transaction. */
  boolean takeCommittedSettingsFlag() {
    boolean wasSet = hasCommittedSettings;
    hasCommittedSettings = false;
    return wasSet;
  }

  /** Follows {@code failure}, which shows that the transaction's present ID can never commit. */
  private CompletableFuture<Reply> recover(Call call, Reply failure) {
    if (hasCommittingProcedure && (call.step == null || call.step.request() != Step.COMMIT)) {
      procedureCommits.restoreCommittedSettings();
    }
    if (call.step != null && call.step.request() == Step.COMMIT && hasOnlyRead()) {
      // A quorum has confirmed each reply, and nothing is left to commit.
      return abort().thenApply(_ -> Reply.COMPLETE);
    }
    boolean isRetried =
        record.isReplayable()
            && !commitsInSteps
            && !session.hasIrreversibleEffect()
            && crashes.allowsRepetition()
            && call.retryCount++ < MAX_RETRY_COUNT;
    CompletableFuture<?> aborted = abort();
    if (!isRetried) {
      return aborted
          .thenCompose(_ -> awaitRouteIfIsolated())
          .thenApply(_ -> commitsInSteps ? createPartialCommitReply() : failure);
    }
    if (route != null && routes.supportsExclusionCheck()) {
      record.markSentAsGranted(route.getTerm());
    }
    state = State.UNOPENED;
    transactionId = 0;
    if (record.markAllUnsent() && call.step != null) {
      call.step = call.step.withLostLock();
    }
    return aborted
        .thenCompose(_ -> routes.awaitDelay(RETRY_DELAY_MILLIS))
        .thenCompose(_ -> {
          // The replay repeats its steps, but not the queries that have run on this node's replica.
          if (!session.canForwardCalls()) {
            session.undoTo(0);
          }
          session.restore(call.checkpoint);
          return attempt(call);
        });
  }

  private boolean hasOnlyRead() {
    return !hasReportedEffects && !holdsSessionLocks() && record.hasOnlyPureQueries();
  }

  /**
   * Delays the report of a lost transaction, whose retry would have to wait for a route too. A
   * reply would restart the socket timeout by which the client leaves this node. It never fails.
   */
  private CompletableFuture<?> awaitRouteIfIsolated() {
    if (!routes.isIsolated() || interruptReason != null) {
      return completedFuture(null);
    }
    // The event loop learns that its route has ended only after the transaction does.
    CompletableFuture<?> wait =
        routes.awaitDelay(RETRY_DELAY_MILLIS).thenCompose(_ -> routes.awaitRoute());
    interruptibleWait = wait;
    return wait.handle((_, _) -> interruptibleWait = null);
  }

  /**
   * Returns the result of {@code localWork}, during which no request is in flight. If it waits for
   * a stalled disk, which no interrupt ends, the transaction is aborted to release its locks.
   */
  <T> CompletableFuture<T> abortIfDiskStalls(CompletableFuture<T> localWork) {
    if (state != State.OPEN || localWork.isDone()) {
      return localWork;
    }
    return CompletableFuture.anyOf(localWork, routes.awaitDelay(STALL_CHECK_MILLIS))
        .thenCompose(_ ->
            !localWork.isDone() && isOpenOnStalledNode()
                ? abort().thenCompose(_ -> localWork)
                : abortIfDiskStalls(localWork));
  }

  /** Rolls back the transaction, if it is open, and fails its later requests. */
  CompletableFuture<?> abort() {
    boolean isOpen = state == State.OPEN;
    state = State.ABORTED;
    return isOpen ? getBackend().submit(Step.ROLLBACK) : completedFuture(null);
  }

  private CompletableFuture<Reply> resolveOutcome(long inDoubtId) {
    return new OutcomeQuery(session, routes, this::isClosed, inDoubtId).resolveOutcome(0);
  }

  private Backend getBackend() {
    return requireNonNull(backend, "backend");
  }

  /** A second run would add another index, or with IF NOT EXISTS accept the invalid one. */
  private Reply createPartialCommitReply() {
    if (hasCommittingProcedure) {
      return Reply.createFailure(
          Status.FAILED,
          new SqlException(
                  SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
                  "the coordinator changed or became unreachable during a procedure that commits")
              .with(
                  SqlException.Field.HINT,
                  "Some of its transactions may have committed. It was not run again."));
    }
    return Reply.createFailure(
        Status.FAILED,
        new SqlException(
                SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
                "the coordinator changed or became unreachable during CREATE INDEX CONCURRENTLY")
            .with(
                SqlException.Field.HINT,
                "The index may exist and be invalid. Drop it before retrying."));
  }
}
