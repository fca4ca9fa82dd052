package dev.quorate.sql.dml;

import dev.quorate.sql.binder.WriteTarget;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.PartitionTree;
import dev.quorate.transaction.HeapMonitor;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * One part of a plan for each leaf of a partitioned table. Each is compiled when a row first needs
 * it.
 */
final class LeafPlans<T> {
  private final Map<PartitionTree, T> plansByLeaf = new ConcurrentHashMap<>();
  private final BiFunction<TableExpressions, PartitionTree, T> compiler;

  private final Table root;
  private final @Nullable Catalog leafCatalog;
  private final WriteTarget.@Nullable Checks checks;

  LeafPlans(
      TableExpressions rootExpressions, BiFunction<TableExpressions, PartitionTree, T> compiler) {
    root = rootExpressions.getTable();
    checks = rootExpressions.getChecks();
    leafCatalog = rootExpressions.getLeafCatalog();
    this.compiler = compiler;
  }

  T getPlan(ExecutionContext context, PartitionTree leaf) {
    T plan = plansByLeaf.get(leaf);
    if (plan == null) {
      long startBytes = HeapMonitor.getAllocatedBytes();
      // Not computeIfAbsent: compiling can be abandoned, and must not block another event loop.
      plan =
          compiler.apply(
              TableExpressions.forLeaf(
                      leafCatalog == null ? context : context.withCatalog(leafCatalog),
                      leaf.getTable(),
                      root)
                  .setChecks(checks),
              leaf);
      plansByLeaf.put(leaf, plan);
      context
          .getSession()
          .getActiveStatements()
          .addPlanBytes(HeapMonitor.getAllocatedBytes() - startBytes);
    }
    return plan;
  }

  /** Returns the leaf of {@code root} that has the row with {@code key}, locked for writing. */
  static PartitionTree lockLeaf(ExecutionContext context, PartitionTree root, byte[] key) {
    PartitionTree leaf = root.getLeaf(key);
    context.getTransaction().lockPartition(leaf.getTable().oid());
    return leaf;
  }

  /** Returns whether a foreign key references a table of the tree {@code root}, or one above it. */
  static boolean hasReferrers(Catalog catalog, PartitionTree root) {
    return root.streamNodes()
        .anyMatch(node -> !catalog.getReferrersOfRows(node.getTable()).isEmpty());
  }
}
