package dev.quorate.transaction;

import dev.quorate.transaction.TransactionException.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A transaction on the coordinator: snapshot reads, locked writes, and validation at commit. */
final class ReadWriteTransaction extends BaseTransaction {
  /** Abandons a stale attempt whose plan or output cannot be trusted to go on. */
  private static final class RerunException extends RuntimeException {
    private static final long serialVersionUID = 1;

    RerunException() {
      super(null, null, false, false);
    }
  }

  private record Savepoint(int writeCount, int lockCount) {}

  private static final int CATCH_UP_INTERVAL_OPERATIONS = 1_024;

  /** A transaction this large waits for the log's backlog before each statement. */
  private static final long BULK_BYTES = 64 << 10;

  /** Releasing more locks than this takes about a millisecond, too long for an event loop. */
  private static final int MAX_INLINE_RELEASE_COUNT = 8_192;

  final LockOwner locks;

  private final Coordinator coordinator;
  private final long id;
  private final Isolation isolation;
  private final MemoryAccount memory;
  private final WriteSet writes;
  private final SchemaAccess schema;
  private final SequenceDraws draws = new SequenceDraws();
  private final List<Savepoint> savepoints = new ArrayList<>();
  private final List<Long> droppedSequenceIds = new ArrayList<>();

  /** Null before the first statement and after the end. */
  private @Nullable Snapshot snapshot;

  /** The quorum round that shows that no later term had begun when the snapshot was taken. */
  private @Nullable CompletableFuture<?> confirmation;

  private int statementStart;
  private int operationCount;
  private boolean rerunForbidden;
  private boolean idRevealed;
  private boolean ended;

  ReadWriteTransaction(Coordinator coordinator, long id, Isolation isolation, LockGroup lockGroup) {
    this.coordinator = coordinator;
    this.id = id;
    this.isolation = isolation;
    memory = coordinator.createMemoryAccount();
    locks = new LockOwner(id, lockGroup, coordinator, control, memory);
    writes = new WriteSet(id, coordinator.log, memory);
    schema = new SchemaAccess(coordinator.rows, locks, writes);
  }

  @Override
  public <T extends @Nullable Object> T runStatement(Supplier<T> attempt) {
    while (true) {
      long firstCursor = cursors.getNextNumber();
      statementStart = writes.size();
      rerunForbidden = false;
      try {
        startAttempt();
        T result = attempt.get();
        cursors.endAttempt();
        checkNotStale();
        logStatement();
        endStatement();
        return result;
      } catch (RuntimeException | StackOverflowError e) {
        cursors.closeFrom(firstCursor);
        undoTo(statementStart);
        // An error of a stale attempt may come from its inconsistent reads.
        boolean rerun = snapshot != null && snapshot.isStale() && !rerunForbidden;
        if (e instanceof WouldBlockException) {
          discardAttempt();
          throw e;
        } else if (rerun && !(e instanceof TransactionException)) {
          locks.cancelRequest();
          discardAttempt();
        } else {
          failStatement();
          throw e;
        }
      }
    }
  }

  private void startAttempt() {
    if (ended) {
      throw new IllegalStateException("transaction " + id + " has ended");
    }
    if (snapshot != null) {
      snapshot.startAttempt(!cursors.isEmpty());
    }
    control.startAttempt();
    coordinator.checkOpen();
    locks.finishWait();
    if (snapshot == null || memory.getUsedBytes() > BULK_BYTES) {
      awaitLogCapacity();
    }
    if (snapshot == null) {
      coordinator.admit(id, this);
      snapshot = new Snapshot(coordinator.history, coordinator.rows, isolation, control);
      snapshot.startAttempt(false);
    }
    awaitCleanup(snapshot);
    if (isolation == Isolation.READ_COMMITTED) {
      confirmation = null;
    }
    writes.expose();
  }

  /** Makes a long statement wait until earlier large commits have given back their memory. */
  private void awaitCleanup(Snapshot current) {
    CompletableFuture<?> cleanup;
    while (control.isBlocking()
        && (cleanup = coordinator.history.getCleanupBackpressure()) != null) {
      control.awaitShared(cleanup);
      // The snapshot's own view may be what keeps those commits from being pruned.
      current.requireView(0);
      current.catchUpIfLagging();
    }
  }

