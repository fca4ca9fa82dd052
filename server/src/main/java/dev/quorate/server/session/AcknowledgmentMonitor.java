package dev.quorate.server.session;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Closes a connection whose client has vanished with data unacknowledged. TCP sends no keep-alive
 * probes then, and retransmits for 15 minutes. TCP_USER_TIMEOUT would also close the connection of
 * a live client that keeps its receive window closed.
 */
// Neither a timer nor closing a channel needs handling.
@SuppressWarnings("FutureReturnValueIgnored")
final class AcknowledgmentMonitor {
  /** The same as for an idle connection, which keep-alive probes cover. */
  static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  /** A check costs a wake-up and a system call, so they are rare while the client answers. */
  private static final int CHECKS_PER_TIMEOUT = 2;

  private static final int UNANSWERED_CHECKS_PER_TIMEOUT = 10;

  private static final long MAX_KERNEL_TICK_MILLIS = 10;

  private final Channel channel;
  private final long timeoutMillis;
  private boolean isCheckScheduled;

  AcknowledgmentMonitor(Channel channel, Duration timeout) {
    this.channel = channel;
    timeoutMillis = timeout.toMillis();
  }

  /**
   * Returns whether the client has acknowledged all that was sent, and has sent nothing within
   * {@code waitNanos}. It is a system call.
   */
  static boolean isClientIdle(Channel channel, long waitNanos) {
    if (!channel.isOpen() || !(channel instanceof EpollSocketChannel socket)) {
      return true;
    }
    EpollTcpInfo info = socket.tcpInfo();
    return info.unacked() == 0
        && info.lastDataRecv() + MAX_KERNEL_TICK_MILLIS >= TimeUnit.NANOSECONDS.toMillis(waitNanos);
  }

  /** Watches the connection until all that has been written is acknowledged. */
  void handleWrite() {
    if (!isCheckScheduled) {
      scheduleCheck(timeoutMillis / CHECKS_PER_TIMEOUT);
    }
  }

  private void scheduleCheck(long delayMillis) {
    isCheckScheduled = true;
    channel.eventLoop().schedule(this::checkConnection, delayMillis, TimeUnit.MILLISECONDS);
  }

  private void checkConnection() {
    isCheckScheduled = false;
    if (!channel.isOpen() || !(channel instanceof EpollSocketChannel socket)) {
      return;
    }
    EpollTcpInfo info = socket.tcpInfo();
    // A live client answers each probe of its closed window, which resets their count.
    boolean isUnanswered = info.retransmits() > 0 || info.probes() > 1;
    if (isUnanswered && info.lastAckRecv() >= timeoutMillis) {
      channel.close();
    } else if (info.unacked() > 0 || info.backoff() > 0) {
      scheduleCheck(
          timeoutMillis / (isUnanswered ? UNANSWERED_CHECKS_PER_TIMEOUT : CHECKS_PER_TIMEOUT));
    }
  }
}
