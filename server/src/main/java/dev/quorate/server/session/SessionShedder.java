package dev.quorate.server.session;

import dev.quorate.replication.Shedding;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Moves the clients off a slow node, at a rate at which its peers can log them in. A session whose
 * transaction holds locks ends at once, and {@link LockGate} keeps the others from taking any. Of
 * those, the ones that wait there go first, and then the rest of those in a transaction. See
 * journal/shedding.md.
 */
final class SessionShedder implements AutoCloseable {
  private static final long STEP_MILLIS = 100;

  /** Idle sessions are spread over this many steps. */
  static final int STEP_COUNT = 50;

  /** At 4 ms each, the logins then take a third of the cores of three peers like this node. */
  private static final int SESSIONS_PER_STEP_AND_CORE = 25;

  private static final int THROTTLING_DIVISOR = 8;

  /** A stalled process makes up for this many missed steps at a time. */
  private static final int MAX_STEPS_PER_RUN = 5;

  /** The sessions that hold locks, the others in a transaction, and the rest. */
  record SessionCounts(int holderCount, int activeCount, int idleCount) {}

  private final NodeContext node;
  private final SessionRegistry registry;
  private final int coreCount;
  private final Future<?> ticker;

  /** The process IDs of the sessions that have been told to end. Some first finish a request. */
  private final Set<Integer> endingIds = new HashSet<>();

  private int remainingStepCount = STEP_COUNT;
  private long lastRunNanos = System.nanoTime();

  SessionShedder(NodeContext node, SessionRegistry registry, EventLoop eventLoop, int coreCount) {
    this.node = node;
    this.registry = registry;
    this.coreCount = coreCount;
    ticker =
        eventLoop.scheduleWithFixedDelay(
            this::shedSessions, STEP_MILLIS, STEP_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void shedSessions() {
    long nowNanos = System.nanoTime();
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - lastRunNanos);
    int stepCount =
        Math.clamp((elapsedMillis + STEP_MILLIS / 2) / STEP_MILLIS, 1, MAX_STEPS_PER_RUN);
    lastRunNanos = nowNanos;
    String slowReason = node.findSlowReason();
    Shedding shedding = node.getShedding();
    if (slowReason == null || shedding == Shedding.NONE) {
      remainingStepCount = STEP_COUNT;
      endingIds.clear();
      return;
    }
    SqlException error =
        new SqlException(SqlState.ADMIN_SHUTDOWN, "terminating connection because " + slowReason);
    Deque<Session> activeSessions = new ArrayDeque<>();
    List<Session> idleSessions = new ArrayList<>();
    int holderCount = 0;
    for (Session session : registry.getSessions()) {
      if (endingIds.contains(session.state.getProcessId())) {
        continue;
      }
      // Another event loop owns this state, and a stale value only changes the session's step.
      if (session.transaction.mayHoldLocks()) {
        endSession(session, error);
        holderCount++;
      } else if (session.lockGate.isAwaitingShedding()) {
        activeSessions.addFirst(session);
      } else {
        (session.block.isOpen() ? activeSessions : idleSessions).add(session);
      }
    }
    SessionCounts counts =
        new SessionCounts(holderCount, activeSessions.size(), idleSessions.size());
    int quota = computeQuota(shedding, coreCount, stepCount, remainingStepCount, counts);
    if (shedding == Shedding.FULL) {
      remainingStepCount = Math.max(1, remainingStepCount - stepCount);
    }
    activeSessions.addAll(idleSessions);
    activeSessions.stream().limit(quota).forEach(session -> endSession(session, error));
  }

  /** Returns how many sessions end in {@code stepCount} steps, besides those that hold locks. */
  static int computeQuota(
      Shedding shedding,
      int coreCount,
      int stepCount,
      int remainingStepCount,
      SessionCounts counts) {
    int stepLimit = SESSIONS_PER_STEP_AND_CORE * coreCount * stepCount;
    if (shedding == Shedding.THROTTLED) {
      return Math.ceilDiv(stepLimit, THROTTLING_DIVISOR);
    }
    return Math.max(
        Math.ceilDiv((counts.activeCount() + counts.idleCount()) * stepCount, remainingStepCount),
        Math.min(counts.activeCount(), stepLimit - counts.holderCount()));
  }

  private void endSession(Session session, SqlException error) {
    endingIds.add(session.state.getProcessId());
    session.requestTermination(error);
  }

  @Override
  public void close() {
    ticker.cancel(false);
  }
}
