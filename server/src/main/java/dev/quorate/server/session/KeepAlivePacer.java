package dev.quorate.server.session;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Lengthens the interval of a node's keep-alive messages when many sessions wait, since sending
 * them would otherwise prolong the overload that makes the sessions wait. It is thread-safe.
 */
final class KeepAlivePacer {
  static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** The shortest socket timeout that drivers offer is one second. */
  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

  private static final long MESSAGES_PER_SECOND = 2_000;

  private final AtomicInteger waitingSessionCount = new AtomicInteger();

  void addWaitingSession() {
    waitingSessionCount.incrementAndGet();
  }

  void removeWaitingSession() {
    waitingSessionCount.decrementAndGet();
  }

  long getIntervalNanos() {
    return Math.clamp(
        TimeUnit.SECONDS.toNanos(waitingSessionCount.get()) / MESSAGES_PER_SECOND,
        MIN_INTERVAL_NANOS,
        MAX_INTERVAL_NANOS);
  }
}
