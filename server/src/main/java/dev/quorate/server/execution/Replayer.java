package dev.quorate.server.execution;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.quorate.server.execution.Reply.Status;
import dev.quorate.sql.SqlEngine;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.SequenceValues;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.runtime.VolatileValues;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.transaction.CoordinatedTransaction;
import dev.quorate.transaction.LockContention;
import dev.quorate.transaction.WouldBlockException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@link Request.Replay} on the coordinator. A step whose recorded reads still hold is
 * repeated from its access log; any other is executed, and must give the reply that its client saw.
 */
final class Replayer {
  private static final Reply REPEATED = Reply.createComplete(new Reply.Confirmation(false));
  private static final CompletableFuture<Reply> COMPLETED = completedFuture(Reply.COMPLETE);

  /** Discards an attempt whose access log does not hold. The statement's next one runs its SQL. */
  @SuppressWarnings("StaticAssignmentOfThrowable") // It has no stack trace and no mutable state.
  private static final WouldBlockException NEEDS_EXECUTION = WouldBlockException.forSharedWork();

  /** Fails an execution that has locked a stored row which its supplied values did not follow. */
  @SuppressWarnings("StaticAssignmentOfThrowable") // Likewise.
  private static final SqlException NEEDS_NEW_VALUES =
      new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: a concurrent transaction inserted a row that the statement changes");

  private final LocalBackend backend;
  private final SqlEngine engine;
  private final SessionState session;
  private final CoordinatedTransaction transaction;
  private final Request.Replay replay;

  // The state of the session when the request was made, which the answered steps replace meanwhile.
  private final SessionSettings settings;
  private final long statementTimestamp;
  private final boolean isReadOnly;
  private final SequenceValues initialSequenceValues;

  /** Null unless the replay has granted steps, for which it applies. */
  private final @Nullable ReplayDeadline deadline;

  private int stepIndex;

  /** Whether a step that writes was executed, and may have met other rows, or took new values. */
  private boolean hasOtherWrites;

  private boolean hasNewValues;

  /** The source, with its rewind count, of the answered steps' values from each sequence. */
  private final Map<Integer, Long> sourcesBySequenceId = new HashMap<>();

  /**
   * Whether the last executed step drew from other sequences, as after a restart or a rewind, or
   * ran other utility statements.
   */
  private boolean hasOtherSessionState;

  /** Whether any step has sequence or clock values, which must follow the order of its locks. */
  private final boolean hasOrderedValues;

  /** Whether another transaction may have held one of the locks so far, since the snapshot. */
  private boolean isContended;

  /**
   * Whether the values of the later steps precede those of an earlier holder of an inserted key.
   */
  private boolean hasLostInsertionRace;

  Replayer(
      LocalBackend backend,
      SqlEngine engine,
      SessionState session,
      CoordinatedTransaction transaction,
      Request.Replay replay) {
    this.backend = backend;
    this.engine = engine;
    this.session = session;
    this.transaction = transaction;
    this.replay = replay;
    settings = session.getSessionSettings();
    statementTimestamp = session.getStatementTimestamp();
    isReadOnly = session.isReadOnly();
    initialSequenceValues = session.getSequenceValues();
    hasOrderedValues = replay.hasOrderedValues();
    deadline = replay.grantedSteps() == null ? null : new ReplayDeadline(backend, engine, replay);
  }

  CompletableFuture<Reply> run() {
    if (replay.mayCommit()) {
      transaction.expectCommit();
    }
    return runRemainingSteps();
  }

  private CompletableFuture<Reply> runRemainingSteps() {
    for (; stepIndex < replay.answered().size(); stepIndex++) {
      CompletableFuture<Reply> pending = runAnsweredStep(replay.answered().get(stepIndex));
      Request.GrantedSteps granted = replay.grantedSteps();
      if (granted != null && stepIndex == granted.stepCount() - 1) {
        pending = pending.thenApply(reply -> checkExclusion(reply, granted.term()));
      }
      if (!pending.isDone() || pending.resultNow().error() != null) {
        return pending.thenCompose(this::continueAfter);
      }
    }
    ReplayStep last = replay.last();
    if (last == null || last.request() == Request.Step.CREATE_SAVEPOINT) {
      backend.recordIdleStart();
    }
    return last == null
        ? completedFuture(createConfirmation())
        : runLastStep(hasLostInsertionRace ? last.withLostLock() : last);
  }

