package dev.quorate.sql.dml;

import dev.quorate.sql.binder.RowCheck;
import dev.quorate.sql.binder.WriteTarget;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.ColumnMap;
import dev.quorate.sql.table.TableLayout;
import java.util.BitSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies the policies and the check options of a statement to the rows of one table or partition.
 */
final class RowGuard {
  private final WriteTarget.Checks checks;
  private final Table table;
  private final ColumnMap columns;

  /** The prefix of the table's keys, from which {@code tableoid} is computed. */
  private final byte[] startKey;

  private RowGuard(TableExpressions expressions, WriteTarget.Checks checks) {
    this.checks = checks;
    table = expressions.getTable();
    columns = ColumnMap.of(expressions.getTarget(), table);
    startKey = new TableLayout(table).getStartKey();
  }

  static @Nullable RowGuard create(TableExpressions expressions) {
    WriteTarget.Checks checks = expressions.getChecks();
    return checks == null ? null : new RowGuard(expressions, checks);
  }

  /** Returns the positions of the columns that a row must have for the checks. */
  BitSet getReadColumns() {
    BitSet positions = new BitSet();
    checks.columns().stream().map(columns::toPartitionPosition).forEach(positions::set);
    return positions;
  }

  /** Precedes the errors of constraints, which could show what a policy hides. */
  void checkPolicies(ExecutionContext context, Object[] row) {
    if (!checks.policies().isEmpty()) {
      RowCheck.requireAll(checks.policies(), loadFrame(context, row), context);
    }
  }

  /** Follows the write of {@code row}. Only an error needs {@code wholeRow}. */
  void checkViews(ExecutionContext context, Object[] row, Supplier<Object[]> wholeRow) {
    for (RowCheck check : checks.views()) {
      if (!check.condition().test(loadFrame(context, row), context)) {
        throw Violations.create(
            context,
            SqlState.WITH_CHECK_OPTION_VIOLATION,
            table,
            check.message(),
            Violations.describeRow(context, table, wholeRow.get()));
      }
    }
  }

  /** The statement's rows share the frame, which keeps the results of uncorrelated subqueries. */
  private Object[] loadFrame(ExecutionContext context, Object[] row) {
    Object[] frame = context.getAfterEvents().findState(Object[].class, this);
    if (frame == null) {
      frame = new Object[checks.frameSize()];
      context.getAfterEvents().putState(this, frame);
    }
    Object[] targetRow = columns.toParentRow(row);
    System.arraycopy(targetRow, 0, frame, checks.firstSlot(), targetRow.length);
    frame[checks.firstSlot() + targetRow.length] = startKey;
    return frame;
  }
}
