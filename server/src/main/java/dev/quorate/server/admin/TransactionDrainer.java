package dev.quorate.server.admin;

import dev.quorate.transaction.engine.Coordinator;
import java.time.Duration;
import java.util.HashSet;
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
  private static final Duration TIMEOUT = Duration.ofSeconds(6);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  /** This many slow transactions are taken for the backlog of an overload. */
  static final int MIN_BACKLOG_COUNT = 100;

  /** Times the transactions that are open at its creation. */
  private final class Measurement {
    private final Set<Long> openIds = new HashSet<>(coordinator.listOpenTransactionIds());
    private final long startNanos = System.nanoTime();
    long totalMillis;

    /** For how long {@link #MIN_BACKLOG_COUNT} of them stayed open. */
    long backlogMillis;

    /** Returns whether all have ended. */
    boolean pollEnd() {
      openIds.retainAll(coordinator.listOpenTransactionIds());
      totalMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      if (openIds.size() >= MIN_BACKLOG_COUNT) {
        backlogMillis = totalMillis;
      }
      return openIds.isEmpty();
    }
  }

  private final Coordinator coordinator;
  private final BooleanSupplier isAborted;

  /** Every wait ends within {@link #POLL_INTERVAL} once {@code isAborted} holds. */
  TransactionDrainer(Coordinator coordinator, BooleanSupplier isAborted) {
    this.coordinator = coordinator;
    this.isAborted = isAborted;
  }

  /**
   * Delays new transactions by at most {@code maxDelay} at a time, and gives up within {@link
   * #TIMEOUT}. If it returns true, no transaction is open, and new ones wait until {@link
   * Coordinator#resume}.
   */
  boolean tryDrain(Duration maxDelay) {
    return tryDrain(maxDelay, TIMEOUT);
  }

  boolean tryDrain(Duration maxDelay, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    long maxTimeoutMillis = maxDelay.toMillis();
    long timeoutMillis = 0;
    long previousMillis = 0;
    while (true) {
      Measurement measurement = new Measurement();
      // Two measurements beyond maxDelay show overlapping transactions that no attempt outlasts.
      long measurementTimeoutMillis =
          previousMillis > maxTimeoutMillis ? maxTimeoutMillis : Long.MAX_VALUE;
      if (!waitUntil(
          measurement::pollEnd,
          Math.min(measurementTimeoutMillis, getRemainingMillis(deadlineNanos)))) {
        return false;
      }
      long expectedMillis;
      if (2 * measurement.backlogMillis > maxTimeoutMillis) {
        // Holding new transactions speeds up the open ones in an overload.
        expectedMillis = Math.min(measurement.totalMillis, maxTimeoutMillis);
      } else if (measurement.totalMillis > maxTimeoutMillis) {
        // It may be a batch job, whose end is the best moment for a short attempt.
        expectedMillis = 0;
        timeoutMillis = 0;
      } else {
        expectedMillis = Math.min(previousMillis, measurement.totalMillis);
      }
      previousMillis = measurement.totalMillis;
      timeoutMillis =
          Math.clamp(
              2 * Math.max(expectedMillis, timeoutMillis), MIN_TIMEOUT_MILLIS, maxTimeoutMillis);
      long remainingMillis = Math.max(MIN_TIMEOUT_MILLIS, getRemainingMillis(deadlineNanos));
      if (expectedMillis > remainingMillis) {
        return false;
      }
      if (attemptDrain(Math.min(timeoutMillis, remainingMillis))) {
        return true;
      }
      // The delayed transactions would otherwise add to the next attempt's backlog.
      long retryDelayMillis = Math.max(MIN_RETRY_DELAY_MILLIS, 2 * timeoutMillis);
      if (timeoutMillis == maxTimeoutMillis
          || retryDelayMillis >= getRemainingMillis(deadlineNanos)) {
        return false;
      }
      waitUntil(() -> false, retryDelayMillis);
    }
  }

  private static long getRemainingMillis(long deadlineNanos) {
    return TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime());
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
