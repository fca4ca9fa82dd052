package dev.quorate.server.routing;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.quorate.server.execution.LocalBackend;
import dev.quorate.server.execution.LockSummary;
import dev.quorate.server.execution.ReplayStep;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.ReplyDigest;
import dev.quorate.server.execution.Request;
import dev.quorate.server.execution.Request.Step;
import dev.quorate.server.execution.StatementSource;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.effect.PlanEffects;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.SequenceValues;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.runtime.VolatileValues;
import dev.quorate.sql.settings.LocalExecutionMode;
import dev.quorate.transaction.LocalTransaction;
import dev.quorate.transaction.LocalTransaction.SequenceDemand;
import dev.quorate.transaction.LocalTransaction.StatementEffects;
import java.util.Arrays;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs the statements of one transaction on this node, and says what each needs next. */
final class LocalExecution {
  /** What became of a statement. */
  sealed interface Result {}

  /** The client may have {@code reply} now. */
  record Answered(Reply reply) implements Result {}

  /**
   * The client may have {@code reply} once the coordinator has confirmed {@code step}.
   *
   * @param drawnValues the step's sequence values, which the session gets if it does
   */
  record Unconfirmed(ReplayStep step, Reply reply, SequenceValues drawnValues) implements Result {}

  /**
   * The statement has no effect here. The coordinator must run {@code step}, and all later ones.
   */
  record HandedOver(ReplayStep step) implements Result {}

  /** The coordinator must run {@code step}, but a later statement may run here again. */
  record Forwarded(ReplayStep step) implements Result {}

  private record Stream(ReplayStep step, ReplyDigest.Builder digest) {}

  /**
   * The replica usually needs one client round trip to apply the commit that caused a divergence.
   */
  private static final int MAX_REBUILD_COUNT = 3;

  /** Scanning this many rows again costs about as much as repeating a statement by key. */
  private static final int RESCAN_ROWS_PER_EXECUTION = 8;

  /** The worth, in executions, of holding a row for microseconds instead of round trips. */
  private static final int DEFERRED_LOCK_CREDIT = 2;

  /** One is the norm. More are needed only if the placeholders led the statement astray. */
  private static final int MAX_FETCH_COUNT = 3;

  private final SessionState session;
  private final LocalBackend backend;
  private final CoordinatorLink link;
  private final LocalTransaction transaction;

  /** Whether the coordinator has met newer rows than the snapshot has. */
  private boolean isDiverged;

  private int rebuildCount;

  /** Null unless a query has sent a part of its result. */
  private @Nullable Stream stream;

  private @Nullable SqlStatement firstStatement;

  /**
   * The executions here that the coordinator or a rebuild repeats, less the replies that needed no
   * request. It starts below zero so that a tie stays local, where locks are held more briefly.
   */
  private int netCost = -1;

  /** The statements that have changed stored rows since the coordinator last confirmed one. */
  private int deferredLockCount;

  LocalExecution(SessionState session, LocalBackend backend, CoordinatorLink link) {
    this.session = session;
    this.backend = backend;
    this.link = link;
    transaction = backend.beginLocalTransaction();
  }

  /** Returns whether {@code request} is to try running locally. Call it once for each request. */
  static boolean tryAdmitRequest(Request request, LocalExecutionMode mode) {
    if (mode == LocalExecutionMode.OFF) {
      return false;
    }
    SqlStatement statement = request.findStatement();
    if (statement == null) {
      return request instanceof Request.Describe || request == Step.CREATE_SAVEPOINT;
    }
    return statement.isDataStatement()
        && statement.getText().length() <= StatementSource.MAX_INLINE_LENGTH
        && (statement.getLockDeferral().countExecution() || mode == LocalExecutionMode.ALWAYS);
  }

  /** Makes the backend's transaction a read-only one with the same snapshot. */
  void continueReadOnly() {
    transaction.forbidWrites();
  }

  /** Reports the cost of the transaction, unless the coordinator has no part in it. */
  void finish() {
    if (firstStatement != null && (link.getRecord().hasWrites() || !link.isUnopened())) {
      firstStatement
          .getLockDeferral()
          .recordLocalCost(netCost - DEFERRED_LOCK_CREDIT * deferredLockCount);
    }
  }

  void markDiverged() {
    isDiverged = true;
    link.getRecord().assumeWrites();
  }

