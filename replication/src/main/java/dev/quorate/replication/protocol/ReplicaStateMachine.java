package dev.quorate.replication.protocol;

import dev.quorate.replication.Backpressure;
import dev.quorate.replication.Configuration;
import dev.quorate.replication.Effects;
import dev.quorate.replication.EventStatus;
import dev.quorate.replication.HighWaterMark;
import dev.quorate.replication.IncarnationVector;
import dev.quorate.replication.LogEvent;
import dev.quorate.replication.MalformedDataException;
import dev.quorate.replication.Member;
import dev.quorate.replication.MembershipChange;
import dev.quorate.replication.MessageBody;
import dev.quorate.replication.MessageBody.AbortRequest;
import dev.quorate.replication.MessageBody.Append;
import dev.quorate.replication.MessageBody.HealthReport;
import dev.quorate.replication.MessageBody.Heartbeat;
import dev.quorate.replication.MessageBody.LoginBacklogNotice;
import dev.quorate.replication.MessageBody.Ping;
import dev.quorate.replication.MessageBody.PingReply;
import dev.quorate.replication.MessageBody.PreVoteRequest;
import dev.quorate.replication.MessageBody.ReadProbe;
import dev.quorate.replication.MessageBody.RecoveryReply;
import dev.quorate.replication.MessageBody.RecoveryRequest;
import dev.quorate.replication.MessageBody.Resignation;
import dev.quorate.replication.MessageBody.StaleNotice;
import dev.quorate.replication.MessageBody.SwitchoverNotice;
import dev.quorate.replication.MessageBody.TermConfirmation;
import dev.quorate.replication.MessageBody.VoteRequest;
import dev.quorate.replication.MessageBody.Withdrawal;
import dev.quorate.replication.PeerMessage;
import dev.quorate.replication.Placement;
import dev.quorate.replication.Replica;
import dev.quorate.replication.ReplicaStatus;
import dev.quorate.replication.RequestRefusedException;
import dev.quorate.replication.Shedding;
import dev.quorate.replication.SnapshotDescriptor;
import dev.quorate.replication.Startup;
import dev.quorate.replication.TransactionEntry;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Fences each input by term and incarnation, and routes it to the role or a collaborator. */
public final class ReplicaStateMachine implements Replica {
  private final ReplicaContext node;
  private final Voter voter;

  private boolean clockStarted;
  private long originMillis;
  private long nextTrimMillis;
  private Configuration publishedConfiguration;

  /** Starts a node. It may already issue effects. */
  public ReplicaStateMachine(Startup startup, RecoveredLog log, Effects effects) {
    node = new ReplicaContext(startup, log, effects);
    voter = new Voter(node);
    node.adoptClusterId();
    if (!node.state.isProven()) {
      node.startIncarnation(describeMissingProof(startup.highWaterMark()));
    }
    publishedConfiguration = node.getConfiguration();
    effects.onConfigurationChanged(publishedConfiguration);
  }

  private static String describeMissingProof(@Nullable HighWaterMark mark) {
    if (mark == null) {
      return "there is no high-water mark";
    }
    return mark.proven()
        ? "the disk is older than the high-water mark"
        : "the previous process ended before its disk was proven";
  }

  @Override
  public void tick(long nowMillis) {
    if (!clockStarted) {
      clockStarted = true;
      originMillis = nowMillis;
    }
    long elapsedMillis = nowMillis - originMillis - node.nowMillis;
    if (elapsedMillis <= 0) {
      return;
    }
    node.nowMillis += elapsedMillis;
    long pauseMillis = Math.max(0, elapsedMillis - node.settings.getHeartbeatIntervalMillis());
    node.heartbeats.onPause(pauseMillis);
    node.getRole().tick(pauseMillis);
    node.removal.tick();
    node.roundTrips.tick();
    node.health.tick(elapsedMillis);
    node.commitLatency.update(node.log, node.nowMillis);
    if (node.recovery != null) {
      node.recovery.tick(pauseMillis);
    }
  }

  @Override
  public void flush() {
    ReplicaRole role;
    do {
      role = node.getRole();
      node.log.flush(node.nowMillis);
      publishConfiguration();
      role.flush();
    } while (role != node.getRole());
    node.state.flush(node.nowMillis);
    node.applyFeed.flush(node.nowMillis);
    long neededLsn =
        role instanceof CoordinatorRole coordinator
            ? coordinator.followers.getNeededLsn()
            : Long.MAX_VALUE;
    node.log.evict(Math.min(neededLsn, node.applyFeed.getNextLsn()));
    if (node.nowMillis >= nextTrimMillis && !node.applyFeed.isInstalling()) {
      nextTrimMillis = node.nowMillis + node.settings.getHeartbeatIntervalMillis();
      node.retention.trim();
      if (node.retention.isHeldPastLimit()) {
        releaseLog();
      } else if (node.retention.isSnapshotBlocked()) {
        node.retention.listDamagedTransactions().forEach(this::requestAbort);
      }
      node.retention.listShortageRequests().forEach(this::requestAbort);
    }
  }

