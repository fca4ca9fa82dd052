package dev.quorate.server.peer;

import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Where each peer is. An address in the logged configuration comes first, then the one in {@code
 * --cluster}, and last the one that the peer announced. Thread-safe.
 */
public final class PeerDirectory {
  private final Map<Integer, InetSocketAddress> optionAddresses;
  private final Map<Integer, Hello> latestHellos = new ConcurrentHashMap<>();
  private volatile Map<Integer, InetSocketAddress> loggedAddresses = Map.of();

  public PeerDirectory(Map<Integer, InetSocketAddress> optionAddresses) {
    this.optionAddresses = Map.copyOf(optionAddresses);
  }

  /** Parses HOST:PORT or [IPV6]:PORT, without resolving the host. */
  public static InetSocketAddress parseAddress(String text) {
    int separator = text.lastIndexOf(':');
    String port = text.substring(separator + 1);
    if (separator < 1 || !port.matches("[1-9][0-9]{0,4}") || text.length() > 260) {
      throw new IllegalArgumentException("expected HOST:PORT, got \"" + text + "\"");
    }
    String host = text.substring(0, separator).replaceAll("^\\[(.*)]$", "$1");
    return InetSocketAddress.createUnresolved(host, Integer.parseInt(port));
  }

  public static String formatAddress(String host, int port) {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }

  public void setLoggedAddresses(Map<Integer, InetSocketAddress> addresses) {
    loggedAddresses = Map.copyOf(addresses);
  }

  public @Nullable InetSocketAddress findPeerAddress(int nodeId) {
    InetSocketAddress address = loggedAddresses.getOrDefault(nodeId, optionAddresses.get(nodeId));
    Hello hello = latestHellos.get(nodeId);
    return address != null || hello == null ? address : hello.peerAddress();
  }

  /** Returns HOST:PORT, or null until the peer has connected. */
  public @Nullable String findHttpAddress(int nodeId) {
    Hello hello = latestHellos.get(nodeId);
    InetSocketAddress address = findPeerAddress(nodeId);
    return hello == null || address == null
        ? null
        : formatAddress(address.getHostString(), hello.httpPort());
  }

  void recordHello(Hello hello) {
    latestHellos.put(hello.senderId(), hello);
  }
}
