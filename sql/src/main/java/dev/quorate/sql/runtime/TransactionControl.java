package dev.quorate.sql.runtime;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.VolatileSource;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.sql.settings.Settings;
import dev.quorate.sql.type.DateTimes;
import dev.quorate.sql.type.Values;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.StatementMemory;
import dev.quorate.transaction.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of a CALL or DO whose code has COMMIT or ROLLBACK. Each statement of the code is
 * a top-level statement of the current one, so a conflict reruns that statement alone. The
 * session's own transaction writes nothing; it receives the cancels and timeouts. See
 * journal/plpgsql.md.
 */
public final class TransactionControl {
  private final ExecutionContext outermost;
  private final SessionState session;
  private Transaction transaction;
  private SessionState.Checkpoint start;

  /** The number of running blocks with handlers, within which a transaction cannot end. */
  private int subtransactionDepth;

  private TransactionControl(ExecutionContext outermost) {
    this.outermost = outermost;
    session = outermost.getSession();
    start = session.createCheckpoint();
    transaction = beginTransaction();
  }

  /**
   * Runs {@code code}, which may end the transaction. It gets a {@link
   * ExecutionContext#getTransactionControl} if the statement of {@code context} is alone in that.
   */
  public static <T extends @Nullable Object> T runCode(ExecutionContext context, Supplier<T> code) {
    SessionState session = context.getSession();
    if (context.isNested()
        || session.isInTransactionBlock()
        || session.isReadOnly()
        || context.getTransaction().hasEffects()) {
      return code.get();
    }
    // An older node would tell its client that a failover had aborted all of the statement.
    context
        .getCatalog()
        .requireClusterVersion(ClusterVersion.V4, "COMMIT or ROLLBACK in a DO block");
    context.requireWritable("COMMIT");
    context.forbidReplay();
    context.requireBlocking();
    TransactionControl control = new TransactionControl(context);
    context.setTransactionControl(control);
    try {
      T result = code.get();
      control.commit();
      return result;
    } catch (StatementStoppedException _) {
      // A stopped statement would count as a success, and keep the settings of this transaction.
      throw new SqlException(SqlState.QUERY_CANCELED, "the statement was stopped");
    } finally {
      context.setTransactionControl(null);
      control.rollBack();
    }
  }

  private Transaction beginTransaction() {
    return outermost
        .getTransaction()
        .beginInnerTransaction(
            session.isSerializable() ? Isolation.SERIALIZABLE : Isolation.READ_COMMITTED);
  }

  /**
   * Runs {@code attempt} as a statement of the current transaction, with the role of {@code
   * caller}.
   */
  public <T extends @Nullable Object> T runStatement(
      ExecutionContext caller, Function<ExecutionContext, T> attempt) {
    SessionState.Checkpoint checkpoint = session.createCheckpoint();
    List<Notice> notices = new ArrayList<>();
    try {
      return transaction.runStatement(() -> {
        // The transaction misses an interrupt between its statements.
        outermost.chargeWork(0);
        session.restore(checkpoint);
        notices.clear();
        ExecutionContext context = caller.withTransaction(transaction, caller.getCatalog());
        context.setClientSink(notice -> {
          StatementMemory.reserveConstant(Values.estimateBytes(notice.message()));
          notices.add(notice);
        });
        return attempt.apply(context);
      });
    } finally {
      if (!notices.isEmpty()) {
        awaitReplyBarrier();
        notices.forEach(caller::sendNotice);
      }
    }
  }

  /** Returns a savepoint, which {@link #leaveSubtransaction} must follow. */
  public int enterSubtransaction() {
    subtransactionDepth++;
    return transaction.createSavepoint();
  }

  public void leaveSubtransaction() {
    subtransactionDepth--;
  }

  public void rollBackToSavepoint(int savepoint) {
    transaction.rollbackToSavepoint(savepoint);
  }

  /** Ends the transaction and begins another, which has the same modes if {@code chains}. */
  public void endTransaction(boolean commits, boolean chains) {
    if (subtransactionDepth > 0) {
      throw new SqlException(
          SqlState.INVALID_TRANSACTION_TERMINATION,
          "cannot " + (commits ? "commit" : "roll back") + " while a subtransaction is active");
    }
    if (commits) {
      checkTemporaryTables();
      if (commit()) {
        session.confirmCommit();
      }
    } else {
      rollBack();
      session.rollBackTo(start);
    }
    session.setSessionSettings(session.getSessionSettings().dropLocalValues());
    if (!chains) {
      Settings settings = session.getSettings();
      session.setTransactionModes(
          settings.getDefaultIsolationName(), settings.isDefaultReadOnly(), false);
    }
    boolean hasIrreversibleEffect = session.hasIrreversibleEffect();
    long statementTimestamp = session.getStatementTimestamp();
    session.beginTransaction(
        outermost.getVolatileValue(VolatileSource.CLOCK, DateTimes::readClock));
    session.setStatementTimestamp(statementTimestamp);
    if (hasIrreversibleEffect) {
      session.markIrreversibleEffect();
    }
    start = session.createCheckpoint();
    transaction = beginTransaction();
  }

  /**
   * Below cluster version 5, a failover returns the session to the earlier definitions of its
   * temporary tables, so a commit must not store their rows under other ones.
   */
  private void checkTemporaryTables() {
    if (outermost.getCatalog().getClusterVersion().isAtLeast(ClusterVersion.V5)
        || session.getTemporaryObjects().equals(start.settings().temporaryObjects())) {
      return;
    }
    Catalog catalog =
        runStatement(
            outermost, context -> context.getEnvironment().statements().readCatalog(context));
    for (Table old : outermost.getCatalog().list(Table.class)) {
      Table table = catalog.find(Table.class, old.oid());
      if (old.isTemporary() && table != null && !isSameOrTruncated(old, table)) {
        throw SqlException.unsupported(
            "COMMIT in a procedure or a DO block that has altered the existing temporary table \""
                + old.name()
                + "\"");
      }
    }
  }

  private static boolean isSameOrTruncated(Table old, Table table) {
    UnaryOperator<Index> normalizer =
        index -> table.storageId() == old.storageId() ? index : index.withStorageId(0);
    return table.columns().equals(old.columns())
        && table.constraints().equals(old.constraints())
        && table.indexes().stream()
            .map(normalizer)
            .toList()
            .equals(old.indexes().stream().map(normalizer).toList());
  }

  /** Returns whether the transaction has changed the settings or the temporary tables. */
  private boolean commit() {
    runStatement(
        outermost,
        context -> {
          context.getEnvironment().statements().finishTransaction(context);
          return null;
        });
    awaitReplyBarrier();
    SessionSettings settings = session.getSessionSettings().dropLocalValues();
    boolean changesSettings = !settings.equals(start.settings());
    if (transaction.hasEffects() || changesSettings) {
      outermost.startIrreversibleEffect();
      session.announceCommit(changesSettings);
    }
    // No cancel ends this wait, since the client must learn that the commit may have happened.
    awaitCompletion(transaction.commit());
    outermost.committedSettings = settings;
    return changesSettings;
  }

  private static void awaitCompletion(CompletableFuture<?> future) {
    try {
      future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private void rollBack() {
    try {
      awaitReplyBarrier();
    } finally {
      transaction.rollback().join();
    }
  }

  /** Variables, notices and errors can reveal what the transaction has read. */
  private void awaitReplyBarrier() {
    CompletableFuture<?> barrier = transaction.getReplyBarrier();
    if (barrier != null) {
      awaitCompletion(barrier);
    }
  }
}
