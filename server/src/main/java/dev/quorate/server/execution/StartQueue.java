package dev.quorate.server.execution;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Starts long statements a few at a time. Statements of one query ID start in arrival order, and
 * the IDs take turns, so that a burst of one kind delays no other. {@link WorkerThrottle} charges
 * work after it is done, so it cannot keep hundreds that arrive together from all creating threads
 * and allocating at once. It is thread-safe. See journal/overload-pacing.md.
 */
final class StartQueue {
  private static final int TICK_MILLIS = 5;

  /** A statement that blocks keeps its slot only this long, so it need not report that it does. */
  static final int LEASE_TICKS = 4;

  /**
   * While the running statements use every core, more would only hold memory. One still starts this
   * often, so that a batch does not wait for hours of reports.
   */
  static final int SATURATED_INTERVAL_TICKS = 10;

  static final int TIMEOUT_TICKS = 15_000 / TICK_MILLIS;

  /** The position of one statement in the queue, and then its right to run. */
  final class Slot implements AutoCloseable {
    private final long queryId;
    private final Consumer<Slot> start;
    private final Consumer<SqlException> onTimeout;

    /** The end of the wait, or of the lease. Guarded by the queue's monitor. */
    private long deadlineTick;

    /** Confined to the statement's worker. */
    private boolean isClosed;

    private Slot(long queryId, Consumer<Slot> start, Consumer<SqlException> onTimeout) {
      this.queryId = queryId;
      this.start = start;
      this.onTimeout = onTimeout;
    }

    /** Starts the statement now if it is waiting, because it is short or about to fail. */
    void startOutOfOrder() {
      if (removeWaiter(this)) {
        start.accept(this);
      }
    }

    /** Lets the next statement start. Later calls have no effect. */
    @Override
    public void close() {
      if (!isClosed) {
        isClosed = true;
        removeLease(this);
        startWaiters();
      }
    }
  }

  private final int slotCount;
  private final BooleanSupplier isSuspended;
  private final BooleanSupplier isSaturated;
  private final Executor tickScheduler;

  // Guarded by this monitor. Both sets are in the order of their deadlines.
  private final SequencedSet<Slot> leases = new LinkedHashSet<>();
  private final SequencedSet<Slot> waiters = new LinkedHashSet<>();

  /** The waiters again, by query ID. The first ID has the next turn. */
  private final SequencedMap<Long, SequencedSet<Slot>> waitersByQueryId = new LinkedHashMap<>();

  private long currentTick;
  private long lastStartTick;
  private boolean isTickScheduled;

  /** No statement starts while {@code isSuspended} holds. */
  StartQueue(int slotCount, BooleanSupplier isSuspended, BooleanSupplier isSaturated) {
    this(
        slotCount,
        isSuspended,
        isSaturated,
        CompletableFuture.delayedExecutor(TICK_MILLIS, TimeUnit.MILLISECONDS));
  }

  /** {@code tickScheduler} runs a task one tick later. */
  StartQueue(
      int slotCount,
      BooleanSupplier isSuspended,
      BooleanSupplier isSaturated,
      Executor tickScheduler) {
    this.slotCount = slotCount;
    this.isSuspended = isSuspended;
    this.isSaturated = isSaturated;
    this.tickScheduler = tickScheduler;
  }

  /**
   * Calls {@code start} once, now or on any thread. It must only hand the statement to a worker. If
   * the wait times out, {@code onTimeout} precedes it.
   */
  Slot submit(long queryId, Consumer<Slot> start, Consumer<SqlException> onTimeout) {
    Slot slot = new Slot(queryId, start, onTimeout);
    boolean isFirst;
    synchronized (this) {
      isFirst = waiters.isEmpty();
      slot.deadlineTick = currentTick + TIMEOUT_TICKS;
      waiters.add(slot);
      waitersByQueryId.computeIfAbsent(queryId, _ -> new LinkedHashSet<>()).add(slot);
    }
    // The caller is an event loop, which is not to create the threads of a backlog.
    if (isFirst) {
      startWaiters();
    }
    return slot;
  }

  private void startWaiters() {
    for (Slot slot; (slot = grantLease()) != null; ) {
      slot.start.accept(slot);
    }
  }

  private @Nullable Slot grantLease() {
    // Outside the monitor, which event loops take: reading the heap's size can wait for a
    // collection.
    return hasWaiters() ? grantLease(isSuspended.getAsBoolean()) : null;
  }

  /** Returns the next waiter if it may start. A tick is scheduled while any has to wait. */
  private synchronized @Nullable Slot grantLease(boolean isSuspendedNow) {
    if (waiters.isEmpty()) {
      return null;
    }
    boolean isTooSoon =
        currentTick - lastStartTick < SATURATED_INTERVAL_TICKS && isSaturated.getAsBoolean();
    if (leases.size() >= slotCount || isTooSoon || isSuspendedNow) {
      if (!isTickScheduled) {
        isTickScheduled = true;
        tickScheduler.execute(this::handleTick);
      }
      return null;
    }
    lastStartTick = currentTick;
    Map.Entry<Long, SequencedSet<Slot>> turn = waitersByQueryId.firstEntry();
    waitersByQueryId.putLast(turn.getKey(), turn.getValue());
    Slot slot = turn.getValue().getFirst();
    removeWaiter(slot);
    slot.deadlineTick = currentTick + LEASE_TICKS;
    leases.add(slot);
    return slot;
  }

  private void handleTick() {
    synchronized (this) {
      isTickScheduled = false;
      currentTick++;
      leases.removeIf(slot -> slot.deadlineTick <= currentTick);
    }
    for (Slot slot; (slot = removeOverdueWaiter()) != null; ) {
      slot.onTimeout.accept(
          new SqlException(
              SqlState.INSUFFICIENT_RESOURCES,
              "this node is overloaded: the statement waited %d s behind other long ones"
                  .formatted(TIMEOUT_TICKS * TICK_MILLIS / 1_000)));
      slot.start.accept(slot);
    }
    startWaiters();
  }

  private synchronized @Nullable Slot removeOverdueWaiter() {
    Slot first = waiters.isEmpty() ? null : waiters.getFirst();
    return first != null && first.deadlineTick <= currentTick && removeWaiter(first) ? first : null;
  }

  private synchronized boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  private synchronized boolean removeWaiter(Slot slot) {
    waitersByQueryId.computeIfPresent(
        slot.queryId, (_, group) -> group.remove(slot) && group.isEmpty() ? null : group);
    return waiters.remove(slot);
  }

  private synchronized void removeLease(Slot slot) {
    leases.remove(slot);
  }
}
