package dev.quorate.transaction.engine;

import dev.quorate.transaction.Key;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.versions.RowEntry;
import org.jspecify.annotations.Nullable;

/**
 * The state of a read-write transaction's running or last attempt at a statement. One instance
 * serves all attempts, so that a statement allocates none.
 */
final class StatementAttempt {
  enum State {
    /** No attempt is running, and the next one starts as a new statement does. */
    ENDED,
    /** No attempt is running, and the next one keeps the snapshot unless that is stale. */
    WAITING,
    /** The attempt is running, and a conflict discards it. */
    RERUNNABLE,
    /** The attempt has had an effect that cannot be discarded, so a conflict fails it. */
    FINAL
  }

  State state = State.ENDED;

  /** The number of writes before the attempt. */
  int firstWriteIndex;

  /** The newest of {@link LockStamps#findOwnStamp} for the absent keys that the attempt locked. */
  long absentKeyStamp;

  boolean locksAbsentKey;

  /** See {@link KeyAccessTransaction#getRowLockDigest}. */
  long rowLockDigest;

  /** See {@link KeyAccessTransaction#getAbsentKeyDigest}. */
  long absentKeyDigest;

  /** Whether the row of an absent key was deleted after a READ COMMITTED attempt's snapshot. */
  boolean hasVacatedKey;

  /** See {@link KeyAccessTransaction#excludesWriters}. */
  boolean excludesWriters;

  /** Null until the transaction locks a stored row at READ COMMITTED. */
  @Nullable RowLockLog rowLocks;

  /** The argument of {@link ReadWriteTransaction#watchAbsentKeys}, or 0. */
  long watchedLsn;

  boolean hasAbsentKeyRace;

  /** Whether the attempt has called {@link ReadWriteTransaction#dependOnLockHolders}. */
  boolean dependsOnLockHolders;

  /** Whether the attempt's writes may stay out of the log while the transaction is small. */
  boolean defersLogging;

  /**
   * Whether the attempt has used something that a rerun on its snapshot may find changed: a later
   * commit without a lock, another transaction's lock, or the clock.
   */
  boolean hasVolatileRead;

  /** Starts the next attempt, and returns the state that the previous one left. */
  State start() {
    State previous = state;
    state = State.RERUNNABLE;
    absentKeyStamp = 0;
    locksAbsentKey = false;
    excludesWriters = false;
    clearLockDigests();
    watchedLsn = 0;
    hasAbsentKeyRace = false;
    dependsOnLockHolders = false;
    defersLogging = false;
    hasVolatileRead = false;
    return previous;
  }

  /** Precedes each execution or validation, since a replay compares the locks of only one. */
  void clearLockDigests() {
    rowLockDigest = 0;
    absentKeyDigest = 0;
    hasVacatedKey = false;
    if (rowLocks != null) {
      rowLocks.clear();
    }
  }

  /** Follows the lock of {@code key}, which has a committed value. */
  void recordStoredRow(Key key, LockMode mode) {
    excludesWriters |= mode != LockMode.KEY_SHARE;
    rowLockDigest += digestKey(key);
  }

  /** Returns one term of a digest of locks, which is a sum since plans differ in their order. */
  static long digestKey(Key key) {
    return (1L << Integer.SIZE) + Integer.toUnsignedLong(key.hashCode());
  }

  /** Follows {@link #recordStoredRow} at READ COMMITTED. */
  void logRowLock(RowEntry entry, boolean isRechecked) {
    rowLocks = rowLocks == null ? new RowLockLog() : rowLocks;
    rowLocks.addRow(entry, isRechecked);
  }

  /** Follows the lock of {@code key}, which has no value. */
  void recordAbsentKey(Key key, LockStamps stamps) {
    absentKeyStamp = Math.max(absentKeyStamp, stamps.findOwnStamp(key));
    locksAbsentKey = true;
    absentKeyDigest += digestKey(key);
    hasAbsentKeyRace |= watchedLsn != 0 && stamps.hasHolderAfter(key, watchedLsn);
  }
}
