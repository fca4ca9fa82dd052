package dev.quorate.sql.function;

import org.jspecify.annotations.Nullable;

/** The state of one aggregate for one group. */
public interface Accumulator {
  /** Adds one row. It handles null arguments itself, and does not retain the array. */
  void add(Object[] arguments);

  /**
   * Removes a row that was added, for a moving window frame. If it returns false, the result would
   * not be exact, and this state must be discarded.
   */
  default boolean tryRemove(Object[] arguments) {
    return false;
  }

  /** Returns the result for the rows so far. More rows may be added afterwards. */
  @Nullable Object getResult();

  /** Returns whether this state retains its input, so that its size has no fixed bound. */
  default boolean isGrowing() {
    return false;
  }

  /** Returns the approximate heap size of this state, in constant time. */
  default long estimateBytes() {
    return 48;
  }

  /** Frees what the state has reserved, if its result will not be taken. */
  default void discard() {}
}