  private void awaitLogCapacity() {
    // The memory of a change exceeds its cost, so this covers a transaction that is staged alone.
    if (memory.getUsedBytes() > Applier.DEFAULT_MAX_UNSTAGED_COST) {
      coordinator.awaitStoreCapacity(control);
    }
    coordinator.awaitLogCapacity(control, memory.getUsedBytes() > BULK_BYTES);
  }

  private void logStatement() {
    while (writes.hasUnloggedChanges()) {
      writes.logEvent();
      if (writes.hasUnloggedChanges()) {
        awaitLogCapacity();
      }
    }
  }

  private void endStatement() {
    if (snapshot != null) {
      snapshot.endAttempt(true);
    }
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
  }

  private void checkNotStale() {
    if (getSnapshot().isStale()) {
      throw rerunForbidden ? Snapshot.createSerializationFailure() : new RerunException();
    }
  }

  private Snapshot getSnapshot() {
    return Objects.requireNonNull(snapshot, "no statement is running");
  }

  private Snapshot startOperation() {
    control.countWork(1);
    Snapshot current = getSnapshot();
    if (++operationCount % CATCH_UP_INTERVAL_OPERATIONS == 0) {
      awaitCleanup(current);
      current.catchUpIfLagging();
    }
    return current;
  }

  @Override
  public void forbidRerun() {
    control.requireBlocking();
    checkNotStale();
    rerunForbidden = true;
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
    if (snapshot == null) {
      return null;
    }
    if (confirmation == null) {
      confirmation = coordinator.log.confirmTerm();
    }
    Commit dependency = snapshot.getDependency();
    return Coordinator.joinBarriers(
        confirmation, dependency == null ? COMPLETED : dependency.durability);
  }

  @Override
  public byte @Nullable [] get(byte[] key, long columnMask) {
    Snapshot current = startOperation();
    Key hashedKey = new Key(key);
    RowEntry entry = coordinator.rows.find(hashedKey);
    Version own = entry == null ? null : writes.findExposed(entry);
    if (own != null) {
      current.dependOnAll();
      return own.value();
    }
    current.recordKey(hashedKey, columnMask);
    return current.get(key, entry, columnMask);
  }

  @Override
  public void recordScan(
      byte[] from, byte[] to, long columnMask, @Nullable RowPredicate predicate) {
    startOperation().recordRange(new RangeRead(from, to, columnMask, predicate));
  }

  @Override
  public ForkedReader fork() {
    control.requireBlocking();
    return cursors.addFork(new ForkedReader(this, null));
  }

  @Override
  KeyCursor openCursor(
      byte[] from, byte[] to, boolean reverse, @Nullable RangeRead read, OpenCursors owner) {
    Snapshot current = startOperation();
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
    return getSnapshot().getView().rows.estimateKeyCount(from, to);
  }

  @Override
  public void exposeWrites() {
    writes.expose();
  }

  @Override
  public void refreshSnapshot() {
    getSnapshot().advance();
    getSnapshot().catchUpIfLagging();
  }

  @Override
  public byte @Nullable [] getForUpdate(byte[] key, LockMode mode, long revealedMask) {
    return lockAndReread(key, RowEntry.UNKNOWN, mode, revealedMask);
  }

  @Override
  public byte @Nullable [] lockAndReread(
      byte[] key, byte[] snapshotValue, LockMode mode, long revealedMask) {
    Snapshot current = startOperation();
    RowEntry entry = locks.acquire(new Key(key), LockModes.of(mode));
    Version newest = entry.newest;
    if (newest != null && writes.isOwn(newest)) {
      // The write may be derived from undurable commits that no reply has revealed yet.
      if (revealedMask != ColumnMasks.NONE || newest.value() == null) {
        current.dependOnAll();
      }
      return newest.value();
    }
    byte[] value = current.getNewest(entry, snapshotValue, revealedMask);
    if (mode == LockMode.KEY_SHARE) {
      // The only mode that lets other transactions update the row.
      current.recordKey(entry.key, revealedMask);
    }
    return value;
  }

