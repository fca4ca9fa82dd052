package dev.quorate.cli.local;

import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The ports of a local cluster: node N has {@code firstSqlPort + N - 1} for SQL, 100 above that for
 * peers and 200 above for HTTP.
 *
 * @param reservation a listener that keeps other processes from choosing the same range while one
 *     of its nodes is down
 */
public record PortRange(int firstSqlPort, @Nullable ServerSocket reservation) implements Closeable {
  static final int MAX_NODE_ID = 9;
  static final int PEER_OFFSET = 100;
  static final int HTTP_OFFSET = 200;

  /** Finds an unused range below the ephemeral ports, which any outgoing connection could take. */
  public static PortRange reserveFreeRange() throws IOException {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    for (int attempt = 1; ; attempt++) {
      try {
        return reserveRange(10_000 + 300 * random.nextInt(33) + 10 * random.nextInt(10));
      } catch (BindException e) {
        if (attempt == 1_000) {
          throw e;
        }
      }
    }
  }

  /** Reserves before it probes: a probe of another's range could take a restarting node's port. */
  private static PortRange reserveRange(int firstSqlPort) throws IOException {
    PortRange range = new PortRange(firstSqlPort, listen(firstSqlPort + MAX_NODE_ID));
    try {
      range.checkFree(MAX_NODE_ID);
      return range;
    } catch (IOException e) {
      range.close();
      throw e;
    }
  }

  void checkFree(int nodeCount) throws IOException {
    for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
      listen(getSqlPort(nodeId)).close();
      listen(getSqlPort(nodeId) + PEER_OFFSET).close();
      listen(getSqlPort(nodeId) + HTTP_OFFSET).close();
    }
  }

  int getSqlPort(int nodeId) {
    return firstSqlPort + nodeId - 1;
  }

  private static ServerSocket listen(int port) throws IOException {
    try {
      return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    } catch (BindException e) {
      throw new BindException("cannot listen on port " + port + ": " + e.getMessage());
    }
  }

  @Override
  public void close() throws IOException {
    if (reservation != null) {
      reservation.close();
    }
  }
}
