package dev.quorate.transaction;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A transaction over ordered byte keys. Keys compare as unsigned bytes and must not start with a
 * zero byte. Arrays that are passed in or returned are shared and must not be modified.
 *
 * <p>One thread at a time uses a transaction; only {@link #interrupt} is thread-safe. Reads, locks
 * and writes run inside {@link #runStatement}. They fail with {@link TransactionException}, and
 * throw other unchecked exceptions to abandon an attempt, which callers must let pass. Every
 * transaction must end with {@link #commit} or {@link #rollback}.
 */
public interface Transaction extends KeyReader {
  // Statements

  /**
   * Runs {@code attempt} as one atomic statement, and logs its writes if it succeeds. If it throws,
   * its writes are undone and the transaction stays usable.
   *
   * <p>An attempt that met a newer conflicting version is discarded and run again on a newer
   * snapshot, keeping its locks. So {@code attempt} must reset its output, and look up the schema
   * version, each time it starts.
   *
   * @throws WouldBlockException in non-blocking mode; call this method again as it directs
   */
  <T extends @Nullable Object> T runStatement(Supplier<T> attempt);

  /** Chooses between waiting (the default) and throwing {@link WouldBlockException}. */
  void setBlocking(boolean blocking);

  boolean isBlocking();

  /** Lets non-blocking mode read uncached rows, until the next {@link #setBlocking}. */
  void allowDiskReads();

  /** In blocking mode, runs {@code throttle}, which may pause, after every few thousand rows. */
  void setThrottle(Runnable throttle);

  /**
   * Declares that the running attempt is about to have an effect that cannot be discarded, such as
   * sending rows. A later conflict in it is a serialization failure instead of a rerun. In
   * non-blocking mode, this throws the {@link WouldBlockException} that asks for blocking mode.
   * Output must still wait for {@link #getReplyBarrier}.
   */
  void forbidRerun();

  /**
   * Makes the running or waiting statement throw {@code reason}. It has no effect between
   * statements.
   */
  void interrupt(RuntimeException reason);

  /** Limits each lock wait to {@code timeoutMillis}; 0 means no limit. */
  void setLockTimeout(long timeoutMillis);

  /** Begins a READ COMMITTED transaction of the same term and {@link LockGroup}. */
  Transaction beginInSameLockGroup();

  /**
   * Returns what must complete before any result or error of the statements so far leaves the
   * server, or null if nothing must. It fails with {@link TransactionException} if the results must
   * be dropped. A statement that is followed at once by {@link #commit} needs no barrier.
   */
  @Nullable CompletableFuture<?> getReplyBarrier();

  // The visibility of snapshot reads

  /** Lets later snapshot reads of the running statement see its writes so far. */
  void exposeWrites();

  /**
   * Starts the next part of a compound statement, which treats the writes so far as those of
   * earlier statements. Returns a position for {@link #undoSubstatements}.
   */
  int startSubstatement();

  /** Undoes the running attempt's writes since {@code position}. Their locks and reads are kept. */
  void undoSubstatements(int position);

  /** Moves the snapshot to the newest commit, for a constraint check that scans under a lock. */
  void refreshSnapshot();

  // Locks and writes

  /**
   * Locks {@code key}, present or not, and returns its newest value, which includes the writes of
   * the running statement. The snapshot advances to include that value.
   *
   * @param revealedMask the columns on which the statement's reply depends if it succeeds: those of
   *     WHERE and RETURNING, but not those that only feed SET. The reply waits for undurable
   *     commits that changed them.
   */
  byte @Nullable [] getForUpdate(byte[] key, LockMode mode, long revealedMask);

  /**
   * Is {@link #getForUpdate} for a key whose {@code snapshotValue} the running statement has read,
   * which saves reading it again. It returns {@code snapshotValue} itself or a newer value.
   */
  byte @Nullable [] lockAndReread(
      byte[] key, byte[] snapshotValue, LockMode mode, long revealedMask);

  /**
   * Is {@link #getForUpdate} for the target of a statement, rather than for a constraint: at READ
   * COMMITTED, a key that the snapshot lacks is neither locked nor waited for.
   */
  byte @Nullable [] findForUpdate(byte[] key, LockMode mode, long revealedMask);

  /** Locks {@code key} if that needs no wait, for NOWAIT and SKIP LOCKED. */
  boolean tryLock(byte[] key, LockMode mode);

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

  // Schema

  /**
   * Declares a use of a table; call it in every statement before touching the table's keys. It is
   * cheap when repeated.
   */
  void lockTable(long tableId, TableLockMode mode);

  /**
   * Returns a number that identifies the catalog as this transaction sees it, the same on every
   * node. It is negative, and private to the transaction, after {@link #markSchemaChanged}.
   */
  long getSchemaVersion();

  /** Serializes schema changes and refreshes the snapshot; call it before DDL reads the catalog. */
  void lockSchema();

  /** Gives the schema a new version and exposes the writes so far; call it after catalog writes. */
  void markSchemaChanged();

  // Sequences. Their state is not transactional. Use a sequence ID once: a restart takes a new one.

  /** Returns a positive number, at least 16384, that this cluster has never returned before. */
  long allocateObjectId();

  /** Returns the next value of a sequence. A rerun gets the values of the discarded attempt. */
  long nextSequenceValue(long sequenceId, SequenceRange range);

  void setSequenceState(long sequenceId, SequenceState state);

  /**
   * Returns the state of a sequence, or null if it was never used. A read-only transaction sees the
   * end of the reserved block.
   */
  @Nullable SequenceState getSequenceState(long sequenceId);

  /** Frees the state of a sequence at commit. */
  void dropSequence(long sequenceId);

  // Identity and outcome

  /** Returns the ID for a client, so the transaction logs its end even if it has no writes. */
  long revealId();

  /** Returns whether the transaction has written or revealed its ID. */
  boolean hasEffects();

  /** Counts {@code sizeBytes} that the caller keeps toward the size limit, until the end. */
  void reserveMemory(long sizeBytes);

  /** Returns how much of its size limit the transaction's locks and writes take, from 0 to 1. */
  double getUsedSizeFraction();

  /** Returns the newest known outcome of any transaction, whatever the snapshot. */
  Outcome getOutcome(long transactionId);

  /**
   * Returns a count of whole hours that coordinators have run, whatever the snapshot. It is
   * replicated, never decreases and never runs fast, so it can expire data where a clock cannot.
   */
  long getUptimeHours();

  // Between statements

  /** Returns a savepoint, which needs no release. Savepoint 0 is the transaction's start. */
  int createSavepoint();

  /** Undoes the writes since {@code savepoint}, and releases the row locks first taken since. */
  void rollbackToSavepoint(int savepoint);

  /**
   * Ends the transaction without blocking. The result completes when the commit is durable on a
   * quorum, or fails with {@link TransactionException}. Callbacks run on the protocol thread, so
   * they must only hand work over.
   */
  CompletableFuture<?> commit();

  /**
   * Ends the transaction without blocking; it does nothing to one that has ended. The result never
   * fails. It completes when the locks are released, and if the ID was revealed, the outcome final.
   */
  CompletableFuture<?> rollback();
}
