package dev.quorate.transaction.engine;

import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Key;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.LocalStatementMode;
import dev.quorate.transaction.LocalTransaction;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.RowPredicate;
import dev.quorate.transaction.SequenceRange;
import dev.quorate.transaction.SequenceState;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.WouldBlockException;
import dev.quorate.transaction.cursors.OpenCursors;
import dev.quorate.transaction.versions.RangeRead;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Adds buffered writes and the recording of accesses to a snapshot of this node's replica. */
final class BufferingTransaction extends ReadOnlyTransaction implements LocalTransaction {
  /** Writes are searched linearly. */
  private static final int MAX_WRITE_COUNT = 512;

  private static final int MAX_LOG_BYTES = 128 << 10;

  /** Stands for the work of a long statement, which is not counted. */
  private static final int LONG_WORK_COUNT = 4_000;

  private record Write(byte[] key, long changedMask, byte @Nullable [] value) {}

  private final List<Write> writes = new ArrayList<>();
  private final AccessLog log = new AccessLog();
  private final Map<Long, Integer> rewindCounts = new HashMap<>(0);
  private final @Nullable LocalStatementMode statementMode;
  private long id;
  private boolean isReadOnly;
  private byte @Nullable [] uncachedKey;

  /** The index of the first write of the running or last statement. */
  private int statementStart;

  /** Snapshot reads see the writes before this index. */
  private int exposedCount;

  /** The index of the first write of the innermost nested statement, or {@link #statementStart}. */
  private int frameStart;

  /** Whether a statement nested in the running outermost one has written. */
  private boolean hasNestedWrites;

  // The effects of the running or last attempt.
  private boolean isRecording;
  private boolean mayBeLong;
  private boolean isLogComplete;
  private boolean readsRows;
  private boolean locksKeys;
  private boolean locksStoredRow;
  private long rowLockDigest;
  private boolean needsId;
  private long writtenBytes;
  private List<SequenceDemand> demands = List.of();

  /** {@code statementMode} is null for a whole serializable transaction. */
  BufferingTransaction(
      Database database,
      Supplier<CompletableFuture<?>> readBarrier,
      @Nullable LocalStatementMode statementMode) {
    super(database, Isolation.SERIALIZABLE, readBarrier);
    this.statementMode = statementMode;
  }

  @Override
  <T extends @Nullable Object> T runAttempts(Supplier<T> attempt) {
    statementStart = writes.size();
    exposedCount = statementStart;
    frameStart = statementStart;
    hasNestedWrites = false;
    readsRows = false;
    locksKeys = false;
    locksStoredRow = false;
    rowLockDigest = 0;
    needsId = false;
    writtenBytes = 0;
    demands = List.of();
    try {
      return super.runAttempts(attempt);
    } catch (RuntimeException | StackOverflowError e) {
      undoStatement();
      if (e instanceof WouldBlockException wait
          && (statementMode == LocalStatementMode.CACHED
              || (isRecording && !mayBeLong && !wait.isDiskRead()))) {
        control.endStatement();
        throw refuseWrite();
      }
      throw e;
    } finally {
      isRecording = false;
    }
  }

  @Override
  public void startRecording(boolean mayBeLong) {
    if (isBlocking() && !mayBeLong) {
      throw refuseWrite();
    }
    this.mayBeLong = mayBeLong;
    isRecording = true;
    // A long statement's reads are not logged, so the coordinator executes it again.
    isLogComplete = !isBlocking();
    readsRows = isBlocking();
    log.start(getSnapshot());
  }

  @Override
  public long getRowLockDigest() {
    return rowLockDigest;
  }

  @Override
  public void stopRecording() {
    isRecording = false;
    isLogComplete = false;
  }

  @Override
  public StatementEffects getStatementEffects() {
    if (isLogComplete) {
      for (int index = statementStart; index < writes.size(); index++) {
        Write write = writes.get(index);
        log.addWrite(write.key(), write.changedMask(), write.value());
      }
    }
    byte[] accessLog = isLogComplete ? log.toBytes() : null;
    isLogComplete = false;
    return new StatementEffects(
        accessLog,
        isBlocking() ? LONG_WORK_COUNT : control.getWorkCount(),
        readsRows,
        locksKeys,
        locksStoredRow,
        writes.size() > statementStart,
        demands,
        needsId);
  }

  @Override
  public void undoStatement() {
    writes.subList(statementStart, writes.size()).clear();
    isLogComplete = false;
  }

  @Override
  public void restart() {
    writes.clear();
    takeAppliedSnapshot();
  }

  @Override
  public long getAbsentKeyLsn() {
    return locksKeys ? getSnapshot().state().appliedLsn() : 0;
  }

  @Override
  public long getSnapshotTerm() {
    return getSnapshot().state().appliedTerm();
  }

  @Override
  public byte @Nullable [] get(byte[] key, long columnMask) {
    int index = findWrite(key, exposedCount);
    byte[] value = read(key, index);
    if (isRecording && !isBlocking() && index < statementStart) {
      readsRows = true;
      log.addRead(key, columnMask, value, index >= 0);
    }
    return value;
  }

