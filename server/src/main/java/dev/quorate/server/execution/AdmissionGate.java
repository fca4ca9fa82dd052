package dev.quorate.server.execution;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.Executors;
import dev.quorate.transaction.LoadExperiment;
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
  private final AtomicInteger openCount = new AtomicInteger();
  private volatile double adaptiveLimit = 256;
  private final Queue<CompletableFuture<Boolean>> waiters = new ConcurrentLinkedQueue<>();

  public AdmissionGate(int limit, Duration queueTimeout) {
    this.limit = limit;
    this.queueTimeout = queueTimeout;
    var _ =
        Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory())
            .scheduleWithFixedDelay(this::adjustLimit, 5, 5, TimeUnit.MILLISECONDS);
  }

  /** Under "share", LIMIT is the percentage of open transactions that may wait for locks. */
  private void adjustLimit() {
    boolean isContended = 100 * LoadExperiment.LOCK_WAITER_COUNT.get() > LoadExperiment.limit * openCount.get();
    if (!waiters.isEmpty()) {
      adaptiveLimit = Math.clamp(adaptiveLimit * (isContended ? 0.98 : 1.02), 64, 4_096);
      admitWaiters();
    }
  }

  private boolean tryAcquire() {
    int count = openCount.incrementAndGet();
    boolean isAdmitted =
        count <= limit
            && switch (LoadExperiment.policy) {
              case "active" -> count - LoadExperiment.LOCK_WAITER_COUNT.get() <= LoadExperiment.limit;
              case "share" -> count <= adaptiveLimit;
              default -> count <= LoadExperiment.limit;
            };
    if (!isAdmitted) {
      openCount.decrementAndGet();
    }
    return isAdmitted;
  }

  /**
   * Returns whether a permit was granted within the queue timeout. To leave the queue, complete the
   * result with false. A permit must be returned by {@link #release}.
   */
  CompletableFuture<Boolean> acquire() {
    if (waiters.isEmpty() && tryAcquire()) {
      return ADMITTED;
    }
    CompletableFuture<Boolean> waiter = new CompletableFuture<>();
    waiters.add(waiter);
    admitWaiters();
    return waiter.completeOnTimeout(false, queueTimeout.toMillis(), TimeUnit.MILLISECONDS);
  }

  void release() {
    openCount.decrementAndGet();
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
      } else if (!tryAcquire()) {
        return;
      } else if (!head.complete(true)) {
        openCount.decrementAndGet();
      }
    }
  }
}
