package dev.quorate.server.execution;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.quorate.server.execution.Request.Step;
import dev.quorate.sql.SqlEngine;
import dev.quorate.sql.builtin.AdvisoryLocks;
import dev.quorate.sql.catalog.TemporaryStorage;
import dev.quorate.sql.dml.DeferredTriggers;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.SequenceValues;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.runtime.VolatileValues;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.transaction.CoordinatedTransaction;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.LocalStatementMode;
import dev.quorate.transaction.LocalTransaction;
import dev.quorate.transaction.MemoryConsumer;
import dev.quorate.transaction.Outcome;
import dev.quorate.transaction.StatementMemory;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.engine.Coordinator;
import dev.quorate.transaction.locks.LockGroup;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs transactions on this node: on its coordinator, or on its replica. */
public final class LocalBackend implements Backend {
  private static final CompletableFuture<Reply> COMPLETED = completedFuture(Reply.COMPLETE);

  private final ExecutionServices services;
  private final SqlEngine engine;
  final ScheduledExecutorService eventLoop;
  private final SessionState session;
  private final @Nullable Coordinator coordinator;
  private final LockGroup lockGroup;
  private final Admission admission;
  private final OpenPortals portals;
  final Savepoints savepoints;
  private final TransactionIdReservation nextId = new TransactionIdReservation();

  private boolean isBeginPending;
  private long waitedNanos;

  /** Whether the transaction's snapshot is imported, and so can precede the temporary tables. */
  private boolean isAdopted;

  /** When the current request arrived, less the waits that its session's node has reported. */
  private long requestStartNanos;

  /** The same for the first request of the transaction on a coordinator. */
  private long transactionStartNanos;

  /** An interrupt of the current request, which may come while none of its statements runs. */
  private @Nullable SqlException interruptReason;

  private @Nullable Transaction transaction;
  private long transactionId;
  private @Nullable RunningStatement running;

  /** Null unless the transaction has begun to commit, and has such work. */
  private @Nullable DeferredWork deferredWork;

  private boolean isForwarded;
  private boolean announcesCommit;

  /** The session's sequence values before the running statement. They are durably reserved. */
  private SequenceValues durableSequenceValues = SequenceValues.EMPTY;

  private CompletableFuture<Reply> lastReply = COMPLETED;

  /** Completes when the end of the last transaction is durable. */
  private CompletableFuture<?> ending = COMPLETED;

  /** The error of every request to a transaction that was rolled back to free memory. */
  private @Nullable Reply shedReply;

  /** When the last statement ended, or 0 while one runs. */
  private volatile long idleStartNanos;

  /** With a null {@code coordinator}, the transactions are read-only, at a read index. */
  public LocalBackend(
      ExecutionServices services,
      ScheduledExecutorService eventLoop,
      TransactionPacer pacer,
      SessionState session,
      @Nullable Coordinator coordinator) {
    admission = new Admission(pacer, services.admissionGate(), eventLoop);
    savepoints = new Savepoints(session);
    portals = new OpenPortals(eventLoop, () -> running == null && lastReply.isDone());
    this.services = services;
    this.engine = services.engine();
    this.eventLoop = eventLoop;
    this.session = session;
    this.coordinator = coordinator;
    lockGroup =
        coordinator == null
            ? new LockGroup()
            : services.backends().createLockGroup(session.getProcessId());
    if (coordinator != null) {
      services.backends().add(this);
    }
  }

  @Override
  public void beginTransaction(long waitedNanos) {
    this.waitedNanos = waitedNanos;
    isBeginPending = true;
    isAdopted = false;
  }

  /** Follows {@link #beginTransaction} on a replica, and supplies that transaction. */
  public void adoptReader(Transaction reader) {
    isBeginPending = false;
    shedReply = null;
    savepoints.clear();
    transaction = reader;
    isAdopted = true;
  }

  @Override
  public CompletableFuture<Reply> submit(Request request) {
    interruptReason = null;
    requestStartNanos = System.nanoTime() - (isBeginPending ? waitedNanos : 0);
    lastReply = isBeginPending ? admitAndDispatch(request) : dispatch(request);
    return lastReply;
  }

  @Override
  public void interrupt(SqlException reason) {
    interruptReason = reason;
    if (running != null) {
      running.interrupt(reason);
    } else {
      admission.interrupt(reason);
    }
  }

