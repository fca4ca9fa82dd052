package dev.quorate.sql.ddl;

import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.executor.Cursor;
import dev.quorate.sql.executor.Gather;
import dev.quorate.sql.executor.KeyBounds;
import dev.quorate.sql.executor.Operator;
import dev.quorate.sql.executor.OperatorDescription;
import dev.quorate.sql.executor.RowLayout;
import dev.quorate.sql.executor.TableReader;
import dev.quorate.sql.executor.TableScan;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.sql.type.Types;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.SnapshotReader;
import dev.quorate.transaction.StatementMemory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads every row of a table whose lock keeps writers out, so the read is not validated. A large
 * table is read and decoded by several threads; the visitor always runs on the statement's own.
 */
final class TableSweep {
  @FunctionalInterface
  interface Visitor {
    /** {@code row} is a new array, in which the requested columns are set. */
    void visit(byte[] encodedPart, Object[] row);
  }

  /**
   * The bytes of a row that a visitor needs. Buffering no others leaves memory for more threads.
   */
  enum EncodedPart {
    NONE,
    KEY,
    VALUE
  }

  private static final byte[] NO_BYTES = {};

  /** A long scan keeps its snapshot recent, so that the transaction's reads can be validated. */
  private static final int REFRESH_INTERVAL_ROWS = 16_384;

  /** Small enough for every helper to have a partition within the default {@code work_mem}. */
  private static final int PARTITION_KEY_COUNT = 2_048;

  private static final int MIN_PARTITION_COUNT = 10;

  private TableSweep() {}

  static void visitAllColumns(DdlContext context, Table table, Visitor visitor) {
    BitSet columns = new BitSet();
    table.getLivePositions().forEach(columns::set);
    visitRows(context, table, columns, EncodedPart.NONE, visitor);
  }

  static void visitRows(
      DdlContext context, Table table, BitSet columns, EncodedPart part, Visitor visitor) {
    if (context.isKnownEmpty(table)) {
      return;
    }
    ExecutionContext execution = context.createExecutionContext();
    // The frame holds the columns, the key, the value and the partition.
    int keySlot = table.columns().size();
    Object[] frame = new Object[keySlot + 3];
    int partSlot = part == EncodedPart.VALUE ? keySlot + 1 : keySlot;
    frame[partSlot] = NO_BYTES;
    StatementMemory.forgetScannedRows();
    try (Cursor rows = planScan(execution, table, columns, part).open(frame, execution)) {
      for (long rowCount = 1; rows.next(); rowCount++) {
        refreshPeriodically(context, rowCount);
        visitor.visit((byte[]) frame[partSlot], Arrays.copyOf(frame, keySlot));
      }
    }
  }

  /** Reads {@code columns} of the rows that {@code reader} has, on one thread. It needs no lock. */
  static void visitSnapshotRows(
      DdlContext context,
      SnapshotReader reader,
      Table table,
      BitSet columns,
      Consumer<Object[]> visitor) {
    TableLayout layout = new TableLayout(table);
    int[] positions = columns.stream().toArray();
    try (KeyCursor rows = reader.scan(layout.getStartKey(), layout.getEndKey())) {
      for (long rowCount = 1; rows.next(); rowCount++) {
        refreshPeriodically(context, rowCount);
        Object[] row = new Object[table.columns().size()];
        layout.getRowCodec().decodeColumns(rows.getValue(), positions, row, 0);
        visitor.accept(row);
      }
    }
  }

  private static void refreshPeriodically(DdlContext context, long rowCount) {
    if (rowCount % REFRESH_INTERVAL_ROWS == 0) {
      context.transaction.refreshSerializableSnapshot();
    }
  }

  private static Operator planScan(
      ExecutionContext context, Table table, BitSet columns, EncodedPart part) {
    int keySlot = table.columns().size();
    TableLayout layout = new TableLayout(table);
    TableScan scan =
        new TableScan(
            new TableReader(
                layout,
                0,
                keySlot,
                columns.stream().toArray(),
                ColumnMasks.ALL,
                part == EncodedPart.KEY,
                true),
            List.of(new KeyBounds(layout.getKeyCodec(), new Scalar[0], -1, false, null, List.of())),
            null,
            false,
            null,
            null,
            false,
            keySlot + 2,
            () -> OperatorDescription.of("Seq Scan on " + table.name()));
    long partitionCount =
        context.getReader().estimateKeyCount(layout.getStartKey(), layout.getEndKey())
            / PARTITION_KEY_COUNT;
    int helperCount = context.getSession().getSettings().getMaxHelperCount();
    if (partitionCount < MIN_PARTITION_COUNT || helperCount == 0) {
      return scan;
    }
    List<Slot> slots = new ArrayList<>();
    columns.stream()
        .forEach(
            position -> slots.add(new Slot(position, table.columns().get(position).type(), "")));
    if (part != EncodedPart.NONE) {
      slots.add(new Slot(part == EncodedPart.KEY ? keySlot : keySlot + 1, Types.BYTEA, ""));
    }
    return new Gather(scan, scan, new RowLayout(slots), helperCount, partitionCount, false);
  }
}
