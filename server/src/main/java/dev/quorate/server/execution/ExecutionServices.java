package dev.quorate.server.execution;

import dev.quorate.sql.SqlEngine;
import dev.quorate.sql.error.SqlException;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.WouldBlockException;
import dev.quorate.transaction.engine.Database;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What the backends of one node share.
 *
 * @param workers runs statements that are too long for an event loop
 */
public record ExecutionServices(
    SqlEngine engine,
    Database database,
    WorkerPool workers,
    AdmissionGate admissionGate,
    FailoverBacklog failoverBacklog,
    OverloadDetector overloadDetector,
    PlanningMemory planningMemory,
    ReplayCounters replayCounters,
    BackendRegistry backends) {

  /** Evaluates {@code query} on linearizable data, without blocking {@code eventLoop}. */
  public <T> CompletableFuture<T> readCurrentData(
      Executor eventLoop, Function<Transaction, T> query) {
    Transaction transaction = database.beginReadOnly(Isolation.SERIALIZABLE);
    transaction.setBlocking(false);
    // Composed, so that a refusal by the worker pool also ends the transaction.
    return CompletableFuture.completedFuture(transaction)
        .thenCompose(_ -> runQuery(transaction, eventLoop, query))
        .whenComplete((_, _) -> {
          var _ = transaction.rollback();
        });
  }

  /**
   * Evaluates {@code query} on what this node has applied, which may be stale. Returns null if it
   * fails or would block, since neither shows what it would do on current data.
   */
  public <T> @Nullable T tryReadAppliedData(Function<Transaction, T> query) {
    Transaction transaction = database.beginStaleRead();
    transaction.setBlocking(false);
    try {
      return transaction.runStatement(() -> query.apply(transaction));
    } catch (SqlException | WouldBlockException _) {
      return null;
    } finally {
      var _ = transaction.rollback();
    }
  }

  private <T> CompletableFuture<T> runQuery(
      Transaction transaction, Executor eventLoop, Function<Transaction, T> query) {
    try {
      return CompletableFuture.completedFuture(
          transaction.runStatement(() -> query.apply(transaction)));
    } catch (WouldBlockException wait) {
      CompletableFuture<?> readiness = wait.getReadiness();
      if (readiness != null) {
        return readiness
            .handle((_, _) -> null)
            .thenComposeAsync(_ -> runQuery(transaction, eventLoop, query), eventLoop);
      }
      transaction.setBlocking(true);
      return workers.supply(
          () -> transaction.runStatement(() -> query.apply(transaction)), eventLoop);
    } catch (RuntimeException error) {
      return CompletableFuture.failedFuture(error);
    }
  }
}
