package dev.quorate.server;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** Finds ports below the ephemeral range, where no outgoing connection takes one before its use. */
public final class TestPorts {
  private static final int FIRST_PORT = 30_000;
  private static final int PORT_COUNT = 2_768;
  private static final AtomicInteger NEXT_OFFSET =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(PORT_COUNT));

  private TestPorts() {}

  /** Returns an unused port. Successive calls return different ports. */
  public static int findFreePort() throws IOException {
    for (int attempt = 1; ; attempt++) {
      int port = FIRST_PORT + NEXT_OFFSET.getAndIncrement() % PORT_COUNT;
      try (ServerSocket probe = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        return probe.getLocalPort();
      } catch (BindException e) {
        if (attempt == PORT_COUNT) {
          throw e;
        }
      }
    }
  }
}
