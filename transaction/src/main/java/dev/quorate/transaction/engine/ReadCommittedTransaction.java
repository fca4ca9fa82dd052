package dev.quorate.transaction.engine;

import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Key;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.LockContention;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.LockedRow;
import dev.quorate.transaction.locks.LockGroup;
import dev.quorate.transaction.locks.LockModes;
import dev.quorate.transaction.versions.LaterVersions;
import dev.quorate.transaction.versions.Removal;
import dev.quorate.transaction.versions.RowEntry;
import dev.quorate.transaction.versions.Snapshot;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A read-write transaction whose statements keep their snapshots across row lock waits, as in
 * PostgreSQL. See journal/read-committed.md.
 */
final class ReadCommittedTransaction extends ReadWriteTransaction {
  /** Whether the access log that is being repeated has locked a row. */
  private boolean hasRepeatedLock;

  ReadCommittedTransaction(Coordinator coordinator, long id, LockGroup lockGroup) {
    super(coordinator, id, Isolation.READ_COMMITTED, lockGroup);
  }

  /** As in a serializable replay, small repeated writes wait for the commit record. */
  @Override
  public boolean repeatAccesses(
      byte[] accessLog, @Nullable Predicate<LockContention> acceptsContention) {
    hasRepeatedLock = false;
    if (!super.repeatAccesses(accessLog, acceptsContention)) {
      statements.attempt.hasVolatileRead = false;
      // The execution that follows requests the locks that it needs again.
      locks.held.discardAttempt();
      return false;
    }
    statements.attempt.defersLogging = true;
    return true;
  }

  @Override
  byte @Nullable [] repeatRead(
      byte[] key, long columnMask, byte @Nullable [] knownValue, long knownLsn) {
    replies.noteRevealedColumns(columnMask);
    return super.repeatRead(key, columnMask, knownValue, knownLsn);
  }

  /** It waits only where an execution would, which first reads the key in its snapshot. */
  @Override
  byte @Nullable [] repeatLock(
      byte[] key, LockMode mode, long revealedMask, byte @Nullable [] knownValue, long knownLsn) {
    byte[] snapshotValue = repeatRead(key, ColumnMasks.NONE, knownValue, knownLsn);
    if (!Arrays.equals(snapshotValue, knownValue)) {
      return snapshotValue;
    }
    // A log has its writes last, but an execution may have made some before this wait.
    if (hasRepeatedLock && !tryLock(key, mode)) {
      return knownValue == null ? RowEntry.UNKNOWN : null;
    }
    hasRepeatedLock = true;
    byte[] value = super.repeatLock(key, mode, revealedMask, knownValue, knownLsn);
    RowEntry entry = Objects.requireNonNull(findEntry(key), "a locked key has an entry");
    // An equal row that replaces a deleted one is another row.
    return knownValue != null
            && !writes.hasWritten(entry)
            && LaterVersions.checkRemoval(statements.getSnapshot(), entry, value)
        ? null
        : value;
  }

  @Override
  public byte @Nullable [] lockTarget(
      byte[] key, byte[] snapshotValue, LockMode mode, long revealedMask) {
    byte[] value = lockAndReread(key, snapshotValue, mode, revealedMask);
    RowEntry entry = Objects.requireNonNull(findEntry(key), "a locked key has an entry");
    if (writes.hasWritten(entry)) {
      return value;
    }
    Snapshot current = statements.getSnapshot();
    if (LaterVersions.checkRemoval(current, entry, value)) {
      locks.held.discardLastRequest();
      return null;
    }
    // KEY SHARE does not conflict with such updates, so there is nothing to recheck.
    return mode == LockMode.KEY_SHARE && LaterVersions.hasOnlyNonKeyUpdates(current, entry)
        ? snapshotValue
        : value;
  }

  @Override
  public @Nullable LockedRow lockRow(
      byte[] key,
      byte[] snapshotValue,
      LockMode mode,
      long revealedMask,
      Predicate<byte[]> mayLock) {
    Snapshot current = statements.getSnapshot();
    // The key may be another row's by now, whose lock the statement must not wait for.
    if (LaterVersions.checkDeletion(current, key)) {
      return null;
    }
    Removal removal = LaterVersions.followMoves(current, key);
    while (true) {
      byte[] currentKey = removal == null ? key : removal.getMovedKey();
      if (currentKey == null || !mayLock.test(currentKey)) {
        return null;
      }
      byte[] value =
          removal == null
              ? lockTarget(key, snapshotValue, mode, revealedMask)
              : getForUpdate(currentKey, mode, revealedMask);
      Removal lastRemoval = LaterVersions.followMoves(current, key);
      if (Removal.isSameWrite(removal, lastRemoval)) {
        return value == null ? null : new LockedRow(currentKey, value);
      }
      locks.held.discardLastRequest();
      removal = lastRemoval;
    }
  }

  @Override
  public boolean tryLockRow(byte[] key, LockMode mode) {
    boolean isLocked = tryLock(key, mode);
    if (isLocked && LaterVersions.isDeletedWithoutMove(statements.getSnapshot(), key)) {
      locks.held.discardLastRequest();
    }
    return isLocked;
  }