  /** Ends what keeps the flushed row store from needing less of the log. */
  private void releaseLog() {
    node.effects.requestStoreFlush();
    node.retention.listAbortRequests().forEach(this::requestAbort);
  }

  private void requestAbort(AbortRequest request) {
    if (node.getRole() instanceof CoordinatorRole coordinator) {
      coordinator.requestAbort(request, node.nodeId);
    } else if (node.getRole().getCoordinatorId() != Member.NO_NODE) {
      node.send(node.getRole().getCoordinatorId(), request);
    }
  }

  private void publishConfiguration() {
    Configuration configuration =
        node.recovery != null ? node.recovery.getConfiguration() : node.getConfiguration();
    if (!configuration.equals(publishedConfiguration)) {
      publishedConfiguration = configuration;
      node.effects.onConfigurationChanged(configuration);
    }
  }

  @Override
  public void onMessage(PeerMessage message) {
    int senderId = message.senderId();
    if (senderId == node.nodeId || senderId == Member.NO_NODE) {
      return;
    }
    node.health.onMessage(senderId);
    switch (message.body()) {
      case Ping(long sentMillis) -> node.send(senderId, new PingReply(sentMillis));
      case PingReply reply -> node.roundTrips.onReply(senderId, reply);
      case HealthReport report -> node.health.onReport(senderId, report);
      case LoginBacklogNotice _ -> node.health.onLoginBacklogNotice();
      case SwitchoverNotice notice -> node.health.onSwitchoverNotice(notice);
      default -> onFencedMessage(message);
    }
  }

  private void onFencedMessage(PeerMessage message) {
    int senderId = message.senderId();
    if (!node.state.getIncarnations().hasRoomFor(senderId)
        && node.getConfiguration().findMember(senderId) == null) {
      // It cannot be added. If it is a member after all, the coordinator's vector will name it.
      return;
    }
    if (node.recovery != null) {
      node.recovery.recordEvidence(message);
    }
    mergeIncarnations(message.incarnations());
    if (message.incarnations().getIncarnation(senderId) < node.getIncarnation(senderId)) {
      sendStaleNotice(message);
      return;
    }
    boolean wasPreVoting = node.getRole() instanceof Candidate && !node.getRole().isEngaged();
    node.observeTerm(message.term());
    if (wasPreVoting
        && message.body() instanceof StaleNotice
        && node.getRole() instanceof Follower follower) {
      // The term may be that of a failed candidate. If it has a live one, its voters refuse.
      follower.startElection("term " + message.term() + " has no coordinator", Member.NO_NODE);
    }
    switch (message.body()) {
      case RecoveryRequest _ -> {
        RecoveryReply reply = new RecoveryReply(node.getBallot(), node.getConfiguration());
        node.state.sendWhenDurable(senderId, node.createMessage(reply));
      }
      case RecoveryReply reply -> {
        if (node.recovery != null) {
          node.recovery.onReply(message, reply);
        } else {
          node.removal.onReply(reply);
        }
      }
      case Resignation(int successorId)
          when successorId != Member.NO_NODE && message.term() == node.state.getTerm() - 1 ->
          node.failover.onLateHandover(senderId);
      default -> {
        if (message.term() < node.state.getTerm()) {
          sendStaleNotice(message);
        } else {
          onMessageOfCurrentTerm(message);
        }
      }
    }
  }

  private void mergeIncarnations(IncarnationVector received) {
    IncarnationVector merged = node.state.getIncarnations().merge(received);
    if (merged.equals(node.state.getIncarnations())) {
      return;
    }
    if (merged.getIncarnation(node.nodeId) > node.getIncarnation(node.nodeId)) {
      // The mark must not adopt an incarnation that this process never registered.
      node.state.setProven(false);
      node.state.setIncarnations(merged);
      node.startIncarnation("a peer knows a later incarnation of this node");
      return;
    }
    int coordinatorId = node.getRole().getCoordinatorId();
    boolean coordinatorRestarted =
        merged.getIncarnation(coordinatorId) > node.getIncarnation(coordinatorId);
    node.state.setIncarnations(merged);
    if (node.getRole() instanceof CoordinatorRole coordinator) {
      coordinator.followers.refresh();
    } else if (coordinatorRestarted && node.getRole() instanceof Follower follower) {
      follower.startElection("coordinator " + coordinatorId + " restarted", coordinatorId);
    }
  }

  private void sendStaleNotice(PeerMessage message) {
    if (!(message.body() instanceof StaleNotice)) {
      node.send(message.senderId(), new StaleNotice());
    }
  }

