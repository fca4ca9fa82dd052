package dev.quorate.server.session;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import io.netty.channel.EventLoop;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Moves the clients off a slow node. A session in a transaction ends at once, since it would hold
 * its row locks across slow round trips. The others end gradually, which spreads their logins.
 */
final class SessionShedder implements AutoCloseable {
  private static final long STEP_MILLIS = 100;
  private static final int STEP_COUNT = 50;

  private final NodeContext node;
  private final SessionRegistry registry;
  private final Future<?> ticker;
  private int remainingStepCount = STEP_COUNT;

  SessionShedder(NodeContext node, SessionRegistry registry, EventLoop eventLoop) {
    this.node = node;
    this.registry = registry;
    ticker =
        eventLoop.scheduleWithFixedDelay(
            this::shedSessions, STEP_MILLIS, STEP_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void shedSessions() {
    String slowReason = node.findSlowReason();
    if (slowReason == null) {
      remainingStepCount = STEP_COUNT;
      return;
    }
    SqlException error =
        new SqlException(SqlState.ADMIN_SHUTDOWN, "terminating connection because " + slowReason);
    int idleQuota = Math.ceilDiv(registry.getSessions().size(), remainingStepCount);
    remainingStepCount = Math.max(1, remainingStepCount - 1);
    for (Session session : registry.getSessions()) {
      // Another event loop owns the block, and a stale value only delays the session to a later
      // step.
      if (session.block.isOpen() || idleQuota-- > 0) {
        session.requestTermination(error);
      }
    }
  }

  @Override
  public void close() {
    ticker.cancel(false);
  }
}
