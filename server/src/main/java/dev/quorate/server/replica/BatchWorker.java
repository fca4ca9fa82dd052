package dev.quorate.server.replica;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** A thread that takes everything in its queue at once, so that groups grow with the load. */
final class BatchWorker<T> implements AutoCloseable {
  private static final Duration IDLE_INTERVAL = Duration.ofMillis(200);

  /** Handles items in order. The list is empty after an idle interval, and is reused. */
  @FunctionalInterface
  interface Handler<T> {
    void handleBatch(List<T> items) throws IOException;
  }

  /** Work for {@link #startTaskWorker}. */
  @FunctionalInterface
  interface Task {
    void run() throws IOException;
  }

  private final Queue<T> queue = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Void> terminated = new CompletableFuture<>();
  private final long idleIntervalNanos;
  private final Thread thread;
  private volatile boolean closed;

  /** Starts the thread. It ends at the first failure. */
  BatchWorker(String name, Handler<T> handler, Consumer<Throwable> failureHandler) {
    this(name, IDLE_INTERVAL, handler, failureHandler);
  }

  BatchWorker(
      String name, Duration idleInterval, Handler<T> handler, Consumer<Throwable> failureHandler) {
    idleIntervalNanos = idleInterval.toNanos();
    thread = Thread.ofPlatform().name(name).daemon().start(() -> run(handler, failureHandler));
  }

  static BatchWorker<Task> startTaskWorker(String name, Consumer<Throwable> failureHandler) {
    return new BatchWorker<>(
        name,
        tasks -> {
          for (Task task : tasks) {
            task.run();
          }
        },
        failureHandler);
  }

  void submit(T item) {
    queue.add(item);
    LockSupport.unpark(thread);
  }

  private void run(Handler<T> handler, Consumer<Throwable> failureHandler) {
    List<T> items = new ArrayList<>();
    long idleDeadline = System.nanoTime() + idleIntervalNanos;
    try {
      while (!closed) {
        for (T item; (item = queue.poll()) != null; ) {
          items.add(item);
        }
        long remainingNanos = idleDeadline - System.nanoTime();
        if (items.isEmpty() && remainingNanos > 0) {
          LockSupport.parkNanos(remainingNanos);
        } else {
          handler.handleBatch(items);
          items.clear();
          idleDeadline = System.nanoTime() + idleIntervalNanos;
        }
      }
    } catch (IOException | RuntimeException | Error e) {
      if (!closed) {
        failureHandler.accept(e);
      }
      terminated.completeExceptionally(e);
    } finally {
      terminated.complete(null);
    }
  }

  /** Drops the queued items. A failure of the running batch is no longer reported. */
  void requestStop() {
    closed = true;
    LockSupport.unpark(thread);
  }

  /** Waits for the thread to end, and returns whether every batch succeeded. */
  boolean awaitTermination() {
    return terminated.handle((_, failure) -> failure == null).join();
  }

  @Override
  public void close() {
    requestStop();
    awaitTermination();
  }
}
