package dev.quorate.sql.dml;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.Statement;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.TransactionException.Reason;

/**
 * Lets a serializable statement commit whose scan of its target other writers keep invalidating.
 */
public final class WriterExclusion {
  /** New writers queue behind the request, so it must not wait for an idle transaction. */
  private static final long LOCK_TIMEOUT_MILLIS = 500;

  private WriterExclusion() {}

  /**
   * Returns whether a client that retries in blocks of its own asks for the locks. The setting is a
   * custom one, so that earlier releases accept it.
   */
  public static boolean isRequestedBy(SessionState session) {
    return "on".equals(session.getSettings().find("quorate.exclude_writers"));
  }

  /** Tries to lock the tables whose rows {@code tree} changes. Its privileges must be checked. */
  public static void lockTargetTables(ExecutionContext context, Statement tree) {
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

  /** Otherwise its role may lack the privileges that LOCK TABLE needs. */
  private static boolean changesStoredRows(DataStatement.Merge merge) {
    return merge.clauses().stream()
        .anyMatch(clause ->
            clause.matched() && !(clause.action() instanceof DataStatement.MergeAction.DoNothing));
  }

  /** Without the lock the statement still runs, and is validated as usual. */
  private static void tryLockTable(ExecutionContext context, FromItem.Relation target) {
    Transaction transaction = context.getTransaction();
    int tableOid = context.createResolver().resolveRelation(target.name()).oid();
    transaction.setLockTimeout(LOCK_TIMEOUT_MILLIS);
    try {
      transaction.lockTable(tableOid, TableLockMode.SHARE_ROW_EXCLUSIVE);
    } catch (TransactionException failure) {
      if (failure.getReason() != Reason.LOCK_TIMEOUT && failure.getReason() != Reason.DEADLOCK) {
        throw failure;
      }
    } finally {
      transaction.setLockTimeout(context.getSession().getSettings().getLockTimeoutMillis());
    }
  }
}
