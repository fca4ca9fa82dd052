package dev.quorate.transaction.engine;

import dev.quorate.transaction.AlterationIds;
import dev.quorate.transaction.HeapMonitor;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Key;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.WouldBlockException;
import dev.quorate.transaction.control.MemoryAccount;
import dev.quorate.transaction.control.StatementControl;
import dev.quorate.transaction.cursors.OpenCursors;
import dev.quorate.transaction.engine.StatementAttempt.State;
import dev.quorate.transaction.locks.LockOwner;
import dev.quorate.transaction.sequences.SequenceDraws;
import dev.quorate.transaction.versions.Snapshot;
import dev.quorate.transaction.versions.WriteSet;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the statements of one read-write transaction, each as a series of attempts. It owns the
 * stack of their frames, and decides whether a failed attempt is rerun, suspended or reported.
 */
final class StatementRunner {
  /** Abandons a stale attempt whose plan or output cannot be trusted to go on. */
  private static final class RerunException extends RuntimeException {
    private static final long serialVersionUID = 1;

    RerunException() {
      super(null, null, false, false);
    }
  }

  /** A rerun that gains no lock is as likely to become stale as the attempt before it. */
  private static final int MAX_RERUNS_WITHOUT_NEW_LOCKS = 8;

  private static final int CATCH_UP_INTERVAL_OPERATIONS = 1_024;
  private static final int HEAP_CHECK_INTERVAL_STATEMENTS = 16;

  final SequenceDraws draws = new SequenceDraws();
  final StatementAttempt attempt = new StatementAttempt();
  private final Coordinator coordinator;
  private final ReadWriteTransaction transaction;
  private final Isolation isolation;
  private final WriteSet writes;
  private final MemoryAccount memory;
  private final StatementControl control;
  final WriteLogger logger;
  private final LockOwner locks;
  private final ReplyBarrier replies;

  /** That of the outermost frame. Null before the first statement and after the end. */
  private @Nullable Snapshot snapshot;

  /** The innermost frame; the call stack has the others. It is null when {@link #snapshot} is. */
  private @Nullable StatementFrame frame;

  /** The position of the first snapshot, which no plan of the transaction precedes. */
  private long firstSequence;

  private int statementCount;

  /** How many statements at the start of the transaction have read no rows. */
  private int postponingStatementCount;

  private int operationCount;
  private int rerunsWithoutNewLocks;

  private @Nullable Object rerunInput;

  /** Whether the statement has thrown {@link WouldBlockException#forUnrepeatableWait}. */
  private boolean hasRequestedBlocking;

  private boolean isAdmitted;

  StatementRunner(
      Coordinator coordinator,
      ReadWriteTransaction transaction,
      Isolation isolation,
      WriteSet writes,
      MemoryAccount memory) {
    this.coordinator = coordinator;
    this.transaction = transaction;
    this.isolation = isolation;
    this.writes = writes;
    this.memory = memory;
    control = transaction.control;
    logger = new WriteLogger(transaction);
    locks = transaction.locks;
    replies = transaction.replies;
    if (isolation == Isolation.READ_COMMITTED) {
      locks.releaseDiscardedLocksAtWaits(draws::markLocksReleased);
      locks.setWaitGuard(this::requireRepeatableAttempt);
    }
  }

