package dev.quorate.server.execution;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Limits the open read-write transactions of a coordinator. Beyond the limit, more concurrency only
 * lengthens lock queues, so new transactions wait in arrival order and are then refused. It is
 * thread-safe.
 */
public final class AdmissionGate {
  private static final CompletableFuture<Boolean> ADMITTED =
      CompletableFuture.completedFuture(true);

  private final int limit;
  private final Duration queueTimeout;
  private final Semaphore permits;
  private final Queue<CompletableFuture<Boolean>> waiters = new ConcurrentLinkedQueue<>();

  public AdmissionGate(int limit, Duration queueTimeout) {
    this.limit = limit;
    this.queueTimeout = queueTimeout;
    permits = new Semaphore(limit);
  }

  /**
   * Returns whether a permit was granted within the queue timeout. To leave the queue, complete the
   * result with false. A permit must be returned by {@link #release}.
   */
  CompletableFuture<Boolean> acquire() {
    if (waiters.isEmpty() && permits.tryAcquire()) {
      return ADMITTED;
    }
    CompletableFuture<Boolean> waiter = new CompletableFuture<>();
    waiters.add(waiter);
    admitWaiters();
    return waiter.completeOnTimeout(false, queueTimeout.toMillis(), TimeUnit.MILLISECONDS);
  }

  void release() {
    permits.release();
    if (!waiters.isEmpty()) {
      admitWaiters();
    }
  }

  SqlException createRefusal() {
    return new SqlException(
            SqlState.INSUFFICIENT_RESOURCES,
            "the coordinator is overloaded: it has had %d open transactions for %d ms"
                .formatted(limit, queueTimeout.toMillis()))
        .with(SqlException.Field.HINT, "Nothing was executed. Retry after a delay.");
  }

  private synchronized void admitWaiters() {
    for (var head = waiters.peek(); head != null; head = waiters.peek()) {
      if (head.isDone()) {
        waiters.poll();
      } else if (!permits.tryAcquire()) {
        return;
      } else if (!head.complete(true)) {
        permits.release();
      }
    }
  }
}
