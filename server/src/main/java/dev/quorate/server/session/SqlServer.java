package dev.quorate.server.session;

import dev.quorate.pgwire.HandshakeHandler;
import dev.quorate.pgwire.HandshakeLimiter;
import dev.quorate.pgwire.ScramVerifier;
import dev.quorate.server.NodeConfig;
import dev.quorate.server.diagnostics.Diagnostics;
import dev.quorate.server.execution.AdmissionGate;
import dev.quorate.server.execution.ExecutionServices;
import dev.quorate.server.execution.FailoverBacklog;
import dev.quorate.server.execution.OverloadDetector;
import dev.quorate.server.execution.PlanningMemory;
import dev.quorate.server.execution.ReplayCounters;
import dev.quorate.server.execution.WorkerPool;
import dev.quorate.server.forward.Router;
import dev.quorate.sql.SqlEngine;
import dev.quorate.sql.ddl.PasswordVerifiers;
import dev.quorate.sql.runtime.Extension;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.MemoryUse;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.engine.Coordinator;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The SQL side of a node: its listener, its sessions, and its service to the sessions of peers. */
public final class SqlServer implements AutoCloseable {
  private static final int MAX_ACTIVE_TRANSACTIONS = 4_096;

  private static final int NOTIFICATION_HEAP_DIVISOR = 32;

  /** The kernel lowers this to net.core.somaxconn. */
  private static final int ACCEPT_BACKLOG = 65_535;

  /** By default, Netty's epoll transport accepts one connection in each iteration. */
  private static final int MAX_ACCEPTS_PER_ITERATION = 512;

  // The kernel closes the connection of a vanished host after 10 + 4 * 5 seconds.
  private static final int TCP_KEEP_ALIVE_IDLE_SECONDS = 10;
  private static final int TCP_KEEP_ALIVE_INTERVAL_SECONDS = 5;
  private static final int TCP_KEEP_ALIVE_PROBE_COUNT = 4;

  /**
   * Socket buffers count against a container's memory, and would grow to 4 MiB for a stalled
   * reader.
   */
  private static final long MAX_UNSENT_KERNEL_BYTES = 256 << 10;

  /** Such a queue takes about 100 ms of every core. */
  private static final int MAX_PENDING_LOGINS_PER_CORE = 25;

  private final int coreCount = Runtime.getRuntime().availableProcessors();
  private final ConnectionLimit connectionLimit;
  private final SessionServices services;
  private final Map<EventLoop, Router> routers = new HashMap<>();
  private final ClientCredentials credentials;

  /** A busy loop would let the backlog overflow, and a client repeats its SYN only after 1 s. */
  private final EventLoopGroup acceptor;

  private final Channel listener;
  private final TemporaryStorageCollector temporaryStorageCollector;
  private final SessionShedder sessionShedder;
  private volatile boolean isClosed;

