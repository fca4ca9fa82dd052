package dev.quorate.transaction;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A read-write transaction on the coordinator, which can take over from a {@link LocalTransaction}.
 */
public interface CoordinatedTransaction extends Transaction {
  /**
   * Within a statement, repeats the reads and locks of {@code accessLog}. If the schema and every
   * value are the recorded ones, executing the statement would have the recorded writes, so it
   * makes them and returns true. Otherwise it writes nothing.
   */
  default boolean repeatAccesses(byte[] accessLog) {
    return repeatAccesses(accessLog, null);
  }

  /**
   * Is {@link #repeatAccesses(byte[])}, which also fails at a contended lock that {@code
   * acceptsContention} rejects. Null accepts every lock without looking for contention.
   */
  boolean repeatAccesses(byte[] accessLog, @Nullable Predicate<LockContention> acceptsContention);

  /**
   * Returns a number for the last commit of this term that is known to have locked a key which the
   * running attempt has locked and found absent, or 0.
   */
  long getAbsentKeyStamp();

  /** Gives the running attempt the {@link #getAbsentKeyLsn} of an earlier execution. */
  void watchAbsentKeys(long lsn);

  /**
   * Returns whether a commit after the LSN of {@link #watchAbsentKeys} seems to have held a key
   * which the running attempt has since locked and found absent.
   */
  boolean hasAbsentKeyRace();

  /**
   * Returns a digest of the committed rows that the running attempt has locked, or 0 if there are
   * none. It is part of the forwarding format.
   */
  long getRowLockDigest();

  /**
   * Returns the same for the absent keys that it has locked, as to insert them. It is 0 after a
   * READ COMMITTED conflict, without which an execution can lock other keys.
   */
  long getAbsentKeyDigest();

  /** Returns whether the running attempt has locked a committed row in a mode above KEY SHARE. */
  boolean excludesWriters();

  /**
   * Returns whether the running READ COMMITTED attempt has locked a row that changed after its
   * snapshot. An execution without that conflict need not lock the row, so its digest can differ.
   */
  boolean hasRecheckedRow();

  /** Returns the rows of that digest at READ COMMITTED, or null if they are too many. */
  @Nullable RowLockSet findRowLockSet();

  /**
   * Makes the running attempt treat the writes since {@code savepoint} as its own: its snapshot
   * lacks them, and its locking reads skip their rows. None of them may have changed the schema.
   */
  void hideWritesSince(int savepoint);

  /**
   * Between statements, makes the next READ COMMITTED statement keep the snapshot of the last one,
   * as if it had waited for a lock since. It takes a new one after a schema change or a table lock
   * that excludes writers, or if later versions were pruned.
   */
  default void keepSnapshot() {}

  /**
   * Declares that no successful reply leaves the server before the commit, which is about to
   * follow. Small writes then wait for the commit record, and locks go to whichever commit is ready
   * to use them.
   */
  void expectCommit();

  /**
   * Lets the writes of many small statements share a log event. It suits a transaction that has no
   * client to wait for between its statements.
   */
  void batchLogEvents();

  /** Lets the memory budget shed the transaction. It must precede the first statement. */
  void setMemoryConsumer(MemoryConsumer consumer);

  /**
   * Precedes a rollback that the session does not know of, and may answer with a replay. {@code
   * startMicros} is the transaction's start time. It is thread-safe, and needs cluster version 4.
   */
  void recordLockRevocation(long startMicros);

  /**
   * Makes a rollback log that the locks ended before the term did, unless {@code startMicros}, the
   * transaction's start time, is 0. A session that misses the reply of a failed commit replays it.
   */
  void logRevocationAtRollback(long startMicros);

  /**
   * In a replay that has just taken the locks that it lost in {@code grantingTerm}, returns true
   * only if no other transaction has held one of them in a conflicting mode meanwhile.
   */
  boolean isExclusionIntact(long startMicros, long grantingTerm);
}
