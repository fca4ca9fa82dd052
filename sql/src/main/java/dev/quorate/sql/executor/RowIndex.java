package dev.quorate.sql.executor;

import org.jspecify.annotations.Nullable;

/**
 * A transient index on the leading values of rows: the build side of a hash join. The rows that fit
 * the memory limit are on the heap, and the others in a file. They are numbered in that order.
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
      overflow = new FileHashTable(layout, keyOrder, context.getWorkspace());
    }
    overflow.add(row, keyOrder.computeHash(row));
  }

  /** Ends the additions. Call it before any lookup. */
  void finishBuild() {
    if (overflow != null) {
      overflow.finishBuild(context.getTransaction());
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

  /** Returns the number of a row that has {@code key}, or {@link RowHashTable#NONE}. */
  int findFirst(Object[] key) {
    int entry = table.findFirst(key, keyOrder.computeHash(key));
    return entry != RowHashTable.NONE ? entry : searchOverflow(key);
  }

  /** Continues a lookup of {@code key} that last returned {@code rowNumber}. */
  int findNext(int rowNumber, Object[] key) {
    if (overflow != null && rowNumber >= table.getEntryCount()) {
      return toRowNumber(overflow.findNext(rowNumber - table.getEntryCount(), key));
    }
    int entry = table.findNext(rowNumber, key);
    return entry != RowHashTable.NONE ? entry : searchOverflow(key);
  }

  private int searchOverflow(Object[] key) {
    return overflow == null
        ? RowHashTable.NONE
        : toRowNumber(overflow.findFirst(key, keyOrder.computeHash(key)));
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
