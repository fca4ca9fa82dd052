package dev.quorate.transaction.engine;

import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.ForkedReader;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.NeedsCoordinatorException;
import dev.quorate.transaction.Outcome;
import dev.quorate.transaction.RowPredicate;
import dev.quorate.transaction.SequenceRange;
import dev.quorate.transaction.SequenceState;
import dev.quorate.transaction.SnapshotReader;
import dev.quorate.transaction.StorageLoader;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.TransactionException.Reason;
import dev.quorate.transaction.WouldBlockException;
import dev.quorate.transaction.apply.AppliedSnapshot;
import dev.quorate.transaction.apply.OutcomeRetention;
import dev.quorate.transaction.cursors.OpenCursors;
import dev.quorate.transaction.sequences.Sequences;
import dev.quorate.transaction.versions.RangeRead;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads one node's applied rows, at or after a confirmed read index. It holds nothing but a row
 * store snapshot, so it never aborts, never blocks a writer, and outlives any coordinator.
 */
sealed class ReadOnlyTransaction extends BaseTransaction permits BufferingTransaction {
  /**
   * How long the nested statements of READ COMMITTED share a read index while their statement tells
   * nobody of its progress. No client can then know that a commit preceded one of them, and a
   * quorum round for each would dominate a query that calls a function for every row.
   */
  private static final long READ_INDEX_REUSE_NANOS = 1_000_000;

  private final Database database;
  private final Isolation isolation;
  private final Supplier<CompletableFuture<?>> readBarrier;
  private @Nullable CompletableFuture<?> pendingReadIndex;
  private @Nullable AppliedSnapshot snapshot;
  private boolean needsSnapshot = true;

  /** Whether a statement has ended since the snapshot was taken. */
  private boolean isSnapshotReused;

  /** The {@link System#nanoTime} from which a nested statement needs a new read index. */
  private long readIndexExpiryNanos;

  /** Whether the statement has sent output or called the coordinator since its last read index. */
  private boolean hasRevealedProgress;

  /** Each snapshot is taken when a new future of {@code readBarrier} has completed. */
  ReadOnlyTransaction(
      Database database, Isolation isolation, Supplier<CompletableFuture<?>> readBarrier) {
    this.readBarrier = readBarrier;
    this.database = database;
    this.isolation = isolation;
  }

  @Override
  <T extends @Nullable Object> T runAttempts(Supplier<T> attempt) {
    long firstCursor = cursors.getNextNumber();
    try {
      control.startAttempt();
      if (needsSnapshot) {
        takeSnapshot();
      }
      T result = attempt.get();
      cursors.endAttempt();
      endStatement();
      return result;
    } catch (RuntimeException | StackOverflowError e) {
      cursors.closeFrom(firstCursor);
      if (!(e instanceof WouldBlockException)) {
        endStatement();
      }
      throw e;
    }
  }

  private void takeSnapshot() {
    if (pendingReadIndex == null) {
      pendingReadIndex = readBarrier.get();
    }
    awaitReadIndex(pendingReadIndex);
    takeAppliedSnapshot();
  }

  private void awaitReadIndex(CompletableFuture<?> readIndex) {
    control.awaitShared(readIndex);
    if (readIndex.isCompletedExceptionally()) {
      throw new TransactionException(
          Reason.NO_QUORUM,
          "this node cannot confirm that its data is current: it has no quorum, or is catching up");
    }
    readIndexExpiryNanos = System.nanoTime() + READ_INDEX_REUSE_NANOS;
    hasRevealedProgress = false;
  }

  final void takeAppliedSnapshot() {
    setSnapshot(database.acquireSnapshot());
  }

  /** Takes over the caller's reference to the rows of {@code applied}. */
  final void setSnapshot(AppliedSnapshot applied) {
    releaseSnapshot();
    snapshot = applied;
    needsSnapshot = false;
    isSnapshotReused = false;
  }

  /** Makes the first statement check later privileges too, since the snapshot has any age. */
  final void markSnapshotAsImported() {
    isSnapshotReused = true;
  }

  private void endStatement() {
    control.endStatement();
    pendingReadIndex = null;
    isSnapshotReused = true;
    needsSnapshot |= isolation == Isolation.READ_COMMITTED;
  }

  final AppliedSnapshot getSnapshot() {
    return Objects.requireNonNull(snapshot, "no statement is running");
  }

  private void releaseSnapshot() {
    if (snapshot != null) {
      snapshot.rows().close();
      snapshot = null;
    }
  }

  @Override
  public void forbidRerun() {
    control.requireBlocking();
    hasRevealedProgress = true;
  }

  @Override
  public void setLockTimeout(long timeoutMillis) {
    // Reads take no locks.
  }

