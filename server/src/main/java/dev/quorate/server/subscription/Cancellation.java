package dev.quorate.server.subscription;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Ends the waits of a group of threads, which then get {@link CancellationException}. */
final class Cancellation {
  private final CountDownLatch signal = new CountDownLatch(1);
  private final Set<Runnable> actions = ConcurrentHashMap.newKeySet();

  void cancel() {
    signal.countDown();
    actions.forEach(Runnable::run);
  }

  boolean isCanceled() {
    return signal.getCount() == 0;
  }

  void throwIfCanceled() {
    if (isCanceled()) {
      throw new CancellationException();
    }
  }

  /** Runs {@code action}, which must not block, at least once if this is or gets canceled. */
  void addAction(Runnable action) {
    actions.add(action);
    if (isCanceled()) {
      action.run();
    }
  }

  void removeAction(Runnable action) {
    actions.remove(action);
  }

  /** Waits for {@code duration}, or until the cancellation. */
  void sleep(Duration duration) {
    try {
      var _ = signal.await(duration.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException _) {
      cancel();
    }
  }
}
