package dev.quorate.replication.simulation;

import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** A worker thread: after each latency it runs, in order, the tasks that were waiting before it. */
final class WorkQueue {
  private static final long STALL_POLL_MILLIS = 10;

  private final Scheduler scheduler;
  private final LongSupplier latencyMillis;
  private final BooleanSupplier stalled;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private boolean scheduled;
  private boolean closed;

  WorkQueue(Scheduler scheduler, LongSupplier latencyMillis, BooleanSupplier stalled) {
    this.scheduler = scheduler;
    this.latencyMillis = latencyMillis;
    this.stalled = stalled;
  }

  void submit(Runnable task) {
    tasks.addLast(task);
    scheduleGroup(0);
  }

  /** Discards the waiting tasks, as a crash does. */
  void close() {
    closed = true;
  }

  private void scheduleGroup(long delayMillis) {
    if (!scheduled && !closed && !tasks.isEmpty()) {
      scheduled = true;
      scheduler.schedule(delayMillis, this::startGroup);
    }
  }

  private void startGroup() {
    int groupSize = tasks.size();
    scheduler.schedule(latencyMillis.getAsLong(), () -> finishGroup(groupSize));
  }

  private void finishGroup(int groupSize) {
    boolean isStalled = stalled.getAsBoolean();
    for (int i = 0; i < groupSize && !closed && !isStalled; i++) {
      tasks.removeFirst().run();
    }
    scheduled = false;
    scheduleGroup(isStalled ? STALL_POLL_MILLIS : 0);
  }
}
