package dev.quorate.server.warmup;

import dev.quorate.server.CoordinatorView;
import dev.quorate.server.NodeConfig;
import dev.quorate.server.RoutingContext;
import dev.quorate.server.session.NodeContext;
import dev.quorate.sql.catalog.ClusterVersion;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.local.LocalAddress;
import io.netty.channel.local.LocalChannel;
import io.netty.channel.local.LocalServerChannel;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A node with a fixed view of the coordinator, whose forwarding channels stay in the process. */
record ScratchNode(
    NodeConfig config, EventLoop eventLoop, CoordinatorView view, LocalAddress coordinatorAddress)
    implements RoutingContext {

  @Override
  public NodeConfig getConfig() {
    return config;
  }

  @Override
  public CoordinatorView getCoordinatorView() {
    return view;
  }

  @Override
  public boolean isIsolated() {
    return false;
  }

  @Override
  public boolean isDiskStalled() {
    return false;
  }

  @Override
  public ClusterVersion getClusterVersion() {
    return ClusterVersion.NEWEST;
  }

  @Override
  public CompletableFuture<Channel> openForwardingChannel(
      int peerId, EventLoop channelLoop, Consumer<Channel> initializer) {
    CompletableFuture<Channel> opened = new CompletableFuture<>();
    ChannelFuture connection =
        new Bootstrap()
            .group(channelLoop)
            .channel(LocalChannel.class)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(coordinatorAddress);
    var _ =
        connection.addListener(_ -> {
          if (connection.isSuccess()) {
            initializer.accept(connection.channel());
            opened.complete(connection.channel());
          } else {
            opened.completeExceptionally(connection.cause());
          }
        });
    return opened;
  }

  /** The listener closes with the event loop. */
  void setForwardingAcceptor(NodeContext.ForwardingAcceptor acceptor) {
    new ServerBootstrap()
        .group(eventLoop)
        .channel(LocalServerChannel.class)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                acceptor.acceptChannel(0, channel);
              }
            })
        .bind(coordinatorAddress)
        .syncUninterruptibly();
  }
}
