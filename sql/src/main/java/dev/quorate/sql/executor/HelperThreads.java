package dev.quorate.sql.executor;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/**
 * The threads that help statements to run parallel plans. They number half of the cores, so that
 * reports leave the rest to short statements and replication. No statement waits for one.
 */
public final class HelperThreads {
  private static final Semaphore PERMITS =
      new Semaphore(Runtime.getRuntime().availableProcessors() / 2);

  private static final ExecutorService THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("sql-helper-", 0).daemon().factory());

  private HelperThreads() {}

  /**
   * Runs {@code task} on this thread, and on as many as {@code maxHelperCount} free helpers. It
   * returns, or throws, only when all have finished.
   */
  public static void runTogether(int maxHelperCount, Runnable task) {
    List<CompletableFuture<?>> helpers = new ArrayList<>();
    try {
      while (helpers.size() < maxHelperCount && PERMITS.tryAcquire()) {
        helpers.add(CompletableFuture.runAsync(() -> runAndRelease(task), THREADS));
      }
      task.run();
    } finally {
      CompletableFuture.allOf(helpers.toArray(CompletableFuture[]::new)).join();
    }
  }

  private static void runAndRelease(Runnable task) {
    try {
      task.run();
    } finally {
      PERMITS.release();
    }
  }
}