  @Override
  public boolean holdsSessionLocks() {
    return AdvisoryLocks.isHoldingSessionLocks(session);
  }

  @Override
  public void close() {
    close(session::releaseResources);
  }

  @Override
  public void closeBesideReader() {
    close(() -> session.releaseResource(AdvisoryLocks.class));
  }

  private void close(Runnable resourceRelease) {
    interrupt(new SqlException(SqlState.QUERY_CANCELED, "the session ended"));
    var _ =
        lastReply.thenRun(() -> {
          if (running != null) {
            var _ = submit(Step.STOP);
            close(resourceRelease);
          } else {
            var _ = dispatch(Step.ROLLBACK);
            // The read-only backend shares the state, and may close while a statement runs here.
            if (coordinator != null) {
              resourceRelease.run();
              services.backends().remove(this);
            }
          }
        });
  }

  /** See {@link CoordinatedTransaction#recordLockRevocation}. */
  public void recordLockRevocation() {
    if (transaction instanceof CoordinatedTransaction open) {
      open.recordLockRevocation(session.getTransactionTimestamp());
    }
  }

  /** Precedes {@code request} of another node, which may have to replay the open transaction. */
  public void prepareForLostReply(Request request) {
    if (transaction instanceof CoordinatedTransaction open) {
      open.logRevocationAtRollback(
          request == Step.ROLLBACK ? 0 : session.getTransactionTimestamp());
    }
  }

  /**
   * Says whether the session, which is on another node, accepts an intermediate reply to a commit.
   */
  public void setAnnouncesCommit(boolean announcesCommit) {
    isForwarded = true;
    this.announcesCommit = announcesCommit;
  }

  /** Returns whether a commit request could get an intermediate reply now. */
  public boolean mayAnnounceCommit() {
    return announcesCommit && DeferredTriggers.hasPendingEvents(session);
  }

  /** Starts a read-write transaction on this node's replica. A rollback request ends it. */
  public LocalTransaction beginLocalTransaction() {
    LocalTransaction local = services.database().beginLocal();
    transaction = local;
    return local;
  }

  /** Is {@link #beginLocalTransaction} for one statement of a READ COMMITTED transaction. */
  public LocalTransaction beginLocalStatement(LocalStatementMode mode) {
    LocalTransaction local = services.database().beginLocalStatement(mode);
    transaction = local;
    return local;
  }

  /** Starts to load the row of {@code key} into this node's caches. */
  public void cacheRow(byte[] key) {
    services.workers().runOptionalTask(() -> services.database().cacheRow(key));
  }

  /**
   * Runs a statement of {@code local}, which this backend began, and records its accesses. With
   * {@code mayStream}, a query can give an intermediate reply, which {@link #submit} answers.
   */
  public CompletableFuture<Reply> executeLocally(
      LocalTransaction local,
      Request.Execute request,
      long[] suppliedValues,
      boolean mayBeLong,
      boolean mayStream) {
    interruptReason = null;
    lastReply =
        startStatement(
            local,
            request.source(),
            false,
            null,
            statement -> {
              // A catalog that is not cached is loaded first, or no statement would ever be short.
              engine.getCatalog(local);
              checkTemporaryStorage(local, request);
              local.startRecording(mayBeLong);
              ExecuteAttempt attempt =
                  new ExecuteAttempt(request, request.source().resolve(engine), local, statement);
              if (mayStream) {
                attempt.allowLocalStreaming(session);
              }
              return attempt.run(engine, session, suppliedValues);
            });
    return lastReply;
  }

  /** Returns null if it is idle or not of {@code current}. Other threads get recent values. */
  @Nullable BackendActivity findActivity(Coordinator current) {
    int processId = session.getProcessId();
    LockGroup.Wait wait = lockGroup.findWait();
    if (!current.equals(coordinator)) {
      return null;
    } else if (wait != null) {
      return BackendActivity.createLockWait(processId, transactionId, wait);
    } else if (admission.isWaiting()) {
      return BackendActivity.create(processId, 0, "Admission");
    } else if (transaction != null) {
      return BackendActivity.create(processId, transactionId, null);
    }
    return ending.isDone() ? null : BackendActivity.create(processId, transactionId, "SyncRep");
  }

  public ReplayCounters getReplayCounters() {
    return services.replayCounters();
  }

  /** Returns the ID that the next transaction will have if it begins soon. */
  public long reserveNextTransactionId() {
    return nextId.reserveId(requireNonNull(coordinator, "coordinator"));
  }

