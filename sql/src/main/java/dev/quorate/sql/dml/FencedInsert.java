package dev.quorate.sql.dml;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.Statement;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.ReadFences;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.effect.PlanEffects;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.CommandResult;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.SideTransactions;
import dev.quorate.sql.runtime.StatementPlan;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Serializes a long INSERT ... SELECT at its snapshot, so that the writers of its sources neither
 * wait for it nor make it fail. It must be the only statement of its transaction.
 *
 * <p>That needs a target that nobody uses until the commit: a lock keeps out its writers, and
 * {@link ReadFences} its readers. They have priority, so the statement fails once one waits. See
 * journal/bulk-loads.md.
 */
public final class FencedInsert {
  /** With these, the statement could write another table. */
  private static final PlanEffects EXCLUDED_EFFECTS =
      PlanEffects.of(
          Effect.RUNS_UNANALYZED_CODE, Effect.WRITES_UNCOUNTED_ROWS, Effect.LOCKS_READ_ROWS);

  private static final long WAITER_POLL_MILLIS = 100;

  private final ExecutionContext context;
  private final Transaction transaction;
  private final ReadFences fences;
  private final SqlException yieldError =
      new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: another transaction uses the target of a long INSERT ... SELECT");

  /** Guarded by {@code this}. */
  private boolean isEnded;

  public FencedInsert(ExecutionContext context, ReadFences fences) {
    this.context = context;
    this.fences = fences;
    transaction = context.getTransaction();
  }

  /** Returns null, with no effect, if the statement {@code tree} must run in the usual way. */
  public @Nullable CommandResult tryExecute(
      Statement tree, StatementPlan plan, PlanEffects effects) {
    Table target = effects.containsAny(EXCLUDED_EFFECTS) ? null : findTarget(tree, plan);
    if (target == null) {
      return null;
    }
    context.requireWritable("INSERT");
    context.requireBlocking();
    if (target.isTemporary()) {
      return ((DataPlan) plan).insertAfterQuery(context, transaction::waiveReads);
    }
    if (!WriterExclusion.tryLockTables(
        context, listRelatives(target).toList(), TableLockMode.EXCLUSIVE)) {
      return null;
    }
    pollWaiters();
    try {
      requireFences(target);
      return ((DataPlan) plan).insertAfterQuery(context, transaction::waiveReads);
    } finally {
      synchronized (this) {
        isEnded = true;
        transaction.clearInterrupt(yieldError);
      }
    }
  }

  /** The writing of a row must read no other table, since it sees a later snapshot. */
  private @Nullable Table findTarget(Statement tree, StatementPlan plan) {
    Catalog catalog = context.getCatalog();
    Table target = plan instanceof DataPlan data ? data.findQueryTarget() : null;
    return target != null
            && tree instanceof DataStatement.Insert insert
            && context.getSession().isSerializable()
            && catalog.getClusterVersion().isAtLeast(ClusterVersion.V4)
            && context.createResolver().resolveRelation(insert.table().name()).oid() == target.oid()
            && (insert.onConflict() == null
                || Trees.findAll(insert.onConflict(), Query.class).isEmpty())
            && WriterExclusion.mayLockTable(context, target)
            && listRelatives(target).allMatch(table -> isSelfContained(catalog, table))
        ? target
        : null;
  }

  private static boolean isSelfContained(Catalog catalog, Table table) {
    return table.getConstraints(Constraint.ForeignKey.class).isEmpty()
        && catalog.getReferrers(table.oid()).isEmpty()
        && catalog.getTriggers(table.oid()).isEmpty()
        && catalog.getPolicies(table.oid()).isEmpty();
  }

  /** A query may name only an ancestor of the partitions that it reads. */
  private Stream<Table> listRelatives(Table target) {
    Catalog catalog = context.getCatalog();
    return Stream.concat(
        catalog.listAncestry(target).stream().skip(1), catalog.listSubtree(target).stream());
  }

  /** Unless the snapshot has this transaction's fences, commits them and reruns the statement. */
  private void requireFences(Table target) {
    List<Integer> oids = listRelatives(target).map(Table::oid).toList();
    long ownerId = transaction.revealId();
    if (!fences.listOwnedTableOids(transaction, ownerId).containsAll(oids)) {
      SideTransactions.run(context, side -> fences.addFences(side, ownerId, oids));
      transaction.requestRerun();
      throw yieldError;
    }
  }

  private synchronized void pollWaiters() {
    if (isEnded) {
      return;
    }
    if (transaction.hasBlockedOthers()) {
      transaction.interrupt(yieldError);
    } else {
      CompletableFuture.delayedExecutor(WAITER_POLL_MILLIS, TimeUnit.MILLISECONDS)
          .execute(this::pollWaiters);
    }
  }
}
