package dev.quorate.sql.executor;

/** One execution of an {@link Operator}. */
public interface Cursor extends AutoCloseable {
  /** A cursor with no rows. */
  Cursor EMPTY = () -> false;

  /**
   * Writes the next row to the frame, or returns false if there is none. It is not called again
   * after it has returned false.
   */
  boolean next();

  @Override
  default void close() {}
}
