package dev.quorate.server.peer;

import dev.quorate.sql.catalog.ClusterVersion;
import io.netty.channel.Channel;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The cluster version that this node has applied, and the newest one that each peer supports. No
 * channel stays open to a peer that is too old for the cluster. Thread-safe.
 */
public final class PeerVersions {
  private final Map<Integer, Hello> latestHellos = new ConcurrentHashMap<>();
  private final Map<Channel, Hello> openChannels = new ConcurrentHashMap<>();
  private volatile ClusterVersion clusterVersion = ClusterVersion.V1;

  public ClusterVersion getClusterVersion() {
    return clusterVersion;
  }

  /** Returns the number of the version that a peer must support. */
  int getRequiredVersion() {
    return Math.max(clusterVersion.getNumber(), ClusterVersion.OLDEST_SERVED.getNumber());
  }

  /** Returns what the latest handshake with {@code peerId} announced; null before the first. */
  public @Nullable Integer findSupportedVersion(int peerId) {
    Hello hello = latestHellos.get(peerId);
    return hello == null ? null : hello.supportedVersion();
  }

  /** Takes a version from the applied catalog, and disconnects the peers that lack it. */
  public void setClusterVersion(ClusterVersion version) {
    clusterVersion = version;
    openChannels.forEach(this::closeIfMismatched);
  }

  /** Records a handshake that the peer began. A capped version waits for the opposite channel. */
  void addAcceptedChannel(Channel channel, Hello hello) {
    if (hello.isSupportedVersionCapped()) {
      latestHellos.computeIfPresent(
          hello.senderId(), (_, latest) -> latest.processId() == hello.processId() ? latest : null);
    } else {
      addChannel(channel, hello);
    }
  }

  /** Records a completed handshake. */
  void addChannel(Channel channel, Hello hello) {
    latestHellos.put(hello.senderId(), hello);
    openChannels.put(channel, hello);
    var _ = channel.closeFuture().addListener(_ -> openChannels.remove(channel));
    // The version may have been raised since the handshake checked it.
    closeIfMismatched(channel, hello);
  }

  /** Returns why this node and the sender of {@code hello} cannot work together, if they cannot. */
  @Nullable String findMismatch(Hello hello) {
    if (hello.supportedVersion() < ClusterVersion.OLDEST_SERVED.getNumber()) {
      return "node %d supports only cluster version %d, and a rolling upgrade needs %d; stop all nodes, and start each with this release"
          .formatted(
              hello.senderId(), hello.supportedVersion(), ClusterVersion.OLDEST_SERVED.getNumber());
    }
    if (hello.supportedVersion() < clusterVersion.getNumber()) {
      return "the cluster has version %d, and node %d supports only %d; upgrade that node"
          .formatted(clusterVersion.getNumber(), hello.senderId(), hello.supportedVersion());
    }
    return hello.clusterVersion() > ClusterVersion.NEWEST.getNumber()
        ? "the cluster has version %d, and this node supports only %d; upgrade this node"
            .formatted(hello.clusterVersion(), ClusterVersion.NEWEST.getNumber())
        : null;
  }

  private void closeIfMismatched(Channel channel, Hello hello) {
    if (findMismatch(hello) != null) {
      var _ = channel.close();
    }
  }
}
