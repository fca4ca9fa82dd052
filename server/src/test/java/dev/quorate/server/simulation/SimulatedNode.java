package dev.quorate.server.simulation;

import static dev.quorate.server.CoordinatorView.NO_COORDINATOR;

import dev.quorate.replication.Shedding;
import dev.quorate.server.CoordinatorView;
import dev.quorate.server.NodeConfig;
import dev.quorate.server.TestConfigs;
import dev.quorate.server.diagnostics.DiagnosticRequest;
import dev.quorate.server.diagnostics.DiagnosticTransport;
import dev.quorate.server.execution.WorkerPool;
import dev.quorate.server.session.EmbeddedSqlServer;
import dev.quorate.server.session.NodeContext;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.transaction.apply.Applier;
import dev.quorate.transaction.engine.Coordinator;
import dev.quorate.transaction.engine.Database;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;

/** A node with real sessions, forwarding and rows, whose replication is simulated. */
public final class SimulatedNode implements NodeContext, DiagnosticTransport {
  private static final long ROW_STORE_BYTES = 32 << 20;

  public final int id;
  public final EmbeddedSqlServer server;
  public final SimulatedEventLoop.OrderedQueue applyQueue;

  /** This node's ends of client and forwarding channels. */
  final List<SimulatedChannel> channels = new ArrayList<>();

  private final SimulatedCluster cluster;
  private final SimulatedEventLoop loop;
  private final NodeConfig config;
  private final Database database;
  private final MeterRegistry meters = new SimpleMeterRegistry();
  private CoordinatorView view = new CoordinatorView(0, NO_COORDINATOR, null, false);

  /** The log of the term that this node has won, until it steps down. */
  private SimulatedTermLog ownLog;

  private Function<DiagnosticRequest, Object> diagnosticHandler;
  private Shedding shedding = Shedding.NONE;

  SimulatedNode(int id, Path directory, SimulatedCluster cluster) throws IOException {
    this.id = id;
    this.cluster = cluster;
    loop = cluster.loop;
    applyQueue = loop.new OrderedQueue(loop.drawMicros(3_000));
    config = TestConfigs.createSqlConfig(id, directory, 2, 100, NodeConfig.Secrets.NONE);
    database = openDatabase();
    server = new EmbeddedSqlServer(this, loop, new WorkerPool(loop.createWorkers()));
  }

  /** It fails while an earlier instance has a snapshot open, since that holds RocksDB's lock. */
  Database openDatabase() throws IOException {
    return Database.open(
        config.dataDirectory().resolve("rows"),
        ROW_STORE_BYTES,
        this::requestReadLsn,
        Applier.DEFAULT_MAX_UNSTAGED_COST,
        this::failAfter);
  }

  /** Forgets the coordinator of {@code term}, unless this node knows of a later term. */
  public void endTerm(long term, boolean isQuorumLost) {
    if (view.term() <= term) {
      stepDown();
      setView(new CoordinatorView(term, NO_COORDINATOR, null, isQuorumLost));
    }
  }

  /** Follows the current coordinator again after {@link #endTerm}, as when a partition heals. */
  public void rejoinTerm() {
    setView(new CoordinatorView(view.term(), cluster.getCoordinatorNode().id, null, false));
    scheduleApply();
  }

  void learnTerm(SimulatedTermLog log, int coordinatorId) {
    if (view.term() < log.getTerm()) {
      stepDown();
      ownLog = coordinatorId == id ? log : null;
      setView(new CoordinatorView(log.getTerm(), coordinatorId, null, false));
      scheduleApply();
    }
  }

  /** Applies what is committed by now after a delay, if this node follows the current term. */
  void scheduleApply() {
    if (view.term() == cluster.getTermLog().getTerm()) {
      int commitLsn = cluster.log.size();
      applyQueue.execute(() -> applyUpTo(commitLsn));
    }
  }

  private void applyUpTo(int lsn) {
    database.apply(cluster.log.subList((int) database.getAppliedState().appliedLsn(), lsn));
    if (ownLog != null
        && view.localCoordinator() == null
        && database.getAppliedState().appliedTerm() == view.term()) {
      setView(new CoordinatorView(view.term(), id, database.startTerm(ownLog), false));
    }
  }

  private void stepDown() {
    Coordinator coordinator = view.localCoordinator();
    if (coordinator != null) {
      coordinator.close();
    }
    if (ownLog != null) {
      ownLog.close();
      ownLog = null;
    }
  }

  private void setView(CoordinatorView newView) {
    view = newView;
    loop.execute(server.getRouter()::refreshView);
  }

  private CompletableFuture<Long> requestReadLsn() {
    CompletableFuture<Long> result = new CompletableFuture<>();
    loop.runAfter(loop.random.nextInt(300), () -> confirmRead(result));
    return result;
  }

  private void confirmRead(CompletableFuture<Long> result) {
    SimulatedTermLog termLog = cluster.getTermLog();
    if (view.term() == termLog.getTerm() && !termLog.isDeposed()) {
      long commitLsn = cluster.log.size();
      loop.runAfter(loop.random.nextInt(300), () -> result.complete(commitLsn));
    } else if (view.quorumLost()) {
      result.completeExceptionally(new TimeoutException());
    } else {
      loop.runAfter(10_000, () -> confirmRead(result));
    }
  }

  private void failAfter(CompletableFuture<?> wait, Duration timeout) {
    loop.runAfter(
        TimeUnit.MICROSECONDS.convert(timeout),
        () -> wait.completeExceptionally(new TimeoutException()));
  }

  @Override
  public CompletableFuture<Channel> openForwardingChannel(
      int peerId, EventLoop eventLoop, Consumer<Channel> initializer) {
    return CompletableFuture.supplyAsync(
        () -> {
          SimulatedNode peer = cluster.getNode(peerId);
          ForwardingConnection connection = new ForwardingConnection(cluster);
          cluster.connections.add(connection);
          channels.add(connection.clientEnd);
          peer.channels.add(connection.serverEnd);
          peer.server.getRouter().acceptChannel(id, connection.serverEnd);
          initializer.accept(connection.clientEnd);
          return connection.clientEnd;
        },
        loop.new OrderedQueue(1_000));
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
    return loop;
  }

  @Override
  public CoordinatorView getCoordinatorView() {
    return view;
  }

  @Override
  public boolean coordinatesReadyNodes() {
    return false;
  }

  @Override
  public Shedding getShedding() {
    return shedding;
  }

  public void setShedding(Shedding shedding) {
    this.shedding = shedding;
  }

  @Override
  public String findSlowReason() {
    return null;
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
    return cluster.version;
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
    throw new UnsupportedOperationException();
  }

  @Override
  public <T> T sendToNode(int nodeId, DiagnosticRequest request, Class<T> resultType) {
    return resultType.cast(cluster.getNode(nodeId).diagnosticHandler.apply(request));
  }

  @Override
  public Executor getBlockingExecutor() {
    return loop;
  }

  @Override
  public CompletableFuture<?> getVersionBarrier() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void addCoordinatorListener(Consumer<CoordinatorView> listener) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void setForwardingAcceptor(ForwardingAcceptor acceptor) {
    throw new UnsupportedOperationException();
  }
}
