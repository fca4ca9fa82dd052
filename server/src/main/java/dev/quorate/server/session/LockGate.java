package dev.quorate.server.session;

import dev.quorate.replication.Shedding;
import dev.quorate.server.forward.Router;
import dev.quorate.server.routing.OpeningGate;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a session from taking locks that it could not release soon, because its node is slow or its
 * client has left during an outage. The session waits instead, and holds no lock.
 */
final class LockGate implements OpeningGate {
  /**
   * For how long after an outage a client may have left unnoticed. It exceeds a lock's deferral.
   */
  static final Duration CLIENT_PROBE_PERIOD = Duration.ofSeconds(15);

  private static final long POLL_INTERVAL_MILLIS = 100;

  /** The session then ends out of turn, which leaves its client time to commit elsewhere. */
  private static final long SHEDDING_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1_700);

  private static final int TCP_ESTABLISHED = 1;

  private final Router router;
  private final Channel channel;
  private final Consumer<SqlException> terminateSession;
  private volatile boolean isAwaitingShedding;

  LockGate(Router router, Channel channel, Consumer<SqlException> terminateSession) {
    this.router = router;
    this.channel = channel;
    this.terminateSession = terminateSession;
  }

  /** Returns whether the last request was held because this node sheds. It is thread-safe. */
  boolean isAwaitingShedding() {
    return isAwaitingShedding;
  }

  @Override
  public @Nullable CompletableFuture<?> findWait(boolean isCommit, long startNanos) {
    long waitedNanos = router.readNanos() - startNanos;
    // A commit holds no lock across a round trip.
    boolean isShedding = !isCommit && router.getShedding() != Shedding.NONE;
    if (isShedding != isAwaitingShedding) {
      isAwaitingShedding = isShedding;
    }
    if (isShedding) {
      if (waitedNanos >= SHEDDING_TIMEOUT_NANOS) {
        terminateSession.accept(
            new SqlException(
                SqlState.ADMIN_SHUTDOWN,
                "terminating connection because this node is slower than its peers"));
      }
      return router.awaitDelay(POLL_INTERVAL_MILLIS);
    }
    return router.hadFailoverWithin(CLIENT_PROBE_PERIOD.plusNanos(waitedNanos))
            && isClientUnresponsive()
        ? router.awaitDelay(POLL_INTERVAL_MILLIS)
        : null;
  }

  /**
   * While the kernel backs off its retransmissions, it sends nothing that could draw a reset, for
   * up to as long as the partition lasted. A live client could get no reply before then either.
   */
  private boolean isClientUnresponsive() {
    if (!(channel instanceof EpollSocketChannel socket) || !socket.isOpen()) {
      return false;
    }
    EpollTcpInfo info = socket.tcpInfo();
    return info.state() != TCP_ESTABLISHED || info.retransmits() > 0;
  }
}
