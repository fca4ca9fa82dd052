package dev.quorate.sql.dml;

import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.executor.Cursor;
import dev.quorate.sql.executor.Operator;
import dev.quorate.sql.executor.OperatorDescription;
import dev.quorate.sql.executor.QueryContext;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.transaction.TableLockMode;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Inserts rows, and yields each one that was inserted or updated.
 *
 * @param source the query whose every row gives {@code rows[0]}; null if {@code rows} is VALUES
 * @param rows the values of each row, in the order of the statement's column list
 * @param targetIndexes for each column of the table, its index in that list, or -1
 * @param defaults for each column of the table, its value if a row has none
 * @param evaluationOrder the positions of all columns, in the order of their side effects
 * @param firstSlot where to put the row for RETURNING, or -1
 * @param xmaxSlot where to put 0 for an inserted row and 1 for an updated one, or -1
 */
record Insert(
    Table table,
    @Nullable Operator source,
    Scalar[][] rows,
    int[] targetIndexes,
    Scalar[] defaults,
    int[] evaluationOrder,
    RowInserter inserter,
    @Nullable ConflictHandler conflictHandler,
    int firstSlot,
    int xmaxSlot)
    implements Operator {

  @Override
  public Cursor open(Object[] frame, QueryContext queryContext) {
    ExecutionContext context = ExecutionContext.from(queryContext);
    context.requireWritable("INSERT");
    context.getTransaction().lockTable(table.oid(), TableLockMode.WRITE);
    Cursor input = source == null ? null : source.open(frame, context);
    return new Cursor() {
      private int nextRowIndex;

      @Override
      public boolean next() {
        while (input == null ? nextRowIndex < rows.length : input.next()) {
          if (insertRow(rows[input == null ? nextRowIndex++ : 0], frame, context)) {
            return true;
          }
        }
        return false;
      }

      @Override
      public void close() {
        if (input != null) {
          input.close();
        }
      }
    };
  }

  @Override
  public OperatorDescription describe() {
    String title = "Insert on " + table.name();
    OperatorDescription description =
        source == null ? OperatorDescription.of(title) : OperatorDescription.of(title, source);
    return conflictHandler == null ? description : conflictHandler.addDetails(description);
  }

  /** Returns whether {@link #prepareRows} and a bulk load can replace the operator. */
  boolean allowsBulkLoad() {
    return source != null && conflictHandler == null && firstSlot < 0 && inserter.allowsBulkLoad();
  }

  /** Passes each checked row to {@code output} instead of writing it, and returns their count. */
  long prepareRows(Object[] frame, ExecutionContext context, Consumer<Object[]> output) {
    long rowCount = 0;
    try (Cursor input = Objects.requireNonNull(source).open(frame, context)) {
      for (; input.next(); rowCount++) {
        Object[] row = evaluateRow(rows[0], frame, context);
        inserter.prepare(context, row);
        output.accept(row);
      }
    }
    return rowCount;
  }

  private Object[] evaluateRow(Scalar[] values, Object[] frame, ExecutionContext context) {
    Object[] row = new Object[defaults.length];
    long rowBytes = 0;
    for (int position : evaluationOrder) {
      int index = targetIndexes[position];
      Scalar value = index >= 0 && index < values.length ? values[index] : defaults[position];
      row[position] = value.evaluate(frame, context);
      rowBytes = Scalars.reserveRow(rowBytes, value, row[position]);
    }
    return row;
  }

  private boolean insertRow(Scalar[] values, Object[] frame, ExecutionContext context) {
    Object[] row = evaluateRow(values, frame, context);
    if (!inserter.fireBeforeTriggers(context, row)) {
      return false;
    }
    inserter.prepare(context, row);
    if (conflictHandler != null) {
      ConflictHandler.Resolution resolution = conflictHandler.resolve(context, row, frame);
      if (resolution != ConflictHandler.Resolution.INSERT) {
        setXmax(frame, 1);
        return resolution == ConflictHandler.Resolution.UPDATED;
      }
    }
    byte[] key = inserter.insert(context, row);
    if (firstSlot >= 0) {
      System.arraycopy(row, 0, frame, firstSlot, row.length);
      frame[firstSlot + row.length] = key;
    }
    setXmax(frame, 0);
    return true;
  }

  private void setXmax(Object[] frame, long xmax) {
    if (xmaxSlot >= 0) {
      frame[xmaxSlot] = xmax;
    }
  }
}
