package dev.quorate.server.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.Member;
import dev.quorate.replication.MembershipChange;
import dev.quorate.replication.Replica;
import dev.quorate.replication.ReplicaStatus;
import dev.quorate.replication.Shedding;
import dev.quorate.replication.Startup;
import dev.quorate.replication.SwitchoverReason;
import dev.quorate.replication.TransactionEntry;
import dev.quorate.replication.protocol.GrowthRules;
import dev.quorate.replication.protocol.RecoveredLog;
import dev.quorate.replication.protocol.ReplicaStateMachine;
import dev.quorate.server.BuildVersion;
import dev.quorate.server.CloseStack;
import dev.quorate.server.CoordinatorView;
import dev.quorate.server.NodeConfig;
import dev.quorate.server.NodeStatus;
import dev.quorate.server.os.ThreadPolicy;
import dev.quorate.server.peer.PeerDirectory;
import dev.quorate.server.peer.PeerEndpoint;
import dev.quorate.server.peer.PeerStreams;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.transaction.engine.Database;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** This node's running replica: its storage, threads and peer sockets. Thread-safe. */
public final class LocalReplica {
  private final NodeConfig config;
  private final ProtocolThread protocolThread;
  private final ReplicaStorage storage;

  /** Null once the state machine owns it. */
  private @Nullable RecoveredLog recoveredLog;

  private final EventLoopGroup bulkLoops;
  private final PeerEndpoint endpoint;
  private final PeerStreams streams;
  private final SnapshotTransfers snapshots;
  private final DiskMonitor diskMonitor;
  private final StorageWaitMonitor storageWaits;
  private final ReplicaDriver driver;
  private volatile IntSupplier avoidingSessionCounter = () -> 0;
  private volatile CompletableFuture<?> warmUp = CompletableFuture.completedFuture(null);
  private final CompletableFuture<Void> versionBarrier = new CompletableFuture<>();
  private volatile List<String> upgradeNotices = List.of();
  private volatile Supplier<@Nullable String> slotLogProgress = () -> null;