  /** Reads that only SKIP LOCKED makes depend on the coordinator's locks. */
  @Override
  public byte @Nullable [] getWithoutValidation(byte[] key) {
    throw refuseWrite();
  }

  /** A scan's predicate cannot travel, so the coordinator executes the statement again. */
  @Override
  KeyCursor openCursor(
      byte[] from, byte[] to, boolean reverse, @Nullable RangeRead read, OpenCursors owner) {
    for (int index = 0; index < exposedCount; index++) {
      byte[] key = writes.get(index).key();
      if (Arrays.compareUnsigned(key, from) >= 0 && Arrays.compareUnsigned(key, to) < 0) {
        throw refuseWrite();
      }
    }
    readsRows |= isRecording;
    isLogComplete = false;
    return super.openCursor(from, to, reverse, read, owner);
  }

  @Override
  public byte @Nullable [] getForUpdate(byte[] key, LockMode mode, long revealedMask) {
    int index = findWrite(key, writes.size());
    return recordLock(key, mode, revealedMask, index, read(key, index));
  }

  @Override
  public byte @Nullable [] lockAndReread(
      byte[] key, byte[] snapshotValue, LockMode mode, long revealedMask) {
    int index = findWrite(key, writes.size());
    return recordLock(
        key, mode, revealedMask, index, index < 0 ? snapshotValue : writes.get(index).value());
  }

  @Override
  public byte @Nullable [] findForUpdate(byte[] key, LockMode mode, long revealedMask) {
    return expectPresence(true, getForUpdate(key, mode, revealedMask));
  }

  @Override
  public byte @Nullable [] lockIfPresent(byte[] key, LockMode mode) {
    return expectPresence(true, getForUpdate(key, mode, ColumnMasks.NONE));
  }

  @Override
  public byte @Nullable [] lockIfAbsent(byte[] key) {
    return expectPresence(false, getForUpdate(key, LockMode.UPDATE, ColumnMasks.NONE));
  }

  @Override
  public byte @Nullable [] findConflictingValue(byte[] key) {
    return expectPresence(false, get(key, ColumnMasks.NONE));
  }

  /** With the other outcome, READ COMMITTED takes other locks than the log has. */
  private byte @Nullable [] expectPresence(boolean isExpected, byte @Nullable [] value) {
    isLogComplete &= statementMode == null || isExpected == (value != null);
    return value;
  }

  /** At READ COMMITTED, a reply that reveals columns needs a quorum round of its own. */
  @Override
  public void dependOnPendingChanges(
      byte[] key, long columnMask, @Nullable RowPredicate givesSameReply) {
    if (statementMode != null && givesSameReply == null) {
      get(key, columnMask);
    }
  }

  @Override
  public void put(byte[] key, byte[] value, long changedMask) {
    addWrite(new Write(key, changedMask, value), value.length);
  }

  @Override
  public void delete(byte[] key) {
    addWrite(new Write(key, ColumnMasks.ALL, null), 0);
  }

  /** The log has no entry for a move, which READ COMMITTED statements must be able to follow. */
  @Override
  public void deleteForMove(byte[] key) {
    delete(key);
    isLogComplete = false;
  }

  @Override
  public void requestRerun() {
    throw refuseWrite();
  }

  @Override
  public boolean isWrittenByStatement(byte[] key) {
    return writes.size() > frameStart && findWrite(key, writes.size()) >= frameStart;
  }

  @Override
  public boolean isWrittenByTransaction(byte[] key) {
    return findWrite(key, writes.size()) >= 0;
  }

  /**
   * It is rare that a statement meets such a key, so only the coordinator tracks whose write it is.
   */
  @Override
  public boolean isWrittenByNestedStatement(byte[] key, int firstPosition) {
    if (hasNestedWrites && findWrite(key, writes.size()) >= Math.max(firstPosition, frameStart)) {
      refuseIfRecording();
    }
    return false;
  }

  @Override
  public void exposeWrites() {
    exposedCount = writes.size();
  }

  /** The constraint check that follows scans, so the coordinator repeats it on the newest rows. */
  @Override
  public void refreshSnapshot() {
    isLogComplete = false;
  }

  /** The coordinator counts it when it executes the statement. */
  @Override
  public void reserveMemory(long sizeBytes) {}

  @Override
  public void rejectPlaceholders() {
    if (!demands.isEmpty()) {
      throw refuseWrite();
    }
  }

  @Override
  public void invalidateAccessLog() {
    isLogComplete = false;
  }

  @Override
  public void lockTable(long tableId, TableLockMode mode) {
    if (mode.compareTo(isReadOnly ? TableLockMode.READ : TableLockMode.WRITE) > 0) {
      throw refuseWrite();
    }
    if (isRecording) {
      log.addTableLock(tableId, mode);
    }
  }

  @Override
  public void forbidRerun() {
    refuseIfRecording();
    super.forbidRerun();
  }

