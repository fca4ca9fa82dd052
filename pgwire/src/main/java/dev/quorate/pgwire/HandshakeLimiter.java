package dev.quorate.pgwire;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the handshakes that one event loop has in progress. Only a few start in each iteration, so
 * they get the time that sessions leave, and a bounded part of a saturated loop. Each has one
 * packet pending at most, and their window shrinks with losses, so they yield to sessions in the
 * network too. It is confined to its loop. See journal/login-limiter.md.
 */
public final class HandshakeLimiter {
  /**
   * A busy client takes a quarter of a second for a handshake, so fewer would leave a node idle.
   */
  static final int MAX_WINDOW = 64;

  static final int MIN_WINDOW = 16;

  /** The window shrinks once over a fifth of the handshakes, or 3% of the packets, have a loss. */
  private static final int WINDOW_DECREMENT = 4;

  /** One handshake starts for this much of an iteration, which exceeds its own cost. */
  static final long ITERATION_NANOS_PER_GRANT = MICROSECONDS.toNanos(1_500);

  private static final int MIN_GRANTS_PER_ITERATION = 2;

  /** The further a loop is behind its sessions, the smaller is the share of handshakes. */
  static final int MAX_GRANTS_PER_ITERATION = 16;

  /** The connections from one address. */
  private static final class Host {
    final SequencedSet<Permit> waiting = new LinkedHashSet<>();
    int activeCount;
    int promisedCount;
    long grantedCount;
  }

  /** One connection's right to a handshake, from its request on. */
  final class Permit {
    private final Object address;
    private final Host host;
    private final Runnable onGrant;
    private final long grantedCountAtRequest;
    private boolean isActive;
    private boolean isPromised;
    private boolean isLossReportPending;

    private Permit(Object address, Host host, Runnable onGrant) {
      this.address = address;
      this.host = host;
      this.onGrant = onGrant;
      grantedCountAtRequest = host.grantedCount;
    }

    /** Returns whether the grant is to be expected before the wait so far has passed again. */
    boolean tryPromise() {
      isPromised = host.promisedCount < host.grantedCount - grantedCountAtRequest;
      host.promisedCount += isPromised ? 1 : 0;
      return isPromised;
    }

    /** Grants at once if nothing else waits, for one request in each iteration. */
    void grantIfAlone() {
      if (waitingCount == 1 && activeCount < window && !hasGrantedEarly) {
        hasGrantedEarly = true;
        grant();
      }
    }

    /** Adapts the window to whether the handshake has needed a retransmission so far. */
    void recordLoss(boolean hasLoss) {
      if (isLossReportPending) {
        isLossReportPending = false;
        window =
            Math.clamp(hasLoss ? window - WINDOW_DECREMENT : window + 1, MIN_WINDOW, MAX_WINDOW);
      }
    }

    /** Withdraws the request or ends the grant. Further calls do nothing. */
    void release() {
      if (isActive) {
        isActive = false;
        host.activeCount--;
        activeCount--;
        scheduleGrants();
      }
      leaveQueue();
      if (host.activeCount == 0 && host.waiting.isEmpty()) {
        hostsByAddress.remove(address, host);
      }
    }

    private void grant() {
      leaveQueue();
      isActive = true;
      isLossReportPending = true;
      host.activeCount++;
      host.grantedCount++;
      activeCount++;
      hostsByAddress.putLast(address, host);
      onGrant.run();
    }

    private void leaveQueue() {
      if (host.waiting.remove(this)) {
        waitingCount--;
        host.promisedCount -= isPromised ? 1 : 0;
      }
    }
  }

  private final Executor nextIteration;
  private final LongSupplier clock;

  /** In the order of their last grants. */
  private final SequencedMap<Object, Host> hostsByAddress = new LinkedHashMap<>();

  private int window = MAX_WINDOW;
  private int activeCount;
  private int waitingCount;
  private boolean areGrantsScheduled;
  private boolean hasGrantedEarly;

  public HandshakeLimiter(EventLoop eventLoop) {
    // Unlike a plain task, a scheduled one runs only after the loop has polled its sockets again.
    this(
        task -> {
          var _ = eventLoop.schedule(task, 0, NANOSECONDS);
        },
        eventLoop.ticker()::nanoTime);
  }

  HandshakeLimiter(Executor nextIteration, LongSupplier clock) {
    this.nextIteration = nextIteration;
    this.clock = clock;
  }

  /** {@code onGrant} runs in a later task, by which time a closed socket has been noticed. */
  Permit requestPermit(Object address, Runnable onGrant) {
    Host host = hostsByAddress.computeIfAbsent(address, _ -> new Host());
    Permit permit = new Permit(address, host, onGrant);
    host.waiting.add(permit);
    waitingCount++;
    scheduleGrants();
    return permit;
  }

  boolean hasRecentLoss() {
    return window < MAX_WINDOW;
  }

  private void scheduleGrants() {
    if (!areGrantsScheduled && activeCount < window && waitingCount > 0) {
      areGrantsScheduled = true;
      long scheduledNanos = clock.getAsLong();
      nextIteration.execute(() -> grantPermits(clock.getAsLong() - scheduledNanos));
    }
  }

  private void grantPermits(long iterationNanos) {
    areGrantsScheduled = false;
    hasGrantedEarly = false;
    int count =
        Math.clamp(
            iterationNanos / ITERATION_NANOS_PER_GRANT,
            MIN_GRANTS_PER_ITERATION,
            MAX_GRANTS_PER_ITERATION);
    for (Host host; count-- > 0 && activeCount < window && (host = findNextHost()) != null; ) {
      host.waiting.getFirst().grant();
    }
    scheduleGrants();
  }

  /** By the fewest active handshakes, or a slow or dead host would come to hold all permits. */
  private @Nullable Host findNextHost() {
    Host next = null;
    for (Host host : hostsByAddress.values()) {
      if (!host.waiting.isEmpty() && (next == null || host.activeCount < next.activeCount)) {
        next = host;
        if (next.activeCount == 0) {
          break;
        }
      }
    }
    return next;
  }
}
