package dev.quorate.sql.dml;

import dev.quorate.sql.ast.TriggerStatement;
import dev.quorate.sql.runtime.ExecutionContext;
import java.util.List;

/** Passes each row that is inserted into a view to its INSTEAD OF triggers. */
final class ViewInserter extends RowInserter {
  private static final byte[] NO_KEY = {};

  private final List<CompiledTrigger> insteadTriggers;

  ViewInserter(TableExpressions expressions) {
    super(expressions, new RowRules(expressions));
    insteadTriggers =
        ViewModification.compileTriggers(
            expressions.getContext(), expressions.getTable(), TriggerStatement.Event.INSERT);
  }

  @Override
  public boolean allowsBulkLoad() {
    return false;
  }

  @Override
  public boolean fireBeforeTriggers(ExecutionContext context, Object[] row) {
    Object[] result = CompiledTrigger.fireInChain(insteadTriggers, context, null, null, row);
    if (result != null) {
      System.arraycopy(result, 0, row, 0, row.length);
    }
    return result != null;
  }

  @Override
  public byte[] insert(ExecutionContext context, Object[] row) {
    if (guard != null) {
      guard.checkViews(context, row, () -> row);
    }
    // The triggers have done the work.
    return NO_KEY;
  }
}
