package dev.quorate.server.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.quorate.replication.Replica;
import dev.quorate.replication.RequestRefusedException;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The one thread that calls the state machine. It is the event loop of the protocol's sockets, so a
 * message needs no hand-off. Each cycle is a tick, every input that is ready, and one flush.
 */
final class ProtocolThread implements AutoCloseable {
  private static final long TICK_MILLIS = 5;
  private static final long CALL_TIMEOUT_MILLIS = 2_000;

  /** The weight of a new sample in the mean wake-up time is the inverse of this. */
  private static final int WAKE_UP_SAMPLE_COUNT = 64;

  /** Keeps one pause of the process from looking like a lasting shortage of cores. */
  private static final long MAX_WAKE_UP_SAMPLE_NANOS = MILLISECONDS.toNanos(3);

  /** An operator's request, or a query, to the state machine. */
  @FunctionalInterface
  interface Call<T> {
    T apply(Replica replica) throws RequestRefusedException;
  }

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(
          1, Thread.ofPlatform().name("protocol").daemon().factory(), EpollIoHandler.newFactory());
  private final EventLoop eventLoop = group.next();
  private final Consumer<Throwable> failureHandler;
  private final AtomicBoolean cycleRequested = new AtomicBoolean();
  private final Runnable finishCycleTask = this::finishCycle;
  private final Runnable scheduleCycleTask = this::scheduleCycle;

  private @Nullable Replica replica;
  private Consumer<Replica> cycleFinisher = _ -> {};
  private boolean ticked;
  private long nextTickNanos;
  private long meanWakeUpNanos;
  private volatile boolean stopped;

  ProtocolThread(Consumer<Throwable> failureHandler) {
    this.failureHandler = failureHandler;
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  long getThreadId() {
    return eventLoop.submit(() -> Thread.currentThread().threadId()).syncUninterruptibly().getNow();
  }

  /** Creates the state machine on this thread; {@code cycleFinisher} must flush it. */
  void start(Supplier<Replica> factory, Consumer<Replica> cycleFinisher) {
    eventLoop
        .submit(() -> {
          this.cycleFinisher = cycleFinisher;
          replica = factory.get();
        })
        .syncUninterruptibly();
    nextTickNanos = System.nanoTime();
    var _ = eventLoop.scheduleWithFixedDelay(this::onTick, 0, TICK_MILLIS, MILLISECONDS);
  }

  /** The lateness of a tick is the time for which this thread waited for a core, or was busy. */
  private void onTick() {
    long nowNanos = System.nanoTime();
    long latenessNanos = Math.clamp(nowNanos - nextTickNanos, 0, MAX_WAKE_UP_SAMPLE_NANOS);
    meanWakeUpNanos += (latenessNanos - meanWakeUpNanos) / WAKE_UP_SAMPLE_COUNT;
    nextTickNanos = nowNanos + MILLISECONDS.toNanos(TICK_MILLIS);
    requestCycle();
  }

  /** Creates a pacer that requests a cycle after each hold, if {@code hasQueuedWork}. */
  GroupPacer createPacer(BooleanSupplier hasQueuedWork) {
    return new GroupPacer(
        eventLoop,
        () -> meanWakeUpNanos,
        () -> {
          if (hasQueuedWork.getAsBoolean()) {
            requestCycle();
          }
        });
  }

  /** Passes an input from any thread. After a stop it is dropped. */
  void submitInput(Consumer<Replica> input) {
    execute(() -> runInput(input));
  }

  /** Passes an input on this thread, outside any effect. */
  void runInput(Consumer<Replica> input) {
    invokeReplica(input);
    requestCycle();
  }

  /** Runs {@code call} as an input. The result fails if it is refused or the node has stopped. */
  <T> CompletableFuture<T> submitCall(Call<T> call) {
    CompletableFuture<T> result = new CompletableFuture<>();
    submitInput(current -> {
      try {
        if (!result.isDone()) {
          result.complete(call.apply(current));
        }
      } catch (RequestRefusedException e) {
        result.completeExceptionally(e);
      }
    });
    return result.orTimeout(CALL_TIMEOUT_MILLIS, MILLISECONDS);
  }

  /** Makes a cycle end after this call. Any thread may call it. */
  void requestCycle() {
    if (!cycleRequested.get() && cycleRequested.compareAndSet(false, true)) {
      if (eventLoop.inEventLoop()) {
        scheduleCycle();
      } else {
        execute(scheduleCycleTask);
      }
    }
  }

  /**
   * The event loop polls its sockets before it takes scheduled tasks, but not between plain ones.
   * Cycles as plain tasks would follow each other under load, and no acknowledgment would be read.
   */
  private void scheduleCycle() {
    if (!stopped) {
      var _ = eventLoop.schedule(finishCycleTask, 0, NANOSECONDS);
    }
  }

  private void finishCycle() {
    cycleRequested.set(false);
    invokeReplica(cycleFinisher);
    ticked = false;
  }

  private void invokeReplica(Consumer<Replica> action) {
    if (stopped || replica == null) {
      return;
    }
    try {
      if (!ticked) {
        ticked = true;
        replica.tick(NANOSECONDS.toMillis(System.nanoTime()));
      }
      action.accept(Objects.requireNonNull(replica));
    } catch (RuntimeException | Error e) {
      fail(e);
    }
  }

  private void execute(Runnable task) {
    try {
      eventLoop.execute(task);
    } catch (RejectedExecutionException e) {
      stopped = true;
    }
  }

  /** Stops the state machine for good, and reports why. Any thread may call it. */
  void fail(Throwable cause) {
    stopped = true;
    failureHandler.accept(cause);
  }

  /** Stops the state machine and closes its sockets. */
  @Override
  public void close() {
    stopped = true;
    group.shutdownGracefully(0, 1_000, MILLISECONDS).syncUninterruptibly();
  }
}