  private SqlServer(NodeContext node, List<Extension> extensions) throws IOException {
    services = createServices(node, extensions, new WorkerPool());
    node.getEventLoopGroup()
        .forEach(executor ->
            routers.put(
                (EventLoop) executor,
                new Router(node, services.execution(), (EventLoop) executor)));
    node.setForwardingAcceptor(
        (peerId, channel) -> getRouter(channel.eventLoop()).acceptChannel(peerId, channel));
    node.addCoordinatorListener(_ -> refreshViews());
    refreshViews();
    credentials = new ClientCredentials(node.getConfig().secrets());
    acceptor =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("acceptor", true), EpollIoHandler.newFactory());
    connectionLimit = new ConnectionLimit(node.getConfig().maxConnections());
    listener = bindListener(node);
    EventLoop timerLoop = node.getEventLoopGroup().next();
    temporaryStorageCollector =
        new TemporaryStorageCollector(node, services, getRouter(timerLoop), timerLoop);
    sessionShedder = new SessionShedder(node, services.registry(), timerLoop, coreCount);
    Gauge.builder(
            "quorate.transactions.queued", services.execution().admissionGate()::getQueueLength)
        .description("Read-write transactions that wait for admission on this node")
        .register(node.getMeterRegistry());
    Gauge.builder("quorate.sessions.memory", services.memory()::getUsedBytes)
        .description("Estimated heap of the prepared statements, portals and cursors on this node")
        .baseUnit("bytes")
        .register(node.getMeterRegistry());
    for (MemoryUse use : MemoryUse.values()) {
      Gauge.builder("quorate.memory.reserved", () -> MemoryBudget.PROCESS.getUsedBytes(use))
          .description("Memory that the budget of this node has granted")
          .tag("use", use.name().toLowerCase(Locale.ROOT))
          .baseUnit("bytes")
          .register(node.getMeterRegistry());
    }
    FunctionCounter.builder("quorate.memory.shed", MemoryBudget.PROCESS, MemoryBudget::getShedCount)
        .description("Statements, transactions and connections that were failed to free memory")
        .register(node.getMeterRegistry());
    if (credentials.getTls() != null) {
      Gauge.builder(
              "quorate.tls.certificate.expiry.timestamp",
              credentials,
              current -> Objects.requireNonNull(current.getTls()).getExpiry().getEpochSecond())
          .description("When the first certificate of the SQL port's chain expires, in Unix time")
          .baseUnit("seconds")
          .register(node.getMeterRegistry());
    }
    Gauge.builder("quorate.sessions", this::getSessionCount)
        .description("Client sessions on this node")
        .register(node.getMeterRegistry());
  }

  /** Starts to accept clients. {@code extensions} adds the node's SQL functions and views. */
  public static SqlServer start(NodeContext node, List<Extension> extensions) throws IOException {
    return new SqlServer(node, extensions);
  }

  public Diagnostics getDiagnostics() {
    return services.diagnostics();
  }

  /** Returns the number of sessions that logged in with {@code quorate.avoid_coordinator}. */
  public int getAvoidingSessionCount() {
    return services.registry().getAvoidingSessionCount();
  }

  public int getSessionCount() {
    return services.registry().getSessions().size();
  }

  public boolean hasLoginBacklog() {
    return connectionLimit.getSocketCount() - getSessionCount()
        > MAX_PENDING_LOGINS_PER_CORE * coreCount;
  }

  public boolean hasSession(int processId) {
    return services.registry().isInUse(processId);
  }

  public SqlEngine getEngine() {
    return services.execution().engine();
  }

  public BackgroundProcessIds getBackgroundProcessIds() {
    return services.registry();
  }

  /** Ends every session, and waits for their statements to stop. */
  @Override
  public void close() {
    isClosed = true;
    temporaryStorageCollector.close();
    sessionShedder.close();
    listener.close().syncUninterruptibly();
    stopAcceptor();
    CompletableFuture<?>[] endings =
        services.registry().getSessions().stream()
            .map(Session::requestTermination)
            .toArray(CompletableFuture[]::new);
    CompletableFuture.allOf(endings).join();
    routers.forEach((eventLoop, router) -> eventLoop.submit(router::close).syncUninterruptibly());
    services.execution().workers().close();
    services.diagnostics().close();
    credentials.close();
  }

  static SessionServices createServices(
      NodeContext node, List<Extension> extensions, WorkerPool workers) throws IOException {
    Path temporaryDirectory =
        Files.createDirectories(node.getConfig().dataDirectory().resolve("tmp"));
    SessionRegistry registry = new SessionRegistry(node.getConfig().nodeId());
    List<Extension> allExtensions = new ArrayList<>(extensions);
    Diagnostics diagnostics = new Diagnostics(node, registry);
    allExtensions.addAll(diagnostics.createExtensions());
    SqlEngine engine =
        new SqlEngine(
            temporaryDirectory,
            () -> beginIndependentTransaction(node),
            () -> node.getDatabase().beginReadOnly(Isolation.SERIALIZABLE),
            allExtensions);

    ExecutionServices execution =
        new ExecutionServices(
            engine,
            node.getDatabase(),
            workers,
            new AdmissionGate(MAX_ACTIVE_TRANSACTIONS),
            new FailoverBacklog(),
            new OverloadDetector(),
            new PlanningMemory(MemoryBudget.PROCESS),
            ReplayCounters.register(node.getMeterRegistry()),
            diagnostics.getBackends());

    NotificationDispatcher notifications =
        new NotificationDispatcher(Runtime.getRuntime().maxMemory() / NOTIFICATION_HEAP_DIVISOR);
    node.getDatabase().addMessageListener(notifications);
    Gauge.builder("quorate.notifications.queued", notifications::getQueuedBytes)
        .description("Notifications that wait for the sessions of this node")
        .baseUnit("bytes")
        .register(node.getMeterRegistry());
    return new SessionServices(
        execution,
        registry,
        temporaryDirectory,
        new SessionMemory(MemoryBudget.PROCESS),
        new KeepAlivePacer(),
        new ConcurrentHashMap<>(),
        new DeferredLockPacer(),
        notifications,
        node.findLogicalReplication(),
        diagnostics,
        node.getMeterRegistry());
  }

  private static Transaction beginIndependentTransaction(NodeContext node) {
    Coordinator coordinator = node.getCoordinatorView().localCoordinator();
    if (coordinator == null) {
      throw new TransactionException(
          TransactionException.Reason.TERM_ENDED, "this node is no longer the coordinator");
    }
    return coordinator.begin(Isolation.READ_COMMITTED);
  }

  private Channel bindListener(NodeContext node) throws IOException {
    NodeConfig config = node.getConfig();
    NodeConfig.Secrets secrets = config.secrets();

    Login.Policy policy =
        new Login.Policy(
            secrets.password() == null
                ? null
                : ScramVerifier.parse(PasswordVerifiers.create(secrets.password())),
            credentials::getDecoys,
            connectionLimit,
            node.getVersionBarrier(),
            node::findSlowReason,
            node::coordinatesReadyNodes);
    Map<EventLoop, HandshakeLimiter> limiters = new ConcurrentHashMap<>();
    AcceptThrottle throttle = new AcceptThrottle(policy.connectionLimit(), routers.size());
    ChannelFuture bound =
        new ServerBootstrap()
            .group(acceptor, node.getEventLoopGroup())
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator()
                    .respectMaybeMoreData(false)
                    .maxMessagesPerRead(MAX_ACCEPTS_PER_ITERATION))
            .handler(throttle)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.RECVBUF_ALLOCATOR, ClientInput.createReadAllocator())
            .childOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_KERNEL_BYTES)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(EpollChannelOption.TCP_KEEPIDLE, TCP_KEEP_ALIVE_IDLE_SECONDS)
            .childOption(EpollChannelOption.TCP_KEEPINTVL, TCP_KEEP_ALIVE_INTERVAL_SECONDS)
            .childOption(EpollChannelOption.TCP_KEEPCNT, TCP_KEEP_ALIVE_PROBE_COUNT)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    throttle.recordRegistration();
                    services.diagnostics().getRequestWaits().recordAccept(channel);
                    EventLoop eventLoop = channel.eventLoop();
                    channel
                        .pipeline()
                        .addLast(
                            new HandshakeHandler(
                                credentials.getTls(),
                                secrets.requiresTls(),
                                limiters.computeIfAbsent(eventLoop, HandshakeLimiter::new),
                                new Login(policy, services, getRouter(eventLoop), channel)));
                  }
                })
            .bind(config.listenAddress(), config.sqlPort())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      stopAcceptor();
      throw new IOException(
          "cannot listen on --sql-port " + config.sqlPort() + ": " + bound.cause().getMessage(),
          bound.cause());
    }
    return bound.channel();
  }

  private void stopAcceptor() {
    acceptor.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private Router getRouter(EventLoop eventLoop) {
    return Objects.requireNonNull(routers.get(eventLoop), "router");
  }

  private void refreshViews() {
    if (!isClosed) {
      routers.forEach((eventLoop, router) -> eventLoop.execute(router::refreshView));
    }
  }
}
