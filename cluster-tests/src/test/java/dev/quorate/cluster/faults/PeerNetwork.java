package dev.quorate.cluster.faults;

import dev.quorate.cli.local.LocalCluster;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A loopback TCP proxy for each ordered pair of nodes. A blocked direction delivers neither bytes
 * nor the end of a stream, so a partition is silent, as on a real network.
 */
final class PeerNetwork implements LocalCluster.PeerRouter, Closeable {
  private final Map<Direction, ServerSocket> listeners = new ConcurrentHashMap<>();
  private final Set<Direction> blockedDirections = ConcurrentHashMap.newKeySet();
  private final Set<Stream> streams = ConcurrentHashMap.newKeySet();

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

  void blockOneWay(Collection<Integer> sourceNodeIds, Collection<Integer> targetNodeIds) {
    for (int sourceNodeId : sourceNodeIds) {
      for (int targetNodeId : targetNodeIds) {
        blockedDirections.add(new Direction(sourceNodeId, targetNodeId));
      }
    }
  }

  void blockBothWays(Collection<Integer> firstNodeIds, Collection<Integer> secondNodeIds) {
    blockOneWay(firstNodeIds, secondNodeIds);
    blockOneWay(secondNodeIds, firstNodeIds);
  }

  /** Closes the connections that have a blocked direction, which discards their delayed bytes. */
  synchronized void closeBlockedConnections() {
    streams.stream()
        .filter(stream -> blockedDirections.contains(stream.direction()))
        .forEach(PeerNetwork::closeStream);
  }

  /** Delivers the delayed bytes of every direction that the given nodes have among each other. */
  synchronized void unblock(Collection<Integer> nodeIds) {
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
    try {
      stream.target().setTcpNoDelay(true);
      for (int count; (count = stream.source().getInputStream().read(buffer)) >= 0; ) {
        waitWhileBlocked(stream);
        stream.target().getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException _) {
      // A reset ends the stream as a close does.
    }
    waitWhileBlocked(stream);
    closeStream(stream);
    streams.remove(stream);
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
