package dev.quorate.server.replica;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the next group of commits, or of reads, may start. Messages, syncs and wake-ups cost
 * the same for a group of any size, so groups should be large when cores are scarce.
 *
 * <p>A group holds the next one until all groups have completed, or for {@link #PIPELINE_NANOS}.
 * While threads wait for cores, and the group had several members, the hold also lasts for a
 * minimum spacing. A timer ends the hold, so work that is queued meanwhile wakes no thread. See
 * journal/protocol-groups.md.
 */
final class GroupPacer {
  private static final long PIPELINE_NANOS = Duration.ofMillis(1).toNanos();
  private static final long MAX_SPACING_NANOS = Duration.ofMillis(2).toNanos();

  /** A thread that finds an idle core wakes within this time. */
  private static final long IDLE_WAKE_UP_NANOS = 100_000;

  /** A transaction needs about this many wake-ups, so the spacing is near what it already waits. */
  private static final int WAKE_UPS_PER_SPACING = 16;

  /** Smaller groups get a part of the maximum spacing, and a lone client gets none. */
  static final int FULL_SPACING_MEMBER_COUNT = 5;

  private final EventExecutor executor;
  private final LongSupplier wakeUpNanos;
  private final Runnable releaseListener;
  private final Runnable releaseTask = this::releaseHold;

  private volatile boolean isHolding;
  private @Nullable Future<?> timer;
  private long spacingEndNanos;
  private long holdEndNanos;

  /**
   * @param wakeUpNanos supplies how long a thread has recently waited for a core
   * @param releaseListener runs after each hold, and must look for queued work
   */
  GroupPacer(EventExecutor executor, LongSupplier wakeUpNanos, Runnable releaseListener) {
    this.executor = executor;
    this.wakeUpNanos = wakeUpNanos;
    this.releaseListener = releaseListener;
  }

  /**
   * Any thread may call it. If it is true, the listener will see the work queued before the call.
   */
  boolean isHolding() {
    return isHolding;
  }

  // The remaining methods run on the executor.

  void onGroupStarted(int memberCount) {
    long nowNanos = executor.ticker().nanoTime();
    long spacingNanos = computeSpacingNanos(memberCount);
    spacingEndNanos = nowNanos + spacingNanos;
    holdFor(nowNanos, Math.max(spacingNanos, PIPELINE_NANOS));
  }

  void onAllGroupsCompleted() {
    long nowNanos = executor.ticker().nanoTime();
    if (nowNanos - spacingEndNanos >= 0) {
      cancelTimer();
      releaseHold();
    } else if (spacingEndNanos != holdEndNanos) {
      holdFor(nowNanos, spacingEndNanos - nowNanos);
    }
  }

  private long computeSpacingNanos(int memberCount) {
    long limitNanos =
        MAX_SPACING_NANOS
            * (Math.clamp(memberCount, 1, FULL_SPACING_MEMBER_COUNT) - 1)
            / (FULL_SPACING_MEMBER_COUNT - 1);
    return Math.clamp(
        WAKE_UPS_PER_SPACING * (wakeUpNanos.getAsLong() - IDLE_WAKE_UP_NANOS), 0, limitNanos);
  }

  private void holdFor(long nowNanos, long durationNanos) {
    cancelTimer();
    isHolding = true;
    holdEndNanos = nowNanos + durationNanos;
    timer = executor.schedule(releaseTask, durationNanos, NANOSECONDS);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }

  private void releaseHold() {
    timer = null;
    isHolding = false;
    releaseListener.run();
  }
}
