package dev.quorate.cli.bench.driver;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Constructor;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.Selector;
import java.sql.SQLException;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;

/**
 * One platform thread that polls the sockets of some clients and runs their virtual threads. A
 * reply then passes between no threads, whereas the JDK's scheduler wakes a poller and a carrier
 * for it. See journal/load-generator.md.
 */
public final class ClientLoop implements AutoCloseable {
  /** Its sockets come from {@link PolledSocketFactory}. */
  static final ScopedValue<Selector> SELECTOR = ScopedValue.newInstance();

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final ThreadFactory threadFactory = createThreadFactory(this::schedule);
  private final Selector selector = Selector.open();
  private final Thread carrier =
      Thread.ofPlatform().name("client-loop").daemon().unstarted(this::runUntilClosed);

  public ClientLoop() throws IOException {
    carrier.start();
  }

  /** The JDK has no public way to choose the scheduler of a virtual thread. */
  private static ThreadFactory createThreadFactory(Executor scheduler) {
    try {
      Constructor<?> constructor =
          Class.forName("java.lang.ThreadBuilders$VirtualThreadBuilder")
              .getDeclaredConstructor(Executor.class);
      constructor.setAccessible(true);
      return ((Thread.Builder) constructor.newInstance(scheduler)).factory();
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("this JDK does not support --loops", e);
    }
  }

  /** Runs {@code task} on a new virtual thread of this loop. */
  public void startThread(Runnable task) {
    threadFactory.newThread(task).start();
  }

  /**
   * Calls {@code login} on the JDK's scheduler, since its milliseconds of CPU would delay all
   * clients of this loop. This loop polls the sockets that it opens.
   */
  public <T> T connect(ScopedValue.CallableOp<T, SQLException> login) throws SQLException {
    CompletableFuture<T> result = new CompletableFuture<>();
    Thread.startVirtualThread(() -> {
      try {
        result.complete(ScopedValue.where(SELECTOR, selector).call(login));
      } catch (SQLException | RuntimeException | Error e) {
        result.completeExceptionally(e);
      }
    });
    try {
      return result.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof SQLException cause) {
        throw cause;
      }
      throw e;
    }
  }

  private void schedule(Runnable task) {
    tasks.add(task);
    if (!Thread.currentThread().equals(carrier)) {
      selector.wakeup();
    }
  }

  private void runUntilClosed() {
    try {
      while (true) {
        selector.select(key -> ((PolledSocket) key.attachment()).onReadable(key));
        for (Runnable task; (task = tasks.poll()) != null; ) {
          task.run();
        }
      }
    } catch (ClosedSelectorException _) {
      // Closed.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Close the loop's sockets first. */
  @Override
  public void close() throws IOException {
    selector.close();
  }
}
