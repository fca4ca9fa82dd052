package dev.quorate.sql.dml;

import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.PartitionTree;

/** Inserts each row with the inserter of its leaf. */
final class PartitionedInserter extends RowInserter {
  private final PartitionRouter router;
  private final LeafPlans<RowInserter> inserters =
      new LeafPlans<>((expressions, _) -> forInsert(expressions));

  PartitionedInserter(TableExpressions expressions) {
    super(expressions, new RowRules(expressions));
    router = new PartitionRouter(expressions);
  }

  @Override
  public boolean allowsBulkLoad() {
    return false;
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
