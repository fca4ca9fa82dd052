package dev.quorate.server.execution;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Limits the active read-write transactions of a coordinator. Beyond the limit, new ones wait in
 * arrival order and are then refused. While any wait, a transaction that makes no progress loses
 * its permit and goes on without one, so that idle transactions, and those that they block, do not
 * keep out the rest. It is thread-safe. See journal/admission-control.md.
 */
public final class AdmissionGate {
  private static final int TICK_MILLIS = 100;
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS);

  static final int QUEUE_TIMEOUT_TICKS = (int) (QueueDeadline.DEADLINE_NANOS / TICK_NANOS);

  /** For a transaction that has used up the timeout elsewhere. It exceeds the idle lease. */
  static final int MIN_QUEUE_TIMEOUT_TICKS = 6;

  /** How long a permit outlasts the last reply to its transaction's client. */
  static final int IDLE_LEASE_TICKS = 5;

  /**
   * How long it outlasts the start of a statement, which may wait in a long lock queue. If no
   * transaction ends during a tick, no queue is moving, and the idle lease applies.
   */
  static final int STATEMENT_LEASE_TICKS = 15;

  /** One transaction's share of the limit. */
  final class Permit {
    /** A renewal that races with a tick may be lost, which only admits one more transaction. */
    private volatile int remainingTicks = STATEMENT_LEASE_TICKS;

    void renewForStatement() {
      remainingTicks = STATEMENT_LEASE_TICKS;
    }

    void renewForIdleTime() {
      remainingTicks = IDLE_LEASE_TICKS;
    }

    /** Returns the permit, unless it has been returned or has expired. */
    void release() {
      if (queueLength > 0) {
        hasTransactionEnded = true;
      }
      revoke();
    }

    private void revoke() {
      if (heldPermits.remove(this)) {
        freePermits.release();
        if (queueLength > 0) {
          admitWaiters();
        }
      }
    }
  }

  private record Waiter(CompletableFuture<Permit> admission, long deadlineTick) {}

  private final int limit;
  private final Executor tickScheduler;
  private final Semaphore freePermits;
  private final Set<Permit> heldPermits;

  /** The size of {@link #waiters}, for the paths that take no monitor. */
  private volatile int queueLength;

  /** Whether one has ended since the last tick. */
  private volatile boolean hasTransactionEnded;

  // Guarded by this monitor.
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private long currentTick;
  private boolean isTickScheduled;

  public AdmissionGate(int limit) {
    this(limit, CompletableFuture.delayedExecutor(TICK_MILLIS, TimeUnit.MILLISECONDS));
  }

  /** {@code tickScheduler} runs a task one tick later. */
  AdmissionGate(int limit, Executor tickScheduler) {
    this.limit = limit;
    this.tickScheduler = tickScheduler;
    freePermits = new Semaphore(limit);
    heldPermits = ConcurrentHashMap.newKeySet(limit);
  }

  public int getHeldPermitCount() {
    return heldPermits.size();
  }

  public int getQueueLength() {
    return queueLength;
  }

  /**
   * Returns a permit, or fails with 53000 after the queue timeout, less the {@code waitedNanos}
   * before. To leave the queue, fail the result. Its callbacks may run under this monitor, so they
   * must only hand off to another thread.
   */
  CompletableFuture<Permit> acquire(long waitedNanos) {
    return queueLength == 0 && freePermits.tryAcquire()
        ? completedFuture(createPermit())
        : enqueue(waitedNanos);
  }

  private Permit createPermit() {
    Permit permit = new Permit();
    heldPermits.add(permit);
    return permit;
  }

  private synchronized CompletableFuture<Permit> enqueue(long waitedNanos) {
    CompletableFuture<Permit> admission = new CompletableFuture<>();
    long ownTicks =
        Math.max(QUEUE_TIMEOUT_TICKS - waitedNanos / TICK_NANOS, MIN_QUEUE_TIMEOUT_TICKS);
    long timeoutTicks = QueueDeadline.limitTimeout(ownTicks * TICK_NANOS, waitedNanos) / TICK_NANOS;
    waiters.add(new Waiter(admission, currentTick + timeoutTicks));
    // Published first: either a concurrent release sees the waiter, or this sees its permit.
    queueLength = waiters.size();
    admitWaiters();
    scheduleTickIfWaiting();
    return admission;
  }

  private synchronized void admitWaiters() {
    while (!waiters.isEmpty() && freePermits.tryAcquire()) {
      Permit permit = createPermit();
      if (!waiters.remove().admission().complete(permit)) {
        heldPermits.remove(permit);
        freePermits.release();
      }
    }
    queueLength = waiters.size();
  }

  private void scheduleTickIfWaiting() {
    if (!isTickScheduled && !waiters.isEmpty()) {
      isTickScheduled = true;
      tickScheduler.execute(this::handleTick);
    }
  }

  private void handleTick() {
    int maxTicks = hasTransactionEnded ? STATEMENT_LEASE_TICKS : IDLE_LEASE_TICKS;
    hasTransactionEnded = false;
    for (Permit permit : List.copyOf(heldPermits)) {
      int remainingTicks = Math.min(permit.remainingTicks, maxTicks) - 1;
      permit.remainingTicks = remainingTicks;
      if (remainingTicks <= 0) {
        permit.revoke();
      }
    }
    refuseOverdueWaiters();
  }

  private synchronized void refuseOverdueWaiters() {
    currentTick++;
    List<Waiter> overdue = waiters.stream().filter(this::isOverdue).toList();
    waiters.removeIf(this::isOverdue);
    overdue.forEach(waiter -> waiter.admission().completeExceptionally(createRefusal()));
    queueLength = waiters.size();
    isTickScheduled = false;
    scheduleTickIfWaiting();
  }

  private boolean isOverdue(Waiter waiter) {
    return waiter.deadlineTick() <= currentTick;
  }

  private SqlException createRefusal() {
    return new SqlException(
            SqlState.INSUFFICIENT_RESOURCES,
            "the coordinator is overloaded: the transaction waited %d ms behind %d active ones"
                .formatted(QUEUE_TIMEOUT_TICKS * TICK_MILLIS, limit))
        .with(SqlException.Field.HINT, "Nothing was executed. Retry after a delay.");
  }
}