  <T extends @Nullable Object> T runStatement(Supplier<T> body) {
    while (true) {
      OpenCursors cursors = transaction.cursors;
      long firstCursor = cursors.getNextNumber();
      int statementStart = writes.size();
      attempt.firstWriteIndex = statementStart;
      int lockCount = locks.held.getLockCount();
      try {
        startAttempt(attempt.start() == State.WAITING);
        T result = body.get();
        // They are not those of the start if the statement is suspended.
        transaction.cursors.endAttempt();
        getSnapshot().finishSkippingScans();
        checkNotStale();
        reserveReads();
        // A load often follows a schema change, and a logged write would hold all of its log.
        if (!(replies.expectsCommit() || attempt.defersLogging || transaction.hasSchemaEdits())
            || memory.getUsedBytes() > WriteLogger.BULK_BYTES) {
          logger.logWritesIfDue();
        }
        if (writes.size() > statementStart) {
          replies.noteSuccessfulWrite();
        }
        endStatement();
        return result;
      } catch (RuntimeException | StackOverflowError e) {
        cursors.closeFrom(firstCursor);
        transaction.undoTo(statementStart);
        // An error of a stale attempt may come from its inconsistent reads.
        boolean rerun =
            e instanceof RerunException
                || (snapshot != null && snapshot.isStale() && attempt.state != State.FINAL);
        if (e instanceof WouldBlockException wait) {
          attempt.state = State.WAITING;
          discardAttempt();
          if (wait.isLongStatement()) {
            // A long statement may have to queue, and short ones must not wait with it.
            locks.endStatement();
            draws.markLocksReleased();
          }
          throw e;
        } else if (rerun && !(e instanceof TransactionException)) {
          locks.cancelRequest();
          if (locks.held.getLockCount() == lockCount
              && ++rerunsWithoutNewLocks > MAX_RERUNS_WITHOUT_NEW_LOCKS) {
            failStatement();
            throw Snapshot.createSerializationFailure();
          }
          discardAttempt();
        } else {
          failStatement();
          throw e;
        }
      }
    }
  }

  /**
   * A non-blocking attempt is undone for a lock wait, and then runs again. That equals continuing
   * unless it has made a volatile read, or a write, for which other transactions would wait.
   */
  private void requireRepeatableAttempt() {
    if (!control.isBlocking()
        && !hasRequestedBlocking
        && (attempt.hasVolatileRead || writes.size() > attempt.firstWriteIndex)) {
      hasRequestedBlocking = true;
      throw WouldBlockException.forUnrepeatableWait();
    }
  }

  boolean hasRequestedBlocking() {
    return hasRequestedBlocking;
  }

  void postponeSnapshot() {
    if (statementCount == postponingStatementCount) {
      postponingStatementCount++;
    }
  }

  void keepSnapshot() {
    if (snapshot != null
        // Otherwise the statement may need a rerun, and fail if it has sent rows by then.
        && snapshot.hasNewestSchemaAndAllVersions()
        // It has no table locks yet, and must see the writes of their previous holders.
        && !locks.hasHadStrongTableLocker()) {
      attempt.state = State.WAITING;
    }
  }

  private void startAttempt(boolean followsWait) {
    // The snapshot may wait for a spilled commit.
    control.startStatement();
    transaction.checkSpillIntact();
    if (!followsWait) {
      locks.markStatementStart();
    }
    if (snapshot != null) {
      if (isolation == Isolation.SERIALIZABLE
          && statementCount > 0
          && statementCount == postponingStatementCount
          && !followsWait) {
        coordinator.checkOpen();
        // It stays where it is if a definition that those statements used has changed.
        snapshot.tryCommitAfter(coordinator.history.getLast());
        replies.discardConfirmation();
      }
      snapshot.startAttempt(!transaction.cursors.isEmpty(), followsWait);
    }
    control.startAttempt();
    coordinator.checkOpen();
    locks.finishWait();
    if (snapshot == null || memory.getUsedBytes() > WriteLogger.BULK_BYTES) {
      logger.awaitLogCapacity();
    }
    if (snapshot == null) {
      if (!isAdmitted) {
        coordinator.admit(writes.commit.transactionId, transaction);
        isAdmitted = true;
      }
      snapshot = new Snapshot(coordinator.history, coordinator.rows, isolation, control);
      firstSequence = snapshot.getPosition().sequence;
      frame = new StatementFrame(snapshot, snapshot, 0);
      replies.setDependency(snapshot.replies);
      snapshot.startAttempt(false, false);
    }
    getFrame().startStatement(writes.size());
    if (statementCount % HEAP_CHECK_INTERVAL_STATEMENTS == HEAP_CHECK_INTERVAL_STATEMENTS - 1
        && memory.getUsedBytes() + snapshot.estimateReadBytes() > WriteLogger.BULK_BYTES
        && HeapMonitor.isCollectorBehind()) {
      // Many short statements fill the heap as a long one does, so they wait as it would.
      control.requireBlocking();
    }

    awaitCleanup(snapshot);
    replies.startAttempt(isolation);
    writes.expose();
  }

