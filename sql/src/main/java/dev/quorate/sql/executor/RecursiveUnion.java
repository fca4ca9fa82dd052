package dev.quorate.sql.executor;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * WITH RECURSIVE. Both inputs write the slots of {@code layout}. The rows of each iteration are the
 * work table of the next, which {@link WorkTableScan} finds in {@code workTableSlot}.
 *
 * @param distinctKeys for UNION without ALL, all the columns; otherwise null
 */
public record RecursiveUnion(
    Operator anchor,
    Operator step,
    RowLayout layout,
    int workTableSlot,
    @Nullable RowOrder distinctKeys)
    implements Operator {
  /** The rows seen cannot spill, so they may take this multiple of the memory limit. */
  private static final int SEEN_ROWS_MEMORY_FACTOR = 32;

  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    Workspace workspace = context.getWorkspace();
    RowHashTable seenRows = distinctKeys == null ? null : new RowHashTable(distinctKeys);
    return new Cursor() {
      private Cursor source = anchor.open(frame, context);
      private RowStore workTable = new RowStore(layout, workspace);
      private RowStore newRows = new RowStore(layout, workspace);

      @Override
      public boolean next() {
        while (true) {
          while (source.next()) {
            Object[] row = layout.captureRow(frame);
            if (seenRows == null || addIfAbsent(seenRows, row, workspace)) {
              newRows.add(row);
              return true;
            }
          }
          if (newRows.getRowCount() == 0) {
            return false;
          }
          source.close();
          workTable.close();
          workTable = newRows;
          newRows = new RowStore(layout, workspace);
          frame[workTableSlot] = workTable;
          source = step.open(frame, context);
        }
      }

      @Override
      public void close() {
        source.close();
        workTable.close();
        newRows.close();
      }
    };
  }

  private boolean addIfAbsent(RowHashTable seenRows, Object[] row, Workspace workspace) {
    int hash = Objects.requireNonNull(distinctKeys).computeHash(row);
    if (seenRows.findFirst(row, hash) != RowHashTable.NONE) {
      return false;
    }
    if (seenRows.getSizeBytes() / SEEN_ROWS_MEMORY_FACTOR > workspace.getMemoryLimitBytes()) {
      throw new SqlException(
              SqlState.OUT_OF_MEMORY,
              "the distinct rows of a recursive UNION exceed "
                  + SEEN_ROWS_MEMORY_FACTOR
                  + " times work_mem")
          .with(SqlException.Field.HINT, "Use UNION ALL, or increase work_mem.");
    }
    seenRows.add(row, hash);
    return true;
  }

  @Override
  public Description describe() {
    return Description.of("Recursive Union", anchor, step);
  }
}
