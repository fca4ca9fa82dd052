package dev.quorate.server.replica;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.Effects;
import dev.quorate.replication.HighWaterMark;
import dev.quorate.replication.LogEvent;
import dev.quorate.replication.LogPosition;
import dev.quorate.replication.Member;
import dev.quorate.replication.MessageBody;
import dev.quorate.replication.Metadata;
import dev.quorate.replication.PeerMessage;
import dev.quorate.replication.Replica;
import dev.quorate.replication.ReplicaStatus;
import dev.quorate.replication.Shedding;
import dev.quorate.replication.SwitchoverReason;
import dev.quorate.replication.TransactionIds;
import dev.quorate.server.CloseStack;
import dev.quorate.server.NodeConfig;
import dev.quorate.server.peer.PeerDirectory;
import dev.quorate.server.peer.PeerEndpoint;
import dev.quorate.server.peer.PeerLinks;
import dev.quorate.server.peer.PeerVersions;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.engine.Coordinator;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out the state machine's effects. Everything here runs on the protocol thread. */
final class ReplicaDriver implements Effects, PeerLinks.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaDriver.class);
  private static final long MIN_IDLE_TIMEOUT_MILLIS = 3_000;
  private static final long VIEW_REFRESH_NANOS = Duration.ofMillis(10).toNanos();

  private final TransactionException noQuorum =
      new TransactionException(
          TransactionException.Reason.NO_QUORUM,
          "no majority of the cluster confirmed this read within "
              + CoordinatorTracker.QUORUM_TIMEOUT.toSeconds()
              + " s");

  private final TransactionException noMembership =
      new TransactionException(
          TransactionException.Reason.NO_QUORUM, "this node has been removed from the cluster");

  private final int nodeId;
  private final ReplicaStorage storage;
  private final ProtocolThread protocolThread;
  private final ReadBatcher readRounds;
  private final PeerDirectory peerDirectory;
  private final PeerVersions versions;
  private final PeerLinks links;
  private final FlushMonitor flushMonitor;
  private final LogWriter logWriter;
  private final ApplyThread applyThread;
  private final BatchWorker<BatchWorker.Task> metadataWriter;
  private final BatchWorker<BatchWorker.Task> logReader;
  private final SnapshotTransfers snapshots;
  private final LogHold logHold;
  private final CoordinatorTracker tracker = new CoordinatorTracker();
  private final DiskStallDetector diskStallDetector = new DiskStallDetector();
  private final CommitWaiters commitWaiters = new CommitWaiters();
  private final Counter transactionCounter;
  private final Counter electionCounter;

  private @Nullable ReplicatedTermLog termLog;
  private @Nullable Coordinator coordinator;
  private long nextViewRefreshNanos = System.nanoTime();
  private boolean wasRecovering;
  private long recoveredLsn;
  private volatile boolean isolated;
  private volatile boolean coordinatesReadyNodes;
  private volatile @Nullable String slowReason;
  private volatile Shedding shedding = Shedding.NONE;
  private volatile BooleanSupplier loginBacklogCheck = () -> false;
  private volatile ObjIntConsumer<SwitchoverReason> switchoverHandler = (_, _) -> {};

  ReplicaDriver(
      NodeConfig config,
      ReplicaStorage storage,
      ProtocolThread protocolThread,
      ReadBatcher readRounds,
      ApplyThread applyThread,
      FlushMonitor flushMonitor,
      SnapshotTransfers snapshots,
      PeerEndpoint endpoint,
      MeterRegistry registry,
      CloseStack resources) {
    nodeId = config.nodeId();
    this.storage = storage;
    this.protocolThread = protocolThread;
    this.readRounds = readRounds;
    this.applyThread = applyThread;
    this.snapshots = snapshots;
    logHold = new LogHold(storage);
    this.flushMonitor = flushMonitor;
    peerDirectory = endpoint.getDirectory();
    versions = endpoint.getVersions();
    Timer syncTimer =
        Timer.builder("quorate.log.sync")
            .description("Time to write and sync one group of log events")
            .register(registry);
    transactionCounter =
        Counter.builder("quorate.transactions.decided")
            .description("Commit and abort records that this node made durable as coordinator")
            .register(registry);
    electionCounter =
        Counter.builder("quorate.coordinator.changes")
            .description("Times that this node learned of a new coordinator")
            .register(registry);
    logWriter = resources.add(new LogWriter(storage.log(), protocolThread, syncTimer));
    metadataWriter = resources.add(BatchWorker.startTaskWorker("metadata", protocolThread::fail));
    logReader = resources.add(BatchWorker.startTaskWorker("log-reader", protocolThread::fail));
    // Longer than the election timeout, because a closed channel starts an election.
    long idleTimeoutMillis =
        Math.max(MIN_IDLE_TIMEOUT_MILLIS, 2 * config.replicaSettings().electionTimeoutMillis());
    links = new PeerLinks(endpoint, protocolThread.getEventLoop(), idleTimeoutMillis, this);
  }

  PeerLinks getLinks() {
    return links;
  }

  CoordinatorTracker getTracker() {
    return tracker;
  }

  /** Returns the commit LSN at the end of the last recovery, which waits only for the log. */
  long getRecoveredLsn() {
    return recoveredLsn;
  }

  LogHold getLogHold() {
    return logHold;
  }

  boolean isDiskStalled() {
    return diskStallDetector.isStalled();
  }

  boolean isIsolated() {
    return isolated;
  }

  boolean coordinatesReadyNodes() {
    return coordinatesReadyNodes;
  }

  @Nullable String findSlowReason() {
    return slowReason;
  }

  Shedding getShedding() {
    return shedding;
  }

  void setLoginBacklogCheck(BooleanSupplier check) {
    loginBacklogCheck = check;
  }

  void setSwitchoverHandler(ObjIntConsumer<SwitchoverReason> handler) {
    switchoverHandler = handler;
  }

  CommitWaiters getCommitWaiters() {
    return commitWaiters;
  }

  /** Passes in the work that other threads queued, and issues everything that the cycle batched. */
  void finishCycle(Replica replica) {
    long nowNanos = System.nanoTime();
    applyThread.reportProgress(replica);
    readRounds.startRoundIfDue(replica, nowNanos);
    if (termLog != null) {
      termLog.submitQueuedWork(replica, nowNanos);
    }
    replica.holdLog(logHold.getFirstLsn());
    replica.flush();
    logWriter.submitOperations();
    links.flushMessages();
    if (termLog != null) {
      termLog.updateBackpressure(replica.getBackpressure(), nowNanos);
    }
    if (nowNanos - nextViewRefreshNanos >= 0) {
      nextViewRefreshNanos = nowNanos + VIEW_REFRESH_NANOS;
      ReplicaStatus status = replica.getStatus();
      boolean recovering = status.role() == ReplicaStatus.Role.RECOVERING;
      if (wasRecovering) {
        recoveredLsn = status.commitLsn();
      }
      wasRecovering = recovering;
      diskStallDetector.update(status.durableLsn(), status.commitLsn(), nowNanos);
      isolated = replica.isIsolated();
      coordinatesReadyNodes = status.currentReplicaCount() > 1;
      // No other node would serve a slow coordinator's sessions faster.
      slowReason =
          status.role() == ReplicaStatus.Role.COORDINATOR ? null : replica.findSlowReason();
      shedding = slowReason == null ? Shedding.NONE : replica.getShedding();
      replica.onLoginBacklog(loginBacklogCheck.getAsBoolean());
      if (coordinator != null) {
        coordinator.advanceUptime(nowNanos, task -> applyThread.submitTask(task::run));
      }
      tracker.updateView(
          status.term(),
          recovering ? Member.NO_NODE : status.coordinatorId(),
          coordinator,
          replica.isRemoved(),
          nowNanos);
      if (replica.isRemoved()) {
        readRounds.failRoundsStartedBefore(nowNanos, noMembership);
      }
      readRounds.failRoundsStartedBefore(
          nowNanos - CoordinatorTracker.QUORUM_TIMEOUT.toNanos(), noQuorum);
    }
  }

  private void requestViewRefresh() {
    nextViewRefreshNanos = System.nanoTime() - VIEW_REFRESH_NANOS;
    protocolThread.requestCycle();
  }

  /** Fails all waiting work. The protocol thread has ended. */
  void failWaitingWork() {
    endTerm();
    readRounds.close(
        new TransactionException(TransactionException.Reason.NO_QUORUM, "this node is stopping"));
  }

  @Override
  public void onMessage(PeerMessage message) {
    protocolThread.runInput(replica -> replica.onMessage(message));
  }

  @Override
  public void onDisconnected(int peerId) {
    // Queued, because a channel can also close inside an effect.
    protocolThread.submitInput(replica -> replica.onConnectionClosed(peerId));
  }

  @Override
  public void send(int recipientId, PeerMessage message) {
    if (message.body().getMinClusterVersion() <= getClusterVersion()) {
      links.sendMessage(recipientId, message);
    }
  }

  @Override
  public int getClusterVersion() {
    return versions.getClusterVersion().getNumber();
  }

  @Override
  public void appendToLog(List<LogEvent> events) {
    logWriter.appendEvents(events);
  }

  @Override
  public void syncLog(long syncId) {
    logWriter.requestSync(syncId);
  }

  @Override
  public void truncateLog(long lastKeptLsn) {
    logWriter.truncateAfter(lastKeptLsn);
  }

  @Override
  public void resetLog(LogPosition previous) {
    logWriter.resetTo(previous);
  }

  @Override
  public void trimLog(long firstKeptLsn) {
    // It does no I/O. The writer's queue would delay it while the writer waits for disk space.
    storage.log().trimBefore(firstKeptLsn);
  }

  @Override
  public void readLog(long readId, long firstLsn, long lastLsn, int maxBytes) {
    logReader.submit(() -> readEvents(readId, firstLsn, lastLsn, maxBytes));
  }

  private void readEvents(long readId, long firstLsn, long lastLsn, int maxBytes) {
    try {
      List<LogEvent> events = storage.log().readEvents(firstLsn, lastLsn, maxBytes);
      protocolThread.submitInput(replica -> replica.onLogRead(readId, events));
    } catch (IOException e) {
      LOGGER.error("cannot read the log from LSN {}: {}", firstLsn, e.toString());
      protocolThread.submitInput(replica -> replica.onLogDamaged(readId, firstLsn));
    }
  }

  @Override
  public void writeMetadata(Metadata metadata) {
    joinCluster(metadata.clusterId());
    metadataWriter.submit(() -> {
      storage.metadata().writeMetadata(metadata);
      protocolThread.submitInput(Replica::onMetadataWritten);
    });
  }

  private void joinCluster(long clusterId) {
    if (storage.metadata().joinCluster(clusterId)) {
      links.closeForeignChannels();
    }
  }

  @Override
  public void writeHighWaterMark(HighWaterMark mark) {
    storage.metadata().storeMark(mark);
  }

  @Override
  public @Nullable HighWaterMark readHighWaterMark(long clusterId) {
    return storage.metadata().readMark(clusterId);
  }

  @Override
  public void apply(List<LogEvent> events) {
    applyThread.submitEvents(events);
  }

  @Override
  public void sendSnapshot(int followerId) {
    snapshots.startSending(followerId);
  }

  @Override
  public void requestStoreFlush() {
    flushMonitor.requestFlush();
  }

  @Override
  public void requestAbort(MessageBody.AbortRequest request, int requesterId) {
    if (coordinator == null) {
      return;
    }
    TransactionException reason =
        new TransactionException(
            TransactionException.Reason.LOG_FULL,
            ("the transaction was rolled back, because %s reached the limit of node %d;"
                    + " commit sooner, or %s")
                .formatted(
                    request.exceedsDiskLimit()
                        ? "its rows and the log since its first write have"
                        : "the log since its first write has",
                    requesterId,
                    request.exceedsDiskLimit() ? "add disk space" : "raise --max-log-size"));
    // The batches of a bulk load have other IDs, but are the transaction's own events.
    if (request.transactionId() == TransactionIds.NONE) {
      coordinator.shedBulkLoads(reason);
    } else if (request.exceedsDiskLimit() || !coordinator.hasBulkLoad(request.transactionId())) {
      coordinator.shedTransaction(request.transactionId(), reason);
    }
  }

  @Override
  public void onCommitted(long commitLsn) {
    if (termLog != null) {
      transactionCounter.increment(termLog.acknowledgeEvents(commitLsn));
      commitWaiters.completeUpTo(commitLsn);
    }
  }

  @Override
  public void onReadConfirmed(long readRound, long readLsn) {
    readRounds.confirmRounds(readRound, readLsn);
    if (termLog != null) {
      termLog.confirmRounds(readRound, readLsn);
    }
  }

  @Override
  public void onCoordinatorChanged(long term, int coordinatorId) {
    if (coordinatorId != Member.NO_NODE) {
      electionCounter.increment();
    }
    requestViewRefresh();
  }

  @Override
  public void onCoordinatorReady(long term) {
    ReplicatedTermLog started = new ReplicatedTermLog(term, protocolThread, versions);
    termLog = started;
    applyThread.submitTask(() -> {
      Coordinator created = storage.database().startTerm(started);
      protocolThread.submitInput(_ -> publishCoordinator(created));
    });
  }

  private void publishCoordinator(Coordinator created) {
    if (termLog != null && termLog.getTerm() == created.getTerm()) {
      coordinator = created;
      requestViewRefresh();
    } else {
      created.close();
    }
  }

  @Override
  public void onCoordinatorEnded(long term) {
    endTerm();
    requestViewRefresh();
  }

  private void endTerm() {
    if (coordinator != null) {
      coordinator.close();
      coordinator = null;
    }
    if (termLog != null) {
      termLog.close();
      termLog = null;
    }
    commitWaiters.failAll();
  }

  @Override
  public void requestSwitchover(int successorId, SwitchoverReason reason) {
    switchoverHandler.accept(reason, successorId);
  }

  @Override
  public void onHandoverAbandoned() {
    if (coordinator != null) {
      coordinator.resume();
    }
  }

  @Override
  public void onConfigurationChanged(Configuration configuration) {
    Map<Integer, InetSocketAddress> addresses = new HashMap<>();
    Set<Integer> peerIds = new HashSet<>();
    for (Member member : configuration.members()) {
      peerIds.add(member.nodeId());
      if (!member.address().isEmpty()) {
        addresses.put(member.nodeId(), PeerDirectory.parseAddress(member.address()));
      }
    }
    LOGGER.info(
        "the members are {}", configuration.members().stream().map(Member::describe).toList());
    peerIds.remove(nodeId);
    peerDirectory.setLoggedAddresses(addresses);
    links.setPeers(peerIds);
  }

  @Override
  public void logNotice(String message) {
    LOGGER.info(message);
  }
}
