package dev.quorate.server.session;

import io.netty.util.concurrent.EventExecutor;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs the deliveries of one event loop in turn, and lets the loop poll its sockets between them.
 * As tasks of their own, thousands of them would run ahead of each other session's statement.
 */
final class NotificationPacer {
  private static final long QUANTUM_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final EventExecutor eventLoop;
  private final Queue<Runnable> deliveries = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isScheduled = new AtomicBoolean();

  NotificationPacer(EventExecutor eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Any thread may call it. */
  void submitDelivery(Runnable delivery) {
    deliveries.add(delivery);
    scheduleQuantum();
  }

  private void scheduleQuantum() {
    if (!deliveries.isEmpty() && isScheduled.compareAndSet(false, true)) {
      try {
        // Unlike execute, this waits for the loop's next cycle.
        var _ = eventLoop.schedule(this::runQuantum, 0, TimeUnit.NANOSECONDS);
      } catch (RejectedExecutionException _) {
        // The loop has stopped, and closed its sessions.
      }
    }
  }

  private void runQuantum() {
    long deadlineNanos = System.nanoTime() + QUANTUM_NANOS;
    try {
      while (!deliveries.isEmpty()) {
        deliveries.remove().run();
        if (System.nanoTime() - deadlineNanos >= 0) {
          break;
        }
      }
    } finally {
      isScheduled.set(false);
      scheduleQuantum();
    }
  }
}
