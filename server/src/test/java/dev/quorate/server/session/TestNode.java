package dev.quorate.server.session;

import dev.quorate.replication.Shedding;
import dev.quorate.server.CoordinatorView;
import dev.quorate.server.NodeConfig;
import dev.quorate.server.TestConfigs;
import dev.quorate.server.TestPorts;
import dev.quorate.server.diagnostics.DiagnosticRequest;
import dev.quorate.server.diagnostics.DiagnosticTransport;
import dev.quorate.sql.SqlEngine;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.transaction.engine.Database;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;

/** The SQL side of a node, with real sockets, whose view of the coordinator a test sets. */
public final class TestNode implements NodeContext, DiagnosticTransport, AutoCloseable {
  volatile String slowReason;
  volatile Shedding shedding = Shedding.FULL;

  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final NodeConfig config;
  private final Database database;
  private final IntFunction<TestNode> peers;
  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(2, EpollIoHandler.newFactory());
  private final ChannelGroup outgoingChannels =
      new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
  private final MeterRegistry meters = new SimpleMeterRegistry();
  private final SqlServer server;
  private volatile CoordinatorView view =
      new CoordinatorView(0, CoordinatorView.NO_COORDINATOR, null, false);
  private volatile boolean diskStalled;
  private volatile boolean isStatusUnavailable;
  private volatile boolean isolated;
  private volatile ClusterVersion clusterVersion = ClusterVersion.NEWEST;
  private Consumer<CoordinatorView> listener;
  private Channel forwardingListener;
  private Function<DiagnosticRequest, Object> diagnosticHandler;

  public TestNode(
      int nodeId,
      Path directory,
      Database database,
      NodeConfig.Secrets secrets,
      int maxConnections,
      IntFunction<TestNode> peers)
      throws IOException {
    this.database = database;
    this.peers = peers;
    int sqlPort = TestPorts.findFreePort();
    config = TestConfigs.createSqlConfig(nodeId, directory, sqlPort, maxConnections, secrets);
    server = SqlServer.start(this, List.of());
  }

  SqlEngine getEngine() {
    return server.getEngine();
  }

  public void setView(CoordinatorView newView) {
    view = newView;
    listener.accept(newView);
  }

  /** Waits until every event loop has handled the last {@link #setView}. */
  public void awaitViewRefresh() {
    eventLoops.forEach(eventLoop -> eventLoop.submit(() -> {}).syncUninterruptibly());
  }

  /** Closes the channels that this node has opened, as a network fault would. */
  public void closeForwardingChannels() {
    outgoingChannels.close().syncUninterruptibly();
  }

  /** Stops the event loops until {@code resumption} completes, as a process pause would. */
  public void pauseUntil(CompletableFuture<?> resumption) {
    eventLoops.forEach(eventLoop -> eventLoop.execute(resumption::join));
  }

  @Override
  public NodeConfig getConfig() {
    return config;
  }

  @Override
  public Database getDatabase() {
    return database;
  }

  @Override
  public MeterRegistry getMeterRegistry() {
    return meters;
  }

  @Override
  public EventLoopGroup getEventLoopGroup() {
    return eventLoops;
  }

  @Override
  public DiagnosticTransport getDiagnosticTransport() {
    return this;
  }

  @Override
  public void setHandler(Function<DiagnosticRequest, Object> handler) {
    diagnosticHandler = handler;
  }

  @Override
  public List<Integer> listNodeIds() {
    if (isStatusUnavailable) {
      throw new IllegalStateException("no result for the status");
    }
    return List.of(TestCluster.COORDINATOR, TestCluster.FOLLOWER);
  }

  @Override
  public <T> T sendToNode(int nodeId, DiagnosticRequest request, Class<T> resultType) {
    return resultType.cast(peers.apply(nodeId).diagnosticHandler.apply(request));
  }

  @Override
  public boolean isDiskStalled() {
    return diskStalled;
  }

  void makeStatusUnavailable() {
    isStatusUnavailable = true;
  }

  void setDiskStalled(boolean stalled) {
    diskStalled = stalled;
  }

  @Override
  public boolean coordinatesReadyNodes() {
    return getCoordinatorView().localCoordinator() != null;
  }

  @Override
  public Shedding getShedding() {
    return slowReason == null ? Shedding.NONE : shedding;
  }

  @Override
  public String findSlowReason() {
    return slowReason;
  }

  @Override
  public boolean isIsolated() {
    return isolated;
  }

  /** Makes this node route as it does at {@code version}. The catalog keeps the newest. */
  public void setClusterVersion(ClusterVersion version) {
    clusterVersion = version;
  }

  public void setIsolated(boolean isIsolated) {
    isolated = isIsolated;
  }

  @Override
  public CoordinatorView getCoordinatorView() {
    return view;
  }

  @Override
  public ClusterVersion getClusterVersion() {
    return clusterVersion;
  }

  @Override
  public CompletableFuture<?> getVersionBarrier() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void addCoordinatorListener(Consumer<CoordinatorView> newListener) {
    listener = newListener;
  }

  @Override
  public CompletableFuture<Channel> openForwardingChannel(
      int peerId, EventLoop eventLoop, Consumer<Channel> initializer) {
    CompletableFuture<Channel> opened = new CompletableFuture<>();
    ChannelFuture connection =
        new Bootstrap()
            .group(eventLoop)
            .channel(EpollSocketChannel.class)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(peers.apply(peerId).forwardingListener.localAddress());
    var _ =
        connection.addListener(_ -> {
          if (connection.isSuccess()) {
            outgoingChannels.add(connection.channel());
            initializer.accept(connection.channel());
            opened.complete(connection.channel());
          } else {
            opened.completeExceptionally(connection.cause());
          }
        });
    return opened;
  }

  @Override
  public void setForwardingAcceptor(ForwardingAcceptor acceptor) {
    forwardingListener =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(EpollServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptor.acceptChannel(0, channel);
                  }
                })
            .bind(LOOPBACK, 0)
            .syncUninterruptibly()
            .channel();
  }

  @Override
  public void close() {
    server.close();
    eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
