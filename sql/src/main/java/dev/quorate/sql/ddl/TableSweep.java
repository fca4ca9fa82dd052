package dev.quorate.sql.ddl;

import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.executor.Counters;
import dev.quorate.sql.executor.Cursor;
import dev.quorate.sql.executor.Gather;
import dev.quorate.sql.executor.KeyBounds;
import dev.quorate.sql.executor.Operator;
import dev.quorate.sql.executor.OperatorDescription;
import dev.quorate.sql.executor.QueryContext;
import dev.quorate.sql.executor.RelationCounter;
import dev.quorate.sql.executor.RowLayout;
import dev.quorate.sql.executor.TableReader;
import dev.quorate.sql.executor.TableScan;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.ProgressRegistry;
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
 * table is read and decoded by several threads; a visitor always runs on the statement's own.
 */
final class TableSweep {
  @FunctionalInterface
  interface Visitor {
    /** {@code row} is a new array, in which the requested columns are set. */
    void visit(byte[] encodedPart, Object[] row);
  }

  @FunctionalInterface
  interface EntrySource {
    /** Adds the entries of a row, which is as for a {@link Visitor}, to {@code output}. */
    void computeEntries(
        ExecutionContext threadContext,
        byte[] encodedPart,
        Object[] row,
        BulkWriter.EntryConsumer output);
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

  private static final int MIN_PARALLEL_KEY_COUNT = 10 * PARTITION_KEY_COUNT;

  /** Gives each helper a few partitions in a batch, so that they finish at about the same time. */
  private static final long MAX_BUILD_BUFFER_BYTES = 64 << 20;

  private TableSweep() {}

  static BitSet getLiveColumns(Table table) {
    BitSet columns = new BitSet();
    table.getLivePositions().forEach(columns::set);
    return columns;
  }

  /** Runs {@code visitor} as the owner of {@code table}, so it may evaluate stored expressions. */
  static void visitRows(
      DdlContext context, Table table, BitSet columns, EncodedPart part, Visitor visitor) {
    context.runActionAsOwner(
        table, () -> visitRowsAsCaller(context, table, columns, part, visitor));
  }

  /**
   * Runs {@code visitor} as the statement's role. It may evaluate only the expressions that the
   * statement has written or named, which must not get the privileges of the table's owner.
   */
  static void visitRowsAsCaller(
      DdlContext context, Table table, BitSet columns, EncodedPart part, Visitor visitor) {
    if (context.isKnownEmpty(table)) {
      return;
    }
    ExecutionContext execution = context.createExecutionContext();
    int keySlot = table.columns().size();
    Object[] frame = createFrame(table);
    List<Slot> slots = new ArrayList<>();
    columns.stream()
        .forEach(
            position -> slots.add(new Slot(position, table.columns().get(position).type(), "")));
    if (part != EncodedPart.NONE) {
      slots.add(new Slot(getPartSlot(table, part), Types.BYTEA, ""));
    }
    TableScan scan = planScan(table, columns, part);
    Operator plan = parallelize(execution, table, scan, scan, slots, PARTITION_KEY_COUNT, 0);
    try (Cursor rows = plan.open(frame, execution)) {
      for (long rowCount = 1; rows.next(); rowCount++) {
        refreshPeriodically(context, rowCount);
        visitor.visit((byte[]) frame[getPartSlot(table, part)], Arrays.copyOf(frame, keySlot));
      }
    }
  }

  /**
   * Passes the entries of all rows to {@code output}, as {@link EntryBlock}s. If {@code
   * isParallelSafe}, the threads that read the rows also compute and sort the entries. The caller
   * must be in {@link DdlContext#runAsOwner}.
   */
  static void computeEntries(
      DdlContext context,
      Table table,
      BitSet columns,
      EncodedPart part,
      boolean isParallelSafe,
      EntrySource source,
      Consumer<byte[]> output,
      ProgressRegistry.Task progress) {
    if (context.isKnownEmpty(table)) {
      return;
    }
    ExecutionContext execution = context.createExecutionContext();
    if (!execution.isInRestrictedOperation()) {
      throw new IllegalStateException("entries of " + table.name() + " need its owner's role");
    }
    Object[] frame = createFrame(table);
    TableScan scan = planScan(table, columns, part);
    BlockScan blocks =
        new BlockScan(scan, table.columns().size(), getPartSlot(table, part), source, progress);
    progress.startPhase(ProgressRegistry.SCANNING_PHASE, estimateRowCount(execution, table));
    List<Slot> slots = List.of(new Slot(blocks.getBlockSlot(), Types.BYTEA, ""));
    // Small blocks of index entries would make the merge wide. Rows are mostly in order.
    int keyCount = part == EncodedPart.KEY ? 8 * PARTITION_KEY_COUNT : 4 * PARTITION_KEY_COUNT;
    long memoryBytes =
        Math.min(
            MAX_BUILD_BUFFER_BYTES,
            execution.getSession().getSettings().getMaintenanceMemoryBytes());
    Operator plan =
        isParallelSafe
            ? parallelize(execution, table, blocks, scan, slots, keyCount, memoryBytes)
            : blocks;
    try (Cursor cursor = plan.open(frame, execution)) {
      while (cursor.next()) {
        context.transaction.refreshSerializableSnapshot();
        output.accept((byte[]) frame[blocks.getBlockSlot()]);
      }
    }
  }