  /** Runs a request that {@link #tryAdmitRequest} has accepted. */
  CompletableFuture<Result> run(Request request) {
    ReplayStep step = ReplayStep.of(request, session);
    // A transaction that has lost its locks takes them again before others have had them.
    if (!link.getRecord().hasRoomFor(step)
        || link.isOpenOnStalledNode()
        || link.hasLostTransaction()) {
      return completedFuture(new HandedOver(step));
    }
    if (request == Step.CREATE_SAVEPOINT) {
      return completedFuture(
          new Answered(Reply.createComplete(link.getRecord().addUnsentSavepoint(step))));
    }
    if (request instanceof Request.Execute execute) {
      return isDiverged ? rebuildAndExecute(execute, step) : execute(execute, step, 0);
    }
    return link.abortIfDiskStalls(backend.submit(request))
        .thenApply(reply -> reply.error() == null ? new Answered(reply) : handOver(step));
  }

  /** Returns whether a query waits for {@link #resumeStream}. */
  boolean isStreaming() {
    return stream != null;
  }

  /** Answers the query's last intermediate reply. */
  CompletableFuture<Reply> resumeStream(Request request) {
    return backend.submit(request).thenApply(this::recordChunk);
  }

  /** A later write has the coordinator repeat the query, and compare all that the client saw. */
  private Reply recordChunk(Reply reply) {
    Stream current = requireNonNull(stream, "stream");
    if (reply.isIntermediate()) {
      current.digest().addChunk(reply.output());
      return reply;
    }
    stream = null;
    ReplayStep step = current.step();
    if (reply.detail() instanceof Reply.Recording(long[] values, LockSummary locks)) {
      step = step.withValues(values, locks, false);
    }
    link.getRecord().addUnsent(step.withResult(current.digest().build(reply), null, false), false);
    recordExecution(
        requireNonNull(step.request().findStatement()), transaction.getStatementEffects());
    netCost--;
    return reply;
  }

  private void recordExecution(SqlStatement statement, StatementEffects effects) {
    firstStatement = firstStatement == null ? statement : firstStatement;
    if (effects.accessLog() == null) {
      netCost += 1 + effects.workCount() / RESCAN_ROWS_PER_EXECUTION;
    }
  }

  /**
   * Executes the transaction so far again, on a newer snapshot. If every reply is the same, the
   * client has seen only that snapshot, and its writes can go on being deferred.
   */
  private CompletableFuture<Result> rebuildAndExecute(Request.Execute request, ReplayStep step) {
    if (!link.getRecord().isReplayable() || rebuildCount == MAX_REBUILD_COUNT) {
      return completedFuture(new HandedOver(step));
    }
    PlanEffects effects = request.getSyntacticEffects();
    if (!effects.needsCoordinator() || !mayDeferLocks(effects)) {
      return completedFuture(new Forwarded(step));
    }
    rebuildCount++;
    SessionState.Checkpoint checkpoint = session.createCheckpoint();
    transaction.restart();
    return repeatSteps(link.getRecord().getSteps().iterator())
        .thenCompose(isRepeated -> {
          session.restore(checkpoint);
          session.setStatementTimestamp(step.statementTimestamp());
          if (link.getInterruptReason() != null) {
            return completedFuture(handOver(step));
          }
          isDiverged = !isRepeated;
          return isRepeated ? execute(request, step, 0) : completedFuture(new Forwarded(step));
        });
  }

  private CompletableFuture<Boolean> repeatSteps(Iterator<ReplayStep> steps) {
    while (steps.hasNext()) {
      ReplayStep step = steps.next();
      if (step.request() instanceof Request.Execute execute) {
        netCost++;
        session.setSessionSettings(step.settings());
        session.setStatementTimestamp(step.statementTimestamp());
        CompletableFuture<Boolean> isRepeated =
            link.abortIfDiskStalls(
                    backend.executeLocally(
                        transaction, execute, step.volatileValues(), false, false))
                .thenApply(reply -> isRepetitionOf(step, reply));
        if (!isRepeated.getNow(false)) {
          return isRepeated.thenCompose(is -> is ? repeatSteps(steps) : completedFuture(false));
        }
      }
    }
    return completedFuture(true);
  }

  private boolean isRepetitionOf(ReplayStep step, Reply reply) {
    return link.getInterruptReason() == null
        && reply.error() == null
        && requireNonNull(step.expectedReply()).matches(reply)
        && !transaction.getStatementEffects().hasPlaceholders();
  }

