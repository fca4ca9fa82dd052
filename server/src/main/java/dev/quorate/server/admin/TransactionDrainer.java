package dev.quorate.server.admin;

import dev.quorate.transaction.engine.Coordinator;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Finds a moment with no open transaction, and delays new ones as little as it can. */
final class TransactionDrainer {
  /** A longer attempt is made only once the transactions that outlasted the last one have ended. */
  private static final int MAX_SHORT_TIMEOUT_MILLIS = 250;

  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final int MAX_DELAY_COUNT = 20;

  private TransactionDrainer() {}

  /**
   * Makes one attempt for each of {@code timeoutsMillis}. If it returns true, no transaction is
   * open, and new ones wait until {@link Coordinator#resume}.
   */
  static boolean tryDrain(Coordinator coordinator, List<Integer> timeoutsMillis) {
    Set<Long> blockerIds = Set.of();
    for (int timeoutMillis : timeoutsMillis) {
      if (timeoutMillis > MAX_SHORT_TIMEOUT_MILLIS && !awaitEnd(coordinator, blockerIds)) {
        return false;
      }
      if (awaitDrain(coordinator, timeoutMillis)) {
        return true;
      }
      blockerIds = coordinator.listOpenTransactionIds();
      coordinator.resume();
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
    return false;
  }

  /** Returns whether {@code transactionIds} have ended in time. It delays no other transaction. */
  private static boolean awaitEnd(Coordinator coordinator, Set<Long> transactionIds) {
    for (int delayCount = 0; delayCount < MAX_DELAY_COUNT; delayCount++) {
      if (Collections.disjoint(transactionIds, coordinator.listOpenTransactionIds())) {
        return true;
      }
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
    return false;
  }

  /** Makes new transactions wait, and returns whether the open ones have ended in time. */
  private static boolean awaitDrain(Coordinator coordinator, int timeoutMillis) {
    return coordinator
        .drain()
        .handle((_, _) -> true)
        .completeOnTimeout(false, timeoutMillis, TimeUnit.MILLISECONDS)
        .join();
  }
}