  /**
   * Opens the storage. Closing {@code resources} stops the replica.
   *
   * @param failureHandler learns that the replica has stopped itself; it must not block
   */
  public LocalReplica(
      NodeConfig config,
      DataDirectory directory,
      MeterRegistry registry,
      Consumer<Throwable> failureHandler,
      CloseStack resources)
      throws IOException {
    this.config = config;
    protocolThread = resources.add(new ProtocolThread(failureHandler));
    ReadBatcher readRounds = new ReadBatcher(protocolThread);
    RecoveredStorage recovered = RecoveredStorage.open(config, directory, readRounds, resources);
    storage = recovered.storage();
    recoveredLog = recovered.log();
    Database database = storage.database();
    ApplyThread applyThread = resources.add(new ApplyThread(database, protocolThread));
    FlushMonitor flushMonitor = new FlushMonitor(database, protocolThread);
    flushMonitor.registerMetrics(registry);
    resources.add(
        new BatchWorker<Void>(
            "flush-monitor", _ -> flushMonitor.checkFlushedState(), protocolThread::fail));
    if (Boolean.parseBoolean(System.getProperty("quorate.inlineFileReads", "true"))) {
      resources.add(
          new BatchWorker<Void>(
              "cache-monitor", _ -> database.checkFileResidency(), protocolThread::fail));
    }
    if (ThreadPolicy.isReversible()) {
      CompactionPriority priority =
          resources.add(new CompactionPriority(CompactionPriority.ROCKSDB_THREAD_NAME));
      resources.add(
          new BatchWorker<Void>(
              "priority-monitor",
              _ -> priority.checkThreads(System.nanoTime()),
              protocolThread::fail));
    }
    bulkLoops =
        new MultiThreadIoEventLoopGroup(
            // After a failover, every SQL event loop of every follower starts a TLS handshake at
            // once.
            Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 8),
            Thread.ofPlatform().name("peer-bulk-", 0).daemon().factory(),
            EpollIoHandler.newFactory());
    resources.addAction(this::closeListener);
    endpoint =
        new PeerEndpoint(
            config, new PeerDirectory(config.cluster()), storage.metadata()::getClusterId);
    resources.addAction(endpoint::stopReloading);
    streams = new PeerStreams(endpoint, bulkLoops.next());
    snapshots =
        resources.add(
            new SnapshotTransfers(
                storage,
                streams,
                protocolThread,
                applyThread,
                config.replicaSettings().catchUp().snapshotBytesPerSecond()));
    diskMonitor = new DiskMonitor(directory, protocolThread);
    resources.add(
        new BatchWorker<Void>(
            "disk-monitor",
            _ -> {
              diskMonitor.reportUsage();
              snapshots.deleteUnneededFiles();
            },
            protocolThread::fail));
    driver =
        new ReplicaDriver(
            config,
            storage,
            protocolThread,
            readRounds,
            applyThread,
            flushMonitor,
            snapshots,
            endpoint,
            registry,
            resources);
    storageWaits =
        new StorageWaitMonitor(database, protocolThread, applyThread, driver.getTracker());
    resources.add(
        new BatchWorker<Void>(
            "read-monitor",
            StorageWaitMonitor.INTERVAL,
            _ -> storageWaits.reportWaits(),
            protocolThread::fail));
    CpuMonitor cpuMonitor = CpuMonitor.forProcess(protocolThread.getThreadId());
    CpuMonitor coreMonitor = CpuMonitor.forCores();
    resources.add(
        new BatchWorker<Void>(
            "cpu-monitor",
            CpuMonitor.INTERVAL,
            _ -> {
              long percent = cpuMonitor.measureBusyPercent();
              long corePercent = coreMonitor.measureBusyPercent();
              int sessionCount = avoidingSessionCounter.getAsInt();
              protocolThread.submitInput(replica -> {
                replica.onCpuUsage(percent);
                replica.onCoreUsage(corePercent);
                replica.onAvoidingSessionCount(sessionCount);
                replica.onWarmUpState(!warmUp.isDone());
              });
            },
            protocolThread::fail));
    // The state machine stops first, so that it never sees the workers stop.
    resources.addAction(this::stopProtocol);
  }

  /** Recovers the state machine from the log, and joins the cluster. */
  public void start() throws IOException {
    endpoint.startListening(bulkLoops);
    RecoveredLog log = Objects.requireNonNull(recoveredLog, "the replica is already started");
    recoveredLog = null;
    GrowthRules.checkStartup(config.cluster().keySet(), log);
    Startup startup = storage.createStartup(config);
    protocolThread.start(
        () -> {
          driver.getLinks().start();
          Replica replica = new ReplicaStateMachine(startup, log, driver);
          replica.setPlacement(config.placement());
          return replica;
        },
        driver::finishCycle);
    snapshots.startAccepting();
    // A view names a coordinator only once this node has caught up with it.
    var _ =
        getTracker()
            .awaitView(view ->
                view.coordinatorId() != CoordinatorView.NO_COORDINATOR
                    && view.coordinatorId() != config.nodeId())
            .thenRunAsync(storage::deleteQuarantine, Thread::startVirtualThread);
  }

  /** Leaves the cluster, and fails every waiting commit and read. */
  public void stopProtocol() {
    closeListener();
    protocolThread.close();
    driver.failWaitingWork();
  }

  private void closeListener() {
    bulkLoops.shutdownGracefully(0, 1_000, MILLISECONDS).syncUninterruptibly();
  }

  public Database getDatabase() {
    return storage.database();
  }

  public PeerEndpoint getEndpoint() {
    return endpoint;
  }

  public ClusterVersion getClusterVersion() {
    return endpoint.getVersions().getClusterVersion();
  }

  /** Takes a raised version. Earlier releases then refuse this node's connections and its disk. */
  public void setClusterVersion(ClusterVersion version) throws IOException {
    endpoint.getVersions().setClusterVersion(version);
    storage.metadata().raiseFormatVersion(version.getNumber());
    if (version.isAtLeast(ClusterVersion.V4)) {
      // No earlier release can now open this directory or receive a snapshot of it.
      storage.database().enableSeparatorRows();
      storage.database().enableSpilling();
      // Disaster recovery shows the time of the last commit.
      storage.database().enableCommitTimes();
    }
  }

  /** Returns what keeps a starting node from serving while the cluster version is being raised. */
  public CompletableFuture<Void> getVersionBarrier() {
    return versionBarrier;
  }

  public List<String> getUpgradeNotices() {
    return upgradeNotices;
  }

  public void setUpgradeNotices(List<String> notices) {
    upgradeNotices = notices;
  }

  /** Returns the ID that this node has stored, which it has before it applies any event. */
  public long getClusterId() {
    return storage.metadata().getClusterId();
  }

  /** Reports this node as not ready while {@code progress}, which must not block, has a reason. */
  public void setSlotLogProgress(Supplier<@Nullable String> progress) {
    slotLogProgress = progress;
  }

  public LogHold getLogHold() {
    return driver.getLogHold();
  }

  public PeerStreams getStreams() {
    return streams;
  }

  public CoordinatorTracker getTracker() {
    return driver.getTracker();
  }

  /** See {@link DiskStallDetector} and {@link StorageWaitMonitor}. */
  public boolean isDiskStalled() {
    return driver.isDiskStalled() || storageWaits.isReadStalled();
  }

  /** See {@link Replica#isIsolated}. */
  public boolean isIsolated() {
    return driver.isIsolated();
  }

  /** See {@link Replica#findSlowReason}. It is null while this node coordinates. */
  public @Nullable String findSlowReason() {
    return driver.findSlowReason();
  }

  /** Returns whether this node coordinates, and another voter holds the recent commits. */
  public boolean coordinatesReadyNodes() {
    return driver.coordinatesReadyNodes();
  }

  /** Sets the source of {@link Replica#onWarmUpState}. */
  public void setWarmUp(CompletableFuture<?> warmUp) {
    this.warmUp = warmUp;
  }

  /** See {@link Replica#getShedding}. It is NONE while this node coordinates. */
  public Shedding getShedding() {
    return driver.getShedding();
  }

  /** Sets the source of {@link Replica#onLoginBacklog}. It must not block. */
  public void setLoginBacklogCheck(BooleanSupplier check) {
    driver.setLoginBacklogCheck(check);
  }

  /** Sets the source of {@link Replica#onAvoidingSessionCount}. It must not block. */
  public void setAvoidingSessionCounter(IntSupplier counter) {
    avoidingSessionCounter = counter;
  }

  /** Sets what starts an automatic switchover to a node ID. It must not block. */
  public void setSwitchoverHandler(ObjIntConsumer<SwitchoverReason> handler) {
    driver.setSwitchoverHandler(handler);
  }

  /** Stops the replica because of a failure that another component found. */
  public void reportFailure(Throwable cause) {
    protocolThread.fail(cause);
  }

  /** Starts a handover, and returns the successor. */
  public CompletableFuture<Integer> startHandover(int successorId) {
    return protocolThread.submitCall(replica -> replica.startHandover(successorId));
  }

  /** Completes when {@code change} is committed. */
  public CompletableFuture<Void> changeMembership(MembershipChange change) {
    return protocolThread
        .submitCall(
            replica -> driver.getCommitWaiters().awaitCommit(replica.changeMembership(change)))
        .thenCompose(commit -> commit);
  }

  public CompletableFuture<List<TransactionEntry>> listUndecidedTransactions() {
    return protocolThread.submitCall(Replica::listUndecidedTransactions);
  }

  public CompletableFuture<Long> requestLogLimitBytes() {
    return protocolThread.submitCall(Replica::getLogLimitBytes);
  }

  public CompletableFuture<ReplicaStatus> requestReplicaStatus() {
    return protocolThread.submitCall(Replica::getStatus);
  }

  public CompletableFuture<NodeStatus> requestNodeStatus() {
    return protocolThread.submitCall(this::describeNode);
  }

  private NodeStatus describeNode(Replica replica) {
    ReplicaStatus status = replica.getStatus();
    String waitingReason = findWaitingReason(status);
    boolean coordinating = status.role() == ReplicaStatus.Role.COORDINATOR;
    ReplicaStatus.Takeover takeover = status.lastTakeover();
    return new NodeStatus(
        config.nodeId(),
        status.role().name().toLowerCase(Locale.ROOT),
        status.term(),
        status.coordinatorId() == Member.NO_NODE ? null : status.coordinatorId(),
        status.commitLsn(),
        status.appliedLsn(),
        status.durableLsn(),
        status.firstLsn(),
        status.lastLsn(),
        storage.log().getSizeBytes(),
        status.clusterId() == Configuration.NO_CLUSTER
            ? null
            : "%016x".formatted(status.clusterId()),
        config.sqlPort(),
        waitingReason == null,
        waitingReason,
        coordinating ? status.currentReplicaCount() : null,
        status.activeTransactionCount(),
        status.configuration().members().stream()
            .map(member -> describeMember(member, status, replica))
            .toList(),
        takeover == null ? null : takeover.describe(),
        BuildVersion.CURRENT,
        getClusterVersion().getNumber(),
        upgradeNotices);
  }

  private @Nullable String findWaitingReason(ReplicaStatus status) {
    if (storage.log().isWaitingForSpace()) {
      return "waiting for disk space for the log";
    }
    if (diskMonitor.isFull()) {
      return "no disk space is left";
    }
    String slowReason = findSlowReason();
    if (slowReason != null) {
      return slowReason;
    }
    String snapshotProgress = snapshots.getReceiveProgress();
    if (snapshotProgress != null) {
      return snapshotProgress;
    }
    if (status.waitReason() != null) {
      return status.coordinatorId() == Member.NO_NODE
          ? describeMissingCoordinator(status, config.bootstrap())
              + describeConnectionFailures(status)
          : status.waitReason();
    }
    if (status.appliedLsn() < driver.getRecoveredLsn()) {
      return "applying the log from LSN %d to LSN %d"
          .formatted(status.appliedLsn(), driver.getRecoveredLsn());
    }
    CoordinatorView view = getTracker().getView();
    if (view.coordinatorId() == CoordinatorView.NO_COORDINATOR) {
      return "no coordinator is known";
    }
    if (view.coordinatorId() == config.nodeId() && view.localCoordinator() == null) {
      return "taking over";
    }
    return versionBarrier.isDone()
        ? slotLogProgress.get()
        : "waiting for the cluster version to be raised";
  }

  static @Nullable String describeMissingCoordinator(ReplicaStatus status, boolean bootstrap) {
    if (status.lastLsn() > 0 || status.clusterId() != Configuration.NO_CLUSTER) {
      return status.waitReason();
    }
    String reason = status.waitReason();
    if (reason != null && reason.endsWith(ReplicaStatus.MISSING_WITNESSES_SUFFIX)) {
      return reason;
    }
    return "this node has no data and knows no coordinator. "
        + (bootstrap
            ? "A new cluster forms once every node in --cluster is connected and empty"
            : "A new cluster needs --bootstrap, and a new member needs `quorate member add`");
  }

  private String describeConnectionFailures(ReplicaStatus status) {
    Map<String, List<Integer>> nodeIdsByFailure = new TreeMap<>();
    for (Member member : status.configuration().members()) {
      String failure = endpoint.findConnectionFailure(member.nodeId());
      if (failure != null && !driver.getLinks().isConnected(member.nodeId())) {
        nodeIdsByFailure.computeIfAbsent(failure, _ -> new ArrayList<>()).add(member.nodeId());
      }
    }
    return nodeIdsByFailure.entrySet().stream()
        .map(entry -> ". Cannot connect to nodes " + entry.getValue() + ": " + entry.getKey())
        .collect(Collectors.joining());
  }

  private NodeStatus.Member describeMember(Member member, ReplicaStatus status, Replica replica) {
    int memberId = member.nodeId();
    boolean self = memberId == config.nodeId();
    boolean connected = self || driver.getLinks().isConnected(memberId);
    Long lagEvents = null;
    if (self && status.role() == ReplicaStatus.Role.COORDINATOR) {
      lagEvents = Math.max(0, status.commitLsn() - status.durableLsn());
    }
    for (ReplicaStatus.FollowerStatus follower : status.followers()) {
      if (follower.nodeId() == memberId) {
        lagEvents = Math.max(0, status.commitLsn() - follower.durableLsn());
        connected = follower.responsive();
      }
    }
    PeerDirectory peers = endpoint.getDirectory();
    InetSocketAddress address = peers.findPeerAddress(memberId);
    String host = address == null ? "" : address.getHostString();
    return new NodeStatus.Member(
        memberId,
        address == null ? "" : PeerDirectory.formatAddress(host, address.getPort()),
        self
            ? PeerDirectory.formatAddress(host, config.httpPort())
            : peers.findHttpAddress(memberId),
        member.voter(),
        connected,
        lagEvents,
        status.roundTripMillisByPeer().get(memberId),
        self
            ? Integer.valueOf(ClusterVersion.NEWEST.getNumber())
            : endpoint.getVersions().findSupportedVersion(memberId),
        getClusterVersion().isAtLeast(ClusterVersion.V4) ? replica.findPlacement(memberId) : null,
        member.role() == Member.Role.SPARE);
  }
}
