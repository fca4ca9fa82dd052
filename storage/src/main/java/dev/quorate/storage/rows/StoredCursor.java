package dev.quorate.storage.rows;

/** A scan of one key range in RocksDB. The getters require that {@link #next} returned true. */
interface StoredCursor extends AutoCloseable {
  /** Moves to the next row, or to the first on the first call; returns false at the end. */
  boolean next();

  byte[] getKey();

  int getValueLength();

  byte[] getValue();

  /** May be called more than once. */
  @Override
  void close();
}
