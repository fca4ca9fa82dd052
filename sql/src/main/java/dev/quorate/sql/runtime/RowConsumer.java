package dev.quorate.sql.runtime;

/** Receives rows. */
@FunctionalInterface
public interface RowConsumer {
  /** Receives one row. The array is reused after the call, and its elements may be null. */
  void addRow(Object[] values);

  /** Is called when a query has found another row, before it computes that row's outputs. */
  default void startRow() {}

  /** Returns false to end a query after the last row so far. A modification must get true. */
  default boolean needsRows() {
    return true;
  }
}