  /** Reduces the rows of {@code scan} to blocks of entries. */
  private record BlockScan(
      TableScan scan,
      int columnCount,
      int partSlot,
      EntrySource source,
      ProgressRegistry.Task progress)
      implements Operator {
    int getBlockSlot() {
      return columnCount + 3;
    }

    @Override
    public Cursor open(Object[] frame, QueryContext context) {
      Cursor rows = scan.open(frame, context);
      EntryBlock.Builder block = new EntryBlock.Builder();
      BulkWriter.EntryConsumer output = block::add;
      return new Cursor() {
        private boolean hasRows = true;

        @Override
        public boolean next() {
          int rowCount = 0;
          for (; rowCount < REFRESH_INTERVAL_ROWS && !block.isFull() && nextRow(); rowCount++) {
            source.computeEntries(
                ExecutionContext.from(context),
                (byte[]) frame[partSlot],
                Arrays.copyOf(frame, columnCount),
                output);
          }
          progress.addRows(rowCount);
          frame[getBlockSlot()] = block.takeBlock();
          return rowCount > 0;
        }

        private boolean nextRow() {
          hasRows = hasRows && rows.next();
          return hasRows;
        }

        @Override
        public void close() {
          rows.close();
        }
      };
    }

    @Override
    public OperatorDescription describe() {
      return scan.describe();
    }
  }

  /** A frame holds the columns, the key, the value, the partition and a block of entries. */
  private static Object[] createFrame(Table table) {
    StatementMemory.forgetScannedRows();
    Object[] frame = new Object[table.columns().size() + 4];
    frame[getPartSlot(table, EncodedPart.NONE)] = NO_BYTES;
    return frame;
  }

  private static int getPartSlot(Table table, EncodedPart part) {
    return table.columns().size() + (part == EncodedPart.VALUE ? 1 : 0);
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

  private static TableScan planScan(Table table, BitSet columns, EncodedPart part) {
    int keySlot = table.columns().size();
    TableLayout layout = new TableLayout(table);
    return new TableScan(
        new TableReader(
            layout,
            0,
            keySlot,
            columns.stream().toArray(),
            ColumnMasks.ALL,
            part == EncodedPart.KEY,
            true),
        // The scans of schema changes are not reported.
        new Counters<>(RelationCounter.class),
        List.of(new KeyBounds(layout.getKeyCodec(), new Scalar[0], -1, false, null, List.of())),
        null,
        false,
        null,
        null,
        false,
        keySlot + 2,
        () -> OperatorDescription.of("Seq Scan on " + table.name()));
  }

  static long estimateRowCount(ExecutionContext context, Table table) {
    TableLayout layout = new TableLayout(table);
    return context.getReader().estimateKeyCount(layout.getStartKey(), layout.getEndKey());
  }

  /** Returns {@code input}, or for a large table a plan that runs it on several threads. */
  private static Operator parallelize(
      ExecutionContext context,
      Table table,
      Operator input,
      TableScan scan,
      List<Slot> slots,
      int partitionKeyCount,
      long buildMemoryBytes) {
    long keyCount = estimateRowCount(context, table);
    int helperCount = context.getSession().getSettings().getMaxHelperCount();
    return keyCount < MIN_PARALLEL_KEY_COUNT || helperCount == 0
        ? input
        : new Gather(
            input,
            scan,
            new RowLayout(slots),
            helperCount,
            keyCount / partitionKeyCount,
            false,
            buildMemoryBytes);
  }
}
