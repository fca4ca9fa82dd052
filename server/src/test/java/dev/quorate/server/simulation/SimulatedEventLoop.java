package dev.quorate.server.simulation;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.ScheduledFuture;
import io.netty.util.concurrent.Ticker;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** The one thread, clock and source of randomness of a simulation. All nodes share it. */
public final class SimulatedEventLoop extends AbstractScheduledEventExecutor implements EventLoop {
  /** Runs tasks in order, each after a random latency. */
  public final class OrderedQueue implements Executor {
    private final long maxLatencyMicros;
    private long lastMicros;

    OrderedQueue(long maxLatencyMicros) {
      this.maxLatencyMicros = maxLatencyMicros;
    }

    @Override
    public void execute(Runnable task) {
      stall(random.nextLong(maxLatencyMicros + 1));
      runAfter(lastMicros - readMicros(), task);
    }

    /** Makes later tasks wait for at least {@code durationMicros} from now. */
    public void stall(long durationMicros) {
      lastMicros = Math.max(lastMicros, readMicros() + durationMicros);
    }
  }

  private static final long TIMEOUT_MICROS = TimeUnit.MINUTES.toMicros(10);

  public final Random random;
  Thread runningWorker;

  private final MockTicker ticker = Ticker.newMockTicker();
  private final Thread thread = Thread.currentThread();
  private final OrderedQueue tasks = new OrderedQueue(20);

  private volatile Throwable failure;

  SimulatedEventLoop(long seed) {
    // Consecutive seeds of Random start with nearly the same values.
    random = new Random(seed * 0x9E3779B97F4A7C15L);
  }

  long readMicros() {
    return NANOSECONDS.toMicros(ticker.nanoTime());
  }

  boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  /** Returns a duration below {@code maxMicros}, whose logarithm is uniform. */
  long drawMicros(long maxMicros) {
    return (long) Math.pow((double) maxMicros, random.nextDouble());
  }

  /** The deadline is a whole microsecond, or tasks of one {@link OrderedQueue} could swap. */
  void runAfter(long delayMicros, Runnable task) {
    long deadlineNanos = MICROSECONDS.toNanos(readMicros() + delayMicros);
    var _ = schedule(task, deadlineNanos - ticker.nanoTime(), NANOSECONDS);
  }

  /** Runs tasks until {@code condition} holds. It fails if a task throws, or time runs out. */
  public void runUntil(String description, BooleanSupplier condition) {
    long deadlineMicros = readMicros() + TIMEOUT_MICROS;
    runAfter(TIMEOUT_MICROS, () -> {});
    while (!condition.getAsBoolean()) {
      if (readMicros() >= deadlineMicros) {
        throw new AssertionError("timed out waiting until " + description);
      }
      ticker.advance(
          Math.max(0, nextScheduledTaskDeadlineNanos() - ticker.nanoTime()), NANOSECONDS);
      pollScheduledTask().run();
      if (failure != null) {
        throw new AssertionError("a task failed at " + readMicros() + " us: " + failure, failure);
      }
    }
  }

  public void runFor(long durationMicros) {
    long endMicros = readMicros() + durationMicros;
    runAfter(durationMicros, () -> {});
    runUntil("the time has elapsed", () -> readMicros() >= endMicros);
  }

  void fail(Throwable cause) {
    failure = cause;
  }

  ExecutorService createWorkers() {
    return Executors.newThreadPerTaskExecutor(task -> new SimulatedWorker(this, task).thread);
  }

  @Override
  public void execute(Runnable task) {
    if (inEventLoop()) {
      tasks.execute(task);
    } else {
      fail(new IllegalStateException("a task came from " + Thread.currentThread()));
    }
  }

  @Override
  public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
    return super.schedule(
        () -> {
          try {
            task.run();
          } catch (RuntimeException | Error e) {
            failure = e;
          }
        },
        delay,
        unit);
  }

  @Override
  public Ticker ticker() {
    return ticker;
  }

  @Override
  public boolean inEventLoop(Thread caller) {
    return caller.equals(thread) || caller.equals(runningWorker);
  }

  @Override
  public EventLoopGroup parent() {
    return this;
  }

  @Override
  public EventLoop next() {
    return this;
  }

  @Override
  public ChannelFuture register(Channel channel) {
    return register(new DefaultChannelPromise(channel, this));
  }

  @Override
  public ChannelFuture register(ChannelPromise promise) {
    promise.channel().unsafe().register(this, promise);
    return promise;
  }

  @Deprecated
  @Override
  public ChannelFuture register(Channel channel, ChannelPromise promise) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Future<?> terminationFuture() {
    throw new UnsupportedOperationException();
  }

  @Deprecated
  @Override
  public void shutdown() {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean isShuttingDown() {
    return false;
  }

  @Override
  public boolean isShutdown() {
    return false;
  }

  @Override
  public boolean isTerminated() {
    return false;
  }
}