  @Override
  public @Nullable CompletableFuture<?> getReplyBarrier() {
    return null;
  }

  @Override
  public byte @Nullable [] get(byte[] key, long columnMask) {
    control.countWork(1);
    return getSnapshot().rows().get(key, control);
  }

  @Override
  public byte @Nullable [] getWithoutValidation(byte[] key) {
    return get(key, ColumnMasks.ALL);
  }

  @Override
  KeyCursor openCursor(
      byte[] from, byte[] to, boolean reverse, @Nullable RangeRead read, OpenCursors owner) {
    return owner.openStored(getSnapshot().rows(), from, to, reverse);
  }

  @Override
  public void recordScan(
      byte[] from, byte[] to, long columnMask, @Nullable RowPredicate predicate) {
    // Nothing is validated.
  }

  @Override
  public ForkedReader fork() {
    control.requireBlocking();
    return cursors.addFork(new TransactionFork(this, getSnapshot().rows()));
  }

  @Override
  public long estimateSizeBytes(byte[] from, byte[] to) {
    return getSnapshot().rows().estimateSizeBytes(from, to);
  }

  @Override
  long getMaxRowBytes() {
    return getSnapshot().rows().getMaxRowBytes();
  }

  @Override
  public long estimateKeyCount(byte[] from, byte[] to) {
    return getSnapshot().rows().estimateKeyCount(from, to);
  }

  @Override
  public <T extends @Nullable Object> T runNestedStatement(Supplier<T> statement) {
    if (isolation == Isolation.SERIALIZABLE) {
      return statement.get();
    }
    if (hasRevealedProgress || System.nanoTime() - readIndexExpiryNanos >= 0) {
      // A wait would end a non-blocking attempt, and the next one would start it again.
      control.requireBlocking();
      awaitReadIndex(readBarrier.get());
    }
    AppliedSnapshot newest = database.acquireSnapshot();
    OpenCursors outerCursors = cursors;
    cursors = new OpenCursors(this, control);
    try {
      return runAt(newest, statement);
    } finally {
      cursors.closeFrom(0);
      cursors = outerCursors;
      newest.rows().close();
    }
  }

  @Override
  SuspendedFrame suspendFrame() {
    AppliedSnapshot fixed = getSnapshot();
    fixed.rows().retain();
    return new SuspendedFrame(this) {
      @Override
      <T extends @Nullable Object> T runAtSnapshot(Supplier<T> continuation) {
        return runAt(fixed, continuation);
      }

      @Override
      void releaseSnapshot() {
        fixed.rows().close();
      }
    };
  }

  private <T extends @Nullable Object> T runAt(AppliedSnapshot other, Supplier<T> task) {
    AppliedSnapshot outer = snapshot;
    snapshot = other;
    try {
      return task.get();
    } finally {
      snapshot = outer;
    }
  }

  @Override
  public int getWritePosition() {
    return 0;
  }

  @Override
  public void undoWritesSince(int position) {
    // There is nothing to undo.
  }

  @Override
  public void exposeWrites() {
    // There are none.
  }

  @Override
  public void lockTable(long tableId, TableLockMode mode) {
    if (mode != TableLockMode.READ) {
      throw refuseWrite();
    }
  }

  @Override
  public long getSchemaVersion() {
    return getSnapshot().schemaVersion();
  }

  @Override
  public boolean mayHaveNewerSchema() {
    return isolation == Isolation.READ_COMMITTED
        && (hasRevealedProgress || database.getAppliedSchemaVersion() != getSchemaVersion());
  }

  @Override
  public long getLaterSchemaVersion() {
    return isSnapshotReused ? database.getAppliedSchemaVersion() : getSchemaVersion();
  }

  @Override
  public <T> T readLaterSchema(Supplier<T> reader) {
    AppliedSnapshot newest = database.acquireSnapshot();
    try {
      return runAt(newest, reader);
    } finally {
      newest.rows().close();
    }
  }

  @Override
  public @Nullable SequenceState getSequenceState(long sequenceId) {
    return Sequences.readState(getSnapshot().rows(), sequenceId, control);
  }

  @Override
  public long getUptimeHours() {
    AppliedSnapshot newest = database.acquireSnapshot();
    try {
      return OutcomeRetention.readMarkCount(newest.rows());
    } finally {
      newest.rows().close();
    }
  }

  @Override
  public Outcome getOutcome(long transactionId) {
    AppliedSnapshot newest = database.acquireSnapshot();
    try {
      return newest.getOutcome(transactionId, control);
    } finally {
      newest.rows().close();
    }
  }

  @Override
  public boolean isReadOnly() {
    return true;
  }

