package dev.quorate.server.session;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.transaction.FileDescriptorBudget;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps clients from using up the process's file descriptors, without which the node could not open
 * its next log segment. It is thread-safe.
 */
final class ConnectionLimit {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionLimit.class);

  /** Sockets beyond the limit, for cancel requests and for refusals that follow the handshake. */
  private static final int MIN_SPARE_SOCKET_COUNT = 128;

  private static final int SESSIONS_PER_SPARE_SOCKET = 16;

  private static final FileDescriptorBudget DESCRIPTORS = FileDescriptorBudget.PROCESS;

  private final int maxSessionCount;
  private final int maxSocketCount;
  private final AtomicInteger socketCount = new AtomicInteger();

  ConnectionLimit(int maxConnections) {
    // Half of the process IDs stay free, so that allocating one takes few attempts.
    int requestedCount = Math.min(maxConnections, SessionRegistry.IDS_PER_NODE / 2);
    maxSessionCount = Math.min(requestedCount, DESCRIPTORS.getMaxSessionCount());
    maxSocketCount =
        maxSessionCount
            + Math.max(MIN_SPARE_SOCKET_COUNT, maxSessionCount / SESSIONS_PER_SPARE_SOCKET);
    if (maxSessionCount < requestedCount) {
      LOGGER.info(
          "accepting at most {} connections, because the open file limit is {}",
          maxSessionCount,
          DESCRIPTORS.getFileLimit());
    }
  }

  int getMaxSessionCount() {
    return maxSessionCount;
  }

  int getSocketCount() {
    return socketCount.get();
  }

  /** Counts a new socket until {@link #releaseSocket}, if the limits allow one more. */
  boolean tryAcquireSocket() {
    if (socketCount.incrementAndGet() <= maxSocketCount && DESCRIPTORS.tryAcquireDescriptor()) {
      return true;
    }
    socketCount.decrementAndGet();
    return false;
  }

  void releaseSocket() {
    DESCRIPTORS.releaseDescriptor();
    socketCount.decrementAndGet();
  }

  /** Throws 53300 unless a session can be added to {@code sessionCount} others. */
  void checkSessionCount(int sessionCount) {
    if (sessionCount >= maxSessionCount) {
      throw createRefusal();
    }
  }

  SqlException createRefusal() {
    return new SqlException(
        SqlState.TOO_MANY_CONNECTIONS,
        "too many clients: this node has its limit of " + maxSessionCount + " connections");
  }
}
