package dev.quorate.server.loops;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.quorate.sql.executor.SchedulerStatistics;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that the thread of another loop can poll. Only its owner runs it, and taking
 * ownership orders the owners' memory accesses, so state that is confined to the loop needs no
 * lock. Such state must not be tied to a thread from one task to the next.
 */
final class SharedLoop extends SingleThreadIoEventLoop {
  /** Bounds the tasks of one poll, so that they starve neither the sockets nor other loops. */
  private static final long TASK_QUANTUM_NANOS = MILLISECONDS.toNanos(1);

  private static final long DEFAULT_TASK_TIMEOUT_NANOS = MILLISECONDS.toNanos(1_000);
  private static final int UNCOUNTED = Integer.MAX_VALUE;

  private final SharedLoopGroup group;
  private final AtomicReference<@Nullable Thread> owner = new AtomicReference<>();
  private volatile @Nullable Thread homeThread;
  private volatile @Nullable Path homeThreadDirectory;

  // Guarded by ownership.
  private boolean isPolling;
  private int queuedTaskCount;
  private long taskDeadlineNanos;

  SharedLoop(SharedLoopGroup group, Executor executor, IoHandlerFactory handlerFactory) {
    super(group, executor, handlerFactory);
    this.group = group;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Threads have identity, and this is a hot path.
  public boolean inEventLoop(Thread thread) {
    return owner.get() == thread;
  }

  @Override
  protected void run() {
    acquireOwnership();
    homeThread = Thread.currentThread();
    try {
      homeThreadDirectory = SchedulerStatistics.CURRENT_THREAD.toRealPath();
    } catch (IOException _) {
      // Without statistics, no contention is seen and every loop keeps its thread.
    }
    super.run();
  }

  /** Runs on the home thread, which owns the loop before and after. */
  @Override
  protected int runIo() {
    if (!group.isSharing() || isShuttingDown()) {
      return super.runIo();
    }
    owner.set(null);
    try {
      group.pollWhileSharing(this);
    } finally {
      acquireOwnership();
    }
    // Blocking now could miss a new change, whose wake-up task another owner may have run.
    return 0;
  }

  /**
   * Runs the queued tasks and the due timers, and the tasks that follow only until the quantum
   * ends. Netty would go on for a second, and a few streaming results supply tasks of milliseconds
   * each without end.
   */
  @Override
  protected boolean runAllTasks(long timeoutNanos) {
    queuedTaskCount = UNCOUNTED;
    taskDeadlineNanos = System.nanoTime() + TASK_QUANTUM_NANOS;
    return super.runAllTasks(DEFAULT_TASK_TIMEOUT_NANOS);
  }

  @Override
  protected @Nullable Runnable pollTask() {
    if (queuedTaskCount == UNCOUNTED) {
      // Only now has Netty added the due timers, which send the keep-alives.
      queuedTaskCount = pendingTasks();
    }
    return queuedTaskCount-- > 0 || System.nanoTime() - taskDeadlineNanos < 0
        ? super.pollTask()
        : null;
  }

  /** The I/O handler does not block while there are tasks. */
  @Override
  protected boolean hasTasks() {
    return isPolling || super.hasTasks();
  }

  /**
   * Handles the ready sockets and tasks without blocking, unless another thread owns the loop.
   * Returns whether there were any.
   */
  boolean poll() {
    if (homeThread == null || !tryAcquireOwnership()) {
      return false;
    }
    try {
      isPolling = true;
      int socketCount = super.runIo();
      return runAllTasks(TASK_QUANTUM_NANOS) || socketCount > 0;
    } finally {
      isPolling = false;
      owner.set(null);
    }
  }

  /** Starts or wakes the home thread, whether it waits for sockets or is parked. */
  void wakeHomeThread() {
    if (!isShuttingDown()) {
      execute(() -> {});
    }
    LockSupport.unpark(homeThread);
  }

  /** It is thread-safe. */
  int getChannelCount() {
    return getNumOfRegisteredChannels();
  }

  /** Returns null until the home thread has started, or without /proc. */
  @Nullable Path getHomeThreadDirectory() {
    return homeThreadDirectory;
  }

  SchedulerStatistics readHomeThreadStatistics() {
    Path directory = homeThreadDirectory;
    return directory == null ? SchedulerStatistics.ZERO : SchedulerStatistics.read(directory);
  }

  private void acquireOwnership() {
    while (!tryAcquireOwnership()) {
      LockSupport.parkNanos(SharedLoopGroup.POLL_INTERVAL_NANOS);
    }
  }

  private boolean tryAcquireOwnership() {
    return owner.compareAndSet(null, Thread.currentThread());
  }
}
