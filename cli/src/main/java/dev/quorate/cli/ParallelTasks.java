package dev.quorate.cli;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;

/** Runs a database task for each item of a list, on a bounded number of threads. */
public final class ParallelTasks {
  public interface Task<T> {
    void run(T item) throws SQLException;
  }

  private ParallelTasks() {}

  /** Throws the failure of the earliest item that fails, after cancelling the later ones. */
  public static <T> void runAll(List<T> items, int threadCount, Task<T> task)
      throws SQLException, InterruptedException {
    runAll(items, threadCount, Executors.defaultThreadFactory(), task);
  }

  public static <T> void runAll(List<T> items, int threadCount, ThreadFactory threads, Task<T> task)
      throws SQLException, InterruptedException {
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount, threads)) {
      List<Future<?>> futures = new ArrayList<>();
      for (T item : items) {
        futures.add(
            executor.submit(() -> {
              task.run(item);
              return null;
            }));
      }
      try {
        for (Future<?> future : futures) {
          future.get();
        }
      } catch (ExecutionException e) {
        executor.shutdownNow();
        if (e.getCause() instanceof SQLException cause) {
          throw cause;
        }
        throw new IllegalStateException(e);
      }
    }
  }
}