  /** Makes a long statement wait until earlier large commits have released their memory. */
  private void awaitCleanup(Snapshot current) {
    logger.awaitStoreCapacity();
    CompletableFuture<?> cleanup;
    while (control.isBlocking()
        && (cleanup = coordinator.history.getCleanupBackpressure()) != null) {
      control.awaitShared(cleanup);
      // The snapshot's own view may be what keeps those commits from being pruned.
      current.requireView(0);
      current.catchUpIfLagging();
    }
  }

  /** Keeps the reads so far for the validation of later statements and of the commit. */
  private void keepReads() {
    if (snapshot != null) {
      snapshot.endAttempt(true);
    }
  }

  /** Also keeps the scans that relied on locks, some of which have just been released. */
  void keepReadsAfterUnlock() {
    if (snapshot != null) {
      snapshot.unlockRanges();
    }
    keepReads();
  }

  private void endStatement() {
    keepReads();
    locks.endStatement();
    statementCount++;
    attempt.state = State.ENDED;
    rerunInput = null;
    hasRequestedBlocking = false;
    rerunsWithoutNewLocks = 0;
    draws.clear();
    writes.expose();
    control.endStatement();
  }

  private void failStatement() {
    locks.cancelRequest();
    if (snapshot != null) {
      snapshot.dependOnAll();
    }
    endStatement();
  }

  private void discardAttempt() {
    if (snapshot != null) {
      snapshot.endAttempt(false);
    }
    draws.discardAttempt();
    locks.held.discardAttempt();
  }

  void checkNotStale() {
    if (getMovingSnapshot().isStale()) {
      throw attempt.state == State.FINAL
          ? Snapshot.createSerializationFailure()
          : new RerunException();
    }
  }

  void tryRerunOnSnapshot(Object input) {
    if (attempt.state != State.FINAL) {
      rerunInput = input;
      // The next attempt keeps the snapshot as it would after a wait, unless that is stale.
      attempt.state = State.WAITING;
      throw new RerunException();
    }
  }

  @Nullable Object findRerunInput() {
    if (rerunInput != null) {
      // The input may come from any later commit.
      getSnapshot().dependOn(coordinator.history.getLast());
    }
    return rerunInput;
  }

  /** The holder of a table lock has excluded the lockers of all rows, but stamps none of them. */
  void noteIntentLock(long tableId, boolean isNewLock) {
    if (attempt.dependsOnLockHolders || isNewLock) {
      replies.noteLock(LockOwner.getTableKey(tableId));
    }
  }

  long getFirstSequence() {
    return firstSequence;
  }

  private StatementFrame getFrame() {
    return Objects.requireNonNull(frame, "no statement is running");
  }

  /** Returns the snapshot that the innermost statement reads. */
  Snapshot getSnapshot() {
    return getFrame().snapshot;
  }

  /** Returns the snapshot that the locks of the innermost statement advance. */
  Snapshot getMovingSnapshot() {
    return getFrame().movingSnapshot;
  }

  /** Counts one read or write, and returns the snapshot, which it may first move forward. */
  Snapshot startOperation() {
    transaction.assertNotShared();
    control.countWork(1);
    Snapshot current = getSnapshot();
    if (++operationCount % CATCH_UP_INTERVAL_OPERATIONS == 0) {
      awaitCleanup(current);
      reserveReads();
      current.catchUpIfLagging();
    }
    return current;
  }

  private void reserveReads() {
    memory.setReadBytes(getSnapshot().estimateReadBytes());
    memory.check();
  }

  void forbidRerun() {
    control.requireBlocking();
    checkNotStale();
    attempt.state = State.FINAL;
    Objects.requireNonNull(snapshot).markFinal();
  }

