package dev.quorate.transaction.engine;

import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.ForkedReader;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Key;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.ReservedKeys;
import dev.quorate.transaction.RowLockSet;
import dev.quorate.transaction.RowPredicate;
import dev.quorate.transaction.apply.Change;
import dev.quorate.transaction.control.MemoryAccount;
import dev.quorate.transaction.cursors.MergingCursor;
import dev.quorate.transaction.cursors.OpenCursors;
import dev.quorate.transaction.cursors.RangeReader;
import dev.quorate.transaction.locks.LockGroup;
import dev.quorate.transaction.locks.LockModes;
import dev.quorate.transaction.locks.LockOwner;
import dev.quorate.transaction.versions.LaterVersions;
import dev.quorate.transaction.versions.Overlay;
import dev.quorate.transaction.versions.RangeRead;
import dev.quorate.transaction.versions.RowEntry;
import dev.quorate.transaction.versions.SkippingRead;
import dev.quorate.transaction.versions.Snapshot;
import dev.quorate.transaction.versions.WriteSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The operations on keys of a {@link ReadWriteTransaction}: snapshot reads, locks and writes. */
abstract sealed class KeyAccessTransaction extends BaseTransaction
    permits SequenceAccessTransaction {
  /** A statement needs too long for more rows to keep others waiting for those that it may skip. */
  private static final int MAX_CLAIMED_KEY_COUNT = 50_000;

  final Coordinator coordinator;
  final long id;
  final MemoryAccount memory;
  final LockOwner locks;
  final WriteSet writes;
  final ReplyBarrier replies;
  private final Isolation isolation;

  /** Null until the transaction first spills. */
  @Nullable TransactionSpiller spiller;

  KeyAccessTransaction(Coordinator coordinator, long id, Isolation isolation, LockGroup lockGroup) {
    this.coordinator = coordinator;
    this.id = id;
    this.isolation = isolation;
    memory = coordinator.createMemoryAccount();
    locks = new LockOwner(id, lockGroup, coordinator.rows, control, memory);
    locks.setBatchEndFinder(this::findBatchEnd);
    replies = new ReplyBarrier(coordinator);
    writes = new WriteSet(id, coordinator.log, memory, coordinator.rows);
  }

  abstract StatementRunner getStatements();

  /**
   * Starts an operation that may add a lock or a write, before which the earlier ones may spill.
   */
  private Snapshot startLockingOperation() {
    Snapshot current = getStatements().startOperation();
    if (memory.isSpillDue() && coordinator.isSpillingEnabled()) {
      control.requireBlockingForSharedWork();
      if (spiller == null) {
        spiller = new TransactionSpiller(this);
      }
      spiller.spill();
    }
    return current;
  }

  final void checkSpillIntact() {
    if (spiller != null) {
      spiller.checkNoFailure();
    }
  }

  private byte @Nullable [] findBatchEnd(byte[] key) {
    byte[] end = cursors.findForwardScanEnd(key);
    return end != null && estimateStoredKeyCount(key, end) <= MAX_CLAIMED_KEY_COUNT ? end : null;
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
    Snapshot current = getStatements().startOperation();
    replies.noteRevealedColumns(columnMask);
    Key hashedKey = new Key(key);
    replies.noteKeyRead(hashedKey);
    RowEntry entry = coordinator.rows.find(hashedKey);
    Change own = writes.findExposed(key, entry);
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
    getStatements().startOperation().recordRange(new RangeRead(from, to, columnMask, predicate));
  }

  @Override
  public ForkedReader fork() {
    control.requireBlocking();
    return cursors.addFork(new TransactionFork(this, null));
  }

  @Override
  KeyCursor openCursor(
      byte[] from, byte[] to, boolean reverse, @Nullable RangeRead read, OpenCursors owner) {
    return openCursor(getStatements().startOperation(), from, to, reverse, read, owner);
  }

  final KeyCursor openCursor(
      Snapshot current,
      byte[] from,
      byte[] to,
      boolean reverse,
      @Nullable RangeRead read,
      OpenCursors owner) {
    replies.noteRevealedColumns(ColumnMasks.ALL);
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
  public long estimateSizeBytes(byte[] from, byte[] to) {
    return getStatements().getSnapshot().getView().rows.estimateSizeBytes(from, to);
  }

  @Override
  long getMaxRowBytes() {
    return getStatements().getSnapshot().getView().rows.getMaxRowBytes();
  }

  @Override
  public long estimateKeyCount(byte[] from, byte[] to) {
    return estimateStoredKeyCount(from, to) + writes.estimateKeyCount(from, to);
  }

  private long estimateStoredKeyCount(byte[] from, byte[] to) {
    return getStatements().getSnapshot().getView().rows.estimateKeyCount(from, to);
  }

  @Override
  public byte @Nullable [] getForUpdate(byte[] key, LockMode mode, long revealedMask) {
    return lockAndReread(key, RowEntry.UNKNOWN, mode, revealedMask);
  }

  @Override
  public byte @Nullable [] lockAndReread(
      byte[] key, byte[] snapshotValue, LockMode mode, long revealedMask) {
    Snapshot current = startLockingOperation();
    RowEntry entry = coordinator.rows.acquire(locks, new Key(key), LockModes.of(mode));
    return readLocked(current, entry, snapshotValue, mode, revealedMask);
  }

  /**
   * Locks {@code key} for an insertion at READ COMMITTED, and returns its newest value. The attempt
   * does not record the lock of an existing key, which the caller discards, and which a replay may
   * not take.
   */
  final byte @Nullable [] lockForInsertion(byte[] key) {
    Snapshot current = startLockingOperation();
    RowEntry entry = coordinator.rows.acquire(locks, new Key(key), LockModes.UPDATE);
    return readLocked(current, entry, RowEntry.UNKNOWN, LockMode.UPDATE, ColumnMasks.NONE, false);
  }

  /** Reads {@code key}, which had {@code knownValue} at {@code knownLsn} of this term. */
  byte @Nullable [] repeatRead(
      byte[] key, long columnMask, byte @Nullable [] knownValue, long knownLsn) {
    Key hashedKey = new Key(key);
    if (spiller != null
        || !coordinator.rows.isUnchangedSince(
            hashedKey, coordinator.rows.find(hashedKey), knownLsn)) {
      return get(key, columnMask);
    }
    getStatements().startOperation().recordKey(hashedKey, columnMask);
    return knownValue;
  }

  /**
   * Locks {@code key}, which had {@code knownValue} at {@code knownLsn} of this term, and returns
   * its newest value.
   */
  byte @Nullable [] repeatLock(
      byte[] key, LockMode mode, long revealedMask, byte @Nullable [] knownValue, long knownLsn) {
    Snapshot current = startLockingOperation();
    RowEntry entry = coordinator.rows.acquire(locks, new Key(key), LockModes.of(mode));
    coordinator.rows.offerValue(entry, knownValue, knownLsn);
    return readLocked(current, entry, RowEntry.UNKNOWN, mode, revealedMask);
  }

  /**
   * Locks {@code key}, whose write by the same statement comes later in the access log. An
   * execution sees that write, so the stored row is neither read nor part of a digest.
   */
  void repeatLockOfWrittenKey(byte[] key, LockMode mode) {
    startLockingOperation();
    replies.noteLock(coordinator.rows.acquire(locks, new Key(key), LockModes.of(mode)).key);
  }

  private byte @Nullable [] readLocked(
      Snapshot current, RowEntry entry, byte[] snapshotValue, LockMode mode, long revealedMask) {
    return readLocked(current, entry, snapshotValue, mode, revealedMask, true);
  }

  private byte @Nullable [] readLocked(
      Snapshot current,
      RowEntry entry,
      byte[] snapshotValue,
      LockMode mode,
      long revealedMask,
      boolean recordsStoredRow) {
    replies.noteRevealedColumns(revealedMask);
    replies.noteLock(entry.key);
    Change newest = writes.findNewest(entry.key.bytes, entry);
    if (newest != null) {
      // The write may be derived from undurable commits that no reply has revealed yet.
      if (revealedMask != ColumnMasks.NONE || newest.value() == null) {
        current.dependOnAll();
      }
      return newest.value();
    }
    if (current.isFixed() && isolation == Isolation.SERIALIZABLE) {
      // The transaction's snapshot may be past the one that had snapshotValue.
      return readLocked(
          getStatements().getMovingSnapshot(), entry, RowEntry.UNKNOWN, mode, revealedMask);
    }
    byte[] value = current.getNewest(entry, snapshotValue, revealedMask);
    // Neither the check of a foreign key nor the lock of a new key orders sequence values.
    if (mode != LockMode.KEY_SHARE && (value != null || mode != LockMode.UPDATE)) {
      getStatements().draws.markLockTaken(entry.key);
    }
    if (value != null && recordsStoredRow) {
      getStatements().attempt.recordStoredRow(entry.key, mode);
      if (isolation == Isolation.READ_COMMITTED) {
        getStatements().attempt.logRowLock(entry, current.isOvertaken(entry));
      }
    }
    if (mode != LockMode.KEY_SHARE && value == null) {
      getStatements().attempt.recordAbsentKey(entry.key, coordinator.lockStamps);
      getStatements().attempt.hasVacatedKey |=
          isolation == Isolation.READ_COMMITTED && current.isOvertaken(entry);
    }
    if (mode == LockMode.KEY_SHARE && isolation == Isolation.SERIALIZABLE) {
      // The only mode that lets other transactions update the row.
      current.recordKey(entry.key, revealedMask);
    }
    return value;
  }

  /** Implements {@code CoordinatedTransaction.getRowLockDigest}. */
  public final long getRowLockDigest() {
    return getStatements().attempt.rowLockDigest;
  }

  /** Implements {@code CoordinatedTransaction.getAbsentKeyDigest}. */
  public final long getAbsentKeyDigest() {
    StatementAttempt attempt = getStatements().attempt;
    return attempt.hasVacatedKey || hasRecheckedRow() ? 0 : attempt.absentKeyDigest;
  }

  /** Implements {@code CoordinatedTransaction.excludesWriters}. */
  public final boolean excludesWriters() {
    return getStatements().attempt.excludesWriters;
  }

  /** Implements {@code CoordinatedTransaction.hasRecheckedRow}. */
  public final boolean hasRecheckedRow() {
    RowLockLog log = getStatements().attempt.rowLocks;
    return log != null && log.hasRecheckedRow();
  }

  /** Implements {@code CoordinatedTransaction.findRowLockSet}. */
  public final @Nullable RowLockSet findRowLockSet() {
    return Objects.requireNonNullElseGet(getStatements().attempt.rowLocks, RowLockLog::new)
        .findLockSet(writes);
  }

  @Override
  public void dependOnPendingChanges(
      byte[] key, long columnMask, @Nullable RowPredicate givesSameReply) {
    if (givesSameReply == null) {
      replies.noteRevealedColumns(columnMask);
    }
    getStatements()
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
    startLockingOperation();
    boolean isLocked = locks.tryAcquire(new Key(key), LockModes.of(mode));
    getStatements().attempt.hasVolatileRead |= !isLocked;
    return isLocked;
  }

  @Override
  public void recordVolatileRead() {
    getStatements().attempt.hasVolatileRead = true;
  }

  @Override
  public void recordSkippingScan(
      byte[] from, byte[] to, LockMode mode, long columnMask, RowPredicate isAddition) {
    getStatements()
        .startOperation()
        .recordSkippingScan(
            new SkippingRead(new RangeRead(from, to, columnMask, isAddition), id, mode));
  }

  @Override
  public boolean isRemovedAfterSnapshot(byte[] key, RowPredicate predicate) {
    return LaterVersions.isRemovedSince(getStatements().getSnapshot(), key, predicate);
  }

  @Override
  public void put(byte[] key, byte[] value, long changedMask) {
    startLockingOperation();
    if (ReservedKeys.isAnnotation(key)) {
      writes.add(Change.put(key, value));
      return;
    }
    writes.write(
        coordinator.rows.acquire(locks, new Key(key), LockModes.UPDATE), changedMask, value);
  }

  @Override
  public List<byte[]> takeWrittenPrefixes() {
    return writes.takeWrittenPrefixes();
  }

  @Override
  public void delete(byte[] key) {
    startLockingOperation();
    writes.write(
        coordinator.rows.acquire(locks, new Key(key), LockModes.EXCLUSIVE), ColumnMasks.ALL, null);
  }

  @Override
  public void deleteForMove(byte[] key) {
    delete(key);
    writes.markLastAsMove();
  }

  @Override
  public void discardRange(byte[] from, byte[] to) {
    writes.add(Change.deleteRange(from, to));
  }

  @Override
  public boolean isWrittenByStatement(byte[] key) {
    return getStatements().hasWritten(key);
  }

  @Override
  public boolean isWrittenByNestedStatement(byte[] key, int firstPosition) {
    return getStatements().hasNestedWrite(key, firstPosition);
  }

  @Override
  public boolean isWrittenByTransaction(byte[] key) {
    return getStatements().findWritePosition(key) >= 0;
  }
}
