package dev.quorate.sql.table;

import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.WouldBlockException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs transactions on behalf of a statement that has a transaction of its own. The statement must
 * be in blocking mode. Its cancellation and timeouts end the waits here.
 */
public final class SideTransactions {
  private static final long INTERRUPT_POLL_MILLIS = 10;

  private SideTransactions() {}

  /** Runs {@code work} as the only statement of a new transaction, and waits for its commit. */
  public static <T> T runAndCommit(ExecutionContext context, Function<Transaction, T> work) {
    Transaction side = context.getEnvironment().transactionFactory().get();
    try {
      T result = runStatement(context, side, () -> work.apply(side));
      await(context, side.commit());
      return result;
    } finally {
      abandon(side);
    }
  }

  /** Runs one statement of {@code side}. */
  public static <T> T runStatement(
      ExecutionContext context, Transaction side, Supplier<T> attempt) {
    side.setLockTimeout(context.getSession().getSettings().getLockTimeoutMillis());
    side.setBlocking(false);
    while (true) {
      try {
        return side.runStatement(attempt);
      } catch (WouldBlockException e) {
        CompletableFuture<?> readiness = e.getReadiness();
        if (readiness == null) {
          side.setBlocking(true);
        } else {
          await(context, readiness.exceptionally(_ -> null));
        }
      }
    }
  }

  /** Waits for {@code future} and throws its failure. */
  public static void await(ExecutionContext context, @Nullable CompletableFuture<?> future) {
    while (future != null) {
      try {
        future.get(INTERRUPT_POLL_MILLIS, TimeUnit.MILLISECONDS);
        return;
      } catch (TimeoutException _) {
        context.chargeWork(1);
      } catch (ExecutionException e) {
        throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IllegalStateException("interrupted while waiting for a side transaction", e);
      }
    }
  }

  /** Rolls {@code side} back unless it has ended. Its ID is not revealed, so there is no wait. */
  public static void abandon(Transaction side) {
    var _ = side.rollback();
  }
}
