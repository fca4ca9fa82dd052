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

  private final Duration timeout;
  private final Database.Timer timer;

  @GuardedBy("this")
  private final TreeMap<Long, CompletableFuture<Void>> waiters = new TreeMap<>();

  private volatile @Nullable Round lastRound;
  private volatile long appliedLsn;
  private volatile long overdueLsn;

  ApplyWaiters(Duration timeout, Database.Timer timer) {
    this.timer = timer;
    this.timeout = timeout;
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
      CompletableFuture<Void> waiter = waiters.get(lsn);
      if (waiter == null || waiter.isDone()) {
        waiter = new CompletableFuture<>();
        timer.failAfter(waiter, timeout);
        waiter.exceptionally(_ -> {
          overdueLsn = lsn;
          return null;
        });
        waiters.put(lsn, waiter);
      }
      return waiter;
    }
  }

  /** Returns whether an LSN whose wait timed out is still not applied. */
  boolean isOverdue() {
    return appliedLsn < overdueLsn;
  }

  /** Ends the waits up to {@code lsn}, whose snapshot has been published. */
  void advanceTo(long lsn) {
    List<CompletableFuture<Void>> ready;
    synchronized (this) {
      appliedLsn = lsn;
      var applied = waiters.headMap(lsn, true);
      ready = new ArrayList<>(applied.values());
      applied.clear();
    }
    ready.forEach(waiter -> waiter.complete(null));
  }
}
