package dev.quorate.sql.ddl;

import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.executor.Cursor;
import dev.quorate.sql.executor.Description;
import dev.quorate.sql.executor.Gather;
import dev.quorate.sql.executor.KeyBounds;
import dev.quorate.sql.executor.Operator;
import dev.quorate.sql.executor.RowLayout;
import dev.quorate.sql.executor.TableReader;
import dev.quorate.sql.executor.TableScan;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.sql.type.Types;
import dev.quorate.transaction.ColumnMasks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Reads every row of a table whose lock keeps writers out, so the read is not validated. A large
 * table is read and decoded by several threads; the visitor always runs on the statement's own.
 */
final class TableSweep {
  @FunctionalInterface
  interface Visitor {
    /** {@code row} is a new array, in which the requested columns are set. */
    void visit(byte[] key, byte[] value, Object[] row);
  }

  /** A long scan keeps its snapshot recent, so that the transaction's reads can be validated. */
  private static final int REFRESH_INTERVAL_ROWS = 16_384;

  /** Small enough for every helper to have a partition within the default {@code work_mem}. */
  private static final int PARTITION_KEY_COUNT = 4_096;

  private static final int MAX_HELPER_COUNT = 4;

  private TableSweep() {}

  static void visitAllColumns(DdlContext context, Table table, Visitor visitor) {
    BitSet columns = new BitSet();
    table.getLivePositions().forEach(columns::set);
    visitRows(context, table, columns, visitor);
  }

  static void visitRows(DdlContext context, Table table, BitSet columns, Visitor visitor) {
    if (context.isKnownEmpty(table)) {
      return;
    }
    ExecutionContext execution = context.createExecutionContext();
    // The frame holds the columns, the key, the value and the partition.
    int keySlot = table.columns().size();
    Object[] frame = new Object[keySlot + 3];
    try (Cursor rows = planScan(context, table, columns, keySlot).open(frame, execution)) {
      for (long rowCount = 1; rows.next(); rowCount++) {
        if (rowCount % REFRESH_INTERVAL_ROWS == 0) {
          context.transaction.refreshSnapshot();
        }
        visitor.visit(
            (byte[]) frame[keySlot], (byte[]) frame[keySlot + 1], Arrays.copyOf(frame, keySlot));
      }
    }
  }

  private static Operator planScan(DdlContext context, Table table, BitSet columns, int keySlot) {
    TableLayout layout = new TableLayout(table);
    TableScan scan =
        new TableScan(
            new TableReader(
                layout, 0, keySlot, columns.stream().toArray(), ColumnMasks.ALL, true, true),
            List.of(new KeyBounds(layout.getKeyCodec(), new Scalar[0], -1, false, null)),
            null,
            false,
            null,
            null,
            false,
            keySlot + 2,
            () -> Description.of("Seq Scan on " + table.name()));
    long partitionCount =
        context.transaction.estimateKeyCount(layout.getStartKey(), layout.getEndKey())
            / PARTITION_KEY_COUNT;
    if (partitionCount <= MAX_HELPER_COUNT) {
      return scan;
    }
    List<Slot> slots = new ArrayList<>();
    columns.stream()
        .forEach(
            position -> slots.add(new Slot(position, table.columns().get(position).type(), "")));
    slots.add(new Slot(keySlot, Types.BYTEA, ""));
    slots.add(new Slot(keySlot + 1, Types.BYTEA, ""));
    return new Gather(scan, scan, new RowLayout(slots), MAX_HELPER_COUNT, partitionCount, false);
  }
}
