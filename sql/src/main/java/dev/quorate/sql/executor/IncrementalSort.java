package dev.quorate.sql.executor;

import org.jspecify.annotations.Nullable;

/**
 * Sorts an input that is already sorted by the leading keys, one batch at a time, so a LIMIT reads
 * little of it. {@code sort} is the full sort that it replaces.
 */
public record IncrementalSort(Sort sort, RowOrder presortedKeys) implements Operator {
  /** A batch has at least this many rows, and ends where the presorted keys change. */
  private static final int MIN_BATCH_ROWS = 32;

  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    RowLayout layout = sort.layout();
    return new PipelineCursor(sort.input().open(frame, context)) {
      private Cursor batch = EMPTY;
      private Object @Nullable [] nextRow = readRow();

      @Override
      public boolean next() {
        if (batch.next()) {
          return true;
        }
        batch.close();
        batch = nextRow == null ? EMPTY : sortBatch(nextRow);
        return batch.next();
      }

      private Cursor sortBatch(Object[] firstRow) {
        // Output rows overwrote slots that a join in the input may still be reading.
        layout.restoreRow(firstRow, frame);
        Sorter sorter = sort.createSorter(frame, context);
        Object[] row = firstRow;
        for (long rowCount = 1; row != null; rowCount++) {
          sorter.add(row);
          nextRow = readRow();
          boolean isInBatch =
              nextRow != null
                  && (rowCount < MIN_BATCH_ROWS || presortedKeys.compare(row, nextRow) == 0);
          row = isInBatch ? nextRow : null;
        }
        return sorter.createCursor(frame);
      }

      private Object @Nullable [] readRow() {
        return source.next() ? layout.captureRow(frame) : null;
      }

      @Override
      public void close() {
        batch.close();
        super.close();
      }
    };
  }

  @Override
  public OperatorDescription describe() {
    return OperatorDescription.of("Incremental Sort", sort.input())
        .withDetail("Sort Key", sort.order().getKeys())
        .withDetail("Presorted Key", presortedKeys.getKeys());
  }
}
