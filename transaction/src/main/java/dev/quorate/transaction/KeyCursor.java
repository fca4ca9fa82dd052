package dev.quorate.transaction;

/**
 * An ordered scan. It may outlive its statement, and is closed at the latest when its attempt is
 * discarded or its transaction ends. Close it early: an open cursor validates its whole range.
 */
public interface KeyCursor extends AutoCloseable {
  /** Moves to the next key, or to the first on the first call; returns false at the end. */
  boolean next();

  byte[] getKey();

  byte[] getValue();

  @Override
  void close();
}
