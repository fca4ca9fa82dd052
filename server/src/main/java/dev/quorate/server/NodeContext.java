package dev.quorate.server;

import dev.quorate.server.diagnostics.DiagnosticTransport;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.transaction.engine.Database;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** What a node offers to its SQL sessions. Methods are thread-safe and never block. */
public interface NodeContext {
  NodeConfig getConfig();

  Database getDatabase();

  MeterRegistry getMeterRegistry();

  /** Returns the epoll event loops of client and forwarding channels. Replication uses others. */
  EventLoopGroup getEventLoopGroup();

  CoordinatorView getCoordinatorView();

  DiagnosticTransport getDiagnosticTransport();

  /** Returns whether reads here wait for this node's disk, while a majority commits. */
  boolean isDiskStalled();

  /** Returns the formats that this node may write and send. It reads one volatile field. */
  ClusterVersion getClusterVersion();

  /** Returns what a login waits for, so that a new cluster serves only at the newest version. */
  CompletableFuture<?> getVersionBarrier();

  /** Calls {@code listener} after each change of the view, in order. It must not block. */
  void addCoordinatorListener(Consumer<CoordinatorView> listener);

  /**
   * Opens a forwarding channel to a peer. After the handshake, {@code initializer} runs on {@code
   * eventLoop} and adds handlers to the channel, which is already active; then the result
   * completes. The channel carries an unframed byte stream. The opening side writes first.
   */
  CompletableFuture<Channel> openForwardingChannel(
      int peerId, EventLoop eventLoop, Consumer<Channel> initializer);

  /** Sets the receiver of forwarding channels that peers open. */
  void setForwardingAcceptor(ForwardingAcceptor acceptor);

  /** Receives forwarding channels, spread over {@link #getEventLoopGroup}. */
  @FunctionalInterface
  interface ForwardingAcceptor {
    /** Adds handlers to an active, authenticated channel, on the channel's event loop. */
    void acceptChannel(int peerId, Channel channel);
  }
}
