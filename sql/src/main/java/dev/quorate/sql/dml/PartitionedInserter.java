package dev.quorate.sql.dml;

import dev.quorate.sql.ast.TriggerStatement;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.PartitionTree;
import java.util.Objects;

/** Inserts each row with the inserter of its leaf. */
final class PartitionedInserter extends RowInserter {
  private final PartitionRouter router;
  private final boolean hasTriggers;
  private final LeafPlans<RowInserter> inserters;

  PartitionedInserter(TableExpressions expressions) {
    super(expressions, new RowRules(expressions));
    router = new PartitionRouter(expressions);
    inserters = new LeafPlans<>(expressions, (leafExpressions, _) -> forInsert(leafExpressions));
    hasTriggers =
        StatementTriggers.mayFire(
            expressions.getCatalog(), expressions.getTable(), TriggerStatement.Event.INSERT);
  }

  @Override
  public boolean allowsBulkLoad() {
    return false;
  }

  @Override
  public boolean fireBeforeTriggers(ExecutionContext context, Object[] row) {
    if (!hasTriggers) {
      return true;
    }
    PartitionTree leaf = router.lockLeaf(context, row);
    return fireLeafTriggers(context, router, leaf, inserters.getPlan(context, leaf), row);
  }

  /**
   * Is {@link #fireBeforeTriggers} for {@code leaf}, with {@code row} in the positions of the root.
   */
  static boolean fireLeafTriggers(
      ExecutionContext context,
      PartitionRouter router,
      PartitionTree leaf,
      RowInserter inserter,
      Object[] row) {
    if (!inserter.hasBeforeTriggers()) {
      return true;
    }
    Object[] leafRow = leaf.getColumns().toPartitionRow(row);
    if (!inserter.fireBeforeTriggers(context, leafRow)) {
      return false;
    }
    System.arraycopy(leaf.getColumns().toParentRow(leafRow), 0, row, 0, row.length);
    if (!belongsTo(context, router, leaf, row)) {
      throw Objects.requireNonNull(inserter.triggers).hasCopiedBeforeTrigger()
          ? SqlException.unsupported(
              "moving a row to another partition during a BEFORE FOR EACH ROW trigger")
          : new SqlException(
              SqlState.CHECK_VIOLATION,
              "new row for relation \""
                  + leaf.getTable().name()
                  + "\" violates partition constraint");
    }
    return true;
  }

  private static boolean belongsTo(
      ExecutionContext context, PartitionRouter router, PartitionTree leaf, Object[] row) {
    try {
      return router.lockLeaf(context, row).equals(leaf);
    } catch (SqlException e) {
      if (e.getState() != SqlState.CHECK_VIOLATION) {
        throw e;
      }
      // No partition accepts the row.
      return false;
    }
  }

  @Override
  public void prepare(ExecutionContext context, Object[] row) {
    PartitionTree leaf = router.lockLeaf(context, row);
    Object[] leafRow = leaf.getColumns().toPartitionRow(row);
    inserters.getPlan(context, leaf).prepare(context, leafRow);
    System.arraycopy(leaf.getColumns().toParentRow(leafRow), 0, row, 0, row.length);
  }

  @Override
  public byte[] insert(ExecutionContext context, Object[] row) {
    PartitionTree leaf = router.lockLeaf(context, row);
    return inserters.getPlan(context, leaf).insert(context, leaf.getColumns().toPartitionRow(row));
  }
}