  /** Returns the ID of the last transaction, and that reserved for the next. Either may be 0. */
  public List<Long> listTransactionIds() {
    return List.of(transactionId, nextId.getId());
  }

  private CompletableFuture<Reply> admitAndDispatch(Request request) {
    isBeginPending = false;
    if (coordinator != null && transaction != null) {
      // The session ends, and closing this backend rolls that transaction back.
      return completedFuture(Reply.createDesynchronized("the previous transaction is still open"));
    }
    shedReply = null;
    savepoints.clear();
    Isolation isolation =
        session.isSerializable() ? Isolation.SERIALIZABLE : Isolation.READ_COMMITTED;
    if (coordinator == null) {
      transaction = services.database().beginReadOnly(isolation);
      return dispatch(request);
    }
    return admission
        .acquire(waitedNanos, request)
        .handle((_, refusal) -> {
          long nowNanos = System.nanoTime();
          services
              .failoverBacklog()
              .recordStart(coordinator.getTerm(), nowNanos - requestStartNanos, nowNanos);
          if (refusal != null) {
            return completedFuture(Errors.toReply(refusal));
          }
          if (interruptReason != null) {
            admission.release();
            return completedFuture(Errors.toReply(interruptReason));
          }
          transactionId =
              request instanceof Request.Replay replay
                  ? replay.transactionId()
                  : nextId.takeId(coordinator);
          transaction = coordinator.begin(transactionId, isolation, lockGroup);
          transactionStartNanos = requestStartNanos;
          services.overloadDetector().recordStart();
          ((CoordinatedTransaction) transaction)
              .setMemoryConsumer(new OpenTransaction(transaction));
          return dispatch(request);
        })
        .thenCompose(Function.identity());
  }

  CompletableFuture<Reply> dispatch(Request request) {
    Transaction open = transaction;
    if (request instanceof Request.Settle settle) {
      return resolveOutcome(settle.transactionId());
    }
    if (request instanceof Request.AllocateSequenceValues draw) {
      return handleOnEventLoop(
          SequenceAllocation.allocateValues(
              requireNonNull(coordinator, "coordinator"), draw, services.workers(), eventLoop),
          (reply, failure) -> failure == null ? reply : Errors.toReply(failure));
    }
    if (open == null) {
      return request == Step.ROLLBACK
          ? COMPLETED
          : completedFuture(shedReply != null ? shedReply : Reply.createLost());
    }
    try {
      return switch (request) {
        case Request.Execute execute -> execute(open, execute);
        case Request.Describe describe -> describe(open, describe.source());
        case Step.COMMIT -> commit(open);
        case Step.ROLLBACK -> endTransaction(open, Transaction::rollback);
        case Request.Replay replay ->
            new Replayer(this, engine, session, (CoordinatedTransaction) open, replay).run();
        case Step.REVEAL_ID -> revealId(open);
        case Step.CREATE_SAVEPOINT ->
            completedFuture(Reply.createComplete(savepoints.create(open)));
        case Request.RollbackToSavepoint(int handle) -> {
          int savepoint = savepoints.resolve(handle);
          yield handleOnEventLoop(
              open.startRollbackToSavepoint(savepoint),
              (_, failure) -> {
                if (failure != null) {
                  return Errors.toReply(failure);
                }
                savepoints.finishRollback(handle);
                return Reply.COMPLETE;
              });
        }
        default -> trackStatement(open, 0, requireNonNull(running, "running").resume(request));
      };
    } catch (RuntimeException failure) {
      return completedFuture(Errors.toReply(failure));
    }
  }

  /** It is a statement, so that a switchover waits for the transaction. */
  private CompletableFuture<Reply> revealId(Transaction open) {
    running = createStatement(open, true, _ -> Reply.createComplete(open.revealId()));
    return trackStatement(open, 0, running.start(false));
  }

  private CompletableFuture<Reply> execute(Transaction open, Request.Execute request) {
    StatementSource source = request.source();
    return startStatement(
        open,
        source,
        request.hasFlag(Request.Execute.COMMIT_FOLLOWS),
        null,
        statement -> {
          if (!isAdopted) {
            checkTemporaryStorage(open, request);
          }
          return new ExecuteAttempt(request, source.resolve(engine), open, statement)
              .run(engine, session, VolatileValues.NONE);
        });
  }

