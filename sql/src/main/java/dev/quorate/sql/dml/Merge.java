package dev.quorate.sql.dml;

import dev.quorate.sql.ast.TriggerStatement;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.Cursor;
import dev.quorate.sql.executor.LockRows;
import dev.quorate.sql.executor.Operator;
import dev.quorate.sql.executor.OperatorDescription;
import dev.quorate.sql.executor.QueryContext;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.LockedRow;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Applies the first WHEN clause that holds to each row of the source, joined to the target, and
 * yields each row that it writes.
 *
 * <p>The clause is chosen on the snapshot, and only a row that is written gets locked. If that row
 * has changed, the clause is chosen again, for its newest version or for no match.
 *
 * @param keySlot holds the target row's key, or null if no row matched
 */
record Merge(
    Table table,
    Operator joinedRows,
    LockRows.Recheck recheck,
    int keySlot,
    int valueSlot,
    List<When> clauses)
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
    Cursor input = recheck.reader().protectSlots(joinedRows.open(frame, context), frame);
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
  public OperatorDescription describe() {
    return OperatorDescription.of("Merge on " + table.name(), joinedRows);
  }

  private boolean mergeRow(Object[] frame, ExecutionContext context) {
    byte[] key = (byte[]) frame[keySlot];
    byte[] value = key == null ? null : (byte[]) frame[valueSlot];
    Action action = chooseAction(value != null, frame, context);
    if (action instanceof ModifyRow modify) {
      byte[] joinedValue = Objects.requireNonNull(value);
      LockedRow row = lockRow(context.getTransaction(), key, joinedValue, modify.mode());
      key = row == null ? key : row.key();
      value = row == null ? null : row.value();
      if (value == null
          || recheck.isNeeded(context.getTransaction(), modify.mode(), key, value, joinedValue)) {
        action =
            chooseAction(
                value != null && recheck.testRow(key, value, joinedValue, frame, context),
                frame,
                context);
      }
    }
    switch (action) {
      case DoNothing _ -> {
        return false;
      }
      case InsertRow(Scalar[] values, RowInserter inserter) -> {
        return inserter.tryInsert(context, values, frame);
      }
      case ModifyRow modify -> {
        if (!modify.modification().tryApply(context, key, Objects.requireNonNull(value), frame)) {
          if (!mayBeDeletedByMove(context)
              && LockRows.isAlreadyModified(context.getTransaction(), key)) {
            throw createSecondWriteError();
          }
          // A trigger has skipped the row.
          return false;
        }
      }
    }
    return true;
  }

  /** A row that leaves its partition stays deleted if a trigger skips its insertion. */
  private boolean mayBeDeletedByMove(ExecutionContext context) {
    return table.isPartitioned()
        && StatementTriggers.mayFire(context.getCatalog(), table, TriggerStatement.Event.INSERT);
  }

  private Action chooseAction(boolean isMatched, Object[] frame, ExecutionContext context) {
    for (When clause : clauses) {
      if (clause.matched() == isMatched
          && (clause.condition() == null || clause.condition().test(frame, context))) {
        return clause.action();
      }
    }
    return new DoNothing();
  }

  private @Nullable LockedRow lockRow(
      Transaction transaction, byte[] key, byte[] joinedValue, LockMode mode) {
    return transaction.lockRow(
        key,
        joinedValue,
        mode,
        recheck.reader().columnMask(),
        currentKey -> {
          if (LockRows.isAlreadyModified(transaction, currentKey)) {
            throw createSecondWriteError();
          }
          return LockRows.isInSamePartition(transaction, key, currentKey);
        });
  }

  private static SqlException createSecondWriteError() {
    return new SqlException(
            SqlState.CARDINALITY_VIOLATION, "MERGE command cannot affect row a second time")
        .with(
            SqlException.Field.HINT,
            "Ensure that not more than one source row matches any one target row.");
  }
}
