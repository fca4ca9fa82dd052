package dev.quorate.server.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.channel.socket.SocketChannel;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Future;

/**
 * Bounds the file descriptors and threads of the HTTP port, which has no authentication. At the
 * limit a new connection replaces an old one, so idle or slow clients cannot fail a health check.
 * Confined to the server's event loop.
 */
// A failed close leaves nothing to do.
@SuppressWarnings("FutureReturnValueIgnored")
final class ConnectionLimiter {
  private static final int TIMEOUT_SECONDS = 10;

  /** For a connection that has displaced another. */
  private static final int OVERLOAD_TIMEOUT_SECONDS = 2;

  private record Connection(InetAddress address, Future<?> timeout) {}

  private final int maxConnectionCount;

  /** The connections that wait for their clients, oldest first. */
  private final Map<Channel, Connection> waitingConnections = new LinkedHashMap<>();

  private int runningRequestCount;

  ConnectionLimiter(int maxConnectionCount) {
    this.maxConnectionCount = maxConnectionCount;
  }

  /** Admits {@code channel}, or closes it if every other connection has a running request. */
  void addConnection(SocketChannel channel) {
    boolean isFull = waitingConnections.size() + runningRequestCount >= maxConnectionCount;
    channel.closeFuture().addListener(_ -> stopWaiting(channel));
    startWaiting(channel, isFull ? OVERLOAD_TIMEOUT_SECONDS : TIMEOUT_SECONDS);
    if (isFull) {
      Channel evicted = chooseEviction();
      stopWaiting(evicted);
      evicted.close();
    }
  }

  /** Counts {@code channel} until {@link #finishRequest}, even if its client closes it. */
  void startRequest(SocketChannel channel) {
    stopWaiting(channel);
    runningRequestCount++;
  }

  void finishRequest(SocketChannel channel) {
    runningRequestCount--;
    if (channel.isOpen()) {
      startWaiting(channel, TIMEOUT_SECONDS);
    }
  }

  private void startWaiting(SocketChannel channel, int timeoutSeconds) {
    Future<?> timeout =
        channel.eventLoop().schedule(() -> channel.close(), timeoutSeconds, SECONDS);
    waitingConnections.put(channel, new Connection(channel.remoteAddress().getAddress(), timeout));
  }

  private void stopWaiting(Channel channel) {
    Connection connection = waitingConnections.remove(channel);
    if (connection != null) {
      connection.timeout().cancel(false);
    }
  }

  /** Returns the oldest connection of the busiest address, so that a flood displaces its own. */
  private Channel chooseEviction() {
    Map<InetAddress, Integer> countsByAddress = new HashMap<>();
    waitingConnections
        .values()
        .forEach(each -> countsByAddress.merge(each.address(), 1, Integer::sum));
    return waitingConnections.entrySet().stream()
        .reduce((older, newer) ->
            countsByAddress.getOrDefault(newer.getValue().address(), 0)
                    > countsByAddress.getOrDefault(older.getValue().address(), 0)
                ? newer
                : older)
        .orElseThrow()
        .getKey();
  }
}
