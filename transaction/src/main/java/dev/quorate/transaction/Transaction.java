package dev.quorate.transaction;

import dev.quorate.transaction.locks.LockGroup;
import java.util.concurrent.CompletableFuture;

/**
 * A transaction over ordered byte keys. Keys compare as unsigned bytes and must not start with a
 * zero byte. Arrays that are passed in or returned are shared and must not be modified.
 *
 * <p>One thread at a time uses a transaction; only {@link #interrupt} is thread-safe. Reads, locks
 * and writes run inside {@link #runStatement}. They fail with {@link TransactionException}, and
 * throw other unchecked exceptions to abandon an attempt, which callers must let pass. Every
 * transaction must end with {@link #commit} or {@link #rollback}.
 */
public interface Transaction extends ConflictOperations, SchemaOperations, SequenceOperations {
  // Identity and outcome

  /** Returns the ID for a client, so the transaction logs its end even if it has no writes. */
  long revealId();

  /** Returns whether the transaction has written or revealed its ID. */
  boolean hasEffects();

  /** Returns whether it has {@link TableLockMode#WRITE} on any table of this node's coordinator. */
  default boolean holdsTableWriteLock() {
    return false;
  }

  /** Counts {@code sizeBytes} that the caller keeps toward the size limit, until the end. */
  void reserveMemory(long sizeBytes);

  /**
   * Declares that the running statement has an effect besides its key writes, such as a deferred
   * check, so that a replay must execute it instead of repeating its accesses.
   */
  default void invalidateAccessLog() {}

  /**
   * Ends an attempt that has drawn placeholders instead of sequence values. It precedes an
   * exception handler, whose error may come from one.
   */
  default void rejectPlaceholders() {}

  /**
   * Returns whether a nested statement might have a newer schema than the running one, which is
   * possible only at READ COMMITTED.
   */
  boolean mayHaveNewerSchema();

  /**
   * Returns how much of the size limit the transaction's locks and writes take, from 0 to about 1.
   * Unless it is small, those of all others count too, since they share one budget. It is 1 from
   * shortly before the transaction spills.
   */
  double getUsedSizeFraction();

  /**
   * Declares that the running statement reads with the privileges of {@code roleId}. It is rerun if
   * its snapshot must move past that role's loss of access; see {@link
   * AlterationIds#getReadAccessId}.
   */
  default void declareReader(int roleId) {}

  /** Returns the newest known outcome of any transaction, whatever the snapshot. */
  Outcome getOutcome(long transactionId);

  /**
   * Returns a count of whole hours that coordinators have run, whatever the snapshot. It is
   * replicated, never decreases and never runs fast, so it can expire data where a clock cannot.
   */
  long getUptimeHours();

  /**
   * If the running attempt may have locked an absent key, returns an LSN that precedes the commit
   * of each later holder of that key, and otherwise 0.
   */
  default long getAbsentKeyLsn() {
    return 0;
  }

  /** Begins a READ COMMITTED transaction of the same term and {@link LockGroup}. */
  Transaction beginInSameLockGroup();

  /**
   * Begins a blocking transaction of the same term and {@link LockGroup} on behalf of the running
   * statement. Its statements share that one's throttle, and the interrupts that arrive during
   * them.
   */
  Transaction beginInnerTransaction(Isolation isolation);

  /**
   * Declares that a running statement of {@code parent} waits for this transaction. A switchover
   * that waits for {@code parent} then does not delay this one.
   */
  void setParent(Transaction parent);

  // Between statements

  /**
   * Lets a transaction that only holds locks keep no old rows from compaction. Its next statement
   * takes a new snapshot.
   */
  default void keepOnlyLocks() {}

  /** Returns a savepoint, which needs no release. Savepoint 0 is the transaction's start. */
  int createSavepoint();

  /** Undoes the writes since {@code savepoint}, and releases the row locks first taken since. */
  void rollbackToSavepoint(int savepoint);

  /**
   * Rolls back to {@code savepoint}, on another thread if there is much to undo. The transaction
   * must not be used until the result has completed.
   */
  default CompletableFuture<?> startRollbackToSavepoint(int savepoint) {
    rollbackToSavepoint(savepoint);
    return CompletableFuture.completedFuture(null);
  }

  /**
   * Declares that the running statement reads no rows. If no earlier one has, the next statement
   * takes a new snapshot.
   */
  default void postponeSnapshot() {}

  /**
   * Serializes the transaction at its present snapshot: the keys and ranges that it has read are
   * not validated, unless {@link #restoreWaivedReads} follows. The caller must make sure that no
   * other session can ever read what this one writes.
   */
  default void waiveReads() {}

  /**
   * Must precede any later access to rows. It throws a serialization failure if a waived read has
   * changed.
   */
  default void restoreWaivedReads() {}

  /**
   * Ends the transaction without blocking. The result completes when the commit is durable on a
   * quorum, or fails with {@link TransactionException}. Callbacks run on the protocol thread, so
   * they must only hand work over.
   */
  CompletableFuture<?> commit();

  /**
   * Is {@link #commit}, but returns only when the commit has its position in the log or the result
   * has failed, so that the caller's next transaction can rely on it. It blocks while spilled
   * writes are logged.
   */
  default CompletableFuture<?> commitInOrder() {
    return commit();
  }

  /**
   * Ends the transaction without blocking; it does nothing to one that has ended. The result never
   * fails. It completes when the locks are released, and if the ID was revealed, the outcome final.
   */
  CompletableFuture<?> rollback();
}
