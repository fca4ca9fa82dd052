package dev.quorate.sql.dml;

import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.PartitionTree;

/** Deletes each row with the deleter of its leaf. */
final class PartitionedDeleter extends RowDeleter {
  private final PartitionTree root;
  private final boolean hasReferrers;
  private final LeafPlans<RowDeleter> deleters;

  PartitionedDeleter(TableExpressions expressions) {
    super(expressions);
    deleters = new LeafPlans<>(expressions, (leafExpressions, _) -> forDelete(leafExpressions));
    root = PartitionTree.of(expressions.getCatalog(), expressions.getTable());
    hasReferrers = LeafPlans.hasReferrers(expressions.getCatalog(), root);
  }

  @Override
  boolean removesParents() {
    return hasReferrers;
  }

  @Override
  boolean delete(ExecutionContext context, byte[] key, byte[] value) {
    return deleters
        .getPlan(context, LeafPlans.lockLeaf(context, root, key))
        .delete(context, key, value);
  }
}
