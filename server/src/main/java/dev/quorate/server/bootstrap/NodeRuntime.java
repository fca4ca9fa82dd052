package dev.quorate.server.bootstrap;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.quorate.replication.Shedding;
import dev.quorate.server.CloseStack;
import dev.quorate.server.CoordinatorView;
import dev.quorate.server.NodeConfig;
import dev.quorate.server.admin.Administration;
import dev.quorate.server.diagnostics.DiagnosticTransport;
import dev.quorate.server.logical.LogicalReplication;
import dev.quorate.server.loops.LoopCounts;
import dev.quorate.server.loops.LoopScheduling;
import dev.quorate.server.loops.SharedLoopGroup;
import dev.quorate.server.peer.ChannelKind;
import dev.quorate.server.replica.DataDirectory;
import dev.quorate.server.replica.LocalReplica;
import dev.quorate.server.session.NodeContext;
import dev.quorate.server.session.SqlServer;
import dev.quorate.server.subscription.SubscriptionExtension;
import dev.quorate.server.subscription.SubscriptionLauncher;
import dev.quorate.server.upgrade.CatalogPreloader;
import dev.quorate.server.upgrade.ClusterUpgrader;
import dev.quorate.server.upgrade.DataMigrator;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.runtime.Extension;
import dev.quorate.transaction.engine.Database;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run of a node's replica and SQL listener, from opening the storage to closing it. */
final class NodeRuntime implements NodeContext, AutoCloseable {
  private final NodeConfig config;
  private final MeterRegistry registry;
  private final CloseStack resources;
  private final LocalReplica replica;
  private final Administration administration;
  private final EventLoopGroup sqlLoops;

  private NodeRuntime(
      NodeConfig config,
      DataDirectory directory,
      MeterRegistry registry,
      LocalReplica replica,
      CloseStack resources) {
    this.config = config;
    this.registry = registry;
    this.replica = replica;
    this.resources = resources;
    administration =
        resources.add(new Administration(config.nodeId(), directory, replica, registry));
    int loopCount =
        Integer.getInteger(
            "quorate.sqlThreads",
            LoopCounts.chooseDefault(
                Runtime.getRuntime().availableProcessors(), config.cluster(), config.nodeId()));
    sqlLoops =
        SharedLoopGroup.start(
            loopCount,
            LoopScheduling.readFrom(System.getProperties(), loopCount),
            new DefaultThreadFactory("sql", true));
    resources.addAction(
        () -> sqlLoops.shutdownGracefully(0, 2_000, MILLISECONDS).syncUninterruptibly());
  }

  static NodeRuntime start(
      NodeConfig config,
      DataDirectory directory,
      PrometheusMeterRegistry registry,
      Consumer<Throwable> failureHandler)
      throws IOException {
    CloseStack resources = new CloseStack();
    try {
      directory.clearTemporaryDirectory();
      LocalReplica replica =
          new LocalReplica(config, directory, registry, failureHandler, resources);
      NodeRuntime runtime = new NodeRuntime(config, directory, registry, replica, resources);
      LogicalReplication logicalReplication = runtime.findLogicalReplication();
      List<Extension> extensions = new ArrayList<>(logicalReplication.createExtensions());
      extensions.add(runtime.administration.createExtension());
      SubscriptionLauncher subscriptions = new SubscriptionLauncher(replica, registry);
      extensions.add(new SubscriptionExtension(subscriptions));
      SqlServer server = resources.add(SqlServer.start(runtime, extensions));
      runtime.administration.setSessionTest(server::hasSession);
      logicalReplication.start(server.getEngine());
      registry.getPrometheusRegistry().register(server.getDiagnostics());
      resources.addAction(
          () -> registry.getPrometheusRegistry().unregister(server.getDiagnostics()));
      ClusterUpgrader upgrader = resources.add(new ClusterUpgrader(replica, server.getEngine()));
      DataMigrator migrator = resources.add(new DataMigrator(replica, server.getEngine()));
      replica.setAvoidingSessionCounter(server::getAvoidingSessionCount);
      replica.setLoginBacklogCheck(server::hasLoginBacklog);
      replica.start();
      upgrader.start();
      migrator.start();
      resources.add(new CatalogPreloader(replica.getDatabase(), server.getEngine())).start();
      resources.add(subscriptions).start(server.getEngine(), server.getBackgroundProcessIds());
      return runtime;
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  LocalReplica getReplica() {
    return replica;
  }

  void leaveCoordinatorRole() {
    administration.leaveCoordinatorRole();
  }

  @Override
  public NodeConfig getConfig() {
    return config;
  }

  @Override
  public Database getDatabase() {
    return replica.getDatabase();
  }

  @Override
  public LogicalReplication findLogicalReplication() {
    return administration.getLogicalReplication();
  }

  @Override
  public MeterRegistry getMeterRegistry() {
    return registry;
  }

  @Override
  public EventLoopGroup getEventLoopGroup() {
    return sqlLoops;
  }

  @Override
  public CoordinatorView getCoordinatorView() {
    return replica.getTracker().getView();
  }

  @Override
  public DiagnosticTransport getDiagnosticTransport() {
    return administration.getDiagnosticTransport();
  }

  @Override
  public boolean isDiskStalled() {
    return replica.isDiskStalled();
  }

  @Override
  public Shedding getShedding() {
    return replica.getShedding();
  }

  @Override
  public @Nullable String findSlowReason() {
    return replica.findSlowReason();
  }

  @Override
  public boolean coordinatesReadyNodes() {
    return replica.coordinatesReadyNodes();
  }

  @Override
  public boolean isIsolated() {
    return replica.isIsolated();
  }

  @Override
  public ClusterVersion getClusterVersion() {
    return replica.getClusterVersion();
  }

  @Override
  public CompletableFuture<?> getVersionBarrier() {
    return replica.getVersionBarrier();
  }

  @Override
  public void addCoordinatorListener(Consumer<CoordinatorView> listener) {
    replica.getTracker().addListener(listener);
  }

  @Override
  public CompletableFuture<Channel> openForwardingChannel(
      int peerId, EventLoop eventLoop, Consumer<Channel> initializer) {
    return replica
        .getEndpoint()
        .openChannel(
            peerId, ChannelKind.FORWARDING, eventLoop, (_, channel) -> initializer.accept(channel));
  }

  @Override
  public void setForwardingAcceptor(ForwardingAcceptor acceptor) {
    replica
        .getEndpoint()
        .setAcceptor(
            ChannelKind.FORWARDING,
            sqlLoops,
            (hello, channel) -> acceptor.acceptChannel(hello.senderId(), channel));
  }

  @Override
  public void close() {
    replica.stopProtocol();
    resources.close();
  }
}
