package dev.quorate.server.peer;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where each peer is. An address in the logged configuration comes first, then the one in {@code
 * --cluster}, and last the one that the peer announced. This node's log may be too old to know that
 * a peer has moved, so if the peer announces another address, all three are tried. Thread-safe.
 */
public final class PeerDirectory {
  private final Map<Integer, InetSocketAddress> optionAddresses;
  private final Map<Integer, Hello> latestHellos = new ConcurrentHashMap<>();
  private final Map<Integer, Integer> addressIndexes = new ConcurrentHashMap<>();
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
    addressIndexes.clear();
  }

  public @Nullable InetSocketAddress findPeerAddress(int nodeId) {
    List<InetSocketAddress> addresses = listAddresses(nodeId);
    return addresses.isEmpty()
        ? null
        : addresses.get(addressIndexes.getOrDefault(nodeId, 0) % addresses.size());
  }

  private List<InetSocketAddress> listAddresses(int nodeId) {
    InetSocketAddress logged = loggedAddresses.get(nodeId);
    Hello hello = latestHellos.get(nodeId);
    InetSocketAddress announced = hello == null ? null : hello.peerAddress();
    boolean mayHaveMoved = logged != null && announced != null && !announced.equals(logged);
    return Stream.of(logged, optionAddresses.get(nodeId), announced)
        .filter(Objects::nonNull)
        .distinct()
        .limit(mayHaveMoved ? Long.MAX_VALUE : 1)
        .toList();
  }

  /** Makes the next connection to {@code nodeId} try the address after {@code failedAddress}. */
  void recordFailure(int nodeId, InetSocketAddress failedAddress) {
    List<InetSocketAddress> addresses = listAddresses(nodeId);
    int nextIndex = addresses.indexOf(failedAddress) + 1;
    addressIndexes.put(nodeId, nextIndex < addresses.size() ? nextIndex : 0);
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
