package dev.quorate.server;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;

/**
 * Finds ports below the ephemeral range, where no outgoing connection takes one before its use.
 * Each JVM reserves a block of them, so a parallel test cannot take a stopped node's port.
 */
public final class TestPorts {
  private static final int FIRST_PORT = 28_000;
  private static final int BLOCK_SIZE = 64;
  private static final int BLOCK_COUNT = 74;

  /** Listens on the first port of this JVM's block until the JVM exits. */
  private static ServerSocket blockReservation;

  private static int nextOffset;

  private TestPorts() {}

  /** Returns an unused port. Successive calls cycle through the block. */
  public static synchronized int findFreePort() throws IOException {
    if (blockReservation == null) {
      blockReservation = reserveBlock();
    }
    for (int attempt = 1; ; attempt++) {
      int port = blockReservation.getLocalPort() + 1 + nextOffset++ % (BLOCK_SIZE - 1);
      try (ServerSocket probe = bindPort(port)) {
        return probe.getLocalPort();
      } catch (BindException e) {
        if (attempt == BLOCK_SIZE) {
          throw e;
        }
      }
    }
  }

  private static ServerSocket reserveBlock() throws IOException {
    for (int blockIndex = 0; ; blockIndex++) {
      try {
        return bindPort(FIRST_PORT + blockIndex * BLOCK_SIZE);
      } catch (BindException e) {
        if (blockIndex == BLOCK_COUNT - 1) {
          throw e;
        }
      }
    }
  }

  private static ServerSocket bindPort(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}
