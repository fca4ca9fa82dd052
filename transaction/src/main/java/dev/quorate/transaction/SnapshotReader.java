package dev.quorate.transaction;

import org.jspecify.annotations.Nullable;

/**
 * Reads one fixed snapshot and its transaction's writes, however long it stays open. Its reads are
 * not validated. The statement that opened it must close it.
 */
public interface SnapshotReader extends AutoCloseable {
  byte @Nullable [] get(byte[] key);

  /** Scans the keys in [{@code from}, {@code to}). */
  KeyCursor scan(byte[] from, byte[] to);

  @Override
  void close();
}
