package dev.quorate.transaction.engine;

import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.HeapMonitor;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Key;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.WouldBlockException;
import dev.quorate.transaction.apply.Applier;
import dev.quorate.transaction.control.MemoryAccount;
import dev.quorate.transaction.control.StatementControl;
import dev.quorate.transaction.cursors.OpenCursors;
import dev.quorate.transaction.locks.LockOwner;
import dev.quorate.transaction.sequences.SequenceDraws;
import dev.quorate.transaction.versions.Commit;
import dev.quorate.transaction.versions.RowEntry;
import dev.quorate.transaction.versions.Snapshot;
import dev.quorate.transaction.versions.Version;
import dev.quorate.transaction.versions.WriteSet;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the statements of one read-write transaction, each as a series of attempts. It owns the
 * snapshot, and decides whether a failed attempt is rerun, suspended or reported.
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
  private static final long LOG_RECHECK_MILLIS = 50;
  private static final int HEAP_CHECK_INTERVAL_STATEMENTS = 16;

  /** A transaction this large waits for the log's backlog before each statement. */
  private static final long BULK_BYTES = 64 << 10;

  final SequenceDraws draws = new SequenceDraws();
  private final Coordinator coordinator;
  private final ReadWriteTransaction transaction;
  private final Isolation isolation;
  private final WriteSet writes;
  private final MemoryAccount memory;
  private final StatementControl control;
  private final OpenCursors cursors;
  private final LockOwner locks;

  /** Null before the first statement and after the end. */
  private @Nullable Snapshot snapshot;

  /** The quorum round that shows that no later term had begun when the snapshot was taken. */
  private @Nullable CompletableFuture<?> confirmation;

  /** The round of an earlier READ COMMITTED statement. */
  private @Nullable CompletableFuture<?> earlierConfirmation;

  /** The newest of {@link LockStamps#findOwnStamp} for the absent keys that the attempt locked. */
  long absentKeyStamp;

  boolean locksAbsentKey;

  /** The argument of {@link ReadWriteTransaction#watchAbsentKeys} in this attempt, or 0. */
  long watchedLsn;

  boolean hasAbsentKeyRace;

  /** Whether this attempt has called {@link ReadWriteTransaction#dependOnLockHolders}. */
  boolean dependsOnLockHolders;

  /** Once it is durable, so are the commits of the previous holders of this transaction's locks. */
  private @Nullable Commit lastLockHolder;

  /** Whether any statement has taken a lock whose previous holder's commit may be pending. */
  boolean followsPendingCommit;

  private int substatementStart;
  private int statementCount;

  /** How many statements at the start of the transaction have read no rows. */
  private int postponingStatementCount;

  private int operationCount;
  private boolean rerunForbidden;
  private int rerunsWithoutNewLocks;

  /** Whether the running statement has had an attempt that ended in a wait. */
  private boolean isSuspended;

  /** From before the running or last statement took its snapshot. */
  private long strongTableLockMark;

  private @Nullable Object rerunInput;

  private boolean isAdmitted;
  private boolean expectsCommit;
  private boolean revealsColumns;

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
    cursors = transaction.cursors;
    locks = transaction.locks;
  }

  <T extends @Nullable Object> T runStatement(Supplier<T> attempt) {
    while (true) {
      long firstCursor = cursors.getNextNumber();
      int statementStart = writes.size();
      int lockCount = locks.held.getLockCount();
      substatementStart = statementStart;
      rerunForbidden = false;
      absentKeyStamp = 0;
      locksAbsentKey = false;
      watchedLsn = 0;
      hasAbsentKeyRace = false;
      dependsOnLockHolders = false;
      try {
        startAttempt();
        T result = attempt.get();
        cursors.endAttempt();
        getSnapshot().finishSkippingScans();
        checkNotStale();
        reserveReads();
        logStatement();
        if (confirmation == null && !revealsColumns && writes.size() > statementStart) {
          // A write by key reports no stored value, and only its commit can make it true.
          confirmation = earlierConfirmation;
        }
        endStatement();
        return result;
      } catch (RuntimeException | StackOverflowError e) {
        cursors.closeFrom(firstCursor);
        transaction.undoTo(statementStart);
        // An error of a stale attempt may come from its inconsistent reads.
        boolean rerun =
            e instanceof RerunException
                || (snapshot != null && snapshot.isStale() && !rerunForbidden);
        if (e instanceof WouldBlockException wait) {
          isSuspended = true;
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

  void postponeSnapshot() {
    if (statementCount == postponingStatementCount) {
      postponingStatementCount++;
    }
  }

  void keepSnapshot() {
    isSuspended =
        snapshot != null
            // Otherwise the statement may need a rerun, and fail if it has sent rows by then.
            && snapshot.hasNewestSchemaAndAllVersions()
            // It has no table locks yet, and must see the writes of their previous holders.
            && !coordinator.rows.hasHadStrongTableLockerSince(strongTableLockMark);
  }

  private void startAttempt() {
    if (!isSuspended) {
      strongTableLockMark = coordinator.rows.getStrongTableLockMark();
    }
    if (snapshot != null) {
      if (isolation == Isolation.SERIALIZABLE
          && statementCount > 0
          && statementCount == postponingStatementCount
          && !isSuspended) {
        coordinator.checkOpen();
        // It stays where it is if a definition that those statements used has changed.
        snapshot.tryCommitAfter(coordinator.history.getLast());
        confirmation = null;
      }
      snapshot.startAttempt(!cursors.isEmpty(), isSuspended);
    }
    control.startAttempt();
    coordinator.checkOpen();
    locks.finishWait();
    if (snapshot == null || memory.getUsedBytes() > BULK_BYTES) {
      awaitLogCapacity();
    }
    if (snapshot == null) {
      if (!isAdmitted) {
        coordinator.admit(writes.commit.transactionId, transaction);
        isAdmitted = true;
      }
      snapshot = new Snapshot(coordinator.history, coordinator.rows, isolation, control);
      snapshot.startAttempt(false, false);
    }
    if (statementCount % HEAP_CHECK_INTERVAL_STATEMENTS == HEAP_CHECK_INTERVAL_STATEMENTS - 1
        && memory.getUsedBytes() + snapshot.estimateReadBytes() > BULK_BYTES
        && HeapMonitor.isCollectorBehind()) {
      // Many short statements fill the heap as a long one does, so they wait as it would.
      control.requireBlocking();
    }

    awaitCleanup(snapshot);
    if (isolation == Isolation.READ_COMMITTED) {
      earlierConfirmation = confirmation == null ? earlierConfirmation : confirmation;
      confirmation = null;
      revealsColumns = false;
    }
    if (expectsCommit) {
      // No reply needs less, and a hot row's pending versions are then not searched under its lock.
      snapshot.dependOn(coordinator.history.getLast());
    }
    writes.expose();
  }

  /** Makes a long statement wait until earlier large commits have released their memory. */
  private void awaitCleanup(Snapshot current) {
    awaitStoreCapacity();
    CompletableFuture<?> cleanup;
    while (control.isBlocking()
        && (cleanup = coordinator.history.getCleanupBackpressure()) != null) {
      control.awaitShared(cleanup);
      // The snapshot's own view may be what keeps those commits from being pruned.
      current.requireView(0);
      current.catchUpIfLagging();
    }
  }

  private void awaitStoreCapacity() {
    // The memory of a change exceeds its cost, so this covers a transaction that is staged alone.
    if (memory.getUsedBytes() > Applier.DEFAULT_MAX_UNSTAGED_COST) {
      coordinator.awaitStoreCapacity(control);
    }
  }

  private void awaitLogCapacity() {
    awaitStoreCapacity();
    coordinator.awaitLogCapacity(control, isBulk());
  }

  void expectCommit() {
    expectsCommit = true;
    locks.expectCommit();
  }

  /** Notes that the running attempt's reply can depend on the values of {@code columnMask}. */
  void noteRevealedColumns(long columnMask) {
    revealsColumns |= columnMask != ColumnMasks.NONE;
  }

  private void logStatement() {
    if (expectsCommit && memory.getUsedBytes() <= BULK_BYTES) {
      return;
    }
    while (writes.hasUnloggedChanges()) {
      if (control.isBlocking() && memory.getUsedBytes() > BULK_BYTES) {
        logBulkEvent();
      } else {
        writes.logEvent();
        if (writes.hasUnloggedChanges()) {
          awaitCapacityBetweenEvents();
        }
      }
    }
  }

  private void awaitCapacityBetweenEvents() {
    try {
      awaitLogCapacity();
    } catch (WouldBlockException _) {
      // Its own events may be the backlog, which each attempt that cannot wait would log again.
      throw WouldBlockException.forSharedWork();
    }
  }

  /** Checks for capacity and appends in one step, or all that a gate releases would append. */
  private void logBulkEvent() {
    awaitStoreCapacity();
    while (true) {
      CompletableFuture<?> backpressure;
      synchronized (coordinator.bulkLogMutex) {
        backpressure = coordinator.getLogBackpressure(isBulk());
        if (backpressure == null) {
          writes.logEvent();
          break;
        }
      }
      awaitLogBackpressure(backpressure);
    }
    // The log's and the applier's copies fill the heap as the writes did.
    control.runThrottle();
  }

  /** A small transaction that others wait for does not queue with the large ones. */
  private boolean isBulk() {
    return memory.getUsedBytes() > BULK_BYTES && !(locks.hasBlockedOthers() && memory.isSmall());
  }

  /** A waiter for one of this transaction's locks may arrive meanwhile, so the wait is short. */
  private void awaitLogBackpressure(CompletableFuture<?> backpressure) {
    control.await(
        backpressure
            .handle((_, _) -> false)
            .completeOnTimeout(false, LOG_RECHECK_MILLIS, TimeUnit.MILLISECONDS));
    coordinator.checkOpen();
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
    isSuspended = false;
    rerunInput = null;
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
    if (getSnapshot().isStale()) {
      throw rerunForbidden ? Snapshot.createSerializationFailure() : new RerunException();
    }
  }

  void tryRerunOnSnapshot(Object input) {
    if (!rerunForbidden) {
      rerunInput = input;
      // The next attempt keeps the snapshot as it would after a wait, unless that is stale.
      isSuspended = true;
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

  /** Follows the grant of the row lock of {@code key}. */
  void noteRowLock(Key key) {
    long holderSequence = coordinator.lockStamps.findPendingHolder(key);
    if (holderSequence != 0) {
      dependOnLockHolder(holderSequence);
    }
  }

  /**
   * Makes replies wait for the commit {@code sequence}, which has released a lock before becoming
   * durable. A client that is granted the lock expects every session to see that commit.
   */
  void dependOnLockHolder(long sequence) {
    followsPendingCommit = true;
    // With expectsCommit, the only reply is that of the commit or rollback, and both wait.
    if (!expectsCommit && (lastLockHolder == null || lastLockHolder.sequence < sequence)) {
      lastLockHolder = coordinator.history.findCommitAtOrAfter(sequence);
      getSnapshot().dependOn(lastLockHolder);
    }
  }

  boolean hasPendingLockHolder() {
    return lastLockHolder != null && !lastLockHolder.isDurable();
  }

  /** The holder of a table lock has excluded the lockers of all rows, but stamps none of them. */
  void noteIntentLock(long tableId, boolean isNewLock) {
    if (dependsOnLockHolders || isNewLock) {
      noteRowLock(LockOwner.getTableKey(tableId));
    }
  }

  void dependOnEarlierCommits() {
    if (snapshot != null) {
      snapshot.dependOn(coordinator.history.getLast());
    }
  }

  Snapshot getSnapshot() {
    return Objects.requireNonNull(snapshot, "no statement is running");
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
    rerunForbidden = true;
  }

  @Nullable CompletableFuture<?> getReplyBarrier() {
    if (snapshot == null) {
      return null;
    }
    if (confirmation == null) {
      confirmation = coordinator.log.confirmTerm();
    }
    Commit dependency = snapshot.getDependency();
    return Coordinator.joinBarriers(
        confirmation, dependency == null ? BaseTransaction.COMPLETED : dependency.durability);
  }

  int startSubstatement() {
    control.countWork(1);
    getSnapshot().finishSkippingScans();
    checkNotStale();
    if (isolation == Isolation.READ_COMMITTED) {
      getSnapshot().endAttempt(true);
      getSnapshot().startAttempt(!cursors.isEmpty(), false);
    } else {
      getSnapshot().startSubstatement();
      checkNotStale();
    }
    writes.expose();
    substatementStart = writes.size();
    return substatementStart;
  }

  void hideWritesFrom(int index) {
    writes.hideFrom(index);
    substatementStart = index;
  }

  /** Returns whether the running statement or substatement has written {@code key}. */
  boolean hasWritten(byte[] key) {
    if (writes.size() == substatementStart) {
      return false;
    }
    RowEntry entry = coordinator.rows.find(new Key(key));
    Version newest = entry == null ? null : entry.newest;
    return newest != null && writes.isOwn(newest) && newest.index >= substatementStart;
  }

  void close() {
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
    }
  }
}
