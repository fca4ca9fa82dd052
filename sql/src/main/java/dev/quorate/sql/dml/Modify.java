package dev.quorate.sql.dml;

import dev.quorate.sql.executor.Cursor;
import dev.quorate.sql.executor.Operator;
import dev.quorate.sql.executor.OperatorDescription;
import dev.quorate.sql.executor.QueryContext;
import dev.quorate.sql.runtime.ExecutionContext;

/**
 * Updates or deletes each row that {@code lockedRows} yields.
 *
 * @param title the operator's name in EXPLAIN
 */
record Modify(
    String commandName,
    String title,
    Operator lockedRows,
    int keySlot,
    int valueSlot,
    RowAction action)
    implements Operator {

  @FunctionalInterface
  interface RowAction {
    /**
     * Writes the row, or returns false if the statement has. Any expression since the lock can have
     * started a data-modifying WITH query, after which {@code value} is obsolete.
     */
    boolean tryApply(ExecutionContext context, byte[] key, byte[] value, Object[] frame);
  }

  @Override
  public Cursor open(Object[] frame, QueryContext queryContext) {
    ExecutionContext context = ExecutionContext.from(queryContext);
    context.requireWritable(commandName);
    Cursor input = lockedRows.open(frame, context);
    return new Cursor() {
      @Override
      public boolean next() {
        while (input.next()) {
          if (action.tryApply(context, (byte[]) frame[keySlot], (byte[]) frame[valueSlot], frame)) {
            return true;
          }
        }
        return false;
      }

      @Override
      public void close() {
        input.close();
      }
    };
  }

  @Override
  public OperatorDescription describe() {
    return OperatorDescription.of(title, lockedRows);
  }
}
