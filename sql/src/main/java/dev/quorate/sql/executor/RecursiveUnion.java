package dev.quorate.sql.executor;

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
  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    Workspace workspace = context.getWorkspace();
    RowHashTable seenRows = distinctKeys == null ? null : new RowHashTable(distinctKeys);
    Workspace.Reservation memory = workspace.createReservation();
    return new Cursor() {
      private Cursor source = anchor.open(frame, context);
      private SpillingRowList workTable = new SpillingRowList(layout, workspace);
      private SpillingRowList newRows = new SpillingRowList(layout, workspace);

      @Override
      public boolean next() {
        while (true) {
          while (source.next()) {
            Object[] row = layout.captureRow(frame);
            if (seenRows == null || addIfAbsent(seenRows, row, memory)) {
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
          newRows = new SpillingRowList(layout, workspace);
          frame[workTableSlot] = workTable;
          source = step.open(frame, context);
        }
      }

      @Override
      public void close() {
        memory.release();
        source.close();
        workTable.close();
        newRows.close();
      }
    };
  }

  private boolean addIfAbsent(RowHashTable seenRows, Object[] row, Workspace.Reservation memory) {
    int hash = Objects.requireNonNull(distinctKeys).computeHash(row);
    if (seenRows.findFirst(row, hash) != RowHashTable.NONE) {
      return false;
    }
    memory.require(seenRows.getSizeBytes());
    seenRows.add(row, hash);
    return true;
  }

  @Override
  public OperatorDescription describe() {
    return OperatorDescription.of("Recursive Union", anchor, step);
  }
}