  private CompletableFuture<Result> execute(
      Request.Execute request, ReplayStep step, int fetchCount) {
    SessionState.Checkpoint checkpoint = session.createCheckpoint();
    // After a hand-over, a transaction that only reads would lose its snapshot in a failover.
    // A later write repeats all long reads, which must not count toward one statement's timeout.
    boolean mayBeLong =
        session.getSettings().getStatementTimeoutMillis() == 0
            && !request.getSyntacticEffects().needsCoordinator()
            && !link.getRecord().hasWrites()
            && link.isUnopened();
    // No replay matches a stream that has failed, and ROLLBACK TO would let a write follow it.
    boolean mayStream = mayBeLong && !link.getRecord().hasSavepoints();
    // A local statement cannot call currval, and this leaves exactly the values that it draws.
    session.setSequenceValues(SequenceValues.EMPTY);
    session.clearPlanEffects();
    return link.abortIfDiskStalls(
            backend.executeLocally(
                transaction, request, step.volatileValues(), mayBeLong, mayStream))
        .thenCompose(reply -> {
          SequenceValues drawnValues = session.getSequenceValues();
          session.setSequenceValues(checkpoint.sequenceValues());
          if (reply.isIntermediate()) {
            stream = new Stream(step, new ReplyDigest.Builder());
            return completedFuture(new Answered(recordChunk(reply)));
          }
          StatementEffects effects = transaction.getStatementEffects();
          boolean needsValues = effects.hasPlaceholders();
          if (reply.status() == Reply.Status.TEMPLATE_REJECTED) {
            return completedFuture(new Answered(reply));
          }
          // The coordinator's execution leaves its own deferred checks.
          session.rollBackTo(checkpoint);
          if (!needsValues
              && reply.detail() instanceof Reply.Recording(long[] values, LockSummary locks)) {
            // With other rows it may write and still give this reply, so it counts as a write.
            boolean writesRows =
                effects.writesRows()
                    || session.getPlanEffects().contains(Effect.WRITES_UNCOUNTED_ROWS);
            ReplayStep executed =
                addValues(step, values, addRowLockDigest(locks, effects, reply), effects)
                    .withResult(ReplyDigest.of(reply), effects.accessLog(), writesRows);
            if (link.getRecord().hasRoomFor(executed)) {
              return completedFuture(
                  classifyResult(request, executed, reply, effects, drawnValues));
            }
          }
          // An error may come from the snapshot's age, so only the coordinator reports one.
          transaction.undoStatement();
          return needsValues
                  && !wouldDiscardValues(effects)
                  && fetchCount < MAX_FETCH_COUNT
                  && link.getInterruptReason() == null
              ? fetchValues(request, step, effects, 0, fetchCount + 1)
              : completedFuture(handOver(step));
        });
  }

  /**
   * Returns whether the coordinator would execute a query again at once, and draw new sequence
   * values because a deferred lock precedes them. Fetching values for it would only leave a gap.
   */
  private boolean wouldDiscardValues(StatementEffects effects) {
    return !effects.needsId()
        && effects.accessLog() == null
        && !effects.writesRows()
        && (effects.locksStoredRow() || link.getRecord().hasDeferredRowLocks());
  }

  /** Fetches the demands of {@code effects} from {@code demandIndex} on, and executes again. */
  private CompletableFuture<Result> fetchValues(
      Request.Execute request,
      ReplayStep step,
      StatementEffects effects,
      int demandIndex,
      int fetchCount) {
    if (link.getInterruptReason() != null) {
      return completedFuture(handOver(step));
    }
    if (effects.needsId()) {
      return link.revealId()
          .thenCompose(reply -> {
            if (reply.error() != null) {
              return completedFuture(new Answered(reply));
            }
            transaction.setId(link.getTransactionId());
            return execute(request, step, fetchCount);
          });
    }
    if (demandIndex == effects.sequenceDemands().size()) {
      return execute(request, step, fetchCount);
    }
    SequenceDemand demand = effects.sequenceDemands().get(demandIndex);
    return link.allocateSequenceValues(
            new Request.AllocateSequenceValues(
                demand, transaction.getSnapshotTerm(), transaction.getSchemaVersion()))
        .thenCompose(reply -> {
          if (!(reply.detail() instanceof Reply.DrawnValues(long[] drawn))) {
            return completedFuture(isUnavailable(reply) ? new Answered(reply) : handOver(step));
          }
          transaction.supplyRewindCount(
              demand.sequenceId(), drawn.length > demand.count() ? (int) drawn[demand.count()] : 0);
          long[] values =
              VolatileValues.appendDraws(
                  step.volatileValues(),
                  VolatileValues.getSource(demand.sequenceId(), transaction),
                  Arrays.copyOf(drawn, demand.count()));
          return fetchValues(
              request,
              addValues(step, values, LockSummary.NONE, effects),
              effects,
              demandIndex + 1,
              fetchCount);
        });
  }

