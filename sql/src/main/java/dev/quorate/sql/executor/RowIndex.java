package dev.quorate.sql.executor;

import org.jspecify.annotations.Nullable;

/**
 * A transient index on the leading values of rows: the build side of a hash join. The rows that fit
 * the memory limit are on the heap, and the others in a file. They are numbered, and found, in
 * insertion order. Once it is built, several threads may read it.
 */
final class RowIndex implements Spillable {
  private final RowLayout layout;
  private final RowOrder keyOrder;
  private final QueryContext context;
  private final RowHashTable table;
  private final Workspace.Reservation memory;
  private boolean hasNullKey;
  private @Nullable FileHashTable overflow;

  RowIndex(RowLayout layout, RowOrder keyOrder, QueryContext context) {
    this.layout = layout;
    this.keyOrder = keyOrder;
    this.context = context;
    this.table = new RowHashTable(keyOrder);
    this.memory = context.getWorkspace().createReservation();
  }

  void add(Object[] row) {
    for (int i = 0; i < keyOrder.getKeyCount(); i++) {
      hasNullKey |= row[i] == null;
    }
    if (memory.tryCover(table.getSizeBytes())) {
      table.add(row, keyOrder.computeHash(row));
      return;
    }
    if (overflow == null) {
      overflow = new FileHashTable(layout, context.getWorkspace());
    }
    overflow.add(row, keyOrder.computeHash(row));
  }

  /** Ends the additions. Call it before any lookup. */
  void finishBuild() {
    table.finishBuild();
    if (overflow != null) {
      overflow.finishBuild(context);
    }
  }

  boolean hasNullKey() {
    return hasNullKey;
  }

  int getRowCount() {
    return table.getEntryCount() + (overflow == null ? 0 : overflow.getEntryCount());
  }

  Object[] getRow(int rowNumber) {
    int overflowEntry = rowNumber - table.getEntryCount();
    return overflow == null || overflowEntry < 0
        ? table.getRow(rowNumber)
        : overflow.getRow(overflowEntry);
  }

  /** Returns a row that {@link #findCandidate} found for {@code key}, unless it has another key. */
  Object @Nullable [] getMatch(int rowNumber, Object[] key) {
    Object[] row = getRow(rowNumber);
    boolean isMatch =
        rowNumber < table.getEntryCount()
            ? table.hasKey(rowNumber, key)
            : keyOrder.compare(row, key) == 0;
    return isMatch ? row : null;
  }

  /**
   * Returns the number of the next row whose key has {@code hash}, or {@link RowHashTable#NONE}.
   *
   * @param previous the last result, or {@link RowHashTable#NONE} to start a lookup
   */
  int findCandidate(int previous, int hash) {
    int heapRowCount = table.getEntryCount();
    if (overflow != null && previous >= heapRowCount) {
      return toRowNumber(overflow.findCandidate(previous - heapRowCount, hash));
    }
    int entry = table.findCandidate(previous, hash);
    return entry != RowHashTable.NONE || overflow == null
        ? entry
        : toRowNumber(overflow.findCandidate(RowHashTable.NONE, hash));
  }

  private int toRowNumber(int overflowEntry) {
    return overflowEntry == RowHashTable.NONE
        ? overflowEntry
        : table.getEntryCount() + overflowEntry;
  }

  @Override
  public void close() {
    memory.release();
    if (overflow != null) {
      overflow.close();
    }
  }
}
