package dev.quorate.sql.upgrade;

import dev.quorate.sql.catalog.CatalogEditor;
import dev.quorate.sql.catalog.CatalogStore;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.runtime.EngineEnvironment;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.MaintenanceTimeout;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.runtime.SideTransactions;
import dev.quorate.sql.runtime.UnindexedRowScans;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.TransactionException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the transactions of a migration, as the superuser. One thread at a time uses it. */
public final class MigrationTransactions {
  /** Other transactions queue behind a waiting lock request, so a long wait is given up. */
  private static final long LOCK_TIMEOUT_MILLIS = 100;

  private static final Duration RETRY_DELAY = Duration.ofMillis(400);

  /** Bounds the repairs that are not durable yet. */
  private static final int COMMITS_PER_WAIT = 256;

  private final EngineEnvironment environment;
  private final CatalogStore store;
  private final Supplier<Transaction> readers;
  private final Supplier<Transaction> writers;
  private final MaintenanceTimeout timeout = new MaintenanceTimeout();
  private long commitCount;
  private int databaseOid = DatabaseDefinition.DEFAULT_OID;

  /**
   * Creates a runner.
   *
   * @param readers begins a serializable read-only transaction
   * @param writers begins a READ COMMITTED transaction, always in the same term
   */
  public MigrationTransactions(
      EngineEnvironment environment,
      CatalogStore store,
      Supplier<Transaction> readers,
      Supplier<Transaction> writers) {
    this.environment = environment;
    this.store = store;
    this.readers = readers;
    this.writers = writers;
  }

  /** Makes the later transactions use the database {@code oid}. If it is dropped, it is empty. */
  void selectDatabase(int oid) {
    databaseOid = oid;
  }

  UnindexedRowScans getUnindexedRowScans() {
    return environment.unindexedRowScans();
  }

  /** Runs {@code query} on a snapshot that has every commit that this object has waited for. */
  <T extends @Nullable Object> T read(Function<ExecutionContext, T> query) {
    Transaction transaction = readers.get();
    try {
      return transaction.runStatement(() -> query.apply(createContext(transaction)));
    } finally {
      SideTransactions.abandon(transaction);
    }
  }

  /** Is {@link #read} for a {@code query} that evaluates expressions of a table. */
  <T extends @Nullable Object> T readTable(int tableOid, Function<ExecutionContext, T> query) {
    return read(context -> {
      Table table = context.getCatalog().find(Table.class, tableOid);
      return table == null ? query.apply(context) : runWithTimeout(context, table, query);
    });
  }

  /**
   * Changes rows or entries of a table, as its owner. It may return before the change is durable.
   */
  <T extends @Nullable Object> T writeTable(int tableOid, Function<ExecutionContext, T> change) {
    return write(
        ++commitCount % COMMITS_PER_WAIT == 0,
        transaction -> {
          transaction.lockTable(tableOid, TableLockMode.WRITE);
          ExecutionContext context = createContext(transaction);
          Table table = context.getCatalog().find(Table.class, tableOid);
          return table == null
              ? change.apply(context)
              : context
                  .getSecurity()
                  .<T>runRestricted(table, () -> runWithTimeout(context, table, change));
        });
  }

  /**
   * Waits for the open transactions that may have written results of an earlier cluster version.
   */
  void awaitTableWriters(int tableOid) {
    write(
        false,
        transaction -> {
          // No other transaction queues behind this wait.
          transaction.setLockTimeout(0);
          transaction.awaitTableWriters(tableOid);
          return true;
        });
    awaitCommits();
  }

  /** Waits until all changes are durable, by committing a transaction that logs its end. */
  void awaitCommits() {
    write(true, Transaction::revealId);
  }

  /** Changes the catalog. A change waits until it and all earlier ones are durable. */
  void editCatalog(Consumer<CatalogEditor> change) {
    write(
        true,
        transaction -> {
          // A migration decides by all tables and indexes.
          transaction.lockSchema();
          CatalogEditor editor = store.startEditing(transaction, createSession());
          change.accept(editor);
          editor.publish();
          store.prepareCommit(transaction);
          return true;
        });
  }

  private <T extends @Nullable Object> T write(
      boolean waitsForCommit, Function<Transaction, T> work) {
    while (true) {
      Transaction transaction = writers.get();
      try {
        transaction.setLockTimeout(LOCK_TIMEOUT_MILLIS);
        T result = transaction.runStatement(() -> work.apply(transaction));
        CompletableFuture<?> commit = transaction.commitInOrder();
        if (waitsForCommit || commit.isCompletedExceptionally()) {
          commit.join();
        }
        return result;
      } catch (TransactionException e) {
        if (e.getReason() != TransactionException.Reason.LOCK_TIMEOUT
            && e.getReason() != TransactionException.Reason.DEADLOCK) {
          throw e;
        }
      } finally {
        SideTransactions.abandon(transaction);
      }
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
  }

  private <T extends @Nullable Object> T runWithTimeout(
      ExecutionContext context, Table table, Function<ExecutionContext, T> task) {
    return MaintenanceTasks.run(context, table, timeout, () -> task.apply(context));
  }

  private ExecutionContext createContext(Transaction transaction) {
    return new ExecutionContext(
        environment,
        store.getCatalog(transaction).inDatabase(databaseOid),
        createSession(),
        transaction,
        new Object[0]);
  }

  private SessionState createSession() {
    return SessionState.createInternal(databaseOid, 0);
  }
}
