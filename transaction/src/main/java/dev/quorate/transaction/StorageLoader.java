package dev.quorate.transaction;

/**
 * Writes any amount of data to a key range that no other transaction can name yet, such as the
 * storage of a new index. It is used within one statement, in blocking mode.
 *
 * <p>The keys are committed in batches, apart from the statement's transaction, so its rollback
 * leaves them for the caller to discard.
 */
public interface StorageLoader {
  /** Writes {@code key}, which the transaction must not have locked or written. */
  default void put(byte[] key, byte[] value) {
    put(key, 0, key.length, value, 0, value.length);
  }

  /** Is {@link #put(byte[], byte[])} for parts of {@code key} and {@code value}. */
  void put(byte[] key, int keyStart, int keyEnd, byte[] value, int valueStart, int valueEnd);

  /**
   * Makes the keys so far visible to the statement, and moves its snapshot to the last commit. The
   * statement must have read all its input, which at READ COMMITTED then needs no validation.
   */
  void flush();
}
