package dev.quorate.sql.executor;

import dev.quorate.transaction.MemoryConsumer;
import dev.quorate.transaction.StatementMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The threads that help statements to run parallel plans. They number half of the cores, and pause
 * when they compete for them, so that reports do not delay short statements and replication. No
 * statement waits for one to be free.
 */
public final class HelperThreads {
  private static final Semaphore PERMITS =
      new Semaphore(Runtime.getRuntime().availableProcessors() / 2);

  private static final ExecutorService THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("sql-helper-", 0).daemon().factory());

  private static final int PAUSE_FACTOR = 20;
  private static final long MAX_PAUSE_NANOS = 20_000_000;

  /** The last reading of each helper. Other threads have none. */
  private static final ThreadLocal<Long> QUEUED_NANOS = new ThreadLocal<>();

  private HelperThreads() {}

  /**
   * Makes the static initializer count the cores now, and not on a thread that is pinned to one.
   */
  public static void initialize() {}

  /**
   * On a helper, pauses in proportion to the time that it has waited for a core since the last
   * call. A low kernel priority would do the same, but could hold up the JVM's safepoints.
   */
  static void yieldIfContended() {
    Long previousNanos = QUEUED_NANOS.get();
    if (previousNanos != null) {
      LockSupport.parkNanos(
          Math.min(PAUSE_FACTOR * (readQueuedNanos() - previousNanos), MAX_PAUSE_NANOS));
      QUEUED_NANOS.set(readQueuedNanos());
    }
  }

  private static long readQueuedNanos() {
    return SchedulerStatistics.read(SchedulerStatistics.CURRENT_THREAD).queuedNanos();
  }

  /**
   * Runs {@code task} on this thread, and on as many as {@code maxHelperCount} free helpers. It
   * returns, or throws, only when all have finished.
   */
  public static void runTogether(int maxHelperCount, Runnable task) {
    List<CompletableFuture<?>> helpers = new ArrayList<>();
    MemoryConsumer consumer = StatementMemory.getConsumer();
    try {
      while (helpers.size() < maxHelperCount && PERMITS.tryAcquire()) {
        helpers.add(CompletableFuture.runAsync(() -> runAndRelease(task, consumer), THREADS));
      }
      task.run();
    } finally {
      CompletableFuture.allOf(helpers.toArray(CompletableFuture[]::new)).join();
    }
  }

  /**
   * Starts a short {@code task} on a free helper. If there is none, the task does not run, and the
   * result is null.
   */
  public static <T> CompletableFuture<@Nullable T> trySupply(Supplier<T> task) {
    if (!PERMITS.tryAcquire()) {
      return CompletableFuture.completedFuture(null);
    }
    MemoryConsumer consumer = StatementMemory.getConsumer();
    return CompletableFuture.supplyAsync(
        () -> {
          try (var _ = consumer == null ? null : StatementMemory.openForLongStatement(consumer)) {
            return task.get();
          } finally {
            PERMITS.release();
          }
        },
        THREADS);
  }

  /** Is {@link #trySupply}, but the caller runs {@code task} later if no helper is free. */
  public static <T> Task<T> startTask(Supplier<T> task) {
    return new Task<>(task, trySupply(task));
  }

  /** Returns a task that no helper takes. */
  public static <T> Task<T> deferTask(Supplier<T> task) {
    return new Task<>(task, CompletableFuture.completedFuture(null));
  }

  /** A short task whose result is not null. */
  public static final class Task<T> {
    private final Supplier<T> work;
    private final CompletableFuture<@Nullable T> result;

    private Task(Supplier<T> work, CompletableFuture<@Nullable T> result) {
      this.work = work;
      this.result = result;
    }

    /** Returns whether no helper was free, so that {@link #getResult} runs the task. */
    public boolean isDeferred() {
      return result.isDone() && result.join() == null;
    }

    public T getResult() {
      return Objects.requireNonNullElseGet(result.join(), work);
    }
  }

  private static void runAndRelease(Runnable task, @Nullable MemoryConsumer consumer) {
    try (var _ = consumer == null ? null : StatementMemory.openForLongStatement(consumer)) {
      QUEUED_NANOS.set(readQueuedNanos());
      task.run();
    } finally {
      PERMITS.release();
    }
  }
}