  private void onMessageOfCurrentTerm(PeerMessage message) {
    switch (message.body()) {
      case PreVoteRequest request -> voter.onPreVoteRequest(message.senderId(), request);
      case VoteRequest request -> voter.onVoteRequest(message.senderId(), request);
      case Withdrawal _ -> voter.onWithdrawal(message.senderId());
      case Heartbeat heartbeat -> {
        node.heartbeats.onHeartbeat(message.senderId(), heartbeat.round());
        followCoordinator(message.senderId(), !node.heartbeats.isExpired());
      }
      case Append _ -> followCoordinator(message.senderId(), !node.heartbeats.isExpired());
      case Resignation _ -> followCoordinator(message.senderId(), true);
      case ReadProbe probe -> confirmTerm(message.senderId(), probe);
      default -> {} // The role alone handles the rest.
    }
    node.getRole().onMessage(message);
  }

  /** An unproven node may have forgotten its vote in a later term. */
  private void confirmTerm(int readerId, ReadProbe probe) {
    if (node.state.isProven() && !(node.getRole() instanceof CoordinatorRole)) {
      node.send(readerId, new TermConfirmation(probe.processId(), probe.readRound()));
    }
  }

  private void followCoordinator(int coordinatorId, boolean mayJoin) {
    int knownId = node.getRole().getCoordinatorId();
    long term = node.state.getTerm();
    if (knownId == Member.NO_NODE && term != node.resignedTerm && mayJoin) {
      node.transitionTo(Follower.ofCoordinator(node, coordinatorId));
    } else if (knownId != Member.NO_NODE && knownId != coordinatorId) {
      throw new IllegalStateException(
          "nodes " + knownId + " and " + coordinatorId + " both coordinate term " + term);
    }
  }

  @Override
  public void onConnectionClosed(int peerId) {
    node.getRole().onConnectionClosed(peerId);
  }

  @Override
  public long append(long term, long transactionId, EventStatus status, byte[] payload) {
    if (status == EventStatus.OPENING || status == EventStatus.CONFIGURATION) {
      throw new IllegalArgumentException("status " + status + " is reserved for the protocol");
    }
    return node.getRole() instanceof CoordinatorRole coordinator
            && coordinator.isReady()
            && term == node.state.getTerm()
        ? coordinator.appendEvent(transactionId, status, payload)
        : NOT_APPENDED;
  }

  @Override
  public void addApplyCost(long extraBytes, boolean slowsForMinority) {
    if (node.getRole() instanceof CoordinatorRole coordinator) {
      coordinator.addApplyCost(extraBytes, slowsForMinority);
    }
  }

  @Override
  public Backpressure getBackpressure() {
    return node.getRole() instanceof CoordinatorRole coordinator
        ? coordinator.getBackpressure()
        : Backpressure.NONE;
  }

  @Override
  public boolean isIsolated() {
    return node.isolated;
  }

  @Override
  public boolean isRemoved() {
    return node.removal.isRemoved();
  }

  @Override
  public @Nullable String findSlowReason() {
    return node.health.detector.findSlowReason();
  }

  @Override
  public void setPlacement(Placement placement) {
    node.health.setPlacement(placement);
  }

  @Override
  public @Nullable Placement findPlacement(int nodeId) {
    return node.health.findPlacement(nodeId);
  }

  @Override
  public Shedding getShedding() {
    return node.health.getShedding();
  }

  @Override
  public void onLoginBacklog(boolean hasBacklog) {
    node.health.setLoginBacklog(hasBacklog);
  }

  @Override
  public void onAvoidingSessionCount(long sessionCount) {
    node.health.setAvoidingSessionCount(sessionCount);
  }

  @Override
  public void onWarmUpState(boolean isWarmingUp) {
    node.health.setWarmingUp(isWarmingUp);
  }

  @Override
  public void onCoreUsage(long percent) {
    node.health.setCorePercent(percent);
  }

  @Override
  public void onCpuUsage(long percent) {
    node.health.setCpuPercent(percent);
  }

  @Override
  public long requestRead() {
    return node.readRounds.joinNextRound();
  }

  @Override
  public void onLogSynced(long syncId) {
    node.log.onSynced(syncId);
    node.recordDurableEnd();
  }

  @Override
  public void onMetadataWritten() {
    node.state.onMetadataWritten();
  }

  @Override
  public void onLogRead(long readId, List<LogEvent> events) {
    node.applyFeed.onLogRead(readId, events);
    if (node.getRole() instanceof CoordinatorRole coordinator) {
      for (FollowerStream stream : coordinator.followers.getStreams()) {
        stream.onLogRead(readId, events);
      }
    }
  }

