package dev.quorate.transaction;

import java.nio.ByteBuffer;

/** The keys of this module's own state. They are part of the disk format. */
@SuppressWarnings("MutablePublicArray") // Like every key, these are shared and never modified.
public final class ReservedKeys {
  public static final byte[] APPLIED_STATE = {0, 'A'};

  /**
   * A value that is written under this key is an annotation: it is logged in order among its
   * transaction's writes, for readers of the log. It takes no lock and is never stored. It needs
   * cluster version 4.
   */
  public static final byte[] ANNOTATION = {0, 'C'};

  /** Stores the term whose transactions have all ended for a switchover, or 0. */
  public static final byte[] DRAINED_TERM = {0, 'H'};

  public static final byte[] LAST_BACKUP = {0, 'B'};
  public static final byte[] LOG_ARCHIVE = {0, 'L'};
  public static final byte[] LOST_TERMS = {0, 'X'};
  public static final byte[] OUTCOME_RETENTION = {0, 'R'};
  public static final byte[] RETENTION_MARK_COUNT = {0, 'U'};
  public static final byte[] REPLICATION_SLOTS = {0, 'P'};
  public static final byte[] SCHEMA_VERSION = {0, 'V'};

  /** The first byte of the keys of advisory locks, which are never written. */
  public static final byte ADVISORY_LOCK_MARKER = 5;

  private ReservedKeys() {}

  public static boolean isReserved(byte[] key) {
    return key[0] == 0;
  }

  public static byte[] forOutcomeChunk(long chunkIndex) {
    return encode('O', chunkIndex);
  }

  /** Stores a term, and the transactions whose locks were revoked in it. */
  public static byte[] forLockRevocation(int sessionBucket) {
    return encode('K', sessionBucket);
  }

  /**
   * A value that is written under this key is a message: each replica passes it to its listener
   * when it applies the commit, and stores nothing. A transaction's later writes of one key are
   * ignored.
   */
  public static byte[] forMessage(byte[] id) {
    return ByteBuffer.allocate(2 + id.length).put((byte) 0).put((byte) 'M').put(id).array();
  }

  public static boolean isMessage(byte[] key) {
    return isReserved(key) && key[1] == 'M';
  }

  public static boolean isAnnotation(byte[] key) {
    return isReserved(key) && key[1] == 'C';
  }

  public static byte[] forSequence(long sequenceId) {
    return encode('S', sequenceId);
  }

  /** Names the lock of the definitions of one database, and is never stored. */
  public static byte[] forDatabaseLock(long databaseId) {
    return encode('D', databaseId);
  }

  /** Names a lock, and is never stored. */
  public static byte[] forTableLock(long tableId) {
    return encode('T', tableId);
  }

  /** Names a lock that only one wait for the writers of a table uses, and is never stored. */
  public static byte[] forWriterWait(long tableId, long waitNumber) {
    byte[] prefix = forTableLock(tableId);
    return ByteBuffer.allocate(prefix.length + Long.BYTES).put(prefix).putLong(waitNumber).array();
  }

  /** Returns the table ID if {@code key} names a lock of a table, and otherwise 0. */
  public static long findLockedTableId(byte[] key) {
    return isReserved(key) && key[1] == 'T' ? ByteBuffer.wrap(key).getLong(2) : 0;
  }

  private static byte[] encode(char kind, long number) {
    return ByteBuffer.allocate(2 + Long.BYTES)
        .put((byte) 0)
        .put((byte) kind)
        .putLong(number)
        .array();
  }
}