  private Reply checkExclusion(Reply reply, long grantingTerm) {
    SqlException refusal = requireNonNull(deadline).stop();
    if (refusal != null && reply.error() == null) {
      // The interrupt would otherwise fail a later step.
      return Reply.createFailure(Status.FAILED, refusal);
    }
    return reply.error() != null
            || transaction.isExclusionIntact(session.getTransactionTimestamp(), grantingTerm)
        ? reply
        : Reply.createFailure(Status.FAILED, Reply.LOST_LOCK_ERROR);
  }

  private CompletableFuture<Reply> continueAfter(Reply reply) {
    SqlException error = reply.error();
    if (error == null) {
      stepIndex++;
      return runRemainingSteps();
    }
    if (deadline != null) {
      var _ = deadline.stop();
    }
    // The values that this replay drew never replace those of which the client knows.
    session.setSequenceValues(initialSequenceValues);
    Reply outcome = reply.status() == Status.LOST ? reply : createAbort(error);
    return backend.dispatch(Request.Step.ROLLBACK).thenApply(_ -> outcome);
  }

  private CompletableFuture<Reply> runAnsweredStep(ReplayStep step) {
    if (!(step.request() instanceof Request.Execute execute)) {
      backend.savepoints.createReplayed(transaction);
      return COMPLETED;
    }
    if (hasRewindBetweenDraws(step)
        || (hasLostInsertionRace && step.hasOrderedValues() && !step.hasProvisionalValues())) {
      return completedFuture(Reply.createFailure(Status.FAILED, Reply.MISMATCH_ERROR));
    }
    RuntimeException failure = repeatInline(step);
    if (failure == null) {
      backend.getReplayCounters().repeatedSteps().increment();
      return COMPLETED;
    }
    SequenceValues sequenceValues = session.getSequenceValues();
    setStatementState(step.settings(), step.statementTimestamp(), false);
    return runStatement(step, execute, true, failure)
        .thenApply(reply -> {
          setStatementState(settings, statementTimestamp, isReadOnly);
          if (!hasNewValues) {
            // The session has these already, and perhaps those of later steps.
            session.setSequenceValues(sequenceValues);
          }
          return reply;
        });
  }

  private CompletableFuture<Reply> runLastStep(ReplayStep step) {
    if (!(step.request() instanceof Request.Execute execute)) {
      return backend.dispatch(step.request());
    }
    // The session's node does not know the values that replaced the recorded ones of answered
    // steps.
    boolean isReplayable = !hasNewValues;
    if (step.portalSnapshot() != null && step.portalSnapshot().keepsSnapshot()) {
      transaction.keepSnapshot();
    }
    return runStatement(step, execute, false, null)
        .thenApply(reply -> {
          boolean isConfirmed =
              reply.detail() instanceof Reply.Confirmation
                  || (!step.writesRows()
                      && !hasTakenNewValues(step, reply)
                      && step.expectedReply() != null
                      && step.expectedReply().matches(reply));
          if (isConfirmed) {
            return createConfirmation();
          }
          return isReplayable ? reply : reply.withDetail(null);
        });
  }

  /**
   * Makes the first attempt at an answered step from its access log alone, which needs no statement
   * object, future or session state. Returns null, or what has ended the attempt.
   */
  private @Nullable RuntimeException repeatInline(ReplayStep step) {
    return findAccessLog(step) == null
        ? NEEDS_EXECUTION
        : backend.runAttemptInline(
            transaction,
            step.settings(),
            () -> {
              if (!repeatAccesses(step)) {
                throw NEEDS_EXECUTION;
              }
              return REPEATED;
            });
  }

  private byte @Nullable [] findAccessLog(ReplayStep step) {
    return (hasOtherWrites || isContended) && step.hasProvisionalValues() ? null : step.accessLog();
  }

  /** Within an attempt, returns whether the access log of {@code step} holds and was applied. */
  private boolean repeatAccesses(ReplayStep step) {
    Predicate<LockContention> acceptsContention =
        hasOrderedValues ? contention -> acceptContention(step, contention) : null;
    if (VolatileValues.hasRewoundValue(step.volatileValues(), transaction)
        || !transaction.repeatAccesses(requireNonNull(step.accessLog()), acceptsContention)) {
      return false;
    }
    // The rewind may have come just before the step got its table lock.
    if (VolatileValues.hasRewoundValue(step.volatileValues(), transaction)) {
      throw Reply.MISMATCH_ERROR;
    }
    return true;
  }

