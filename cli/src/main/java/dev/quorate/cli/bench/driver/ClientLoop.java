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
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;

/**
 * One platform thread that polls the sockets of some clients and runs their virtual threads. A
 * reply then passes between no threads, whereas the JDK's scheduler wakes a poller and a carrier
 * for it. See journal/load-generator.md.
 *
 * <p>An idle loop with many clients also runs a sibling that is late. Two busy threads on one core
 * never sleep, so the kernel leaves them there, and their clients would queue beside idle cores.
 * See journal/tail-latency.md.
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

  /** A loop that has not polled its sockets for this long is overloaded, or waits for a core. */
  private static final long MAX_POLL_INTERVAL_NANOS = 2 * PAUSE_NANOS;

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final ThreadFactory threadFactory = createThreadFactory(this::schedule);
  private final Selector selector = Selector.open();

  /** Held by the carrier that uses the selector or closes one of its channels. */
  private final ReentrantLock selectorLock = new ReentrantLock();

  private final Consumer<SelectionKey> readHandler = this::handleReadable;
  private final AtomicBoolean mayBlock = new AtomicBoolean();
  private final Thread carrier =
      Thread.ofPlatform().name("client-loop").daemon().unstarted(this::runUntilClosed);

  private final boolean hasManyClients;
  private final List<ClientLoop> siblings;
  private volatile long lastPollNanos = System.nanoTime();

  private ClientLoop(int clientCount, List<ClientLoop> siblings) throws IOException {
    hasManyClients = clientCount >= MIN_CLIENTS_TO_PAUSE;
    this.siblings = siblings;
  }

  /** Starts {@code loopCount} siblings, which divide {@code clientCount} clients. */
  public static List<ClientLoop> startLoops(int loopCount, int clientCount) throws IOException {
    List<ClientLoop> loops = new ArrayList<>();
    while (loops.size() < loopCount) {
      loops.add(new ClientLoop(clientCount / loopCount, loops));
    }
    loops.forEach(loop -> loop.carrier.start());
    return List.copyOf(loops);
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
    scheduleWithLock(() -> {
      try {
        channel.register(selector, SelectionKey.OP_READ, socket);
      } catch (ClosedChannelException _) {
        // Its reader has been woken.
      }
    });
  }

  /** Closes a registered channel, or the selector, on a carrier. */
  void closeLater(Closeable resource) {
    scheduleWithLock(() -> {
      try {
        resource.close();
      } catch (IOException _) {
        // The descriptor is released regardless.
      }
    });
  }

  private void scheduleWithLock(Runnable task) {
    schedule(() -> {
      selectorLock.lock();
      try {
        task.run();
      } finally {
        selectorLock.unlock();
      }
    });
  }

  private void schedule(Runnable task) {
    tasks.add(task);
    if (mayBlock.get() && mayBlock.compareAndSet(true, false)) {
      selector.wakeup();
    }
  }

  private void handleReadable(SelectionKey key) {
    mayBlock.set(false);
    ((PolledSocket) key.attachment()).onReadable(key);
  }

  private void runUntilClosed() {
    try {
      while (selector.isOpen()) {
        if (!hasManyClients) {
          mayBlock.set(true);
          var _ = tasks.isEmpty() ? selector.select(readHandler) : selector.selectNow(readHandler);
          mayBlock.set(false);
          runTasks();
          continue;
        }
        lastPollNanos = System.nanoTime();
        if (!poll() && !pollLateSiblings()) {
          LockSupport.parkNanos(PAUSE_NANOS);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns whether any had work. */
  private boolean pollLateSiblings() throws IOException {
    boolean hadWork = false;
    for (ClientLoop sibling : siblings) {
      if (System.nanoTime() - sibling.lastPollNanos > MAX_POLL_INTERVAL_NANOS) {
        hadWork |= sibling.poll();
      }
    }
    return hadWork;
  }

  /** Any carrier may call it. It does not block, and returns whether there was work. */
  private boolean poll() throws IOException {
    // The tasks come first, or the selector would report the sockets that they have yet to read.
    boolean hadWork = runTasks();
    if (selectorLock.tryLock()) {
      try {
        hadWork |= selector.isOpen() && selector.selectNow(readHandler) > 0;
      } finally {
        selectorLock.unlock();
      }
    }
    return runTasks() || hadWork;
  }

  private boolean runTasks() {
    boolean hadWork = false;
    for (Runnable task; (task = tasks.poll()) != null; hadWork = true) {
      task.run();
    }
    return hadWork;
  }

  /** Close the loop's sockets first. */
  @Override
  public void close() {
    closeLater(selector);
  }
}