  <T extends @Nullable Object> T runNestedStatement(Supplier<T> statement) {
    control.countWork(1);
    checkNotStale();
    // At READ COMMITTED, it takes a snapshot of its own.
    attempt.hasVolatileRead = true;
    StatementFrame outer = getFrame();
    int firstIndex = writes.size();
    try {
      return getMovingSnapshot()
          .runNested(nested ->
              runInFrame(
                  new StatementFrame(nested, nested, writes.size()),
                  writes.size(),
                  () -> {
                    checkNotStale();
                    return statement.get();
                  }));
    } finally {
      outer.markNestedWrites(firstIndex, writes.size());
    }
  }

  boolean isReadCommitted() {
    return isolation == Isolation.READ_COMMITTED;
  }

  /** Runs {@code reader} at the newest commit. Its reads are not validated. */
  <T> T runAtNewestCommit(Supplier<T> reader) {
    Snapshot newest =
        new Snapshot(coordinator.history, coordinator.rows, Isolation.READ_COMMITTED, control);
    try {
      newest.startAttempt(false, false);
      return runInFrame(
          new StatementFrame(newest, newest, writes.size()), writes.getExposedCount(), reader);
    } finally {
      newest.close();
      getSnapshot().dependOn(coordinator.history.getLast());
    }
  }

  /** Runs {@code body} in {@code inner}, where reads see the first {@code exposedCount} writes. */
  private <T extends @Nullable Object> T runInFrame(
      StatementFrame inner, int exposedCount, Supplier<T> body) {
    StatementFrame outer = getFrame();
    int outerExposedCount = writes.getExposedCount();
    frame = inner;
    writes.exposeUpTo(exposedCount);
    try {
      return body.get();
    } finally {
      frame = outer;
      writes.exposeUpTo(outerExposedCount);
    }
  }

  SuspendedFrame suspendFrame() {
    if (isolation == Isolation.READ_COMMITTED) {
      // Later fetches can reveal any commit of this snapshot, so each must precede this reply.
      getSnapshot().dependOnAll();
    }
    return new SuspendedFrame(transaction) {
      private final int firstWriteIndex = getFrame().firstWriteIndex;
      private final int exposedCount = writes.getExposedCount();
      private Snapshot fixed = getSnapshot().openFixedCopy();

      @Override
      <T extends @Nullable Object> T runAtSnapshot(Supplier<T> continuation) {
        Snapshot moving = getMovingSnapshot();
        if (isolation == Isolation.SERIALIZABLE
            && fixed.isLagging()
            && !fixed.precedesAlteration(AlterationIds.PRIVILEGES)) {
          // Validation would soon lack the history. All reads so far hold at both positions, and
          // the plan has the privileges for the later rows.
          checkNotStale();
          Snapshot successor = moving.openSuccessor(fixed);
          fixed.close();
          fixed = successor;
        }
        try {
          return runInFrame(
              new StatementFrame(fixed, moving, firstWriteIndex), exposedCount, continuation);
        } finally {
          moving.adoptReads(fixed);
        }
      }

      @Override
      void releaseSnapshot() {
        fixed.close();
      }
    };
  }

  void hideWritesFrom(int index) {
    writes.exposeUpTo(index);
    getFrame().firstWriteIndex = index;
  }

  /** Returns whether the innermost statement, or one within it, has written {@code key}. */
  boolean hasNestedWrite(byte[] key, int firstIndex) {
    if (!getFrame().hasNestedWrites()) {
      return false;
    }
    int position = writes.size() == firstIndex ? -1 : findWritePosition(key);
    return position >= firstIndex && getFrame().isNestedWrite(position);
  }

  void clearNestedWrites(int index) {
    getFrame().clearNestedWrites(index);
  }

  boolean hasWritten(byte[] key) {
    int firstWriteIndex = getFrame().firstWriteIndex;
    return writes.size() != firstWriteIndex && findWritePosition(key) >= firstWriteIndex;
  }

  int findWritePosition(byte[] key) {
    return writes.findNewestPosition(key, coordinator.rows.find(new Key(key)));
  }

  void close() {
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
      frame = null;
      replies.setDependency(null);
    }
  }
}
