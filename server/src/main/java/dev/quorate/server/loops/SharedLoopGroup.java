package dev.quorate.server.loops;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.sun.management.OperatingSystemMXBean;
import dev.quorate.sql.executor.SchedulerStatistics;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * Event loops that share threads while the host is short of cores. Normally each loop blocks on its
 * own thread. When those threads wait in run queues, a few of them poll all the loops instead, so
 * that a request costs no wake-up and no context switch. Channels never change loops.
 */
public final class SharedLoopGroup extends MultiThreadIoEventLoopGroup {
  /** The pause of a thread whose loops were all idle. */
  static final long POLL_INTERVAL_NANOS = MICROSECONDS.toNanos(150);

  /** The same with {@link ThreadCountPolicy#MANY_CONNECTIONS}. */
  private static final long LONG_POLL_INTERVAL_NANOS = MICROSECONDS.toNanos(400);

  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** Some threads have more loops than others, so the loops take turns at being among those. */
  private static final long ROTATION_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  private final List<SharedLoop> loops = new ArrayList<>();

  /**
   * Thread {@code i} of these runs the loops whose rotated index is {@code i} modulo their number,
   * and any other while those are idle.
   */
  private volatile int threadCount;

  private volatile long pollIntervalNanos = POLL_INTERVAL_NANOS;
  private final AtomicInteger forwardedSessionCount = new AtomicInteger();

  /** How often a sharing thread has found no work in any loop. */
  private final LongAdder idleCount = new LongAdder();

  // Confined to the first loop.
  private final ThreadCountPolicy policy;
  private List<SchedulerStatistics> lastStatistics = List.of();
  private long lastSampleNanos;

  SharedLoopGroup(int loopCount, ThreadFactory threadFactory) {
    super(loopCount, threadFactory, EpollIoHandler.newFactory());
    forEach(loop -> loops.add((SharedLoop) loop));
    threadCount = loopCount;
    policy = new ThreadCountPolicy(loopCount, Runtime.getRuntime().availableProcessors());
  }

  /** Starts a group that adjusts its threads to the load, as far as {@code scheduling} allows. */
  public static SharedLoopGroup start(
      int loopCount, LoopScheduling scheduling, ThreadFactory threadFactory) {
    SharedLoopGroup group = new SharedLoopGroup(loopCount, threadFactory);
    if (scheduling.mayShare()) {
      group.scheduleSamples(group::adjustThreadCount);
    }
    if (scheduling.mayPin()) {
      LoopPinner pinner =
          new LoopPinner(Math.toIntExact(ProcessHandle.current().pid()), SYSTEM::getProcessCpuTime);
      group.scheduleSamples(
          () -> pinner.adjustAffinity(group.listPinnableThreads(), System.nanoTime()));
    }
    return group;
  }

  /** Counts other nodes' sessions, which share a few channels, for the group of {@code loop}. */
  public static void addForwardedSessions(EventLoop loop, int count) {
    if (loop.parent() instanceof SharedLoopGroup group) {
      group.forwardedSessionCount.addAndGet(count);
    }
  }

  private void scheduleSamples(Runnable task) {
    var _ = loops.getFirst().scheduleWithFixedDelay(task, 0, SAMPLE_INTERVAL_NANOS, NANOSECONDS);
  }

  /** Threads that poll all loops have no reason to stay on one core. */
  private List<Path> listPinnableThreads() {
    return isSharing()
        ? List.of()
        : loops.stream().map(SharedLoop::getHomeThreadDirectory).filter(Objects::nonNull).toList();
  }

  @Override
  protected IoEventLoop newChild(
      Executor executor, IoHandlerFactory handlerFactory, Object... unused) {
    return new SharedLoop(this, executor, handlerFactory);
  }

  void setThreadCount(int count) {
    if (count != threadCount) {
      threadCount = count;
      loops.forEach(SharedLoop::wakeHomeThread);
    }
  }

  boolean isSharing() {
    return threadCount < loops.size();
  }

  /** Runs on the thread of {@code home}, until sharing ends or that loop shuts down. */
  void pollWhileSharing(SharedLoop home) {
    int threadIndex = loops.indexOf(home);
    for (int count; (count = threadCount) < loops.size() && !home.isShuttingDown(); ) {
      if (threadIndex >= count) {
        LockSupport.parkNanos(SAMPLE_INTERVAL_NANOS);
      } else if (!pollLoops(threadIndex, count) && !pollLoops(0, 1)) {
        idleCount.increment();
        LockSupport.parkNanos(pollIntervalNanos);
      }
    }
  }

  private boolean pollLoops(int firstIndex, int stride) {
    int offset = Math.floorMod(System.nanoTime() / ROTATION_INTERVAL_NANOS, loops.size());
    boolean hadWork = false;
    for (int index = firstIndex; index < loops.size(); index += stride) {
      hadWork |= loops.get((index + offset) % loops.size()).poll();
    }
    return hadWork;
  }

  private void adjustThreadCount() {
    int channelCount = loops.stream().mapToInt(SharedLoop::getChannelCount).sum();
    pollIntervalNanos =
        channelCount >= ThreadCountPolicy.MANY_CONNECTIONS
            ? LONG_POLL_INTERVAL_NANOS
            : POLL_INTERVAL_NANOS;
    boolean hasManyConnections =
        policy.hasManyConnections(channelCount, forwardedSessionCount.get());
    // A sample reads files of /proc and of the control group, for about 1% of a core.
    if (!isSharing() && !policy.mayShare(hasManyConnections)) {
      lastStatistics = List.of();
      return;
    }
    long nowNanos = System.nanoTime();
    List<SchedulerStatistics> statistics =
        loops.stream().map(SharedLoop::readHomeThreadStatistics).toList();
    if (!lastStatistics.isEmpty()) {
      setThreadCount(
          ThreadCountPolicy.isHostDedicated(SYSTEM.getProcessCpuLoad(), SYSTEM.getCpuLoad())
              ? loops.size()
              : policy.chooseThreadCount(
                  threadCount,
                  ThreadCountPolicy.Load.between(
                      lastStatistics,
                      statistics,
                      nowNanos - lastSampleNanos,
                      idleCount.sumThenReset()),
                  hasManyConnections));
    }
    lastStatistics = statistics;
    lastSampleNanos = nowNanos;
  }
}
