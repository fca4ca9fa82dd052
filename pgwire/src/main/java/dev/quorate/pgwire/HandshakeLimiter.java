package dev.quorate.pgwire;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Limits the handshakes that one event loop has in progress. Each has one step or one packet
 * pending, so logins add little to an iteration of the loop or to a queue of the network, and they
 * slow down as soon as either does. It is confined to its loop. See journal/login-limiter.md.
 */
public final class HandshakeLimiter {
  static final int MAX_ACTIVE_COUNT = 16;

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
      host.activeCount++;
      host.grantedCount++;
      activeCount++;
      hostsByAddress.putLast(address, host);
      onGrant.run();
    }

    private void leaveQueue() {
      if (host.waiting.remove(this) && isPromised) {
        host.promisedCount--;
      }
    }
  }

  private final Executor eventLoop;

  /** In the order of their last grants. */
  private final SequencedMap<Object, Host> hostsByAddress = new LinkedHashMap<>();

  private int activeCount;
  private boolean areGrantsScheduled;

  public HandshakeLimiter(Executor eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** {@code onGrant} runs in a later task, by which time a closed socket has been noticed. */
  Permit requestPermit(Object address, Runnable onGrant) {
    Host host = hostsByAddress.computeIfAbsent(address, _ -> new Host());
    Permit permit = new Permit(address, host, onGrant);
    host.waiting.add(permit);
    scheduleGrants();
    return permit;
  }

  private void scheduleGrants() {
    if (!areGrantsScheduled && activeCount < MAX_ACTIVE_COUNT) {
      areGrantsScheduled = true;
      eventLoop.execute(this::grantPermits);
    }
  }

  private void grantPermits() {
    areGrantsScheduled = false;
    for (Host host; activeCount < MAX_ACTIVE_COUNT && (host = findNextHost()) != null; ) {
      host.waiting.getFirst().grant();
    }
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