  @Override
  public byte @Nullable [] findForUpdate(byte[] key, LockMode mode, long revealedMask) {
    if (isolation == Isolation.SERIALIZABLE) {
      return getForUpdate(key, mode, revealedMask);
    }
    byte[] value = get(key, ColumnMasks.NONE);
    return value == null ? null : lockAndReread(key, value, mode, revealedMask);
  }

  @Override
  public boolean tryLock(byte[] key, LockMode mode) {
    startOperation();
    return locks.tryAcquire(new Key(key), LockModes.of(mode));
  }

  @Override
  public void put(byte[] key, byte[] value, long changedMask) {
    startOperation();
    writes.write(locks.acquire(new Key(key), LockModes.UPDATE), changedMask, value);
  }

  @Override
  public void delete(byte[] key) {
    startOperation();
    writes.write(locks.acquire(new Key(key), LockModes.EXCLUSIVE), ColumnMasks.ALL, null);
  }

  @Override
  public void discardRange(byte[] from, byte[] to) {
    writes.add(Change.deleteRange(from, to));
  }

  @Override
  public StorageLoader createLoader() {
    forbidRerun();
    return new StorageLoader(coordinator, control, getSnapshot(), writes.commit);
  }

  @Override
  public boolean isWrittenByStatement(byte[] key) {
    if (writes.size() == statementStart) {
      return false;
    }
    RowEntry entry = coordinator.rows.find(new Key(key));
    Version newest = entry == null ? null : entry.newest;
    return newest != null && writes.isOwn(newest) && newest.index >= statementStart;
  }

  @Override
  public void lockTable(long tableId, TableLockMode mode) {
    if (schema.lockTable(getSnapshot(), tableId, mode)) {
      checkNotStale();
    }
  }

  @Override
  public long getSchemaVersion() {
    return schema.getVersion(getSnapshot());
  }

  @Override
  public void lockSchema() {
    schema.lockSchema();
    getSnapshot().advance();
    checkNotStale();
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
    Sequences.Draw draw = draws.draw(coordinator.sequences, sequenceId, range);
    getSnapshot().dependOn(draw.reservation());
    return draw.value();
  }

  @Override
  public void setSequenceState(long sequenceId, SequenceState state) {
    draws.clear();
    getSnapshot().dependOn(coordinator.sequences.setState(sequenceId, state));
  }

  @Override
  public @Nullable SequenceState getSequenceState(long sequenceId) {
    return coordinator.sequences.getState(sequenceId, getSnapshot());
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
    Savepoint savepoint = new Savepoint(writes.size(), locks.getLockCount());
    if (savepoints.isEmpty() || !savepoints.getLast().equals(savepoint)) {
      savepoints.add(savepoint);
    }
    return savepoints.size();
  }

  @Override
  public void rollbackToSavepoint(int savepoint) {
    Savepoint target = savepoint == 0 ? new Savepoint(0, 0) : savepoints.get(savepoint - 1);
    savepoints.subList(savepoint, savepoints.size()).clear();
    undoTo(target.writeCount());
    // What was read under a lock needs validation once the lock is gone.
    locks.releaseRowLocksFrom(
        target.lockCount(), key -> getSnapshot().recordKey(key, ColumnMasks.ALL));
    if (snapshot != null) {
      snapshot.endAttempt(true);
    }
  }

  private void undoTo(int keptCount) {
    boolean undoesWrites = writes.size() > keptCount;
    writes.truncate(keptCount);
    if (undoesWrites) {
      schema.onWritesUndone();
    }
  }

  @Override
  public CompletableFuture<?> commit() {
    if (ended) {
      throw new IllegalStateException("transaction " + id + " has ended");
    }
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
          writes.size() == 0 ? null : snapshot,
          schema.isChanged(),
          writes.encodeCommitRecord(),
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
    if (locks.getLockCount() <= MAX_INLINE_RELEASE_COUNT) {
      release(undoesWrites);
      return outcome;
    }
    return CompletableFuture.allOf(
        outcome, CompletableFuture.runAsync(() -> release(undoesWrites), Coordinator.BACKGROUND));
  }

  private void release(boolean undoesWrites) {
    if (undoesWrites) {
      writes.undo(0);
    }
    locks.releaseAll();
    memory.release();
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
    }
    coordinator.remove(id, this);
  }
}