  /**
   * Ends a session whose temporary tables were freed while its node was no member. It runs within
   * each attempt at {@code request}, since only that snapshot shows what the statement would read.
   */
  void checkTemporaryStorage(Transaction open, Request.Execute request) {
    Request.PortalCall call = request.portalCall();
    if (!session.getTemporaryObjects().isEmpty()
        && (call == null || call.action() == Request.PortalCall.Action.OPEN)
        && request.source().resolve(engine).needsSnapshot()
        && TemporaryStorage.isFreed(
            open, session.getProcessId(), engine.createContext(session, open).getCatalog())) {
      throw new SqlException(
          SqlState.ADMIN_SHUTDOWN,
          "terminating connection because the storage of its temporary tables was freed");
    }
  }

  private CompletableFuture<Reply> describe(Transaction open, StatementSource source) {
    return startStatement(
        open,
        source,
        false,
        null,
        _ ->
            Reply.createComplete(Reply.Analysis.of(engine, source.resolve(engine), session, open)));
  }

  /**
   * Makes one attempt at a statement that has no output, and returns null if it succeeds. Otherwise
   * it returns the failure or the wait, for {@link #startStatement}.
   */
  @Nullable RuntimeException runAttemptInline(
      Transaction open, SessionSettings settings, Supplier<Reply> attempt) {
    if (interruptReason != null) {
      return interruptReason;
    }
    open.setLockTimeout(settings.current().getLockTimeoutMillis());
    open.setBlocking(false);
    try (var _ = StatementMemory.open(new OpenTransaction(open))) {
      open.runStatement(attempt);
      return null;
    } catch (RuntimeException failure) {
      return failure;
    }
  }

  /** Returns the age of the current request, with its waits on the session's node. */
  long getWaitedNanos() {
    return System.nanoTime() - requestStartNanos;
  }

  /** Follows a request's last statement. */
  void recordIdleStart() {
    idleStartNanos = System.nanoTime();
    admission.renewForIdleTime();
  }

  /** {@code firstFailure}, unless null, has ended an attempt that the caller made by itself. */
  CompletableFuture<Reply> startStatement(
      Transaction open,
      StatementSource source,
      boolean commitFollows,
      @Nullable RuntimeException firstFailure,
      Function<RunningStatement, Reply> attempt) {
    open.setLockTimeout(session.getSettings().getLockTimeoutMillis());
    boolean isLong = source.text().length() > StatementSource.MAX_INLINE_LENGTH;
    SessionState.Checkpoint checkpoint = session.createCheckpoint();
    Function<RunningStatement, Reply> boundedAttempt =
        current -> {
          session.restore(checkpoint);
          return isLong
              ? services.planningMemory().runWithin(source.text(), () -> attempt.apply(current))
              : attempt.apply(current);
        };
    RunningStatement statement = createStatement(open, commitFollows, boundedAttempt);
    running = statement;
    statement.setSource(source);
    CompletableFuture<Reply> reply =
        firstFailure == null ? statement.start(isLong) : statement.continueAfter(firstFailure);
    if (!isLong && statement.isLong()) {
      admission.recordLongStatement(source);
    }
    return trackStatement(open, source.parsed() == null ? source.offset() : 0, reply);
  }

  private RunningStatement createStatement(
      Transaction open, boolean commitFollows, Function<RunningStatement, Reply> attempt) {
    durableSequenceValues = session.getSequenceValues();
    RunningStatement statement =
        new RunningStatement(open, portals, eventLoop, services.workers(), commitFollows, attempt);
    if (interruptReason != null) {
      statement.interrupt(interruptReason);
    }
    return statement;
  }

  private CompletableFuture<Reply> trackStatement(
      Transaction open, int positionOffset, CompletableFuture<Reply> pendingReply) {
    idleStartNanos = 0;
    admission.renewForStatement();
    if (coordinator != null && running != null && running.hasBlocked() && !pendingReply.isDone()) {
      new LockWaitDeadline(
              services,
              eventLoop,
              lockGroup,
              running,
              requestStartNanos,
              session.getSettings().getLockTimeoutMillis() > 0)
          .start(coordinator, pendingReply);
    }
    return pendingReply.thenApply(reply -> {
      recordIdleStart();
      if (reply.isIntermediate()) {
        return reply;
      }
      running = null;
      portals.finishStatement(reply);
      if (reply.status() == Reply.Status.LOST) {
        session.setSequenceValues(durableSequenceValues);
      }
      SqlException error = reply.error();
      undoSessionLocksIfRetryable(reply);
      return new Reply(
          reply.status(),
          reply.output(),
          reply.tag(),
          open.hasEffects() ? transactionId : 0,
          reply.detail(),
          error == null ? null : Errors.shiftPosition(error, positionOffset));
    });
  }

