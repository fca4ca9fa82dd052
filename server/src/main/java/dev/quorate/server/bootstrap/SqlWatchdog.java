package dev.quorate.server.bootstrap;

import dev.quorate.transaction.MemoryBudget;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks that every SQL event loop still runs tasks, and relieves memory pressure that no request
 * has. Time is counted in ticks, so a pause of the whole process is not mistaken for a hang.
 */
final class SqlWatchdog implements AutoCloseable {
  private static final Duration TICK = Duration.ofMillis(100);
  static final int UNHEALTHY_TICKS = 50;
  static final int HALT_TICKS = 600;

  private final Supplier<? extends Iterable<? extends Executor>> eventLoops;
  private final Consumer<Throwable> onHang;
  private final ScheduledExecutorService scheduler =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("sql-watchdog").daemon().factory());

  /** The ticks for which the last probe of each loop has been queued, or 0 if it has run. */
  private Map<Executor, AtomicInteger> delaysByLoop = Map.of();

  private volatile int maxDelayTicks;

  /** {@code eventLoops} gives the current loops, and none while they are being replaced. */
  SqlWatchdog(
      Supplier<? extends Iterable<? extends Executor>> eventLoops, Consumer<Throwable> onHang) {
    this.eventLoops = eventLoops;
    this.onHang = onHang;
  }

  void start() {
    var _ =
        scheduler.scheduleWithFixedDelay(
            this::handleTick, TICK.toMillis(), TICK.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Returns why the node cannot serve SQL, or null if it can. */
  @Nullable String findHangReason() {
    int delayTicks = maxDelayTicks;
    return delayTicks < UNHEALTHY_TICKS
        ? null
        : "an SQL event loop has run no task for %d s"
            .formatted(TICK.multipliedBy(delayTicks).toSeconds());
  }

  void handleTick() {
    Map<Executor, AtomicInteger> delays = new HashMap<>();
    int maxTicks = 0;
    for (Executor loop : eventLoops.get()) {
      AtomicInteger delay = delaysByLoop.getOrDefault(loop, new AtomicInteger());
      delays.put(loop, delay);
      int delayTicks = delay.getAndIncrement();
      maxTicks = Math.max(maxTicks, delayTicks);
      if (delayTicks == 0) {
        runUnlessRejected(() -> loop.execute(() -> delay.set(0)));
      }
    }
    delaysByLoop = delays;
    maxDelayTicks = maxTicks;
    if (maxTicks >= HALT_TICKS) {
      onHang.accept(new IllegalStateException(findHangReason()));
    }
    runUnlessRejected(MemoryBudget.PROCESS::relievePressure);
  }

  private static void runUnlessRejected(Runnable submission) {
    try {
      submission.run();
    } catch (RejectedExecutionException _) {
      // A loop that has ended never runs its probe, which counts as a hang unless it is replaced.
    }
  }

  @Override
  public void close() {
    scheduler.shutdownNow();
  }
}
