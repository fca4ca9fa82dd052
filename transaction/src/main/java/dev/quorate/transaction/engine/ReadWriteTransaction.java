package dev.quorate.transaction.engine;

import dev.quorate.replication.TransactionIds;
import dev.quorate.storage.rows.Keys;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.CoordinatedTransaction;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.LockContention;
import dev.quorate.transaction.MemoryConsumer;
import dev.quorate.transaction.Outcome;
import dev.quorate.transaction.ReplyKind;
import dev.quorate.transaction.SnapshotReader;
import dev.quorate.transaction.StorageLoader;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.TransactionException.Reason;
import dev.quorate.transaction.apply.OutcomeRetention;
import dev.quorate.transaction.control.Cleanup;
import dev.quorate.transaction.locks.HeldLocks;
import dev.quorate.transaction.locks.LockGroup;
import dev.quorate.transaction.locks.LockModes;
import dev.quorate.transaction.spill.KeyBounds;
import dev.quorate.transaction.spill.SpilledKeys;
import dev.quorate.transaction.spill.SpilledTable;
import dev.quorate.transaction.versions.Commit;
import dev.quorate.transaction.versions.RangeRead;
import dev.quorate.transaction.versions.Snapshot;
import dev.quorate.transaction.versions.View;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A transaction on the coordinator: its statements, savepoints, and validation at commit. */
sealed class ReadWriteTransaction extends SequenceAccessTransaction
    implements CoordinatedTransaction permits ReadCommittedTransaction {
  private record Savepoint(int writeCount, HeldLocks.Position lockPosition) {}

  /** Releasing more locks than this takes about a millisecond, too long for an event loop. */
  private static final int MAX_INLINE_RELEASE_COUNT = 8_192;

  private final SchemaAccess schema;
  final StatementRunner statements;
  private final List<Savepoint> savepoints = new ArrayList<>();
  private @Nullable Set<Long> uncommittedObjectIds;

  /** See {@link #logRevocationAtRollback}. */
  private volatile long revocationStartMicros;

  volatile boolean hasBulkLoad;
  private @Nullable Object schemaEdits;
  private boolean idRevealed;
  private boolean ended;
  private @Nullable Throwable commitFailure;

  /** The result of {@link #commit} if the transaction has spilled, since another thread runs it. */
  private volatile @Nullable CompletableFuture<?> spilledCommit;

  ReadWriteTransaction(Coordinator coordinator, long id, Isolation isolation, LockGroup lockGroup) {
    super(coordinator, id, isolation, lockGroup);
    schema = new SchemaAccess(coordinator.rows, locks, writes);
    statements = new StatementRunner(coordinator, this, isolation, writes, memory);
  }

  @Override
  final StatementRunner getStatements() {
    return statements;
  }

  @Override
  <T extends @Nullable Object> T runAttempts(Supplier<T> attempt) {
    checkNotEnded();
    return statements.runStatement(attempt);
  }

  @Override
  public void forbidRerun() {
    statements.forbidRerun();
  }

  @Override
  public Transaction beginInSameLockGroup() {
    return coordinator.begin(
        coordinator.reserveTransactionIds(1), Isolation.READ_COMMITTED, locks.getGroup());
  }

  @Override
  public Transaction beginInnerTransaction(Isolation innerIsolation) {
    ReadWriteTransaction inner =
        (ReadWriteTransaction)
            coordinator.begin(
                coordinator.reserveTransactionIds(1), innerIsolation, locks.getGroup());
    inner.setParent(this);
    control.setInner(inner.control);
    return inner;
  }

  @Override
  public void setLockTimeout(long timeoutMillis) {
    locks.setTimeout(timeoutMillis);
  }

  @Override
  public @Nullable CompletableFuture<?> getReplyBarrier() {
    return replies.findWait(ReplyKind.DIRECT);
  }

  @Override
  public @Nullable CompletableFuture<?> getReplyBarrier(ReplyKind kind) {
    return replies.findWait(kind);
  }

  @Override
  public void recordConstraintScan(byte[] from, byte[] to) {
    if (!savepoints.isEmpty()) {
      statements.getSnapshot().recordLockedRange(new RangeRead(from, to, ColumnMasks.ALL, null));
    }
  }

  @Override
  public void exposeWrites() {
    writes.expose();
  }

  @Override
  public void hideWritesSince(int savepoint) {
    statements.hideWritesFrom(getSavepoint(savepoint).writeCount());
  }

  @Override
  public <T extends @Nullable Object> T runNestedStatement(Supplier<T> statement) {
    return statements.runNestedStatement(statement);
  }

  @Override
  SuspendedFrame suspendFrame() {
    return statements.suspendFrame();
  }

  @Override
  public int getWritePosition() {
    return writes.size();
  }

  @Override
  public void undoWritesSince(int position) {
    // The error that was handled may come from a commit that is not durable yet.
    statements.getSnapshot().dependOnAll();
    undoTo(position);
    statements.clearNestedWrites(position);
  }

  @Override
  public void postponeSnapshot() {
    statements.postponeSnapshot();
  }

  @Override
  public void waiveReads() {
    statements.checkNotStale();
    statements.getMovingSnapshot().waiveReads();
  }

  @Override
  public void restoreWaivedReads() {
    statements.getMovingSnapshot().restoreWaivedReads();
  }

  @Override
  public void refreshSnapshot() {
    statements.getMovingSnapshot().advance();
    statements.getMovingSnapshot().catchUpIfLagging();
  }

  /** An unrelated schema change must not rerun a statement, or a stream of them would fail it. */
  @Override
  public void refreshSerializableSnapshot() {
    statements.getMovingSnapshot().advancePastSchemaChanges();
    statements.getMovingSnapshot().catchUpIfLagging();
  }

  @Override
  public void refreshSnapshotUnlessStaleReader() {
    if (writes.size() > 0) {
      refreshSerializableSnapshot();
      return;
    }
    // The reads that a suspended statement has yet to make might not hold at a later position.
    if (!hasSuspendedFrames() && statements.getMovingSnapshot().tryAdvancePastSchemaChanges()) {
      statements.getMovingSnapshot().catchUpIfLagging();
    }
  }

  @Override
  public void dependOnEarlierCommits() {
    replies.dependOnEarlierCommits();
  }

  @Override
  public void dependOnLockHolders() {
    statements.attempt.dependsOnLockHolders = true;
  }

  @Override
  public void requestRerun() {
    statements.getMovingSnapshot().markStale();
  }

  @Override
  public boolean repeatAccesses(
      byte[] accessLog, @Nullable Predicate<LockContention> acceptsContention) {
    if (AccessLog.repeat(accessLog, this, acceptsContention)) {
      return true;
    }
    // The statement may now be executed in the same attempt.
    statements.attempt.clearLockDigests();
    return false;
  }

  @Override
  public long getAbsentKeyStamp() {
    return statements.attempt.absentKeyStamp == 0
        ? 0
        : TransactionIds.of(coordinator.getTerm(), statements.attempt.absentKeyStamp);
  }

  @Override
  public long getAbsentKeyLsn() {
    return statements.attempt.locksAbsentKey ? coordinator.lockStamps.getAppliedLsn() : 0;
  }

  @Override
  public void watchAbsentKeys(long lsn) {
    statements.attempt.watchedLsn = lsn;
  }

  @Override
  public boolean hasAbsentKeyRace() {
    return statements.attempt.hasAbsentKeyRace;
  }

  @Override
  public void recordLockRevocation(long startMicros) {
    coordinator.lostLocks.recordRevocation(locks, startMicros);
    revocationStartMicros = startMicros;
  }

  @Override
  public void logRevocationAtRollback(long startMicros) {
    revocationStartMicros = startMicros;
  }

  @Override
  public boolean isExclusionIntact(long startMicros, long grantingTerm) {
    return coordinator.lostLocks.isExclusionIntact(locks, startMicros, grantingTerm);
  }

  @Override
  public void expectCommit() {
    replies.expectCommit();
    locks.expectCommit();
  }

  @Override
  public void batchLogEvents() {
    statements.logger.enableBatching();
  }

  @Override
  public SnapshotReader openSnapshotReader() {
    return new FixedSnapshotReader(this);
  }

  @Override
  public StorageLoader createLoader() {
    hasBulkLoad = true;
    forbidRerun();

    return new BatchingLoader(coordinator, control, statements.getSnapshot(), writes.commit);
  }

  @Override
  public void lockTable(long tableId, TableLockMode mode) {
    finishLocking(tableId, mode, schema.lockTable(statements, tableId, mode));
  }

  @Override
  public void lockPartition(long partitionId) {
    finishLocking(
        partitionId, TableLockMode.WRITE, schema.lockForWrite(statements, partitionId, false));
    Snapshot current = statements.getSnapshot();
    if (current.isFixed() && current.precedesAlteration(partitionId)) {
      // A cursor cannot be planned again.
      throw Snapshot.createSerializationFailure();
    }
  }

  @Override
  public void pinDefinition(long typeId) {
    statements.getMovingSnapshot().pinDefinition(typeId);
  }

  @Override
  public void declareReader(int roleId) {
    statements.getMovingSnapshot().declareReader(roleId);
  }

  private void finishLocking(long tableId, TableLockMode mode, boolean isNewLock) {
    if (mode == TableLockMode.WRITE) {
      statements.noteIntentLock(tableId, isNewLock);
    } else if (mode != TableLockMode.READ) {
      // The previous holder may have had an intent lock, which leaves no stamp.
      replies.dependOnLockHolder(coordinator.history.getLast().sequence);
    }
    // This comes last, since the lock is not new to a rerun.
    if (isNewLock) {
      statements.checkNotStale();
    }
  }

  @Override
  public long getSchemaVersion() {
    return schema.getVersion(statements.getSnapshot());
  }

  @Override
  public boolean mayHaveNewerSchema() {
    return statements.isReadCommitted()
        && !schema.isChanged()
        && coordinator.history.getLast().schemaVersion
            != statements.getSnapshot().getPosition().schemaVersion;
  }

  @Override
  public long getLaterSchemaVersion() {
    if (!statements.getMovingSnapshot().hasObsoletePrivileges() || schema.isChanged()) {
      return getSchemaVersion();
    }
    Commit last = coordinator.history.getLast();
    statements.getSnapshot().dependOn(last);
    return last.schemaVersion;
  }

  @Override
  public <T> T readLaterSchema(Supplier<T> reader) {
    return statements.runAtNewestCommit(reader);
  }

  @Override
  public void lockSchema() {
    replies.noteLock(schema.lockSchema(LockModes.EXCLUSIVE).key);
    statements.getMovingSnapshot().advance();
    // Catching up may already have moved the snapshot past a change, which advance() then misses.
    statements.getMovingSnapshot().advanceIfSchemaChanged();
    statements.checkNotStale();
  }

  @Override
  public void lockSchemaShared() {
    lockSchemaKeepingPlan(LockModes.KEY_SHARE);
  }

  @Override
  public void lockDatabaseSchema(long databaseId, boolean isExclusive) {
    int mode = isExclusive ? LockModes.EXCLUSIVE : LockModes.KEY_SHARE;
    replies.noteLock(schema.lockDatabase(databaseId, mode).key);
    lockSchemaShared();
    schema.tryExcludeOtherChanges();
  }

  @Override
  public void lockSharedObjects() {
    replies.noteLock(schema.lockSharedObjects().key);
  }

  @Override
  public void lockSchemaForCommit() {
    lockSchemaKeepingPlan(LockModes.UPDATE);
  }

  private void lockSchemaKeepingPlan(int mode) {
    replies.noteLock(schema.lockSchema(mode).key);
    statements.getMovingSnapshot().adoptNewestSchema();
    statements.checkNotStale();
  }

  @Override
  public void advanceToNewestSchema() {
    statements.getMovingSnapshot().advanceIfSchemaIsNewer();
    statements.checkNotStale();
  }

  @Override
  public void protectCatalogReads(boolean includesSharedObjects) {
    if (!rechecksChangedRows()) {
      schema.protectCatalogReads(includesSharedObjects);
    }
  }

  @Override
  public void markSchemaEdited(Object edits) {
    schemaEdits = edits;
    schema.markEdited();
  }

  boolean hasSchemaEdits() {
    return schema.isChanged();
  }

  @Override
  public @Nullable Object findSchemaEdits() {
    return schemaEdits;
  }

  @Override
  public boolean holdsSchemaLock() {
    return schema.holdsSchemaLock();
  }

  @Override
  public boolean unlockUnchangedSchema() {
    return schema.unlockIfUnchanged();
  }

  @Override
  public void releaseDiscardedTableLocks() {
    schema.releaseDiscardedTableLocks();
  }

  @Override
  public void awaitTableWriters(long tableId) {
    locks.awaitTableWriters(tableId);
  }

  @Override
  public void markAltered(long objectId) {
    schema.getAlteredTableIds().add(objectId);
  }

  @Override
  public boolean isMarkedAltered(long objectId) {
    return schema.isChanged() && schema.getAlteredTableIds().contains(objectId);
  }

  @Override
  public void markSchemaChanged() {
    schema.markChanged();
  }

  @Override
  public void markUncommitted(long objectId) {
    if (uncommittedObjectIds == null) {
      uncommittedObjectIds = new HashSet<>();
    }
    uncommittedObjectIds.add(objectId);
  }

  @Override
  public boolean hasUncommittedMark() {
    return uncommittedObjectIds != null;
  }

  @Override
  public boolean isMarkedUncommitted(long objectId) {
    return uncommittedObjectIds != null && uncommittedObjectIds.contains(objectId);
  }

  @Override
  public boolean isReadOnly() {
    return false;
  }

  @Override
  public long revealId() {
    idRevealed = true;
    return id;
  }

  @Override
  public void reserveMemory(long sizeBytes) {
    memory.add(sizeBytes);
    memory.check();
  }

  @Override
  public void setMemoryConsumer(MemoryConsumer consumer) {
    memory.setConsumer(consumer);
  }

  @Override
  public double getUsedSizeFraction() {
    return memory.getUsedFraction();
  }

  @Override
  public boolean hasEffects() {
    return idRevealed || writes.size() > 0;
  }

  @Override
  public boolean holdsTableWriteLock() {
    return locks.holdsIntentLock();
  }

  @Override
  public long getUptimeHours() {
    try (View view = coordinator.history.acquireView()) {
      return OutcomeRetention.readMarkCount(view.rows);
    }
  }

  @Override
  public Outcome getOutcome(long transactionId) {
    return coordinator.getOutcome(transactionId, control);
  }

  @Override
  public void keepOnlyLocks() {
    statements.close();
  }

  @Override
  public int createSavepoint() {
    Savepoint savepoint = new Savepoint(writes.size(), locks.held.markSavepoint());
    if (savepoints.isEmpty() || !savepoints.getLast().equals(savepoint)) {
      savepoints.add(savepoint);
    }
    return savepoints.size();
  }

  private Savepoint getSavepoint(int savepoint) {
    return savepoint == 0
        ? new Savepoint(0, HeldLocks.Position.START)
        : savepoints.get(savepoint - 1);
  }

  @Override
  public CompletableFuture<?> startRollbackToSavepoint(int savepoint) {
    Savepoint target = getSavepoint(savepoint);
    HeldLocks.Position position = locks.held.getPosition();
    int releaseCount =
        position.lockCount()
            - target.lockPosition().lockCount()
            + (position.upgradeCount() - target.lockPosition().upgradeCount());
    if (Math.max(releaseCount, writes.size() - target.writeCount()) > MAX_INLINE_RELEASE_COUNT) {
      return CompletableFuture.runAsync(() -> rollbackToSavepoint(savepoint), Cleanup.EXECUTOR);
    }
    rollbackToSavepoint(savepoint);
    return COMPLETED;
  }

  @Override
  public void rollbackToSavepoint(int savepoint) {
    Savepoint target = getSavepoint(savepoint);
    savepoints.subList(savepoint, savepoints.size()).clear();
    undoTo(target.writeCount());
    // What was read under a lock needs validation once the lock is gone.
    SpilledKeys spilled = writes.getSpilledKeys();
    if (spilled != null && locks.held.hasSpilledAfter(target.lockPosition())) {
      for (SpilledTable table : spilled.getTablesByPrefix().values()) {
        KeyBounds keys = table.lockedKeys();
        statements
            .getSnapshot()
            .recordRange(
                new RangeRead(keys.first(), Keys.getSuccessor(keys.last()), ColumnMasks.ALL, null));
      }
    }
    locks.held.rollBackTo(
        target.lockPosition(), key -> statements.getSnapshot().recordKey(key, ColumnMasks.ALL));
    statements.keepReadsAfterUnlock();
  }

  void undoTo(int keptCount) {
    boolean undoesWrites = writes.size() > keptCount;
    writes.truncate(keptCount);
    if (undoesWrites) {
      schema.onWritesUndone();
    }
  }

  @Override
  public CompletableFuture<?> commit() {
    return commit(Cleanup.EXECUTOR);
  }

  @Override
  public CompletableFuture<?> commitInOrder() {
    CompletableFuture<?> result = commit(Runnable::run);
    // The result of a large transaction also waits for the release of its locks.
    return commitFailure == null ? result : CompletableFuture.failedFuture(commitFailure);
  }

  /** {@code spillLogger} runs the commit if the transaction has spilled. */
  private CompletableFuture<?> commit(Executor spillLogger) {
    checkNotEnded();
    closeCursors();
    if (!hasEffects() && !writes.hasLoggedEvent()) {
      if (mustAwaitLockHolders()) {
        dependOnEarlierCommits();
      }
      CompletableFuture<?> barrier = getReplyBarrier();
      return end(false, Objects.requireNonNullElse(barrier, COMPLETED));
    }
    try {
      schema.checkCommittable();
    } catch (IllegalStateException e) {
      return failCommit(e);
    }
    return spiller == null ? appendCommit() : startSpilledCommit(spiller, spillLogger);
  }

  private CompletableFuture<?> startSpilledCommit(TransactionSpiller source, Executor executor) {
    control.setBlocking(true);
    control.setThrottle(() -> {});
    control.startStatement();
    CompletableFuture<CompletableFuture<?>> appended = new CompletableFuture<>();
    CompletableFuture<?> result = appended.thenCompose(committed -> committed);
    spilledCommit = result;
    appended.completeAsync(() -> commitSpilled(source), executor);
    return result;
  }

  private CompletableFuture<?> commitSpilled(TransactionSpiller source) {
    try {
      Snapshot snapshot = statements.getSnapshot();
      // A conflict that exists already should not cost the logging.
      if (writes.size() > 0 && !snapshot.tryCommitAfter(coordinator.history.getLast())) {
        throw Snapshot.createSerializationFailure();
      }
      source.logWrites(
          statements.logger,
          () -> {
            coordinator.checkOpen();
            snapshot.catchUpIfLagging();
          });
    } catch (RuntimeException | Error e) {
      return failCommit(e);
    } finally {
      control.endStatement();
    }
    return appendCommit();
  }

  /** Returns whether no session can interrupt the transaction, although it may still abort. */
  boolean isLoggingSpilledWrites() {
    return spilledCommit != null;
  }

  private CompletableFuture<?> appendCommit() {
    Commit commit = writes.commit;
    commit.alteredTableIds = schema.getAlteredTableIds();
    try {
      coordinator.commit(
          commit,
          writes.size() == 0 ? null : statements.getSnapshot(),
          schema.isChanged(),
          writes.encodeCommitRecord(coordinator.commitClock.readMicros()),
          memory.getUsedBytes());
    } catch (TransactionException e) {
      return failCommit(e);
    } catch (RuntimeException | StackOverflowError e) {
      if (commit.isLinked()) {
        // The commit record may be in the log, so the writes must not be undone.
        throw e;
      }
      return failCommit(e);
    }
    forgetDroppedSequences();
    return end(false, commit.durability)
        .exceptionally(failure -> {
          throw new TransactionException(
              Reason.OUTCOME_UNKNOWN,
              "the coordinator changed while transaction " + id + " was committing");
        });
  }

  @Override
  public CompletableFuture<?> rollback() {
    assertNotShared();
    CompletableFuture<?> committing = spilledCommit;
    if (committing != null) {
      return committing.handle((_, _) -> null);
    }
    return ended ? COMPLETED : abort();
  }

  private CompletableFuture<?> failCommit(Throwable failure) {
    commitFailure = failure;
    return abort().thenCompose(_ -> CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<?> abort() {
    closeCursors();
    forgetAllocatedObjects();
    CompletableFuture<?> logged =
        idRevealed || writes.hasLoggedEvent() ? coordinator.logAbort(id) : COMPLETED;
    CompletableFuture<?> awaited =
        idRevealed
            ? logged
            : mustAwaitLockHolders() ? coordinator.history.getLast().durability : COMPLETED;
    return end(true, awaited.handle((result, failure) -> null));
  }

  private boolean mustAwaitLockHolders() {
    return replies.mustAwaitLockHolders(!hasEffects() && locks.held.getLockCount() > 0);
  }

  /**
   * The result also waits for the release, or the session's next statement could meet its locks.
   */
  private CompletableFuture<?> end(boolean undoesWrites, CompletableFuture<?> outcome) {
    ended = true;
    if (spiller != null) {
      return CompletableFuture.allOf(outcome, releaseSpilled(spiller, undoesWrites));
    }
    if (locks.held.getLockCount() <= MAX_INLINE_RELEASE_COUNT) {
      release(undoesWrites);
      return outcome;
    }
    return CompletableFuture.allOf(
        outcome, CompletableFuture.runAsync(() -> release(undoesWrites), Cleanup.EXECUTOR));
  }

  /**
   * Spilled locks get no stamps, for which the replies to their next holders would wait. They are
   * held instead until the commit, or the revocation, is applied.
   */
  private CompletableFuture<?> releaseSpilled(TransactionSpiller source, boolean undoesWrites) {
    if (undoesWrites && revocationStartMicros != 0) {
      coordinator.lostLocks.logRevocation(locks, revocationStartMicros);
    }
    Commit last = coordinator.history.getLast();
    boolean isCommitted = !undoesWrites && !writes.commit.spilledTables.isEmpty();
    CompletableFuture<?> applied =
        last.durability.thenCompose(_ -> coordinator.history.awaitView(last.sequence));
    return (undoesWrites && revocationStartMicros == 0 ? COMPLETED : applied)
        .handleAsync(
            (_, failure) -> {
              if (isCommitted && failure == null) {
                coordinator.rows.spilledCommits.markApplied(coordinator.history.getAppliedLsn());
              }
              release(undoesWrites);
              source.close();
              return null;
            },
            Cleanup.EXECUTOR);
  }

  private void checkNotEnded() {
    assertNotShared();
    if (ended) {
      throw new IllegalStateException("transaction " + id + " has ended");
    }
  }

  /**
   * A transaction without a commit record matters only if it drew values, and counts as the next.
   */
  private void stampLocks() {
    boolean hasCommitRecord = hasEffects() || writes.commit.isLinked();
    if (hasCommitRecord || replies.hasReservation()) {
      long sequence =
          hasCommitRecord ? writes.commit.sequence : coordinator.history.getLast().sequence + 1;
      locks.held.forEachKey(key -> coordinator.lockStamps.addStamp(key, sequence));
    }
  }

  /**
   * Makes the next holders' replies wait until the revocation is durable. A successor that lacked
   * it would assume that the locks had lasted to the end of the term, and let a replay succeed.
   */
  private void revokeLocks() {
    coordinator.lostLocks.logRevocation(locks, revocationStartMicros);
    long sequence = coordinator.history.getLast().sequence;
    locks.held.forEachKey(key -> coordinator.lockStamps.addRevocationStamp(key, sequence));
  }

  private void release(boolean undoesWrites) {
    if (undoesWrites) {
      if (revocationStartMicros != 0) {
        revokeLocks();
      }
      writes.undo(0);
    } else {
      stampLocks();
    }
    locks.releaseAll();
    memory.release();
    statements.close();
    coordinator.remove(id, this);
  }
}
