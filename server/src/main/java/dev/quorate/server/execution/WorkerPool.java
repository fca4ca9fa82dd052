package dev.quorate.server.execution;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.transaction.HeapMonitor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * The threads of long statements. They are platform threads because the kernel time-slices those:
 * as many long scans as there are cores would starve every other virtual thread.
 */
public final class WorkerPool implements Executor, AutoCloseable {
  private static final int MAX_THREAD_COUNT = 1_024;

  /** Portals that wait for idle clients must leave workers for other sessions. */
  public static final int MAX_PAUSED_COUNT = MAX_THREAD_COUNT / 2;

  /** Statements that wait for locks must leave workers for the holders of those. */
  private static final int MAX_LOCK_WAITER_COUNT = MAX_THREAD_COUNT / 4;

  private static final int MAX_OPTIONAL_TASK_COUNT = 8;
  private static final long IDLE_SECONDS = 30;
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;

  private final WorkerThrottle throttle =
      new WorkerThrottle(Runtime.getRuntime().availableProcessors(), System.nanoTime());
  final Semaphore pausePermits = new Semaphore(MAX_PAUSED_COUNT);
  final Semaphore lockWaitPermits = new Semaphore(MAX_LOCK_WAITER_COUNT);
  final BooleanSupplier isStallImminent;
  private final Semaphore optionalTaskPermits = new Semaphore(MAX_OPTIONAL_TASK_COUNT);
  private final StartQueue startQueue;
  private final ExecutorService threads;

  public WorkerPool() {
    this(
        new ThreadPoolExecutor(
            0,
            MAX_THREAD_COUNT,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().name("sql-worker-", 0).daemon().factory(),
            (_, _) -> {
              throw new SqlException(
                  SqlState.INSUFFICIENT_RESOURCES,
                  "this node is running its limit of " + MAX_THREAD_COUNT + " long statements");
            }),
        true,
        HeapMonitor::isStallImminent);
  }

  /** {@code threads} starts each task on a thread that may block, or throws. None queues. */
  public WorkerPool(ExecutorService threads) {
    this(threads, false, () -> false);
  }

  WorkerPool(ExecutorService threads, boolean queuesStarts, BooleanSupplier isStallImminent) {
    this.isStallImminent = isStallImminent;
    startQueue =
        queuesStarts
            ? new StartQueue(
                Runtime.getRuntime().availableProcessors(),
                HeapMonitor::isCollectorBehind,
                () -> throttle.isSaturated(System.nanoTime()))
            : new StartQueue(Integer.MAX_VALUE, () -> false, () -> false);
    this.threads = threads;
  }

  StartQueue getStartQueue() {
    return startQueue;
  }

  WorkerThrottle getThrottle() {
    return throttle;
  }

  /** Starts {@code task} at once, or throws {@link SqlException} if no thread is free. */
  @Override
  public void execute(Runnable task) {
    threads.execute(task);
  }

  /** Runs {@code task} on a worker; the result completes on {@code eventLoop}. */
  public <T> CompletableFuture<T> supply(Supplier<T> task, Executor eventLoop) {
    return CompletableFuture.supplyAsync(task, this).whenCompleteAsync((_, _) -> {}, eventLoop);
  }

  /** Starts {@code task} unless several such are running, and ignores its failure. */
  void runOptionalTask(Runnable task) {
    if (optionalTaskPermits.tryAcquire()) {
      var _ =
          CompletableFuture.completedFuture(null)
              .thenRunAsync(task, this)
              .whenComplete((_, _) -> optionalTaskPermits.release());
    }
  }

  /** Waits for the running statements. Interrupting them could close files that others share. */
  @Override
  public void close() {
    threads.shutdown();
    try {
      threads.awaitTermination(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
