package dev.quorate.server.admin;

import dev.quorate.transaction.engine.Coordinator;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Finds a moment with no open transaction, and delays new ones as little as it can. */
final class TransactionDrainer {
  /** A longer attempt is made only once the transactions that outlasted the last one have ended. */
  private static final int MAX_SHORT_TIMEOUT_MILLIS = 250;

  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final int MAX_DELAY_COUNT = 20;
  private static final Duration ABORT_POLL_INTERVAL = Duration.ofMillis(20);

  private final Coordinator coordinator;
  private final BooleanSupplier isAborted;

  /** Every wait ends within {@link #RETRY_DELAY} once {@code isAborted} holds. */
  TransactionDrainer(Coordinator coordinator, BooleanSupplier isAborted) {
    this.coordinator = coordinator;
    this.isAborted = isAborted;
  }

  /**
   * Makes one attempt for each of {@code timeoutsMillis}. If it returns true, no transaction is
   * open, and new ones wait until {@link Coordinator#resume}.
   */
  boolean tryDrain(List<Integer> timeoutsMillis) {
    Set<Long> blockerIds = Set.of();
    for (int timeoutMillis : timeoutsMillis) {
      if (isAborted.getAsBoolean()
          || (timeoutMillis > MAX_SHORT_TIMEOUT_MILLIS && !awaitEnd(blockerIds))) {
        return false;
      }
      if (awaitDrain(timeoutMillis)) {
        return true;
      }
      blockerIds = coordinator.listOpenTransactionIds();
      coordinator.resume();
      if (!isAborted.getAsBoolean()) {
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
      }
    }
    return false;
  }

  /** Returns whether {@code transactionIds} have ended in time. It delays no other transaction. */
  private boolean awaitEnd(Set<Long> transactionIds) {
    for (int count = 0; count < MAX_DELAY_COUNT && !isAborted.getAsBoolean(); count++) {
      if (Collections.disjoint(transactionIds, coordinator.listOpenTransactionIds())) {
        return true;
      }
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
    return false;
  }

  /** Makes new transactions wait, and returns whether the open ones have ended in time. */
  private boolean awaitDrain(int timeoutMillis) {
    CompletableFuture<Boolean> isDrained =
        coordinator
            .drain()
            .handle((_, _) -> true)
            .completeOnTimeout(false, timeoutMillis, TimeUnit.MILLISECONDS);
    while (!isDrained.isDone() && !isAborted.getAsBoolean()) {
      var _ =
          isDrained
              .copy()
              .completeOnTimeout(false, ABORT_POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
              .join();
    }
    return isDrained.getNow(false);
  }
}