  /** {@code firstFailure} is the result of {@link #repeatInline}, or null if that has not run. */
  private CompletableFuture<Reply> runStatement(
      ReplayStep step,
      Request.Execute execute,
      boolean isAnswered,
      @Nullable RuntimeException firstFailure) {
    boolean needsExecution = NEEDS_EXECUTION.equals(firstFailure) || findAccessLog(step) == null;
    long[] values = step.hasProvisionalValues() ? VolatileValues.NONE : step.volatileValues();
    boolean isReplyWithheld = isAnswered || execute.hasFlag(Request.Execute.COMMIT_FOLLOWS);
    SessionState.Checkpoint checkpoint = session.createCheckpoint();
    return backend
        .startStatement(
            transaction,
            execute.source(),
            isReplyWithheld,
            NEEDS_EXECUTION.equals(firstFailure) ? null : firstFailure,
            statement -> {
              if (!needsExecution) {
                if (!isReplyWithheld && mayHaveLockingClause(step, execute)) {
                  transaction.dependOnLockHolders();
                }
                if (repeatAccesses(step)) {
                  if (step.expectedReply() == null) {
                    return createValidation(step);
                  }
                  statement.markRepeated();
                  return REPEATED;
                }
              }
              if (isAnswered) {
                statement.forbidStreaming(Reply.MISMATCH_ERROR);
                transaction.watchAbsentKeys(step.locks().absentKeyLsn());
              }
              backend.checkTemporaryStorage(transaction, execute);
              Integer savepoint =
                  step.portalSnapshot() == null ? null : step.portalSnapshot().savepoint();
              if (savepoint != null) {
                transaction.hideWritesSince(backend.savepoints.resolve(savepoint));
              }
              ExecuteAttempt attempt =
                  new ExecuteAttempt(
                      execute, execute.source().resolve(engine), transaction, statement);
              Reply reply = attempt.run(engine, session, values);
              if (VolatileValues.hasOrderedValue(values) && transaction.excludesWriters()) {
                throw NEEDS_NEW_VALUES;
              }
              // A first execution may have been stopped, which would fail a read of the catalog.
              if (step.expectedReply() != null) {
                compareExecutions(step, attempt, reply, isAnswered);
              }
              return reply;
            })
        .thenCompose(reply -> {
          if (NEEDS_NEW_VALUES.equals(reply.error()) && !session.hasIrreversibleEffect()) {
            session.restore(checkpoint);
            return runStatement(step.withLostLock(), execute, isAnswered, null);
          }
          boolean isRepeated =
              reply.detail() instanceof Reply.Confirmation
                  || reply.tag().equals(Reply.VALIDATED_TAG);
          ReplayCounters counters = backend.getReplayCounters();
          (isRepeated ? counters.repeatedSteps() : counters.executedSteps()).increment();
          hasNewValues |= hasTakenNewValues(step, reply);
          // A step that the coordinator had executed does not say whether it writes.
          hasOtherWrites |= (step.writesRows() && !isRepeated) || hasNewValues;
          return completedFuture(reply);
        });
  }

  /** An access log does not tell a locking clause from the lock of a write. */
  private boolean mayHaveLockingClause(ReplayStep step, Request.Execute execute) {
    return !step.writesRows()
        || execute.source().resolve(engine).getSyntacticEffects().contains(Effect.LOCKS_READ_ROWS);
  }

  /** Returns whether {@code step} may keep its values although one of its locks was contended. */
  private boolean acceptContention(ReplayStep step, LockContention contention) {
    isContended = true;
    hasLostInsertionRace |= contention == LockContention.INSERTION_RACE;
    return !step.hasProvisionalValues();
  }

