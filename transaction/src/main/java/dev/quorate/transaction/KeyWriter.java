package dev.quorate.transaction;

import org.jspecify.annotations.Nullable;

/** The row locks and writes of a running statement. */
public interface KeyWriter {

  /**
   * Locks {@code key}, present or not, and returns its newest value, which includes the writes of
   * the running statement. A SERIALIZABLE snapshot advances to include that value.
   *
   * @param revealedMask the columns on which the statement's reply depends if it succeeds: those of
   *     WHERE and RETURNING, but not those left to {@link #dependOnPendingChanges}. The reply waits
   *     for undurable commits that changed them.
   */
  byte @Nullable [] getForUpdate(byte[] key, LockMode mode, long revealedMask);

  /**
   * Locks {@code key} as {@link #getForUpdate} does, and returns {@code snapshotValue} itself or a
   * newer value. The running statement must have read {@code snapshotValue}, which saves reading it
   * again.
   */
  byte @Nullable [] lockAndReread(
      byte[] key, byte[] snapshotValue, LockMode mode, long revealedMask);

  /**
   * Makes replies wait for the undurable commits that changed {@code columnMask} of the locked
   * {@code key}, except those whose loss could not be noticed. Call it before writing the key.
   *
   * @param givesSameReply tests each value that the key would have if the newest of those commits
   *     were lost; null accepts none. It is not called after this method returns.
   */
  void dependOnPendingChanges(byte[] key, long columnMask, @Nullable RowPredicate givesSameReply);

  /** Locks {@code key} if that needs no wait, for NOWAIT and SKIP LOCKED. */
  boolean tryLock(byte[] key, LockMode mode);

  /** Weakens to {@code mode} the lock on {@code key}, which the transaction has not written. */
  void downgradeLock(byte[] key, LockMode mode);

  /**
   * Records that the statement seeks rows in [{@code from}, {@code to}) with SKIP LOCKED. What it
   * returns is locked, so only an <em>addition</em> can change its result: a change to {@code
   * columnMask} whose new row satisfies {@code isAddition}.
   *
   * <p>The snapshot moves past an addition, at the commit too, only if the scan would not return it
   * there either: the row is gone, or another transaction has locked it.
   *
   * @param isAddition is not called until the statement or substatement ends, unless it runs long
   */
  void recordSkippingScan(
      byte[] from, byte[] to, LockMode mode, long columnMask, RowPredicate isAddition);

  /**
   * Returns whether a commit after the snapshot deleted the locked {@code key}, or left a row that
   * fails {@code predicate}. SKIP LOCKED skips such a row without moving the snapshot.
   */
  boolean isRemovedAfterSnapshot(byte[] key, RowPredicate predicate);

  /**
   * Writes {@code key} under an {@link LockMode#UPDATE} lock, which it takes if needed.
   *
   * @param changedMask the changed columns; {@link ColumnMasks#ALL} for a new key
   */
  void put(byte[] key, byte[] value, long changedMask);

  /** Deletes {@code key} under an {@link LockMode#EXCLUSIVE} lock, which it takes if needed. */
  void delete(byte[] key);

  /**
   * Frees the keys in [{@code from}, {@code to}) at commit. Nothing may read or write the range
   * afterwards, so DROP and TRUNCATE must retire its key prefix.
   */
  void discardRange(byte[] from, byte[] to);

  /** Returns a writer for storage that only this transaction can name, and forbids a rerun. */
  StorageLoader createLoader();

  /** Returns whether the running statement or substatement has written {@code key}. */
  boolean isWrittenByStatement(byte[] key);

  /** Returns whether the transaction has a write of {@code key} that was not rolled back. */
  boolean isWrittenByTransaction(byte[] key);

  /**
   * Returns whether the newest write of {@code key} is from a statement nested in the running one,
   * and not before the write position {@code firstPosition}.
   */
  default boolean isWrittenByNestedStatement(byte[] key, int firstPosition) {
    return false;
  }
}
