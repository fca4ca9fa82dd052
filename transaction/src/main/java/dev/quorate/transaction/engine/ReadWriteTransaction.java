package dev.quorate.transaction.engine;

import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.CoordinatedTransaction;
import dev.quorate.transaction.ForkedReader;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Key;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.Outcome;
import dev.quorate.transaction.ReservedKeys;
import dev.quorate.transaction.RowPredicate;
import dev.quorate.transaction.SequenceRange;
import dev.quorate.transaction.SequenceState;
import dev.quorate.transaction.SnapshotReader;
import dev.quorate.transaction.StorageLoader;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.TransactionException.Reason;
import dev.quorate.transaction.apply.Change;
import dev.quorate.transaction.apply.OutcomeRetention;
import dev.quorate.transaction.control.Cleanup;
import dev.quorate.transaction.control.MemoryAccount;
import dev.quorate.transaction.cursors.MergingCursor;
import dev.quorate.transaction.cursors.OpenCursors;
import dev.quorate.transaction.cursors.RangeReader;
import dev.quorate.transaction.locks.HeldLocks;
import dev.quorate.transaction.locks.LockGroup;
import dev.quorate.transaction.locks.LockModes;
import dev.quorate.transaction.locks.LockOwner;
import dev.quorate.transaction.memory.MemoryConsumer;
import dev.quorate.transaction.sequences.Sequences;
import dev.quorate.transaction.versions.Commit;
import dev.quorate.transaction.versions.Overlay;
import dev.quorate.transaction.versions.RangeRead;
import dev.quorate.transaction.versions.RowEntry;
import dev.quorate.transaction.versions.SkippingRead;
import dev.quorate.transaction.versions.Snapshot;
import dev.quorate.transaction.versions.Version;
import dev.quorate.transaction.versions.View;
import dev.quorate.transaction.versions.WriteSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A transaction on the coordinator: snapshot reads, locked writes, and validation at commit. */
sealed class ReadWriteTransaction extends BaseTransaction implements CoordinatedTransaction
    permits ReadCommittedTransaction {
  private record Savepoint(int writeCount, HeldLocks.Position lockPosition) {}

  /** Releasing more locks than this takes about a millisecond, too long for an event loop. */
  private static final int MAX_INLINE_RELEASE_COUNT = 8_192;

  final LockOwner locks;

  final Coordinator coordinator;
  private final long id;
  private final Isolation isolation;
  private final MemoryAccount memory;
  final WriteSet writes;
  private final SchemaAccess schema;
  final StatementRunner statements;
  private final List<Savepoint> savepoints = new ArrayList<>();
  private final List<Long> droppedSequenceIds = new ArrayList<>();

  private boolean idRevealed;
  private boolean ended;

  ReadWriteTransaction(Coordinator coordinator, long id, Isolation isolation, LockGroup lockGroup) {
    this.coordinator = coordinator;
    this.id = id;
    this.isolation = isolation;
    memory = coordinator.createMemoryAccount();
    locks = new LockOwner(id, lockGroup, coordinator.rows, control, memory);
    writes = new WriteSet(id, coordinator.log, memory);
    schema = new SchemaAccess(coordinator.rows, locks, writes);
    statements = new StatementRunner(coordinator, this, isolation, writes, memory);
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
  public void setLockTimeout(long timeoutMillis) {
    locks.setTimeout(timeoutMillis);
  }

  @Override
  public @Nullable CompletableFuture<?> getReplyBarrier() {
    return statements.getReplyBarrier();
  }

  @Override
  public byte @Nullable [] get(byte[] key, long columnMask) {
    return readKey(key, columnMask, true);
  }

  @Override
  public byte @Nullable [] getWithoutValidation(byte[] key) {
    return readKey(key, ColumnMasks.ALL, false);
  }

  private byte @Nullable [] readKey(byte[] key, long columnMask, boolean isValidated) {
    Snapshot current = statements.startOperation();
    statements.noteRevealedColumns(columnMask);
    Key hashedKey = new Key(key);
    RowEntry entry = coordinator.rows.find(hashedKey);
    Version own = entry == null ? null : writes.findExposed(entry);
    if (own != null) {
      current.dependOnAll();
      return own.value();
    }
    if (isValidated) {
      current.recordKey(hashedKey, columnMask);
    }
    return current.get(key, entry, columnMask);
  }

  @Override
  public void recordScan(
      byte[] from, byte[] to, long columnMask, @Nullable RowPredicate predicate) {
    statements.startOperation().recordRange(new RangeRead(from, to, columnMask, predicate));
  }

  @Override
  public ForkedReader fork() {
    control.requireBlocking();
    return cursors.addFork(new TransactionFork(this, null));
  }

  @Override
  KeyCursor openCursor(
      byte[] from, byte[] to, boolean reverse, @Nullable RangeRead read, OpenCursors owner) {
    return openCursor(statements.startOperation(), from, to, reverse, read, owner);
  }

  final KeyCursor openCursor(
      Snapshot current,
      byte[] from,
      byte[] to,
      boolean reverse,
      @Nullable RangeRead read,
      OpenCursors owner) {
    statements.noteRevealedColumns(ColumnMasks.ALL);
    Overlay recentCommits =
        current.createOverlay(from, to, reverse, read == null ? ColumnMasks.ALL : read.columnMask);
    Overlay ownWrites = writes.createOverlay(from, to, reverse);
    if (!ownWrites.equals(Overlay.EMPTY)) {
      current.dependOnAll();
    }
    if (read != null) {
      current.recordRange(read);
    }
    RangeReader storedRows = owner.startRange(current.getView().rows, from, to, reverse);
    return new MergingCursor(storedRows, recentCommits, ownWrites, reverse, read, owner);
  }

  @Override
  public long estimateKeyCount(byte[] from, byte[] to) {
    return statements.getSnapshot().getView().rows.estimateKeyCount(from, to);
  }

  @Override
  public void exposeWrites() {
    writes.expose();
  }

  @Override
  public int startSubstatement() {
    return statements.startSubstatement();
  }

  @Override
  public void undoSubstatements(int position) {
    // The error that was handled may come from a commit that is not durable yet.
    statements.getSnapshot().dependOnAll();
    undoTo(position);
  }

  @Override
  public void refreshSnapshot() {
    statements.getSnapshot().advance();
    statements.getSnapshot().catchUpIfLagging();
  }

  @Override
  public void requestRerun() {
    statements.getSnapshot().markStale();
  }

  @Override
  public byte @Nullable [] getForUpdate(byte[] key, LockMode mode, long revealedMask) {
    return lockAndReread(key, RowEntry.UNKNOWN, mode, revealedMask);
  }

  @Override
  public byte @Nullable [] lockAndReread(
      byte[] key, byte[] snapshotValue, LockMode mode, long revealedMask) {
    Snapshot current = statements.startOperation();
    RowEntry entry = coordinator.rows.acquire(locks, new Key(key), LockModes.of(mode));
    return readLocked(current, entry, snapshotValue, mode, revealedMask);
  }

  /** Is {@link #get} for a key that had {@code knownValue} at {@code knownLsn} of this term. */
  byte @Nullable [] repeatRead(
      byte[] key, long columnMask, byte @Nullable [] knownValue, long knownLsn) {
    Key hashedKey = new Key(key);
    if (!coordinator.rows.isUnchangedSince(hashedKey, coordinator.rows.find(hashedKey), knownLsn)) {
      return get(key, columnMask);
    }
    statements.startOperation().recordKey(hashedKey, columnMask);
    return knownValue;
  }

  /** Is {@link #getForUpdate} for a key as in {@link #repeatRead}. */
  byte @Nullable [] repeatLock(
      byte[] key, LockMode mode, long revealedMask, byte @Nullable [] knownValue, long knownLsn) {
    Snapshot current = statements.startOperation();
    RowEntry entry = coordinator.rows.acquire(locks, new Key(key), LockModes.of(mode));
    if (coordinator.rows.isUnchangedSince(entry.key, entry, knownLsn)) {
      entry.offerBaseValue(knownValue);
    }
    return readLocked(current, entry, RowEntry.UNKNOWN, mode, revealedMask);
  }

  private byte @Nullable [] readLocked(
      Snapshot current, RowEntry entry, byte[] snapshotValue, LockMode mode, long revealedMask) {
    statements.noteRevealedColumns(revealedMask);
    Version newest = entry.newest;
    if (newest != null && writes.isOwn(newest)) {
      // The write may be derived from undurable commits that no reply has revealed yet.
      if (revealedMask != ColumnMasks.NONE || newest.value() == null) {
        current.dependOnAll();
      }
      return newest.value();
    }
    byte[] value = current.getNewest(entry, snapshotValue, revealedMask);
    if (mode == LockMode.KEY_SHARE && isolation == Isolation.SERIALIZABLE) {
      // The only mode that lets other transactions update the row.
      current.recordKey(entry.key, revealedMask);
    }
    return value;
  }

  @Override
  public void dependOnPendingChanges(
      byte[] key, long columnMask, @Nullable RowPredicate givesSameReply) {
    if (givesSameReply == null) {
      statements.noteRevealedColumns(columnMask);
    }
    statements
        .getSnapshot()
        .replies
        .dependOnPendingChanges(
            coordinator.rows.find(new Key(key)), writes, columnMask, givesSameReply);
  }

  @Override
  public void downgradeLock(byte[] key, LockMode mode) {
    locks.downgrade(new Key(key), LockModes.of(mode));
  }

  @Override
  public boolean tryLock(byte[] key, LockMode mode) {
    statements.startOperation();
    return locks.tryAcquire(new Key(key), LockModes.of(mode));
  }

  @Override
  public void recordSkippingScan(
      byte[] from, byte[] to, LockMode mode, long columnMask, RowPredicate isAddition) {
    statements
        .startOperation()
        .recordSkippingScan(
            new SkippingRead(new RangeRead(from, to, columnMask, isAddition), id, mode));
  }

  @Override
  public boolean isRemovedAfterSnapshot(byte[] key, RowPredicate predicate) {
    return statements.getSnapshot().isRemovedSince(key, predicate);
  }

  @Override
  public void put(byte[] key, byte[] value, long changedMask) {
    statements.startOperation();
    writes.write(
        coordinator.rows.acquire(locks, new Key(key), LockModes.UPDATE), changedMask, value);
  }

  @Override
  public void delete(byte[] key) {
    statements.startOperation();
    writes.write(
        coordinator.rows.acquire(locks, new Key(key), LockModes.EXCLUSIVE), ColumnMasks.ALL, null);
  }

  @Override
  public void deleteForMove(byte[] key) {
    delete(key);
    writes.markLastAsMove();
  }

  @Override
  public boolean repeatAccesses(byte[] accessLog) {
    return AccessLog.repeat(accessLog, this);
  }

  @Override
  public void expectCommit() {
    statements.expectCommit();
  }

  @Override
  public void discardRange(byte[] from, byte[] to) {
    writes.add(Change.deleteRange(from, to));
  }

  @Override
  public SnapshotReader openSnapshotReader() {
    return new FixedSnapshotReader(this);
  }

  @Override
  public StorageLoader createLoader() {
    forbidRerun();
    return new BatchingLoader(coordinator, control, statements.getSnapshot(), writes.commit);
  }

  @Override
  public boolean isWrittenByStatement(byte[] key) {
    return statements.hasWritten(key);
  }

  @Override
  public void lockTable(long tableId, TableLockMode mode) {
    if (schema.lockTable(statements.getSnapshot(), tableId, mode)) {
      statements.checkNotStale();
    }
  }

  @Override
  public long getSchemaVersion() {
    return schema.getVersion(statements.getSnapshot());
  }

  @Override
  public void lockSchema() {
    schema.lockSchema();
    statements.getSnapshot().advance();
    // Catching up may already have moved the snapshot past a change, which advance() then misses.
    statements.getSnapshot().advanceIfSchemaChanged();
    statements.checkNotStale();
  }

  @Override
  public void markAltered(long objectId) {
    schema.getAlteredTableIds().add(objectId);
  }

  @Override
  public void markSchemaChanged() {
    schema.markChanged();
  }

  @Override
  public long allocateObjectId() {
    return nextSequenceValue(Sequences.OBJECT_ID_SEQUENCE, Sequences.OBJECT_IDS);
  }

  @Override
  public long nextSequenceValue(long sequenceId, SequenceRange range) {
    return drawValue(sequenceId, () -> coordinator.sequences.draw(sequenceId, range));
  }

  @Override
  public long nextCachedSequenceValue(
      long sequenceId, SequenceRange range, long cacheSize, boolean discardsCache) {
    return drawValue(
        sequenceId,
        () ->
            coordinator.sequences.drawCached(
                sequenceId, range, cacheSize, locks.getGroup(), discardsCache));
  }

  private long drawValue(long sequenceId, Supplier<Sequences.Draw> generator) {
    Sequences.Draw draw = statements.draws.draw(sequenceId, generator);
    statements.getSnapshot().dependOn(draw.reservation());
    return draw.value();
  }

  @Override
  public void setSequenceState(long sequenceId, SequenceState state) {
    statements.draws.clear();
    statements
        .getSnapshot()
        .dependOn(coordinator.sequences.setState(sequenceId, state, locks.getGroup()));
  }

  @Override
  public @Nullable SequenceState getSequenceState(long sequenceId) {
    return coordinator.sequences.getState(sequenceId, statements.getSnapshot());
  }

  @Override
  public void dropSequence(long sequenceId) {
    delete(ReservedKeys.forSequence(sequenceId));
    droppedSequenceIds.add(sequenceId);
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
  public long getUptimeHours() {
    try (View view = coordinator.history.acquireView()) {
      return OutcomeRetention.readMarkCount(view.rows);
    }
  }

  @Override
  public Outcome getOutcome(long transactionId) {
    return coordinator.getOutcome(transactionId);
  }

  @Override
  public int createSavepoint() {
    Savepoint savepoint = new Savepoint(writes.size(), locks.held.getPosition());
    if (savepoints.isEmpty() || !savepoints.getLast().equals(savepoint)) {
      savepoints.add(savepoint);
    }
    return savepoints.size();
  }

  @Override
  public void rollbackToSavepoint(int savepoint) {
    Savepoint target =
        savepoint == 0 ? new Savepoint(0, HeldLocks.Position.START) : savepoints.get(savepoint - 1);
    savepoints.subList(savepoint, savepoints.size()).clear();
    undoTo(target.writeCount());
    // What was read under a lock needs validation once the lock is gone.
    locks.held.rollBackTo(
        target.lockPosition(), key -> statements.getSnapshot().recordKey(key, ColumnMasks.ALL));
    statements.keepReads();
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
    checkNotEnded();
    cursors.closeFrom(0);
    if (!hasEffects() && !writes.hasLoggedEvent()) {
      CompletableFuture<?> barrier = getReplyBarrier();
      return end(false, Objects.requireNonNullElse(barrier, COMPLETED));
    }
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
      return rollback().thenCompose(done -> CompletableFuture.failedFuture(e));
    }
    for (long sequenceId : droppedSequenceIds) {
      if (writes.hasWritten(coordinator.rows.find(new Key(ReservedKeys.forSequence(sequenceId))))) {
        coordinator.sequences.forget(sequenceId);
      }
    }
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
    if (ended) {
      return COMPLETED;
    }
    cursors.closeFrom(0);
    CompletableFuture<?> logged =
        idRevealed || writes.hasLoggedEvent() ? coordinator.logAbort(id) : COMPLETED;
    return end(true, idRevealed ? logged.handle((result, failure) -> null) : COMPLETED);
  }

  /**
   * The result also waits for the release, or the session's next statement could meet its locks.
   */
  private CompletableFuture<?> end(boolean undoesWrites, CompletableFuture<?> outcome) {
    ended = true;
    if (locks.held.getLockCount() <= MAX_INLINE_RELEASE_COUNT) {
      release(undoesWrites);
      return outcome;
    }
    return CompletableFuture.allOf(
        outcome, CompletableFuture.runAsync(() -> release(undoesWrites), Cleanup.EXECUTOR));
  }

  private void checkNotEnded() {
    assertNotShared();
    if (ended) {
      throw new IllegalStateException("transaction " + id + " has ended");
    }
  }

  private void release(boolean undoesWrites) {
    if (undoesWrites) {
      writes.undo(0);
    }
    locks.releaseAll();
    memory.release();
    statements.close();
    coordinator.remove(id, this);
  }
}