  @Override
  public <T extends @Nullable Object> T runNestedStatement(Supplier<T> statement) {
    if (statementMode != null) {
      // At READ COMMITTED, it needs a new snapshot.
      refuseIfRecording();
    }
    int outerExposedCount = exposedCount;
    int outerFrameStart = frameStart;
    exposedCount = writes.size();
    frameStart = exposedCount;
    try {
      return statement.get();
    } finally {
      hasNestedWrites |= writes.size() > frameStart;
      exposedCount = outerExposedCount;
      frameStart = outerFrameStart;
    }
  }

  @Override
  public int getWritePosition() {
    return writes.size();
  }

  @Override
  public void undoWritesSince(int position) {
    writes.subList(position, writes.size()).clear();
  }

  /** The frame would end with this transaction, when the coordinator takes over. */
  @Override
  SuspendedFrame suspendFrame() {
    refuseIfRecording();
    return super.suspendFrame();
  }

  @Override
  public @Nullable SequenceState getSequenceState(long sequenceId) {
    refuseIfRecording();
    return super.getSequenceState(sequenceId);
  }

  @Override
  public void supplyRewindCount(long sequenceId, int rewindCount) {
    rewindCounts.put(sequenceId, rewindCount);
  }

  @Override
  public int getRewindCount(long sequenceId) {
    return rewindCounts.getOrDefault(sequenceId, 0);
  }

  /** Counts the draw, and returns a placeholder that a stored row is unlikely to have. */
  @Override
  public long nextSequenceValue(long sequenceId, SequenceRange range) {
    if (isBlocking()) {
      throw refuseWrite();
    }
    List<SequenceDemand> counted = new ArrayList<>(demands);
    int index = 0;
    while (index < counted.size() && counted.get(index).sequenceId() != sequenceId) {
      index++;
    }
    int earlierCount = index < counted.size() ? counted.remove(index).count() : 0;
    counted.add(new SequenceDemand(sequenceId, range, earlierCount + 1));
    demands = counted;
    return range.increment() > 0 ? range.maximum() - earlierCount : range.minimum() + earlierCount;
  }

  @Override
  public void setId(long transactionId) {
    id = transactionId;
  }

  /** A replay has another ID, so the result of the statement is no function of its reads. */
  @Override
  public long revealId() {
    if (isReadOnly) {
      throw refuseWrite();
    }
    needsId = id == 0;
    isLogComplete = false;
    return id;
  }

  /** Only the coordinator knows of the earlier writes of a READ COMMITTED transaction. */
  @Override
  public boolean hasEffects() {
    return statementMode == LocalStatementMode.CACHED || id != 0 || !writes.isEmpty();
  }

  @Override
  public void forbidWrites() {
    isReadOnly = true;
  }

  @Override
  public boolean isReadOnly() {
    return isReadOnly;
  }

  /** Returns the value of the write at {@code index}, or for -1 that of the snapshot. */
  private byte @Nullable [] read(byte[] key, int index) {
    byte[] value = index < 0 ? readStored(key) : writes.get(index).value();
    checkLogSize(value == null ? 0 : value.length);
    return value;
  }

  private byte @Nullable [] readStored(byte[] key) {
    try {
      return super.get(key, ColumnMasks.ALL);
    } catch (WouldBlockException wait) {
      uncachedKey = wait.isDiskRead() ? key : null;
      throw wait;
    }
  }

  @Override
  public byte @Nullable [] findUncachedKey() {
    return statementMode == LocalStatementMode.CACHED ? uncachedKey : null;
  }

  private byte @Nullable [] recordLock(
      byte[] key, LockMode mode, long revealedMask, int writeIndex, byte @Nullable [] value) {
    if (isReadOnly || isBlocking()) {
      throw refuseWrite();
    }
    checkLogSize(value == null ? 0 : value.length);
    countWork(1);
    readsRows = true;
    locksKeys = true;
    locksStoredRow |= writeIndex < 0 && value != null && mode != LockMode.KEY_SHARE;
    if (writeIndex < 0 && value != null) {
      rowLockDigest += StatementAttempt.digestKey(new Key(key));
    }
    if (writeIndex < statementStart) {
      log.addLock(key, mode, revealedMask, value, writeIndex >= 0);
    } else {
      log.addLockOfWrittenKey(key, mode);
    }
    return value;
  }

  private void addWrite(Write write, int valueBytes) {
    countWork(1);
    writtenBytes += write.key().length + valueBytes;
    checkLogSize(0);
    if (isReadOnly || isBlocking() || writes.size() == MAX_WRITE_COUNT) {
      throw refuseWrite();
    }
    writes.add(write);
  }

  private void refuseIfRecording() {
    if (isRecording) {
      throw refuseWrite();
    }
  }

  private void checkLogSize(int addedBytes) {
    if (isRecording
        && !isBlocking()
        && addedBytes > MAX_LOG_BYTES - log.getSizeBytes() - writtenBytes) {
      throw refuseWrite();
    }
  }

  /** Returns the index of the last write of {@code key} before {@code endIndex}, or -1. */
  private int findWrite(byte[] key, int endIndex) {
    int index = endIndex - 1;
    while (index >= 0 && !Arrays.equals(writes.get(index).key(), key)) {
      index--;
    }
    return index;
  }
}
