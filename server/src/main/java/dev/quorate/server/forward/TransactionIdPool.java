package dev.quorate.server.forward;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/**
 * The IDs that the coordinator has reserved for one channel, so that a session knows the ID of a
 * transaction whose first request commits it.
 */
final class TransactionIdPool {
  /** Few, because the outcomes of IDs that are far apart are stored in different keys. */
  private static final int BATCH_SIZE = 32;

  /** An unused ID must not outlast the retention of its outcome. */
  private static final long MAX_AGE_NANOS = TimeUnit.MINUTES.toNanos(1);

  private record Reservation(long transactionId, long expiryNanos) {}

  private final IntConsumer requester;
  private final Deque<Reservation> reservations = new ArrayDeque<>();
  private List<CompletableFuture<?>> waiters = new ArrayList<>();
  private boolean isRequestPending;

  /** {@code requester} asks the coordinator for a number of IDs, which come to {@link #add}. */
  TransactionIdPool(IntConsumer requester) {
    this.requester = requester;
  }

  /** Returns an ID, or 0 if there is none. */
  long take() {
    long now = System.nanoTime();
    Reservation next = reservations.poll();
    while (next != null && now - next.expiryNanos() > 0) {
      next = reservations.poll();
    }
    if (reservations.size() < BATCH_SIZE / 2) {
      request(BATCH_SIZE);
    }
    return next == null ? 0 : next.transactionId();
  }

  CompletableFuture<?> awaitIds() {
    CompletableFuture<?> waiter = new CompletableFuture<>();
    waiters.add(waiter);
    return waiter;
  }

  void add(long firstId, int count) {
    long expiryNanos = System.nanoTime() + MAX_AGE_NANOS;
    for (int index = 0; index < count; index++) {
      reservations.add(new Reservation(firstId + index, expiryNanos));
    }
    isRequestPending = false;
    if (waiters.size() > count) {
      request(waiters.size() - count + BATCH_SIZE);
    }
    wakeWaiters();
  }

  void wakeWaiters() {
    List<CompletableFuture<?>> woken = waiters;
    waiters = new ArrayList<>();
    woken.forEach(waiter -> waiter.complete(null));
  }

  private void request(int count) {
    if (!isRequestPending) {
      isRequestPending = true;
      requester.accept(count);
    }
  }
}