  /**
   * Throws if the client of an answered step could tell the execution that gave {@code reply} from
   * the earlier one, by its reply, by its settings or, through currval, by its number of draws.
   */
  private void compareExecutions(
      ReplayStep step, ExecuteAttempt attempt, Reply reply, boolean isAnswered) {
    boolean hasSameEffects = false;
    boolean hasSameValues = false;
    if (reply.detail() instanceof Reply.Recording(long[] values, _)) {
      long[] earlierIds = listVisibleSequenceIds(step.volatileValues());
      long[] ids = listVisibleSequenceIds(values);
      boolean hasSameUtilities =
          VolatileValues.findUtilityDigest(values)
              == VolatileValues.findUtilityDigest(step.volatileValues());
      hasSameEffects = hasSameUtilities && ids.length == earlierIds.length;
      hasOtherSessionState = !hasSameUtilities || !Arrays.equals(ids, earlierIds);
      // New values, also those of an earlier step, give new keys.
      hasSameValues = !hasNewValues && Arrays.equals(values, step.volatileValues());
      hasLostInsertionRace |= isAnswered && hasLostAbsentKey(step);
    } else {
      hasOtherSessionState = true;
    }
    if (isAnswered
        && !(hasSameEffects
            && requireNonNull(step.expectedReply()).matches(attempt.digestOutput(reply)))) {
      throw Reply.MISMATCH_ERROR;
    }
    // The check of exclusion covers only the locks that the replay takes.
    Request.GrantedSteps granted = replay.grantedSteps();
    if (granted != null
        && stepIndex < granted.stepCount()
        && (step.locks().hasOtherRowsThan(transaction)
            || (hasSameValues && step.locks().hasOtherAbsentKeysThan(transaction)))) {
      throw Reply.LOST_LOCK_ERROR;
    }
  }

  /**
   * Returns whether another transaction has held an absent key of {@code step} since its first
   * execution. Stamps are exact where an LSN is not, but a local write has none to compare.
   */
  private boolean hasLostAbsentKey(ReplayStep step) {
    long stamp = transaction.getAbsentKeyStamp();
    return (stamp == 0 || step.writesRows() || step.accessLog() != null)
        ? transaction.hasAbsentKeyRace()
        : stamp != step.locks().absentKeyStamp();
  }

  /** Omits row IDs, whose sequence has the OID of their table. */
  private long[] listVisibleSequenceIds(long[] values) {
    long[] ids = VolatileValues.listSequenceIds(values);
    if (ids.length == 0) {
      return ids;
    }
    Catalog catalog = engine.createContext(session, transaction).getCatalog();
    return Arrays.stream(ids).filter(id -> catalog.find(Table.class, (int) id) == null).toArray();
  }

  private boolean hasTakenNewValues(ReplayStep step, Reply reply) {
    return (step.hasProvisionalValues() || hasOtherSessionState)
        && !(reply.detail() instanceof Reply.Confirmation);
  }

  private void setStatementState(SessionSettings newSettings, long timestamp, boolean readOnly) {
    session.setSessionSettings(newSettings);
    session.setStatementTimestamp(timestamp);
    session.setTransactionModes(
        session.getIsolationName(), readOnly, session.isInTransactionBlock());
  }

  /** The step's snapshot was not confirmed, so this reply waits as that of an execution does. */
  private Reply createValidation(ReplayStep step) {
    LockSummary locks =
        LockSummary.create(
            step.locks().locksThroughView(),
            transaction,
            engine.getCatalog(transaction).getClusterVersion());
    return new Reply(
        Status.COMPLETE,
        Reply.NO_OUTPUT,
        Reply.VALIDATED_TAG,
        0,
        new Reply.Recording(VolatileValues.NONE, locks),
        null);
  }

  private Reply createConfirmation() {
    return Reply.createComplete(new Reply.Confirmation(hasOtherWrites));
  }

  /**
   * An error that comes from the rows is another reply than the client saw; others are reported.
   */
  private Reply createAbort(SqlException error) {
    boolean isFromRows =
        switch (error.getState().getCode().substring(0, 2)) {
          case "40" -> error.equals(Reply.MISMATCH_ERROR);
          case "53", "54", "55", "57", "58", "XX" -> false;
          default -> true;
        };
    if (!isFromRows) {
      return Reply.createFailure(Status.ABORTED, error);
    }
    backend.getReplayCounters().mismatches().increment();
    return Reply.createFailure(Status.ABORTED, Reply.MISMATCH_ERROR)
        .withDetail(new Reply.Mismatch(stepIndex));
  }

  /** Only the values from before a rewind are drawn again, which would reverse their order. */
  private boolean hasRewindBetweenDraws(ReplayStep step) {
    for (long source : VolatileValues.listSequenceIds(step.volatileValues())) {
      if (sourcesBySequenceId.computeIfAbsent((int) source, _ -> source) != source) {
        return true;
      }
    }
    return false;
  }
}
