package dev.quorate.sql.runtime;

import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.TransactionException.Reason;
import dev.quorate.transaction.WouldBlockException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Runs transactions on behalf of a statement that has a transaction of its own. The statement must
 * be in blocking mode. Its cancellation and timeouts end the waits here.
 */
public final class SideTransactions {
  private static final long INTERRUPT_POLL_MILLIS = 10;
  private static final long LOCK_POLL_MILLIS = 100;

  private SideTransactions() {}

  /**
   * Runs {@code work} as the only statement of a new transaction, and commits it. After a lock wait
   * of {@link #LOCK_POLL_MILLIS} it checks for an interrupt and starts again, until the session's
   * lock timeout. Those attempts join the session's lock group, which a read-only statement lacks,
   * so that a deadlock through the session is found.
   *
   * <p>It does not wait for the commit to be durable. Any later commit of this term implies that.
   */
  public static <T> T run(ExecutionContext context, Function<Transaction, T> work) {
    long timeoutMillis = context.getSession().getSettings().getLockTimeoutMillis();
    for (long waitedMillis = 0; ; waitedMillis += LOCK_POLL_MILLIS) {
      long remainingMillis = timeoutMillis == 0 ? Long.MAX_VALUE : timeoutMillis - waitedMillis;
      Transaction side =
          waitedMillis == 0
              ? context.getEnvironment().transactionFactory().get()
              : context.getTransaction().beginInSameLockGroup();
      try {
        // The end of the statement's term interrupts it, so this refuses a side of a later term.
        context.chargeWork(1);
        side.setParent(context.getTransaction());
        side.setLockTimeout(Math.min(LOCK_POLL_MILLIS, remainingMillis));
        T result = side.runStatement(() -> work.apply(side));
        CompletableFuture<?> commit = side.commitInOrder();
        if (commit.isCompletedExceptionally()) {
          await(context, commit);
        }
        return result;
      } catch (TransactionException e) {
        if (e.getReason() != Reason.LOCK_TIMEOUT || remainingMillis <= LOCK_POLL_MILLIS) {
          throw e;
        }
      } finally {
        abandon(side);
      }
    }
  }

  /** Runs one statement of {@code side}, with the session's lock timeout. */
  public static <T> T runStatement(
      ExecutionContext context, Transaction side, Supplier<T> attempt) {
    side.setParent(context.getTransaction());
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
          awaitOrInterrupt(context, readiness, side);
        }
      }
    }
  }

  /** An interrupt fails the next attempt of {@code side}, which withdraws its lock request. */
  private static void awaitOrInterrupt(
      ExecutionContext context, CompletableFuture<?> readiness, Transaction side) {
    try {
      await(context, readiness.exceptionally(_ -> null));
    } catch (RuntimeException interrupt) {
      side.interrupt(interrupt);
    }
  }

  /** Waits for {@code future} and throws its failure. */
  public static void await(ExecutionContext context, CompletableFuture<?> future) {
    while (true) {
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
