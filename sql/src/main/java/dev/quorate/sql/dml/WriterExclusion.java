package dev.quorate.sql.dml;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.Statement;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.TransactionException.Reason;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Lets a serializable statement commit whose scans other writers keep invalidating. */
public final class WriterExclusion {
  /** New writers queue behind the request, so it must not wait for an idle transaction. */
  private static final long LOCK_TIMEOUT_MILLIS = 500;

  /** Bounds how long an INSERT delays the writers of the tables that it only reads. */
  private static final long MAX_SOURCE_LOCK_MILLIS = 2_500;

  public static final String LONG_STATEMENT_HINT =
      "Run a long statement that reads a busy table at READ COMMITTED, or use CREATE TABLE AS.";

  private WriterExclusion() {}

  /**
   * Returns whether a client that retries in blocks of its own asks for the locks. The setting is a
   * custom one, so that earlier releases accept it.
   */
  public static boolean isRequestedBy(SessionState session) {
    return "on".equals(session.getSettings().find("quorate.exclude_writers"));
  }

  /**
   * Tries to lock the tables whose rows {@code tree} changes or, for an INSERT, those of {@code
   * usedTableOids} that it reads. Its privileges must be checked.
   */
  public static void lockTables(
      ExecutionContext context, Statement tree, Set<Integer> usedTableOids) {
    if (tree instanceof DataStatement.Insert insert) {
      lockSourceTables(context, insert, usedTableOids);
    }
    for (DataStatement statement : Trees.findAll(tree, DataStatement.class)) {
      switch (statement) {
        case DataStatement.Update update -> tryLockTable(context, update.table());
        case DataStatement.Delete delete -> tryLockTable(context, delete.table());
        case DataStatement.Merge merge when changesStoredRows(merge) ->
            tryLockTable(context, merge.table());
        default -> {}
      }
    }
  }

  private static void lockSourceTables(
      ExecutionContext context, DataStatement.Insert insert, Set<Integer> usedTableOids) {
    Catalog catalog = context.getCatalog();
    boolean readsTarget =
        Trees.findAll(insert, FromItem.Relation.class).stream()
                .filter(relation -> relation.name().name().equals(insert.table().name().name()))
                .count()
            > 1;
    int targetOid = context.createResolver().resolveRelation(insert.table().name()).oid();
    List<Table> sources =
        usedTableOids.stream()
            .filter(oid -> readsTarget || oid != targetOid)
            .sorted()
            .map(oid -> catalog.get(Table.class, oid))
            .filter(table -> mayLockTable(context, table))
            .toList();
    if (sources.isEmpty()) {
      return;
    }
    Transaction transaction = context.getTransaction();
    CompletableFuture.delayedExecutor(MAX_SOURCE_LOCK_MILLIS, TimeUnit.MILLISECONDS)
        .execute(() -> transaction.interrupt(createTimeoutError()));
    sources.forEach(table -> tryLockTable(context, table));
  }

  private static boolean mayLockTable(ExecutionContext context, Table table) {
    return Stream.of(Privilege.UPDATE, Privilege.DELETE, Privilege.TRUNCATE)
        .anyMatch(privilege ->
            context.getCatalog().hasPrivilege(context.getCurrentRole(), table.acl(), privilege));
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

  /** Otherwise its role may lack the privileges that LOCK TABLE needs. */
  private static boolean changesStoredRows(DataStatement.Merge merge) {
    return merge.clauses().stream()
        .anyMatch(clause ->
            clause.matched() && !(clause.action() instanceof DataStatement.MergeAction.DoNothing));
  }

  private static void tryLockTable(ExecutionContext context, FromItem.Relation target) {
    tryLockTable(context, context.createResolver().resolveRelation(target.name()));
  }

  /** Without the lock the statement still runs, and is validated as usual. */
  private static void tryLockTable(ExecutionContext context, Relation target) {
    Transaction transaction = context.getTransaction();
    transaction.setLockTimeout(LOCK_TIMEOUT_MILLIS);
    try {
      // A writer of a partition does not lock its parent.
      List<? extends Relation> members =
          target instanceof Table table ? context.getCatalog().listSubtree(table) : List.of(target);
      members.forEach(
          member -> transaction.lockTable(member.oid(), TableLockMode.SHARE_ROW_EXCLUSIVE));
    } catch (TransactionException failure) {
      if (failure.getReason() != Reason.LOCK_TIMEOUT && failure.getReason() != Reason.DEADLOCK) {
        throw failure;
      }
    } finally {
      transaction.setLockTimeout(context.getSession().getSettings().getLockTimeoutMillis());
    }
  }
}
