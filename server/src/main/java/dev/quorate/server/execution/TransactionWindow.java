package dev.quorate.server.execution;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts the open transaction blocks of one event loop's sessions against a {@link WindowLimit}.
 * Past the capacity, a block then starts only when another ends, so the backlog waits where it has
 * done no work and holds no lock. It is confined to its loop.
 */
public final class TransactionWindow {
  /**
   * With fewer blocks open or waiting on a node, none is held. PostgreSQL rarely has this many
   * connections, so its programs get no 53000 from the window.
   */
  static final int MIN_NODE_DEMAND = 500;

  /** A block stops counting after this and {@link #LEASE_DURATION_COUNT} typical durations. */
  static final long MIN_LEASE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int LEASE_DURATION_COUNT = 4;

  /**
   * The window of {@link TransactionPacer.Work#DEFERRED_BLOCK}. So few keep their rows busy, and
   * more would only repeat work that ends in a refusal.
   */
  static final int MAX_DEFERRED_COUNT = 4;

  private static final long DEFERRED_LEASE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * A block that has awaited its client for this long in all leaves the window, once the client is
   * known to be the cause. The ledger's nine round trips take less in an overload.
   */
  static final long MAX_CLIENT_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** TCP delays an acknowledgment for this long, so a shorter wait says nothing of its cause. */
  private static final long ACKNOWLEDGMENT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  private static final long CLIENT_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** One open block. */
  public final class Slot {
    private final long startNanos = clock.getAsLong();

    /** The sum of the waits for the client that have ended. */
    private long clientWaitNanos;

    private long clientWaitStartNanos;

    /** Null unless the block awaits its client. */
    private @Nullable LongPredicate isClientIdle;

    /**
     * Notes that the block awaits its client's next request.
     *
     * @param isClientIdle gets the length of this wait, and returns whether the client has had its
     *     reply and has sent nothing since. Otherwise the wait is in the network or on this loop
     */
    public void startClientWait(LongPredicate isClientIdle) {
      this.isClientIdle = isClientIdle;
      clientWaitStartNanos = clock.getAsLong();
    }

    public void endClientWait() {
      if (isClientIdle != null) {
        isClientIdle = null;
        clientWaitNanos += clock.getAsLong() - clientWaitStartNanos;
      }
    }

    /** Its time so far is its sample, so think time adds little to the mean and to its noise. */
    private boolean leaveIfClientIsIdle(long nowNanos) {
      long waitNanos = nowNanos - clientWaitStartNanos;
      boolean leaves =
          isClientIdle != null
              && waitNanos >= ACKNOWLEDGMENT_DELAY_NANOS
              && clientWaitNanos + waitNanos >= MAX_CLIENT_WAIT_NANOS
              && isClientIdle.test(waitNanos);
      if (leaves) {
        limit.recordIdleClient(startNanos, nowNanos);
      }
      return leaves;
    }

    /** Call it once, when the block has ended. */
    public void release() {
      long nowNanos = clock.getAsLong();
      if (countedSlots.remove(this) || expiredSlots.remove(this)) {
        limit.recordEnd(startNanos, nowNanos);
      } else {
        deferredSlots.remove(this);
      }
      releaseListener.run();
    }
  }

  private final LongSupplier clock;
  private final WindowLimit limit;
  private final int minDemand;
  private final Runnable releaseListener;

  // In the order of their starts. Idle and blocked ones expire, so that they keep no one out.
  private final SequencedSet<Slot> expiredSlots = new LinkedHashSet<>();
  private final SequencedSet<Slot> countedSlots = new LinkedHashSet<>();

  private final SequencedSet<Slot> deferredSlots = new LinkedHashSet<>();

  private long lastClientCheckNanos;

  TransactionWindow(
      LongSupplier clock, LongSupplier wallClockMillis, int loopCount, Runnable releaseListener) {
    this.clock = clock;
    this.releaseListener = releaseListener;
    limit = new WindowLimit(wallClockMillis);
    minDemand = Math.ceilDiv(MIN_NODE_DEMAND, loopCount);
  }

  /** Returns whether a block may start, while {@code waitingCount} wait for that. */
  boolean hasRoom(int waitingCount) {
    long nowNanos = clock.getAsLong();
    if (nowNanos - lastClientCheckNanos >= CLIENT_CHECK_INTERVAL_NANOS) {
      lastClientCheckNanos = nowNanos;
      countedSlots.removeIf(slot -> slot.leaveIfClientIsIdle(nowNanos));
      expiredSlots.removeIf(slot -> slot.leaveIfClientIsIdle(nowNanos));
    }
    expireSlots(
        nowNanos - MIN_LEASE_NANOS - LEASE_DURATION_COUNT * limit.peekDurationNanos(nowNanos));
    int openCount = expiredSlots.size() + countedSlots.size();
    boolean isEnforced = openCount + waitingCount >= minDemand;
    limit.advance(nowNanos, countedSlots.size(), isEnforced);
    return !isEnforced || countedSlots.size() < limit.getLimit();
  }

  boolean hasRoomForDeferred() {
    while (!deferredSlots.isEmpty()
        && clock.getAsLong() - deferredSlots.getFirst().startNanos > DEFERRED_LEASE_NANOS) {
      deferredSlots.removeFirst();
    }
    return deferredSlots.size() < MAX_DEFERRED_COUNT;
  }

  /**
   * Returns whether the limit is known to cost no throughput, so that its waiters may be refused.
   */
  boolean mayRefuse() {
    return limit.hasFoundQueue();
  }

  /** Makes the slots count that started at {@code oldestNanos} or later. It can move back. */
  private void expireSlots(long oldestNanos) {
    while (!countedSlots.isEmpty() && countedSlots.getFirst().startNanos - oldestNanos < 0) {
      expiredSlots.addLast(countedSlots.removeFirst());
    }
    while (!expiredSlots.isEmpty() && expiredSlots.getLast().startNanos - oldestNanos >= 0) {
      countedSlots.addFirst(expiredSlots.removeLast());
    }
  }

  Slot openSlot(boolean isDeferred) {
    Slot slot = new Slot();
    (isDeferred ? deferredSlots : countedSlots).add(slot);
    limit.recordOpenCount(countedSlots.size());
    return slot;
  }
}
