package dev.quorate.server.admin;

import dev.quorate.transaction.engine.Coordinator;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Finds a moment with no open transaction, and delays new ones as little as it can. Before each
 * attempt it measures, without delaying any, how long the open transactions take to end. That sets
 * the attempt's timeout at any load. See journal/switchover-under-load.md.
 */
class TransactionDrainer {
  private static final long MIN_TIMEOUT_MILLIS = 40;
  private static final long MIN_RETRY_DELAY_MILLIS = 200;
  private static final long MAX_MEASUREMENT_MILLIS = 6_000;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  private final Coordinator coordinator;
  private final BooleanSupplier isAborted;

  /** Every wait ends within {@link #POLL_INTERVAL} once {@code isAborted} holds. */
  TransactionDrainer(Coordinator coordinator, BooleanSupplier isAborted) {
    this.coordinator = coordinator;
    this.isAborted = isAborted;
  }

  /**
   * Delays new transactions by at most {@code maxDelay} at a time. If it returns true, no
   * transaction is open, and new ones wait until {@link Coordinator#resume}.
   */
  boolean tryDrain(Duration maxDelay) {
    long maxTimeoutMillis = maxDelay.toMillis();
    long timeoutMillis = 0;
    long previousMillis = 0;
    while (true) {
      Set<Long> openIds = coordinator.listOpenTransactionIds();
      long startNanos = System.nanoTime();
      // After two long measurements the attempt would last maxDelay. Holding new transactions
      // speeds up the open ones in an overload, but is not expected to gain more than half.
      long measurementTimeoutMillis =
          previousMillis > maxTimeoutMillis
              ? Math.min(2 * maxTimeoutMillis, MAX_MEASUREMENT_MILLIS)
              : MAX_MEASUREMENT_MILLIS;
      if (!waitUntil(
          () -> Collections.disjoint(openIds, coordinator.listOpenTransactionIds()),
          measurementTimeoutMillis)) {
        return false;
      }
      long measuredMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      // One long measurement may be a batch job, whose end is the best moment for a short attempt.
      long expectedMillis = Math.min(previousMillis, measuredMillis);
      previousMillis = measuredMillis;
      timeoutMillis =
          Math.clamp(
              2 * Math.max(expectedMillis, timeoutMillis), MIN_TIMEOUT_MILLIS, maxTimeoutMillis);
      if (attemptDrain(timeoutMillis)) {
        return true;
      }
      if (timeoutMillis == maxTimeoutMillis) {
        return false;
      }
      // The delayed transactions would otherwise add to the next attempt's backlog.
      waitUntil(() -> false, Math.max(MIN_RETRY_DELAY_MILLIS, 2 * timeoutMillis));
    }
  }

  /** Makes new transactions wait, and releases them unless the open ones end in time. */
  boolean attemptDrain(long timeoutMillis) {
    CompletableFuture<?> drained = coordinator.drain();
    if (waitUntil(drained::isDone, timeoutMillis)) {
      return true;
    }
    coordinator.resume();
    return false;
  }

  /** Returns false after {@code timeoutMillis}, or once {@link #isAborted} holds. */
  private boolean waitUntil(BooleanSupplier condition, long timeoutMillis) {
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    while (!isAborted.getAsBoolean()) {
      if (condition.getAsBoolean()) {
        return true;
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    return false;
  }
}