  /**
   * A reply goes out at once unless it is likely to change before the commit: it reports a lock,
   * the absence of a target row, or data that depends on a row which others may be changing.
   */
  private Result classifyResult(
      Request.Execute request,
      ReplayStep step,
      Reply reply,
      StatementEffects effects,
      SequenceValues drawnValues) {
    ReplayRecord record = link.getRecord();
    SqlStatement statement = requireNonNull(request.source().parsed());
    recordExecution(statement, effects);
    if (step.writesRows() && isReadOfReader(statement, step, effects)) {
      netCost--;
      record.addUnsentRead(step);
      return new Answered(reply);
    }
    PlanEffects planEffects = session.getPlanEffects();
    boolean reportsLock =
        planEffects.needsCoordinator()
            && effects.readsRows()
            && !(effects.writesRows() && mayDeferLocks(planEffects));
    boolean followsRowLock =
        effects.locksStoredRow()
            // A rebuilt write can have an older value than the coordinator's, with the same reply.
            || (rebuildCount > 0 && effects.readsRows() && !effects.writesRows())
            || (record.hasDeferredRowLocks()
                && (effects.readsRows() || step.hasProvisionalValues()));
    // An answered step's error aborts the whole transaction, but ROLLBACK TO must undo a timeout.
    boolean mayTimeOutInSavepoint =
        effects.writesRows()
            && record.hasSavepoints()
            && (session.getSettings().getLockTimeoutMillis() > 0
                || session.getSettings().getStatementTimeoutMillis() > 0);
    if (reportsLock
        || mayTimeOutInSavepoint
        || (followsRowLock && (!effects.writesRows() || reply.countRows() > 0))) {
      netCost += effects.accessLog() == null ? 0 : 1;
      deferredLockCount = 0;
      return new Unconfirmed(step, reply, drawnValues);
    }
    session.setSequenceValues(session.getSequenceValues().withAll(drawnValues));
    netCost--;
    deferredLockCount += effects.locksStoredRow() ? 1 : 0;
    // An upsert that inserted here may find a stored row on the coordinator.
    record.addUnsent(
        step,
        effects.locksStoredRow()
            || (effects.locksKeys() && planEffects.contains(Effect.LOCKS_STORED_ROWS)));
    return new Answered(reply);
  }

  /**
   * Returns whether a query's routines have only read, as has the transaction so far. Unless it
   * writes later, it is serialized at its snapshot, and no replay gives them other rows.
   */
  private boolean isReadOfReader(
      SqlStatement statement, ReplayStep step, StatementEffects effects) {
    return !effects.writesRows()
        && !effects.locksKeys()
        && step.volatileValues().length == 0
        && statement.isQueryWithoutWrites()
        && !statement.getSyntacticEffects().needsCoordinator()
        && !link.getRecord().hasWrites()
        && link.isUnopened();
  }

  /** Returns false if the reply reports the outcome of a lock request. */
  private static boolean mayDeferLocks(PlanEffects effects) {
    return !effects.contains(Effect.LOCKS_READ_ROWS)
        && !effects.contains(Effect.REVEALS_INSERT_CONFLICT);
  }

  /**
   * Lets a replay after a failover compare the rows that the coordinator locks for the statement. A
   * write by key that returns no row, which is most of any load, sends no digest.
   */
  private LockSummary addRowLockDigest(LockSummary locks, StatementEffects effects, Reply reply) {
    boolean isPlainWrite =
        effects.writesRows() && effects.accessLog() != null && reply.countRows() == 0;
    return isPlainWrite || transaction.getRowLockDigest() == 0 || !link.supportsLockDigests()
        ? locks
        : locks.withRowLockDigest(transaction.getRowLockDigest());
  }

  private ReplayStep addValues(
      ReplayStep step, long[] values, LockSummary locks, StatementEffects effects) {
    return values.length == 0 && locks.equals(LockSummary.NONE)
        ? step
        : step.withValues(
            values, locks, effects.locksStoredRow() || link.getRecord().hasDeferredRowLocks());
  }

  private Result handOver(ReplayStep step) {
    SqlException reason = link.getInterruptReason();
    return reason == null
        ? new HandedOver(step)
        : new Answered(Reply.createFailure(Reply.Status.FAILED, reason));
  }

  private static boolean isUnavailable(Reply reply) {
    return requireNonNull(reply.error()).getState() == SqlState.CANNOT_CONNECT_NOW;
  }
}
