package dev.quorate.sql.dml;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.Statement;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ExcludedTables;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.TransactionException.Reason;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Lets a serializable statement commit whose scans other writers keep invalidating. */
public final class WriterExclusion {
  /** New writers queue behind the request, so it must not wait for an idle transaction. */
  private static final long LOCK_TIMEOUT_MILLIS = 500;

  /** Bounds how long a statement delays the writers of the tables that it only reads. */
  private static final long MAX_SOURCE_LOCK_MILLIS = 2_500;

  public static final String LONG_STATEMENT_HINT =
      "Run a long statement that reads a busy table at READ COMMITTED, or after LOCK TABLE.";

  private WriterExclusion() {}

  /**
   * Returns whether a client that retries in blocks of its own asks for the locks. The setting is a
   * custom one, so that earlier releases accept it.
   */
  public static boolean isRequestedBy(SessionState session) {
    return "on".equals(session.getSettings().find("quorate.exclude_writers"));
  }

  /**
   * If the running attempt excludes writers, tries to lock the tables whose rows {@code plan}
   * changes and, for an INSERT, those of {@code usedTableOids} that it reads. The privileges of
   * {@code tree} must be checked.
   */
  public static void lockTables(
      ExecutionContext context, Statement tree, DataPlan plan, Set<Integer> usedTableOids) {
    ExcludedTables excluded = context.getSession().findExcludedTables(context.getTransaction());
    if (excluded == null) {
      return;
    }
    for (int oid : plan.getChangedTableOids()) {
      excluded.markChange();
      if (excluded.addTable(oid)) {
        tryLockTable(context, context.getCatalog().get(Table.class, oid));
      }
    }
    if (tree instanceof DataStatement.Insert insert) {
      lockSourceTables(context, findSourceOids(context, insert, usedTableOids));
    }
  }

  private static Set<Integer> findSourceOids(
      ExecutionContext context, DataStatement.Insert insert, Set<Integer> usedTableOids) {
    Set<Integer> sourceOids = new HashSet<>(usedTableOids);
    if (Trees.findAll(insert, FromItem.Relation.class).stream()
            .filter(relation -> relation.name().name().equals(insert.table().name().name()))
            .count()
        == 1) {
      sourceOids.remove(context.createResolver().resolveRelation(insert.table().name()).oid());
    }
    return sourceOids;
  }

  /**
   * Locks the sources of a build, and lets {@link #lockNestedSources} lock those of its routines.
   */
  public static void lockBuildSources(ExecutionContext context, Set<Integer> sourceOids) {
    ExcludedTables excluded = context.getSession().findExcludedTables(context.getTransaction());
    if (excluded != null) {
      excluded.markBuild();
      lockSourceTables(context, sourceOids);
    }
  }

  /** Locks the tables {@code sourceOids} of a nested query, if a build has called it. */
  public static void lockNestedSources(ExecutionContext context, Set<Integer> sourceOids) {
    ExcludedTables excluded = context.getSession().findExcludedTables(context.getTransaction());
    if (excluded != null && excluded.hasBuild()) {
      lockSourceTables(context, sourceOids);
    }
  }

  /**
   * If the running attempt excludes writers, tries to lock the tables {@code sourceOids}, which it
   * only reads. It is canceled if it still runs after {@link #MAX_SOURCE_LOCK_MILLIS}.
   */
  private static void lockSourceTables(ExecutionContext context, Set<Integer> sourceOids) {
    Transaction transaction = context.getTransaction();
    ExcludedTables excluded = context.getSession().findExcludedTables(transaction);
    // The time limit must not end a long UPDATE for the sake of its triggers.
    if (excluded == null || (context.isNested() && excluded.hasChange())) {
      return;
    }
    for (int oid : new TreeSet<>(sourceOids)) {
      Table table = context.getCatalog().get(Table.class, oid);
      if (!table.isTemporary() && mayLockTable(context, table) && excluded.addTable(oid)) {
        context.requireBlocking();
        if (excluded.claimTimer()) {
          CompletableFuture.delayedExecutor(MAX_SOURCE_LOCK_MILLIS, TimeUnit.MILLISECONDS)
              .execute(() -> transaction.interrupt(createTimeoutError()));
        }
        tryLockTable(context, table);
      }
    }
  }

  /** A refresh runs as the view's owner, but the role that issued it could lock the table first. */
  private static boolean mayLockTable(ExecutionContext context, Table table) {
    Catalog catalog = context.getCatalog();
    return Stream.of(Privilege.UPDATE, Privilege.DELETE, Privilege.TRUNCATE)
        .anyMatch(privilege ->
            catalog.hasPrivilege(context.getCurrentRole(), table.acl(), privilege)
                || catalog.hasPrivilege(
                    context.getSecurity().getCallerRole(), table.acl(), privilege));
  }

  /** Returns whether {@code error} ended an attempt that had locked its sources for too long. */
  public static boolean isTimeout(SqlException error) {
    return error.getState() == SqlState.QUERY_CANCELED
        && LONG_STATEMENT_HINT.equals(error.getFields().get(SqlException.Field.HINT));
  }

  /** A serialization failure would be retried, and delay the writers again. */
  private static SqlException createTimeoutError() {
    return new SqlException(
            SqlState.QUERY_CANCELED,
            "canceling statement, which has blocked the writers of its source tables for "
                + MAX_SOURCE_LOCK_MILLIS
                + " ms")
        .with(SqlException.Field.HINT, LONG_STATEMENT_HINT);
  }

  /** Without the lock the statement still runs, and is validated as usual. */
  private static void tryLockTable(ExecutionContext context, Table table) {
    if (table.isTemporary()) {
      return;
    }
    // A wait on an event loop would time out where nothing catches it.
    context.requireBlocking();
    Transaction transaction = context.getTransaction();
    transaction.setLockTimeout(LOCK_TIMEOUT_MILLIS);
    try {
      // A writer of a partition does not lock its parent.
      for (Table member : context.getCatalog().listSubtree(table)) {
        transaction.lockTable(member.oid(), TableLockMode.SHARE_ROW_EXCLUSIVE);
      }
    } catch (TransactionException failure) {
      if (failure.getReason() != Reason.LOCK_TIMEOUT && failure.getReason() != Reason.DEADLOCK) {
        throw failure;
      }
    } finally {
      transaction.setLockTimeout(context.getSession().getSettings().getLockTimeoutMillis());
    }
  }
}
