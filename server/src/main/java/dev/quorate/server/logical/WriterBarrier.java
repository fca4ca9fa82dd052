package dev.quorate.server.logical;

import dev.quorate.sql.SqlEngine;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogHistory;
import dev.quorate.sql.catalog.PublishedTable;
import dev.quorate.sql.catalog.Table;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.engine.Coordinator;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Waits on the coordinator for the transactions that may have written a table before it was
 * published. Their rows have no annotations, so a new slot must start after them. Thread-safe.
 */
final class WriterBarrier {
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(1);

  /** No open transaction has planned a write with a catalog before this history number. */
  private volatile int passedNumber;

  private CompletableFuture<?> runningWait = CompletableFuture.completedFuture(null);

  /**
   * Returns whether the writers from before the catalog with history {@code catalogNumber} have
   * ended durably. After false, the wait continues for the next call.
   */
  boolean tryAwaitWriters(Coordinator coordinator, SqlEngine engine, int catalogNumber) {
    if (passedNumber < catalogNumber) {
      Waits.tryAwait(startWait(coordinator, engine), ANSWER_TIMEOUT);
    }
    return passedNumber >= catalogNumber;
  }

  private synchronized CompletableFuture<?> startWait(Coordinator coordinator, SqlEngine engine) {
    if (runningWait.isDone()) {
      runningWait =
          CompletableFuture.runAsync(
              () -> awaitWriters(coordinator, engine), LogicalReplication.EXECUTOR);
    }
    return runningWait;
  }

  private void awaitWriters(Coordinator coordinator, SqlEngine engine) {
    Transaction transaction = coordinator.begin(Isolation.READ_COMMITTED);
    int number;
    try {
      number =
          transaction.runStatement(() -> {
            int current = CatalogHistory.readNumber(transaction);
            for (Catalog catalog : engine.getCatalog(transaction).listDatabaseCatalogs()) {
              for (Table table : catalog.list(Table.class)) {
                if (!PublishedTable.listAll(catalog, table).isEmpty()) {
                  transaction.awaitTableWriters(table.oid());
                }
              }
            }
            return current;
          });
    } finally {
      var _ = transaction.rollback();
    }
    // A writer releases its locks before its commit is durable.
    Waits.awaitSuccess(coordinator.commitUnversionedChanges(List.of()), "commit");
    passedNumber = number;
  }
}
