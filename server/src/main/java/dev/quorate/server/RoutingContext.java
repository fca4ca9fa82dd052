package dev.quorate.server;

import dev.quorate.replication.Shedding;
import dev.quorate.sql.catalog.ClusterVersion;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * What finding and reaching the coordinator needs of a node. Methods are thread-safe and never
 * block.
 */
public interface RoutingContext {

  NodeConfig getConfig();

  CoordinatorView getCoordinatorView();

  /** Returns whether reads here wait for this node's disk, while a majority commits. */
  boolean isDiskStalled();

  /** Returns whether this node has tried in vain to reach a majority. */
  boolean isIsolated();

  /** Returns the formats that this node may write and send. It reads one volatile field. */
  ClusterVersion getClusterVersion();

  /**
   * Opens a forwarding channel to a peer. After the handshake, {@code initializer} runs on {@code
   * eventLoop} and adds handlers to the channel, which is already active; then the result
   * completes. The channel carries an unframed byte stream. The opening side writes first.
   */
  CompletableFuture<Channel> openForwardingChannel(
      int peerId, EventLoop eventLoop, Consumer<Channel> initializer);

  /** Returns how fast this node ends its sessions because it is slow. */
  default Shedding getShedding() {
    return Shedding.NONE;
  }
}
