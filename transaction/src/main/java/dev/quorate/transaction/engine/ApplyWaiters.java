package dev.quorate.transaction.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The reads that wait, for a limited time, until this replica has applied an LSN. Thread-safe. */
final class ApplyWaiters {
  private record Round(CompletableFuture<Long> readLsn, CompletableFuture<Void> applied) {}

  /** The timer has ticked {@code startTick} times before the wait. */
  private record Waiter(CompletableFuture<Void> applied, long startTick) {}

  /**
   * One timer serves all waits, since setting and canceling one for each wakes the timer's thread.
   * A wait therefore fails up to one tick late.
   */
  static final int TICKS_PER_TIMEOUT = 8;

  private final Duration tickInterval;
  private final Database.Timer timer;

  @GuardedBy("this")
  private final TreeMap<Long, Waiter> waiters = new TreeMap<>();

  @GuardedBy("this")
  private long tickCount;

  @GuardedBy("this")
  private boolean isTickScheduled;

  private volatile @Nullable Round lastRound;
  private volatile long appliedLsn;
  private volatile long overdueLsn;

  ApplyWaiters(Duration timeout, Database.Timer timer) {
    this.timer = timer;
    tickInterval = timeout.dividedBy(TICKS_PER_TIMEOUT);
  }

  /**
   * Returns a future that callers share, and that fails if the result of {@code readLsn} is not
   * applied within the timeout. The thread that ends a round then runs one callback for all its
   * reads.
   */
  @SuppressWarnings("ReferenceEquality") // The reads of one round have the same future.
  CompletableFuture<?> awaitApplied(CompletableFuture<Long> readLsn) {
    if (readLsn.isDone()) {
      return readLsn.thenCompose(this::awaitLsn);
    }
    Round round = lastRound;
    if (round == null || round.readLsn() != readLsn) {
      round = new Round(readLsn, readLsn.thenCompose(this::awaitLsn));
      lastRound = round;
    }
    return round.applied();
  }

  private CompletableFuture<Void> awaitLsn(Long lsn) {
    synchronized (this) {
      if (appliedLsn >= lsn) {
        return completedFuture(null);
      }
      Waiter waiter = waiters.get(lsn);
      if (waiter == null || waiter.applied().isDone()) {
        waiter = new Waiter(new CompletableFuture<>(), tickCount);
        waiters.put(lsn, waiter);
      }
      scheduleTickIfNeeded();
      return waiter.applied();
    }
  }

  @GuardedBy("this")
  private void scheduleTickIfNeeded() {
    if (!isTickScheduled && !waiters.isEmpty()) {
      isTickScheduled = true;
      CompletableFuture<Void> tick = new CompletableFuture<>();
      var _ = tick.whenComplete((_, timeout) -> failOverdueWaiters(timeout));
      timer.failAfter(tick, tickInterval);
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // It holds the monitor.
  private void failOverdueWaiters(Throwable timeout) {
    List<Waiter> overdue = new ArrayList<>();
    synchronized (this) {
      tickCount++;
      for (var entries = waiters.entrySet().iterator(); entries.hasNext(); ) {
        var entry = entries.next();
        if (tickCount - entry.getValue().startTick() > TICKS_PER_TIMEOUT) {
          overdueLsn = Math.max(overdueLsn, entry.getKey());
          overdue.add(entry.getValue());
          entries.remove();
        }
      }
      isTickScheduled = false;
      scheduleTickIfNeeded();
    }
    overdue.forEach(waiter -> waiter.applied().completeExceptionally(timeout));
  }

  /** Returns whether an LSN whose wait timed out is still not applied. */
  boolean isOverdue() {
    return appliedLsn < overdueLsn;
  }

  /** Ends the waits up to {@code lsn}, whose snapshot has been published. */
  void advanceTo(long lsn) {
    List<Waiter> ready;
    synchronized (this) {
      appliedLsn = lsn;
      var applied = waiters.headMap(lsn, true);
      ready = new ArrayList<>(applied.values());
      applied.clear();
    }
    ready.forEach(waiter -> waiter.applied().complete(null));
  }
}
