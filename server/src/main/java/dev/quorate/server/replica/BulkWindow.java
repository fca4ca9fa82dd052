package dev.quorate.server.replica;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the large events that are appended and not yet committed, since every commit waits behind
 * them. The state machine's own backpressure comes a cycle late, when many writers have appended.
 * See journal/overload-pacing.md.
 */
final class BulkWindow {
  /** Smaller events are not counted, so short transactions write nothing here. */
  static final int MIN_EVENT_BYTES = 32 << 10;

  /** The limit while commits keep arriving: 20 ms of a gigabit link. */
  static final int SHARED_LIMIT_BYTES = 2 << 20;

  /** The limit otherwise, which keeps a slow or distant majority busy. */
  static final int EXCLUSIVE_LIMIT_BYTES = 16 << 20;

  static final long SHARING_NANOS = Duration.ofMillis(200).toNanos();

  private record Event(long lsn, int sizeBytes) {}

  private final AtomicLong usedBytes = new AtomicLong();

  /** Null while the window is open. Appenders set it, and the protocol thread clears it. */
  private final AtomicReference<@Nullable CompletableFuture<Void>> opening =
      new AtomicReference<>();

  private volatile long limitBytes = SHARED_LIMIT_BYTES;

  // Confined to the protocol thread.
  private final ArrayDeque<Event> events = new ArrayDeque<>();
  private long lastCommitNanos = System.nanoTime();

  /** Counts an event on any thread, and returns whether the window is full. */
  boolean addEvent(int sizeBytes) {
    if (sizeBytes < MIN_EVENT_BYTES || usedBytes.addAndGet(sizeBytes) < limitBytes) {
      return false;
    }
    opening.compareAndSet(null, new CompletableFuture<>());
    return true;
  }

  @Nullable CompletableFuture<?> getBackpressure() {
    return opening.get();
  }

  // The remaining methods run on the protocol thread.

  /** Follows {@link #addEvent}, in log order. */
  void assignLsn(long lsn, int sizeBytes) {
    if (sizeBytes >= MIN_EVENT_BYTES) {
      events.addLast(new Event(lsn, sizeBytes));
    }
  }

  void releaseThrough(long commitLsn) {
    while (!events.isEmpty() && events.getFirst().lsn() <= commitLsn) {
      usedBytes.addAndGet(-events.removeFirst().sizeBytes());
    }
  }

  /** {@code hasNewCommit} tells whether a commit record was appended since the last call. */
  void updateLimit(boolean hasNewCommit, long nowNanos) {
    lastCommitNanos = hasNewCommit ? nowNanos : lastCommitNanos;
    long newLimitBytes =
        nowNanos - lastCommitNanos < SHARING_NANOS ? SHARED_LIMIT_BYTES : EXCLUSIVE_LIMIT_BYTES;
    if (newLimitBytes != limitBytes) {
      limitBytes = newLimitBytes;
    }
  }

  void openIfBelowLimit() {
    CompletableFuture<Void> current = opening.get();
    if (current != null && usedBytes.get() < limitBytes) {
      opening.set(null);
      current.complete(null);
    }
  }

  /** Opens the window for good. */
  void close() {
    limitBytes = Long.MAX_VALUE;
    openIfBelowLimit();
  }
}
