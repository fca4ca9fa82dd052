package dev.quorate.sql.ddl;

import dev.quorate.sql.catalog.CatalogStore;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.dml.DataPlan;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.effect.PlanEffects;
import dev.quorate.sql.runtime.CommandResult;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.ResultSink;
import dev.quorate.sql.runtime.StatementPlan;
import dev.quorate.transaction.Transaction;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Runs a long INSERT ... SELECT as a {@link BulkLoad}, if its transaction has created, truncated or
 * altered the target, and that is empty. Other writers of the table then wait for it anyway.
 */
public record BulkInsertPlan(
    CatalogStore store, Supplier<StatementPlan> planner, Table table, Set<Integer> tableOids)
    implements StatementPlan {
  /** With these, other code could use the table while it lacks the rows so far. */
  private static final PlanEffects EXCLUDED_EFFECTS =
      PlanEffects.of(Effect.RUNS_UNANALYZED_CODE, Effect.WRITES_UNCOUNTED_ROWS);

  /**
   * Returns the plan of {@code planner}, or a bulk load with the same result.
   *
   * @param plan the generic plan of the same statement, which has {@code effects} and uses {@code
   *     tableOids}
   */
  public static StatementPlan choosePlan(
      ExecutionContext context,
      CatalogStore store,
      StatementPlan plan,
      PlanEffects effects,
      Set<Integer> tableOids,
      Supplier<StatementPlan> planner) {
    Transaction transaction = context.getTransaction();
    if (!(transaction.isBlocking() && plan instanceof DataPlan insert)) {
      return planner.get();
    }
    Table table = insert.findBulkLoadTarget();
    return table != null
            && !table.isTemporary()
            && transaction.isMarkedAltered(table.oid())
            && !context.isNested()
            && !effects.containsAny(EXCLUDED_EFFECTS)
            && BulkLoad.isTableEmpty(transaction, table)
        ? new BulkInsertPlan(store, planner, table, tableOids)
        : planner.get();
  }

  @Override
  public CommandResult execute(ExecutionContext context, ResultSink sink) {
    context.requireWritable("INSERT");
    BulkLoad load = BulkLoad.start(context, store, table);
    // Planning can take long, and from here on no unrelated schema change reruns the statement.
    DataPlan insert = (DataPlan) planner.get();
    QueryLoad.keepPartitions(context, tableOids);
    CommandResult result = insert.prepareInsertedRows(context, row -> load.addRow(row, null, 0));
    load.finish((error, _) -> error);
    context.runEndActions();
    return result;
  }
}
