package dev.quorate.sql.executor;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A transient index on the leading values of rows: the build side of a hash join. Rows that fit the
 * memory limit are in a hash table. The others are sorted by key into a temporary file, with the
 * first key of each block in memory, so a probe reads about one block.
 */
final class RowIndex implements Spillable {
  private static final int BLOCK_ROWS = 32;

  private final RowLayout layout;
  private final RowOrder keyOrder;
  private final QueryContext context;
  private final RowHashTable table;
  private final long memoryLimitBytes;
  private boolean hasNullKey;
  private @Nullable Sorter overflowSorter;
  private RowStore.@Nullable Reader overflowReader;
  private @Nullable RowStore overflow;
  private final List<Object[]> blockFirstKeys = new ArrayList<>();

  RowIndex(RowLayout layout, RowOrder keyOrder, QueryContext context) {
    this.layout = layout;
    this.keyOrder = keyOrder;
    this.context = context;
    this.table = new RowHashTable(keyOrder);
    this.memoryLimitBytes = context.getWorkspace().getMemoryLimitBytes();
  }

  void add(Object[] row) {
    for (int i = 0; i < keyOrder.getKeyCount(); i++) {
      hasNullKey |= row[i] == null;
    }
    if (table.getSizeBytes() < memoryLimitBytes) {
      table.add(row, keyOrder.computeHash(row));
      return;
    }
    if (overflowSorter == null) {
      overflowSorter = new Sorter(layout, keyOrder, Sorter.UNBOUNDED, context);
    }
    overflowSorter.add(row);
  }

  /** Ends the additions. Call it before any lookup. */
  void finishBuild() {
    if (overflowSorter == null) {
      return;
    }
    overflow = new RowStore(layout, context.getWorkspace(), 0, BLOCK_ROWS);
    try (Sorter sorter = overflowSorter) {
      for (Object[] row = sorter.takeRow(); row != null; row = sorter.takeRow()) {
        if (overflow.getRowCount() % BLOCK_ROWS == 0) {
          blockFirstKeys.add(Arrays.copyOf(row, keyOrder.getKeyCount()));
        }
        overflow.add(row);
      }
    }
    overflowSorter = null;
    overflowReader = overflow.createReader();
  }

  boolean hasNullKey() {
    return hasNullKey;
  }

  long getRowCount() {
    return table.getEntryCount() + (overflow == null ? 0 : overflow.getRowCount());
  }

  Object[] getRow(long rowNumber) {
    return rowNumber < table.getEntryCount()
        ? table.getRow((int) rowNumber)
        : Objects.requireNonNull(overflowReader).getRow(rowNumber - table.getEntryCount());
  }

  /** Returns the number of a row that has {@code key}, or a negative number if there is none. */
  long findFirst(Object[] key) {
    int entry = table.findFirst(key, keyOrder.computeHash(key));
    return entry != RowHashTable.NONE ? entry : searchOverflow(key);
  }

  /** Continues a lookup of {@code key} that last returned {@code rowNumber}. */
  long findNext(long rowNumber, Object[] key) {
    if (rowNumber >= table.getEntryCount()) {
      return scanOverflow(rowNumber + 1, key);
    }
    int entry = table.findNext((int) rowNumber, key);
    return entry != RowHashTable.NONE ? entry : searchOverflow(key);
  }

  private long searchOverflow(Object[] key) {
    if (overflow == null) {
      return RowHashTable.NONE;
    }
    // Finds the last block that starts before the key: duplicates may span blocks.
    int low = 0;
    int high = blockFirstKeys.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (keyOrder.compare(blockFirstKeys.get(middle), key) < 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return scanOverflow(table.getEntryCount() + (long) low * BLOCK_ROWS, key);
  }

  private long scanOverflow(long firstRowNumber, Object[] key) {
    long rowCount = getRowCount();
    for (long rowNumber = firstRowNumber; rowNumber < rowCount; rowNumber++) {
      int comparison = keyOrder.compare(getRow(rowNumber), key);
      if (comparison >= 0) {
        return comparison == 0 ? rowNumber : RowHashTable.NONE;
      }
    }
    return RowHashTable.NONE;
  }

  @Override
  public void close() {
    if (overflow != null) {
      overflow.close();
    }
  }
}
