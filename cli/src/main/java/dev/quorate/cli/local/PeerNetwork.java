package dev.quorate.cli.local;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntBinaryOperator;

/**
 * A loopback TCP proxy for each ordered pair of nodes. A blocked direction delivers neither bytes
 * nor the end of a stream, so a partition is silent, as on a real network.
 */
public final class PeerNetwork implements LocalCluster.PeerRouter, Closeable {
  /** The delayed bytes of one stream, beyond which its sender waits. */
  private static final int MAX_DELAYED_BYTES = 16 << 20;

  private final Map<Direction, ServerSocket> listeners = new ConcurrentHashMap<>();
  private final Set<Direction> blockedDirections = ConcurrentHashMap.newKeySet();
  private final Set<Stream> streams = ConcurrentHashMap.newKeySet();
  private volatile IntBinaryOperator roundTripMillis = (_, _) -> 0;

  private record Direction(int sourceNodeId, int targetNodeId) {
    Direction reverse() {
      return new Direction(targetNodeId, sourceNodeId);
    }
  }

  private record Stream(Direction direction, Socket source, Socket target) {}

  @Override
  public int getPort(int sourceNodeId, int targetNodeId, int targetPeerPort) {
    return listeners
        .computeIfAbsent(
            new Direction(sourceNodeId, targetNodeId),
            direction -> startProxy(direction, targetPeerPort))
        .getLocalPort();
  }

  /** Sets the milliseconds that are added to a round trip, by the IDs of the two nodes. */
  public void setRoundTrips(IntBinaryOperator roundTripMillis) {
    this.roundTripMillis = roundTripMillis;
  }

  public void blockOneWay(Collection<Integer> sourceNodeIds, Collection<Integer> targetNodeIds) {
    for (int sourceNodeId : sourceNodeIds) {
      for (int targetNodeId : targetNodeIds) {
        blockedDirections.add(new Direction(sourceNodeId, targetNodeId));
      }
    }
  }

  public void blockBothWays(Collection<Integer> firstNodeIds, Collection<Integer> secondNodeIds) {
    blockOneWay(firstNodeIds, secondNodeIds);
    blockOneWay(secondNodeIds, firstNodeIds);
  }

  /** Closes the connections that have a blocked direction, which discards their delayed bytes. */
  public synchronized void closeBlockedConnections() {
    streams.stream()
        .filter(stream -> blockedDirections.contains(stream.direction()))
        .forEach(PeerNetwork::closeStream);
  }

  /** Delivers the delayed bytes of every direction that the given nodes have among each other. */
  public synchronized void unblock(Collection<Integer> nodeIds) {
    blockedDirections.removeIf(direction ->
        nodeIds.contains(direction.sourceNodeId()) && nodeIds.contains(direction.targetNodeId()));
    notifyAll();
  }

  private ServerSocket startProxy(Direction direction, int targetPort) {
    try {
      ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
      Thread.ofPlatform().daemon().start(() -> acceptConnections(listener, direction, targetPort));
      return listener;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void acceptConnections(ServerSocket listener, Direction direction, int targetPort) {
    while (!listener.isClosed()) {
      try {
        connect(listener.accept(), direction, targetPort);
      } catch (IOException _) {
        // The listener is closed, or the target node is down.
      }
    }
  }

  private void connect(Socket source, Direction direction, int targetPort) throws IOException {
    Socket target;
    try {
      target = new Socket(InetAddress.getLoopbackAddress(), targetPort);
    } catch (IOException e) {
      source.close();
      throw e;
    }
    startCopying(new Stream(direction, source, target));
    startCopying(new Stream(direction.reverse(), target, source));
  }

  private void startCopying(Stream stream) {
    streams.add(stream);
    Thread.ofPlatform().daemon().start(() -> copyBytes(stream));
  }

  private void copyBytes(Stream stream) {
    byte[] buffer = new byte[64 << 10];
    Semaphore freeBytes = new Semaphore(MAX_DELAYED_BYTES);
    try (ExecutorService delayedWriter =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory())) {
      stream.target().setTcpNoDelay(true);
      for (int count; (count = stream.source().getInputStream().read(buffer)) >= 0; ) {
        long delayNanos = getDelayNanos(stream.direction());
        if (delayNanos == 0 && freeBytes.availablePermits() == MAX_DELAYED_BYTES) {
          writeBytes(stream, buffer, count);
        } else {
          long deliveryNanos = System.nanoTime() + delayNanos;
          byte[] bytes = Arrays.copyOf(buffer, count);
          freeBytes.acquireUninterruptibly(count);
          delayedWriter.execute(() -> {
            sleepUntil(deliveryNanos);
            writeBytes(stream, bytes, bytes.length);
            freeBytes.release(bytes.length);
          });
        }
      }
    } catch (IOException _) {
      // A reset ends the stream as a close does.
    }
    endStream(stream);
    streams.remove(stream);
  }

  private long getDelayNanos(Direction direction) {
    return TimeUnit.MILLISECONDS.toNanos(
            roundTripMillis.applyAsInt(direction.sourceNodeId(), direction.targetNodeId()))
        / 2;
  }

  private static void sleepUntil(long deadlineNanos) {
    for (long nanos; (nanos = deadlineNanos - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(nanos);
    }
  }

  private void writeBytes(Stream stream, byte[] bytes, int count) {
    waitWhileBlocked(stream);
    try {
      stream.target().getOutputStream().write(bytes, 0, count);
    } catch (IOException _) {
      endStream(stream);
    }
  }

  private void endStream(Stream stream) {
    waitWhileBlocked(stream);
    closeStream(stream);
  }

  private synchronized void waitWhileBlocked(Stream stream) {
    try {
      while (blockedDirections.contains(stream.direction()) && !stream.target().isClosed()) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static void closeStream(Stream stream) {
    try {
      stream.source().close();
      stream.target().close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    for (ServerSocket listener : listeners.values()) {
      listener.close();
    }
    streams.forEach(PeerNetwork::closeStream);
    notifyAll();
  }
}