  @Override
  public void onLogDamaged(long readId, long damagedLsn) {
    onLogRead(readId, List.of());
    if (damagedLsn < node.applyFeed.getNextLsn()) {
      // Only a laggard could still need the event, and a snapshot serves it instead.
      node.effects.logNotice("abandoning the applied log up to the damaged LSN " + damagedLsn);
      node.log.getIndex().advanceBase(damagedLsn);
    } else if (damagedLsn <= node.log.getLastLsn()) {
      if (!node.log.getIndex().transactions.canRollBackTo(damagedLsn - 1)) {
        throw new MalformedDataException(
            "the log is damaged at LSN " + damagedLsn + "; a restart repairs it from the peers");
      }
      node.startIncarnation("the log is damaged at LSN " + damagedLsn);
      if (node.recovery != null) {
        node.state.recordLostEvents(node.log.getEnd());
      }
      node.applyFeed.cancelRead();
      node.truncateLog(damagedLsn - 1);
    }
  }

  @Override
  public void onApplied(long lsn) {
    node.applyFeed.onApplied(lsn);
  }

  @Override
  public void onStoreFlushed(long replayLsn) {
    node.retention.onStoreFlushed(replayLsn);
  }

  @Override
  public void onDiskUsage(long rowBytes, long freeBytes) {
    node.retention.onDiskUsage(rowBytes, freeBytes);
  }

  @Override
  public void onSpaceShortage(Set<Long> transactionIds) {
    node.retention.onSpaceShortage(transactionIds);
    node.retention.listShortageRequests().forEach(this::requestAbort);
  }

  @Override
  public void onStorageWaits(long readStallMillis, boolean awaitsApplier) {
    node.readStallMillis = readStallMillis;
    if (!node.awaitsApplier) {
      node.applierWaitStartMillis = node.nowMillis;
    }
    node.awaitsApplier = awaitsApplier;
    if (readStallMillis >= node.settings.electionTimeoutMillis()) {
      node.limitReadiness(MessageBody.Readiness.SUSPECT);
    }
  }

  @Override
  public void onRowDiskWait(long waitMillis) {
    node.rowDiskWaitMillis = waitMillis;
  }

  @Override
  public void holdLog(long lsn) {
    node.retention.holdLocally(lsn);
  }

  @Override
  public long getLogLimitBytes() {
    return node.retention.getLimitBytes();
  }

  @Override
  public boolean holdLogForSnapshot(int followerId, long replayLsn) {
    return node.retention.holdForSnapshot(followerId, replayLsn);
  }

  @Override
  public void onSnapshotTransferEnded(int followerId) {
    node.retention.onSnapshotTransferEnded(followerId);
    if (node.getRole() instanceof CoordinatorRole coordinator) {
      FollowerStream stream = coordinator.followers.find(followerId);
      if (stream != null) {
        stream.onSnapshotTransferEnded();
      }
    }
  }

  @Override
  public boolean offerSnapshot(SnapshotDescriptor snapshot) {
    // A log that reaches the snapshot may hold acknowledged events beyond it, and must be kept.
    if (node.log.getTerms().covers(snapshot.getPositionBeforeReplay())
        || snapshot.appliedLsn() < node.applyFeed.getAppliedLsn()
        || node.applyFeed.isInstalling()) {
      return false;
    }
    node.observeTerm(snapshot.appliedTerm());
    if (!(node.getRole() instanceof Follower)) {
      node.transitionTo(new Follower(node));
    }
    node.applyFeed.startInstallation(snapshot);
    return true;
  }

  @Override
  public void onSnapshotInstalled() {
    SnapshotDescriptor snapshot = node.applyFeed.finishInstallation();
    node.log.reset(snapshot);
    node.recordDurableEnd();
    node.retention.onStoreFlushed(snapshot.replayLsn());
    node.adoptClusterId();
    node.effects.logNotice("installed a snapshot at LSN " + snapshot.appliedLsn());
  }

  @Override
  public long changeMembership(MembershipChange change) throws RequestRefusedException {
    return getReadyCoordinator().changeMembership(change);
  }

  @Override
  public int startHandover(int successorId) throws RequestRefusedException {
    return getReadyCoordinator().startHandover(successorId);
  }

  CoordinatorRole getReadyCoordinator() throws RequestRefusedException {
    if (node.getRole() instanceof CoordinatorRole coordinator && coordinator.isReady()) {
      return coordinator;
    }
    throw new RequestRefusedException("node " + node.nodeId + " is not the coordinator");
  }

  @Override
  public ReplicaStatus getStatus() {
    return StatusReporter.getStatus(node);
  }

  @Override
  public List<TransactionEntry> listUndecidedTransactions() {
    return node.log
        .getIndex()
        .transactions
        .listUndecided(node.log.getCommitLsn(), Integer.MAX_VALUE);
  }
}
