package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.Statement;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.binder.Binder;
import dev.quorate.sql.binder.EffectCollector;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogReads;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.dml.DataPlan;
import dev.quorate.sql.dml.WriterExclusion;
import dev.quorate.sql.effect.PlanEffects;
import dev.quorate.sql.runtime.ExecutionContext;
import java.util.Set;

/**
 * Fills new storage with the rows of a query. Its reads are validated like any others, unless the
 * target is temporary. See journal/builds-beside-writers.md.
 */
final class QueryLoad {
  private QueryLoad() {}

  /**
   * Runs {@code plan}, which {@code binder} has made of {@code query}, and returns its row count.
   */
  static long fillStorage(
      DdlContext ddl,
      Table target,
      ExecutionContext execution,
      Statement query,
      Binder binder,
      DataPlan plan,
      BulkWriter output) {
    WriterExclusion.lockBuildSources(execution, binder.getUsedTableOids());
    keepPartitions(execution, binder.getUsedTableOids());
    long rowCount = plan.run(execution, row -> output.addRow(row, 0));
    // No other session can observe when a temporary table appears, so a transaction that does
    // nothing else is serialized at its snapshot, like one that only reads.
    if (target.isTemporary() && ddl.isOnlyWriter() && isReadOnly(query, binder)) {
      ddl.transaction.waiveReads();
    }
    output.finish(BulkWriter.DuplicateReporter.OF_BUILD);
    return rowCount;
  }

  /**
   * Keeps a READ COMMITTED snapshot from catching up past a change of a partition that its load has
   * yet to reach, which would fail the load. At SERIALIZABLE, a pruned one must cause no conflict.
   */
  static void keepPartitions(ExecutionContext context, Set<Integer> tableOids) {
    if (context.getTransaction().rechecksChangedRows()) {
      Catalog catalog = context.getCatalog();
      for (int oid : tableOids) {
        catalog
            .listSubtree(catalog.get(Table.class, oid))
            .forEach(table -> CatalogReads.record(context.getTransaction(), table.oid()));
      }
    }
  }

  private static boolean isReadOnly(Statement query, Binder binder) {
    EffectCollector effects = binder.getEffectCollector();
    return !binder.locksRows()
        && Trees.findAll(query, DataStatement.class).stream().allMatch(Query.class::isInstance)
        && !effects
            .getDirectEffects()
            .union(effects.computeIndirectEffects())
            .containsAny(PlanEffects.DATA_EFFECTS);
  }
}