  @Override
  public double getUsedSizeFraction() {
    return 0;
  }

  @Override
  public boolean hasEffects() {
    return false;
  }

  @Override
  public boolean isWrittenByStatement(byte[] key) {
    return false;
  }

  @Override
  public boolean isWrittenByTransaction(byte[] key) {
    return false;
  }

  @Override
  public int createSavepoint() {
    return 0;
  }

  @Override
  public void rollbackToSavepoint(int savepoint) {
    // There is nothing to undo.
  }

  @Override
  public CompletableFuture<?> commit() {
    return rollback();
  }

  @Override
  public CompletableFuture<?> rollback() {
    assertNotShared();
    closeCursors();
    releaseSnapshot();
    return COMPLETED;
  }

  @Override
  public Transaction beginInSameLockGroup() {
    throw refuseWrite();
  }

  @Override
  public Transaction beginInnerTransaction(Isolation innerIsolation) {
    throw refuseWrite();
  }

  @Override
  public void refreshSnapshot() {
    throw refuseWrite();
  }

  @Override
  public byte @Nullable [] getForUpdate(byte[] key, LockMode mode, long revealedMask) {
    throw refuseWrite();
  }

  @Override
  public byte @Nullable [] lockAndReread(
      byte[] key, byte[] snapshotValue, LockMode mode, long revealedMask) {
    throw refuseWrite();
  }

  @Override
  public void dependOnPendingChanges(
      byte[] key, long columnMask, @Nullable RowPredicate givesSameReply) {
    // Applied rows are durable.
  }

  @Override
  public void downgradeLock(byte[] key, LockMode mode) {
    throw refuseWrite();
  }

  @Override
  public boolean tryLock(byte[] key, LockMode mode) {
    throw refuseWrite();
  }

  @Override
  public void recordSkippingScan(
      byte[] from, byte[] to, LockMode mode, long columnMask, RowPredicate isAddition) {
    throw refuseWrite();
  }

  @Override
  public boolean isRemovedAfterSnapshot(byte[] key, RowPredicate predicate) {
    throw refuseWrite();
  }

  @Override
  public void put(byte[] key, byte[] value, long changedMask) {
    throw refuseWrite();
  }

  @Override
  public void delete(byte[] key) {
    throw refuseWrite();
  }

  @Override
  public void discardRange(byte[] from, byte[] to) {
    throw refuseWrite();
  }

  @Override
  public SnapshotReader openSnapshotReader() {
    throw refuseWrite();
  }

  @Override
  public StorageLoader createLoader() {
    throw refuseWrite();
  }

  @Override
  public void lockSchemaShared() {
    throw refuseWrite();
  }

  @Override
  public void lockSchemaForCommit() {
    throw refuseWrite();
  }

  @Override
  public void advanceToNewestSchema() {
    throw refuseWrite();
  }

  @Override
  public void markSchemaEdited(Object edits) {
    throw refuseWrite();
  }

  @Override
  public void lockSchema() {
    throw refuseWrite();
  }

  @Override
  public boolean unlockUnchangedSchema() {
    return false;
  }

  @Override
  public void awaitTableWriters(long tableId) {
    throw refuseWrite();
  }

  @Override
  public void markAltered(long objectId) {
    throw refuseWrite();
  }

  @Override
  public void markSchemaChanged() {
    throw refuseWrite();
  }

  @Override
  public void markUncommitted(long objectId) {
    throw refuseWrite();
  }

  @Override
  public long allocateObjectId() {
    throw refuseWrite();
  }

  @Override
  public long nextSequenceValue(long sequenceId, SequenceRange range) {
    throw refuseWrite();
  }

  @Override
  public long nextCachedSequenceValue(
      long sequenceId, SequenceRange range, long cacheSize, boolean discardsCache) {
    throw refuseWrite();
  }

  @Override
  public int getRewindCount(long sequenceId) {
    throw refuseWrite();
  }

  @Override
  public void setSequenceState(long sequenceId, SequenceState state, long increment) {
    throw refuseWrite();
  }

  @Override
  public void linkSequenceCopy(long newId, long oldId, SequenceRange oldRange) {
    throw refuseWrite();
  }

  @Override
  public void discardSequenceCache(long sequenceId) {
    throw refuseWrite();
  }

  @Override
  public void dropSequence(long sequenceId) {
    throw refuseWrite();
  }

  @Override
  public void reserveMemory(long sizeBytes) {
    throw refuseWrite();
  }

  @Override
  public long revealId() {
    throw refuseWrite();
  }

  static NeedsCoordinatorException refuseWrite() {
    return new NeedsCoordinatorException();
  }
}
