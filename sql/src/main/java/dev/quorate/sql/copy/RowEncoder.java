package dev.quorate.sql.copy;

/** What helper threads can do for the rows of a bulk load whose input has every column. */
interface RowEncoder {
  /** Returns the {@code values} of a line by column position. Any thread may call it. */
  Object[] completeRow(Object[] values);

  /** Any thread may call it. */
  byte[] encodeRow(Object[] row);

  /**
   * Returns whether {@link #loadRows} needs only the bytes of {@code row}. Any thread may call it.
   */
  boolean isLoadable(Object[] row);

  /** Loads consecutive rows on the statement's thread. Each ends at its element of {@code ends}. */
  void loadRows(byte[] bytes, int[] ends);
}
