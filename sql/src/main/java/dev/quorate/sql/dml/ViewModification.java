package dev.quorate.sql.dml;

import dev.quorate.sql.ast.TriggerStatement;
import dev.quorate.sql.ast.TriggerStatement.Event;
import dev.quorate.sql.binder.Binder;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.executor.Cursor;
import dev.quorate.sql.executor.Operator;
import dev.quorate.sql.executor.OperatorDescription;
import dev.quorate.sql.executor.PipelineCursor;
import dev.quorate.sql.executor.QueryContext;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.transaction.TableLockMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * An UPDATE or DELETE of a view. It passes each row to the INSTEAD OF triggers, and yields those
 * that they do not skip.
 *
 * @param assignments null for DELETE
 */
record ViewModification(
    Table view,
    Operator rows,
    int firstSlot,
    @Nullable SortedMap<Integer, Scalar> assignments,
    List<CompiledTrigger> triggers,
    @Nullable RowGuard guard)
    implements Operator {

  static boolean isView(Catalog catalog, Table target) {
    return catalog.find(ViewDefinition.class, target.oid()) != null;
  }

  static List<CompiledTrigger> compileTriggers(ExecutionContext context, Table view, Event event) {
    return CompiledTrigger.compileAll(
        context, view, event, TriggerStatement.Timing.INSTEAD_OF, true, new BitSet());
  }

  static Operator plan(
      ExecutionContext context,
      Binder binder,
      Binder.Target target,
      @Nullable SortedMap<Integer, Scalar> assignments,
      List<Scalar> returnedValues,
      @Nullable RowGuard guard) {
    List<Scalar> consumers = new ArrayList<>(returnedValues);
    if (assignments != null) {
      consumers.addAll(assignments.values());
    }
    Table view = target.table().getTable();
    return new ViewModification(
        view,
        binder.planViewTarget(target, consumers),
        target.table().getFirstSlot(),
        assignments,
        compileTriggers(context, view, assignments == null ? Event.DELETE : Event.UPDATE),
        guard);
  }

  @Override
  public Cursor open(Object[] frame, QueryContext queryContext) {
    ExecutionContext context = ExecutionContext.from(queryContext);
    context.requireWritable(assignments == null ? "DELETE" : "UPDATE");
    context.getTransaction().lockTable(view.oid(), TableLockMode.WRITE);
    int columnCount = view.columns().size();
    return new PipelineCursor(rows.open(frame, context)) {
      private Object[] oldRow = {};

      @Override
      public boolean next() {
        // A join may go on with the row that RETURNING has replaced.
        System.arraycopy(oldRow, 0, frame, firstSlot, oldRow.length);
        while (source.next()) {
          oldRow = Arrays.copyOfRange(frame, firstSlot, firstSlot + columnCount);
          Object[] result =
              CompiledTrigger.fireInChain(
                  triggers, context, oldRow, null, computeNewRow(oldRow, frame, context));
          if (result != null) {
            if (guard != null) {
              guard.checkViews(context, result, () -> result);
            }
            System.arraycopy(result, 0, frame, firstSlot, columnCount);
            return true;
          }
        }
        return false;
      }
    };
  }

  private Object @Nullable [] computeNewRow(
      Object[] oldRow, Object[] frame, ExecutionContext context) {
    if (assignments == null) {
      return null;
    }
    Object[] row = oldRow.clone();
    Scalars.assignAll(assignments, row, frame, context);
    return row;
  }

  @Override
  public OperatorDescription describe() {
    return OperatorDescription.of(
        (assignments == null ? "Delete on " : "Update on ") + view.name(), rows);
  }
}
