package dev.quorate.transaction;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The operations whose handling of a concurrent change depends on the isolation level. The defaults
 * are those of SERIALIZABLE, where the snapshot advances to every locked version. At READ
 * COMMITTED, a statement keeps its snapshot, and only these operations and locked reads see past
 * it.
 */
public interface ConflictOperations extends KeyReader, KeyWriter, StatementOperations {
  /**
   * Locks a statement's target row, which it read as {@code snapshotValue}, and returns the newest
   * value. At READ COMMITTED, it follows the row and not the key: it returns null and keeps no lock
   * if the row was deleted or has moved to another key.
   */
  default byte @Nullable [] lockTarget(
      byte[] key, byte[] snapshotValue, LockMode mode, long revealedMask) {
    return lockAndReread(key, snapshotValue, mode, revealedMask);
  }

  /**
   * Locks a statement's target row and returns its newest version, or null if it is gone. At READ
   * COMMITTED it follows the row to another key.
   *
   * @param mayLock is asked before each lock; the row is skipped if it refuses the key
   */
  default @Nullable LockedRow lockRow(
      byte[] key,
      byte[] snapshotValue,
      LockMode mode,
      long revealedMask,
      Predicate<byte[]> mayLock) {
    byte[] value = mayLock.test(key) ? lockTarget(key, snapshotValue, mode, revealedMask) : null;
    return value == null ? null : new LockedRow(key, value);
  }

  /**
   * Tries to lock the snapshot's row of {@code key} without waiting. At READ COMMITTED, the lock of
   * a deleted row ends with the statement, unless another request needs it.
   */
  default boolean tryLockRow(byte[] key, LockMode mode) {
    return tryLock(key, mode);
  }

  /** Returns whether {@link #lockRow} follows the snapshot's row of {@code key} to another key. */
  default boolean followsMove(byte[] key) {
    return false;
  }

  /** Returns whether the locked row {@code key} has a later version, even one with equal values. */
  default boolean isUpdatedAfterSnapshot(byte[] key) {
    return false;
  }

  /** Returns whether a statement keeps its snapshot whatever has changed in a row that it locks. */
  default boolean rechecksChangedRows() {
    return false;
  }

  /**
   * Locks a target row that the statement has not read, and returns its newest value or null. At
   * READ COMMITTED, a key that the snapshot lacks is neither locked nor waited for.
   */
  default byte @Nullable [] findForUpdate(byte[] key, LockMode mode, long revealedMask) {
    return getForUpdate(key, mode, revealedMask);
  }

  /**
   * Locks {@code key} for an insertion and returns null, or returns the value that it has. At READ
   * COMMITTED, an existing key waits only for its writer, and does not stay locked.
   */
  default byte @Nullable [] lockIfAbsent(byte[] key) {
    return getForUpdate(key, LockMode.UPDATE, ColumnMasks.NONE);
  }

  /**
   * Locks a {@code key} that a constraint requires, and returns its newest value or null. At READ
   * COMMITTED, an insertion that is not committed is not waited for, and an absent key does not
   * stay locked.
   */
  default byte @Nullable [] lockIfPresent(byte[] key, LockMode mode) {
    return getForUpdate(key, mode, ColumnMasks.NONE);
  }

  /**
   * Returns the value of {@code key} that an insertion would conflict with, without a lock or a
   * wait. After null, only {@link #lockIfAbsent} can tell whether the key exists.
   */
  default byte @Nullable [] findConflictingValue(byte[] key) {
    return get(key, ColumnMasks.NONE);
  }

  /**
   * Is {@link #findConflictingValue}, but at READ COMMITTED it waits for the writer of {@code key}.
   * It keeps no lock, so the key may exist by the time of {@link #lockIfAbsent}.
   */
  default byte @Nullable [] awaitConflictingValue(byte[] key) {
    return findConflictingValue(key);
  }

  /**
   * At READ COMMITTED, waits for another transaction that has written {@code key}, and returns
   * whether there was one. It keeps no lock.
   */
  default boolean awaitWriter(byte[] key) {
    return false;
  }

  /**
   * Records that the attempt has used a value, such as the clock's, that changes during a lock
   * wait. See {@link WouldBlockException#prefersBlocking}.
   */
  default void recordVolatileRead() {}

  /** Returns whether the running statement has asked for blocking mode to wait for a lock. */
  default boolean hasRequestedBlockingForWait() {
    return false;
  }

  /** Deletes {@code key}. The next write must store the same row under its new key. */
  default void deleteForMove(byte[] key) {
    delete(key);
  }

  /** Calls {@link #refreshSnapshot}, unless the statement runs at READ COMMITTED. */
  default void refreshSerializableSnapshot() {
    refreshSnapshot();
  }

  /**
   * Refreshes a SERIALIZABLE snapshot. If the reads of earlier statements no longer hold, a
   * transaction without writes keeps its snapshot instead of failing.
   */
  default void refreshSnapshotUnlessStaleReader() {
    refreshSerializableSnapshot();
  }

  /**
   * Makes the reply wait until every commit so far is durable, so that a later statement on a
   * replica sees them too. A commit releases its locks before that.
   */
  default void dependOnEarlierCommits() {}

  /**
   * Makes each later row or intent lock of the running attempt call {@link #dependOnEarlierCommits}
   * if the commit of a previous holder may not be durable yet.
   */
  default void dependOnLockHolders() {}

  /**
   * Scans [{@code from}, {@code to}) at the newest commit, for a constraint that holds a lock. Call
   * {@link #refreshSerializableSnapshot} between the lock and the scans.
   */
  default KeyCursor scanForConstraint(byte[] from, byte[] to) {
    return scanWithoutValidation(from, to, false);
  }

  /**
   * Reports a {@link #scanForConstraint} that the statement relies on. It is validated like any
   * other read if a rollback to a savepoint releases the constraint's lock.
   */
  default void recordConstraintScan(byte[] from, byte[] to) {}

  /** Reruns the statement at the newest commit, because a row that it has locked has changed. */
  default void requestRerun() {
    refreshSnapshot();
  }

  /**
   * Ends the attempt, and reruns the statement on its present snapshot with {@code input}. It
   * returns unless the statement {@link #rechecksChangedRows} and may run again.
   */
  default void tryRerunOnSnapshot(Object input) {}

  /** Returns the running statement's last input of {@link #tryRerunOnSnapshot}, if any. */
  default @Nullable Object findRerunInput() {
    return null;
  }
}
