package dev.quorate.sql.dml;

import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.Cursor;
import dev.quorate.sql.executor.Description;
import dev.quorate.sql.executor.Operator;
import dev.quorate.sql.executor.QueryContext;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies the first WHEN clause that holds to each row of the source, joined to the target, and
 * yields each row that it writes.
 *
 * <p>The clause is chosen on the snapshot, and only a row that is written gets locked. The join has
 * read every column that a clause uses, so a concurrent change to one, or the insertion of a row
 * that would have matched, reruns the statement.
 *
 * @param keySlot holds the target row's key, or null if no row matched
 */
record Merge(Table table, Operator joinedRows, int keySlot, int valueSlot, List<When> clauses)
    implements Operator {

  record When(boolean matched, @Nullable Scalar condition, Action action) {}

  sealed interface Action {}

  record DoNothing() implements Action {}

  record InsertRow(Scalar[] values, RowInserter inserter) implements Action {}

  record ModifyRow(LockMode mode, Modify.RowAction modification) implements Action {}

  @Override
  public Cursor open(Object[] frame, QueryContext queryContext) {
    ExecutionContext context = ExecutionContext.from(queryContext);
    context.requireWritable("MERGE");
    context.getTransaction().lockTable(table.oid(), TableLockMode.WRITE);
    Cursor input = joinedRows.open(frame, context);
    return new Cursor() {
      @Override
      public boolean next() {
        while (input.next()) {
          if (mergeRow(frame, context)) {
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
  public Description describe() {
    return Description.of("Merge on " + table.name(), joinedRows);
  }

  private boolean mergeRow(Object[] frame, ExecutionContext context) {
    for (When clause : clauses) {
      if (clause.matched() == (frame[keySlot] != null)
          && (clause.condition() == null || clause.condition().test(frame, context))) {
        return switch (clause.action()) {
          case DoNothing _ -> false;
          case InsertRow insert -> {
            insertRow(insert, frame, context);
            yield true;
          }
          case ModifyRow modify -> modifyRow(modify, frame, context);
        };
      }
    }
    return false;
  }

  private static void insertRow(InsertRow action, Object[] frame, ExecutionContext context) {
    try {
      action.inserter().insert(context, action.inserter().prepare(context, action.values(), frame));
    } catch (SqlException e) {
      if (e.getState() == SqlState.UNIQUE_VIOLATION) {
        context.getTransaction().refreshSnapshot();
      }
      throw e;
    }
  }

  private boolean modifyRow(ModifyRow action, Object[] frame, ExecutionContext context) {
    Transaction transaction = context.getTransaction();
    byte[] key = (byte[]) frame[keySlot];
    if (transaction.isWrittenByStatement(key)) {
      throw new SqlException(
              SqlState.CARDINALITY_VIOLATION, "MERGE command cannot affect row a second time")
          .with(
              SqlException.Field.HINT,
              "Ensure that not more than one source row matches any one target row.");
    }
    byte[] joinedValue = (byte[]) frame[valueSlot];
    byte[] value = transaction.lockAndReread(key, joinedValue, action.mode(), ColumnMasks.NONE);
    if (value == null) {
      transaction.requestRerun();
      return false;
    }
    if (!Arrays.equals(value, joinedValue)) {
      transaction.refreshSnapshot();
    }
    action.modification().apply(context, key, value, frame);
    return true;
  }
}
