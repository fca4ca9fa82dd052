package dev.quorate.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/**
 * A TCP proxy to one node that can cut a connection at its next COMMIT, which it finds as plain
 * text, so clients must disable TLS and use each connection for one commit.
 */
final class CommitCuttingProxy implements AutoCloseable {
  enum Cut {
    /** The node never receives COMMIT. */
    REQUEST,
    /** The node receives COMMIT only after the client has lost its connection. */
    LATE_REQUEST,
    /** The node commits, and the client never receives the reply. */
    REPLY
  }

  private static final long LATE_REQUEST_DELAY_MILLIS = 100;

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final AtomicReference<Cut> nextCut = new AtomicReference<>();
  private final AtomicBoolean simulatesOverload = new AtomicBoolean();
  private final AtomicBoolean cutsEffectNotice = new AtomicBoolean();
  private final AtomicInteger schemaCutCount = new AtomicInteger();
  private volatile boolean refusesConnections;

  CommitCuttingProxy(int nodePort) throws IOException {
    Thread.startVirtualThread(() -> {
      try {
        while (true) {
          Socket client = listener.accept();
          if (refusesConnections) {
            client.close();
            continue;
          }
          Socket node = new Socket(InetAddress.getLoopbackAddress(), nodePort);
          Thread.startVirtualThread(() -> copy(client, node, Cut.REQUEST));
          Thread.startVirtualThread(() -> copy(node, client, Cut.REPLY));
        }
      } catch (IOException expected) {
        // The test has closed the listener.
      }
    });
  }

  int getPort() {
    return listener.getLocalPort();
  }

  void setRefusesConnections(boolean refusesConnections) {
    this.refusesConnections = refusesConnections;
  }

  void cutNextCommit(Cut cut) {
    nextCut.set(cut);
  }

  /** Cuts the connection instead of passing the next notice of an immediate effect. */
  void cutNextEffectNotice() {
    cutsEffectNotice.set(true);
  }

  /** Cuts the connection instead of passing each of the next {@code count} calls of setSchema. */
  void cutNextSchemaSettings(int count) {
    schemaCutCount.set(count);
  }

  boolean hasCut() {
    return nextCut.get() == null;
  }

  /** Gives the next check violation the SQLSTATE of an overloaded node. */
  void replaceNextCheckViolation() {
    simulatesOverload.set(true);
  }

  boolean hasReplacedCheckViolation() {
    return !simulatesOverload.get();
  }

  private void copy(Socket source, Socket destination, Cut direction) {
    byte[] buffer = new byte[8192];
    try (source;
        destination) {
      int length;
      while ((length = source.getInputStream().read(buffer)) > 0) {
        String text = new String(buffer, 0, length, StandardCharsets.ISO_8859_1);
        if (text.contains("COMMIT\0") && nextCut.compareAndSet(direction, null)) {
          return;
        }
        if (text.contains("COMMIT\0")
            && direction == Cut.REQUEST
            && nextCut.compareAndSet(Cut.LATE_REQUEST, null)) {
          source.close();
          Thread.sleep(LATE_REQUEST_DELAY_MILLIS);
        }
        if (text.contains("immediate_effect_id") && cutsEffectNotice.compareAndSet(true, false)) {
          return;
        }
        if (text.contains("SET SESSION search_path") && schemaCutCount.getAndDecrement() > 0) {
          return;
        }
        if (text.contains("C23514\0") && simulatesOverload.compareAndSet(true, false)) {
          text = text.replace("C23514\0", "C53000\0");
        }
        destination.getOutputStream().write(text.getBytes(StandardCharsets.ISO_8859_1));
      }
    } catch (IOException | InterruptedException expected) {
      // The other direction has closed both sockets.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
