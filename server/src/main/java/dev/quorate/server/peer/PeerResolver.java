package dev.quorate.server.peer;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Resolves the peers' host names, so that a failover needs no name server. Thread-safe. */
final class PeerResolver {
  @FunctionalInterface
  interface NameService {
    InetAddress[] listAddresses(String host) throws UnknownHostException;
  }

  private final NameService nameService;
  private final Map<String, InetAddress> lastAddresses = new ConcurrentHashMap<>();

  PeerResolver(NameService nameService) {
    this.nameService = nameService;
  }

  /**
   * Returns the address for a channel of {@code kind}, and may block. Only a control channel
   * repeats the lookup: it is reopened whenever a peer restarts, perhaps at another address.
   */
  InetAddress resolveHost(String host, ChannelKind kind) throws UnknownHostException {
    InetAddress address = lastAddresses.get(host);
    if (address != null && kind != ChannelKind.CONTROL) {
      return address;
    }
    try {
      InetAddress current = nameService.listAddresses(host)[0];
      lastAddresses.put(host, current);
      return current;
    } catch (UnknownHostException e) {
      if (address == null) {
        throw e;
      }
      return address;
    }
  }
}
