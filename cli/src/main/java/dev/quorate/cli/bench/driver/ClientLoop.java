package dev.quorate.cli.bench.driver;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Constructor;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.sql.SQLException;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * One platform thread that polls the sockets of some clients and runs their virtual threads. A
 * reply then passes between no threads, whereas the JDK's scheduler wakes a poller and a carrier
 * for it. See journal/load-generator.md.
 *
 * <p>Its virtual threads must not use the selector. One that waited for the selector's monitors
 * could be woken in preference to the carrier, which it needs in order to run.
 */
public final class ClientLoop implements AutoCloseable {
  /** Its sockets come from {@link PolledSocketFactory}. */
  static final ScopedValue<ClientLoop> CURRENT = ScopedValue.newInstance();

  /** With so many, an idle loop pauses instead of blocking, so that no reply has to wake it. */
  static final int MIN_CLIENTS_TO_PAUSE = 1_000;

  private static final long PAUSE_NANOS = 250_000;

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final ThreadFactory threadFactory = createThreadFactory(this::schedule);
  private final Selector selector = Selector.open();
  private final AtomicBoolean mayBlock = new AtomicBoolean();
  private final Thread carrier =
      Thread.ofPlatform().name("client-loop").daemon().unstarted(this::runUntilClosed);

  private final boolean hasManyClients;

  public ClientLoop(int clientCount) throws IOException {
    hasManyClients = clientCount >= MIN_CLIENTS_TO_PAUSE;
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
    Runnable task =
        () -> {
          try {
            result.complete(ScopedValue.where(CURRENT, this).call(login));
          } catch (SQLException | RuntimeException | Error e) {
            result.completeExceptionally(e);
          }
        };
    // The carrier starts it, because a virtual thread passes its scheduler on to those it starts.
    schedule(() -> Thread.startVirtualThread(task));
    try {
      return result.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof SQLException cause) {
        throw cause;
      }
      throw e;
    }
  }

  /** Makes the loop call {@link PolledSocket#onReadable}, unless the channel is closed by then. */
  void register(SocketChannel channel, PolledSocket socket) {
    schedule(() -> {
      try {
        channel.register(selector, SelectionKey.OP_READ, socket);
      } catch (ClosedChannelException _) {
        // Its reader has been woken.
      }
    });
  }

  /** Closes a registered channel, or the selector, on the carrier. */
  void closeLater(Closeable resource) {
    schedule(() -> {
      try {
        resource.close();
      } catch (IOException _) {
        // The descriptor is released regardless.
      }
    });
  }

  private void schedule(Runnable task) {
    tasks.add(task);
    if (mayBlock.get() && mayBlock.compareAndSet(true, false)) {
      selector.wakeup();
    }
  }

  private void runUntilClosed() {
    Consumer<SelectionKey> handler =
        key -> {
          mayBlock.set(false);
          ((PolledSocket) key.attachment()).onReadable(key);
        };
    try {
      while (selector.isOpen()) {
        if (!hasManyClients) {
          mayBlock.set(true);
          var _ = tasks.isEmpty() ? selector.select(handler) : selector.selectNow(handler);
          mayBlock.set(false);
        } else if (selector.selectNow(handler) == 0 && tasks.isEmpty()) {
          LockSupport.parkNanos(PAUSE_NANOS);
        }
        for (Runnable task; (task = tasks.poll()) != null; ) {
          task.run();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Close the loop's sockets first. */
  @Override
  public void close() {
    closeLater(selector);
  }
}