  private CompletableFuture<Reply> commit(Transaction open) {
    DeferredWork work = deferredWork;
    if (work != null) {
      // The session has answered an announcement.
      return continueCommit(
          open,
          work,
          running == null
              ? completedFuture(work.getSuccessReply())
              : trackStatement(open, 0, running.resume(Step.CONTINUE)));
    }
    if (!engine.hasDeferredWork(session, open)) {
      return endTransaction(open, Transaction::commit);
    }
    work = new DeferredWork(engine, session, open, mayAnnounceCommit(), isForwarded);
    deferredWork = work;
    running = createStatement(open, true, work::runAttempt);
    return continueCommit(open, work, trackStatement(open, 0, running.start(false)));
  }

  private CompletableFuture<Reply> continueCommit(
      Transaction open, DeferredWork work, CompletableFuture<Reply> pendingReply) {
    return pendingReply.thenCompose(reply -> {
      if (reply.error() != null) {
        return endTransaction(open, Transaction::rollback).thenApply(_ -> reply);
      }
      if (!reply.isIntermediate()) {
        session.notifyCommitListener();
      }
      Reply announcement = reply.isIntermediate() ? reply : work.takeAnnouncement();
      return announcement != null
          ? completedFuture(announcement)
          : endTransaction(open, Transaction::commit)
              .thenApply(end -> end.error() == null ? end.withOutput(reply.output()) : end);
    });
  }

  private CompletableFuture<Reply> endTransaction(
      Transaction open, Function<Transaction, CompletableFuture<?>> operation) {
    portals.closeAll();
    deferredWork = null;
    CompletableFuture<?> end = operation.apply(open);
    ending = end;
    transaction = null;
    admission.release();
    if (coordinator != null) {
      long nowNanos = System.nanoTime();
      services.overloadDetector().recordEnd(nowNanos - transactionStartNanos, nowNanos);
    }
    return handleOnEventLoop(
        end,
        (_, failure) ->
            failure == null
                ? Reply.COMPLETE
                : undoSessionLocksIfRetryable(Errors.toReply(failure)));
  }

  /** Returns {@code reply}. The session runs an autocommit statement again after 40001. */
  private Reply undoSessionLocksIfRetryable(Reply reply) {
    SqlException error = reply.error();
    if (error != null
        && error.getState() == SqlState.SERIALIZATION_FAILURE
        && coordinator != null
        && !session.isInTransactionBlock()) {
      AdvisoryLocks.undoSessionLockChanges(session);
    }
    return reply;
  }

  private CompletableFuture<Reply> resolveOutcome(long inDoubtId) {
    return handleOnEventLoop(
        requireNonNull(coordinator, "coordinator").resolveOutcome(inDoubtId),
        (result, _) ->
            result == Outcome.COMMITTED
                ? Reply.COMPLETE
                : result == Outcome.ABORTED ? Reply.createLost() : Reply.createInDoubt());
  }

  private <T, R> CompletableFuture<R> handleOnEventLoop(
      CompletableFuture<T> future, BiFunction<T, Throwable, R> handler) {
    return future.isDone() ? future.handle(handler) : future.handleAsync(handler, eventLoop);
  }

  /** Shedding it fails its running request, and then rolls it back. */
  private final class OpenTransaction implements MemoryConsumer {
    private final Transaction open;

    OpenTransaction(Transaction open) {
      this.open = open;
    }

    @Override
    public void shed(TransactionException reason) {
      eventLoop.execute(() -> {
        if (!open.equals(transaction)) {
          return;
        }
        if (running != null) {
          running.shed(reason);
        }
        if (!lastReply.isDone()) {
          interruptReason = Errors.toSqlException(reason);
          var _ = lastReply.thenRun(() -> shed(reason));
        } else if (running == null) {
          shedReply = Errors.toReply(reason);
          var _ = endTransaction(open, Transaction::rollback);
        }
      });
    }

    @Override
    public long getIdleNanos() {
      long startNanos = idleStartNanos;
      return startNanos == 0 ? 0 : System.nanoTime() - startNanos;
    }
  }
}