  @Override
  public boolean followsMove(byte[] key) {
    return LaterVersions.followMoves(statements.getSnapshot(), key) != null;
  }

  @Override
  public boolean isUpdatedAfterSnapshot(byte[] key) {
    return LaterVersions.isWrittenSince(statements.getSnapshot(), key);
  }

  @Override
  public boolean rechecksChangedRows() {
    return true;
  }

  @Override
  public boolean hasRequestedBlockingForWait() {
    return statements.hasRequestedBlocking();
  }

  @Override
  public void keepSnapshot() {
    statements.keepSnapshot();
  }

  @Override
  public void tryRerunOnSnapshot(Object input) {
    statements.tryRerunOnSnapshot(input);
  }

  @Override
  public @Nullable Object findRerunInput() {
    return statements.findRerunInput();
  }

  @Override
  public byte @Nullable [] findForUpdate(byte[] key, LockMode mode, long revealedMask) {
    byte[] value = get(key, ColumnMasks.NONE);
    LockedRow row = value == null ? null : lockRow(key, value, mode, revealedMask, _ -> true);
    return row != null && Arrays.equals(row.key(), key) ? row.value() : null;
  }

  @Override
  public byte @Nullable [] lockIfAbsent(byte[] key) {
    // A key with no entry has no lock to wait for, and is read only once.
    byte[] value = findEntry(key) == null ? null : findConflictingValue(key);
    if (value == null) {
      value = lockForInsertion(key);
      if (value != null) {
        statements.attempt.hasVolatileRead = true;
        locks.held.discardLastRequest();
      }
    }
    return value;
  }

  @Override
  public byte @Nullable [] lockIfPresent(byte[] key, LockMode mode) {
    RowEntry entry = findEntry(key);
    if (entry != null
        && !writes.hasWritten(entry)
        && statements.startOperation().peekNewest(key, entry, RowEntry.UNKNOWN, ColumnMasks.NONE)
            == null) {
      return null;
    }
    byte[] value = getForUpdate(key, mode, ColumnMasks.NONE);
    if (value == null) {
      locks.held.discardLastRequest();
    }
    return value;
  }

  @Override
  public byte @Nullable [] findConflictingValue(byte[] key) {
    Snapshot current = statements.startOperation();
    RowEntry entry = findEntry(key);
    byte[] value =
        hasPendingWrite(key, entry)
            ? null
            : current.peekNewest(key, entry, RowEntry.UNKNOWN, ColumnMasks.NONE);
    statements.attempt.hasVolatileRead |= value != null;
    return value;
  }

  @Override
  public byte @Nullable [] awaitConflictingValue(byte[] key) {
    byte[] value = findConflictingValue(key);
    if (value != null || !hasPendingWrite(key, findEntry(key))) {
      return value;
    }
    if (isWrittenByTransaction(key)) {
      return getForUpdate(key, LockMode.SHARE, ColumnMasks.NONE);
    }
    awaitRelease(key);
    return findConflictingValue(key);
  }

  @Override
  public boolean awaitWriter(byte[] key) {
    // Callers repeat this call while it returns true, so only a lock that blocks may count.
    if (!hasPendingWrite(key, findEntry(key))
        || isWrittenByTransaction(key)
        || !(hasResidentWrite(findEntry(key))
            || locks.isBlockedBySpilledLock(new Key(key), LockModes.SHARE))) {
      return false;
    }
    awaitRelease(key);
    return true;
  }

  /**
   * Waits until no other transaction can write {@code key}. The attempt does not record that lock,
   * since a replay that has no wait does not take it.
   */
  private void awaitRelease(byte[] key) {
    statements.startOperation();
    replies.noteLock(locks.acquire(new Key(key), LockModes.SHARE).key);
    locks.held.discardLastRequest();
  }

  private boolean hasPendingWrite(byte[] key, @Nullable RowEntry entry) {
    // In this order, because a write is on disk before it leaves its entry.
    return hasResidentWrite(entry) || coordinator.rows.hasSpilledWrite(key, control);
  }

  private static boolean hasResidentWrite(@Nullable RowEntry entry) {
    return entry != null && entry.hasUncommittedWrite();
  }

  @Override
  public void refreshSnapshotUnlessStaleReader() {
    refreshSerializableSnapshot();
  }

  @Override
  public void refreshSerializableSnapshot() {
    // A constraint scans a snapshot of its own.
  }

  @Override
  public KeyCursor scanForConstraint(byte[] from, byte[] to) {
    Snapshot current = statements.startOperation();
    statements.attempt.hasVolatileRead = true;
    Snapshot newest = current.openNewest();
    try {
      KeyCursor cursor = openCursor(newest, from, to, false, null, cursors);
      Optional.ofNullable(newest.replies.getCommit()).ifPresent(current::dependOn);
      return cursor;
    } finally {
      newest.close();
    }
  }

  private @Nullable RowEntry findEntry(byte[] key) {
    return coordinator.rows.find(new Key(key));
  }
}
