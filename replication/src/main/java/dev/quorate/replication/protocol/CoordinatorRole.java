package dev.quorate.replication.protocol;

import dev.quorate.replication.Backpressure;
import dev.quorate.replication.Configuration;
import dev.quorate.replication.EventStatus;
import dev.quorate.replication.IncarnationVector;
import dev.quorate.replication.LogEvent;
import dev.quorate.replication.Member;
import dev.quorate.replication.MembershipChange;
import dev.quorate.replication.MessageBody.AbortRequest;
import dev.quorate.replication.MessageBody.Acknowledgment;
import dev.quorate.replication.MessageBody.AppendRejection;
import dev.quorate.replication.MessageBody.CommandLineReport;
import dev.quorate.replication.MessageBody.CommitReport;
import dev.quorate.replication.MessageBody.Heartbeat;
import dev.quorate.replication.MessageBody.ReadProbe;
import dev.quorate.replication.MessageBody.ReadRequest;
import dev.quorate.replication.MessageBody.Readiness;
import dev.quorate.replication.MessageBody.Resignation;
import dev.quorate.replication.MessageBody.TermConfirmation;
import dev.quorate.replication.MessageBody.Vote;
import dev.quorate.replication.PeerMessage;
import dev.quorate.replication.ReplicaStatus.Takeover;
import dev.quorate.replication.RequestRefusedException;
import dev.quorate.replication.TakeoverDecision;
import dev.quorate.replication.TransactionIds;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Appends, ships and commits the events of one term. It is always a voter. */
final class CoordinatorRole implements ReplicaRole {
  /** From this counter of the term's transaction IDs, switchovers are attempted. */
  static final long SWITCHOVER_ID_COUNTER = TransactionIds.MAX_COUNTER / 4 * 3;

  /** From this one, the coordinator resigns, which needs no successor and no drain. */
  static final long RESIGNATION_ID_COUNTER = TransactionIds.MAX_COUNTER / 8 * 7;

  /** The clients' nodes learn of a takeover, send their writes, and a majority syncs them. */
  private static final int FIRST_WRITE_ROUND_TRIPS = 3;

  private record Handover(int successorId, long deadlineMillis) {}

  final FollowerGroup followers;
  final ReplicaMargin margin;
  final MembershipRepair repair;

  private final ReplicaContext node;
  private final long term;
  private final Takeover takeover;
  private final ReadConfirmer readConfirmer;
  private final ReadProber readProber;
  private final Watchdog watchdog;

  /** The events that a majority has not applied, except those since the last flush. */
  private final ByteWindow applyWindow;

  /** The costly events that some current follower has not applied. Its sessions wait for them. */
  private final ByteWindow minorityApplyWindow;

  private long unflushedBytes;

  /**
   * Commit records show it even under a read-only load, since one is logged each hour. Abort
   * records do not count: a client can cause one for an ID that was never reserved.
   */
  private long maxIdCounter;

  /** Whether the opening event is committed and applied; nothing is served before. */
  private boolean ready;

  private long readyMillis;
  private long nextHeartbeatMillis;
  private boolean applyLagExceeded;
  private @Nullable Handover handover;

  /** Takes over: compares the voters' tables and logs, and appends the opening event. */
  CoordinatorRole(ReplicaContext node, Map<Integer, Vote> votes, boolean unanimous) {
    this.node = node;
    term = node.state.getTerm();
    applyWindow = new ByteWindow(node.settings.maxInFlightBytes());
    minorityApplyWindow = new ByteWindow(node.settings.maxInFlightBytes());
    followers = new FollowerGroup(node, unanimous);
    for (FollowerStream stream : followers.getStreams()) {
      Vote vote = votes.get(stream.followerId);
      if (vote != null) {
        stream.rewind(vote.ballot().logEnd());
      }
    }
    TakeoverDecision decision = TakeoverPlanner.decide(node.nodeId, node.log, votes);
    long openingLsn = appendEvent(TransactionIds.NONE, EventStatus.OPENING, decision.encode());
    takeover = new Takeover(term, openingLsn, decision);
    Configuration configuration = node.getConfiguration();
    if (configuration.clusterId() == Configuration.NO_CLUSTER) {
      long clusterId = node.random.nextLong(1, Long.MAX_VALUE);
      appendConfiguration(new Configuration(clusterId, configuration.members()));
    }
    readProber = new ReadProber(node, node.nodeId);
    readConfirmer = new ReadConfirmer(node, followers, openingLsn);
    watchdog = new Watchdog(node, followers, openingLsn);
    margin = new ReplicaMargin(node, followers, openingLsn);
    repair = new MembershipRepair(node, this);
  }

  @Override
  public int getCoordinatorId() {
    return node.nodeId;
  }

  @Override
  public boolean isEngaged() {
    return true;
  }

  boolean isReady() {
    return ready;
  }

  long appendEvent(long transactionId, EventStatus status, byte[] payload) {
    long lsn = node.log.getLastLsn() + 1;
    LogEvent event = LogEvent.of(term, lsn, transactionId, status, payload);
    node.log.append(event);
    unflushedBytes += event.getEncodedSize();
    if (status == EventStatus.COMMITTED) {
      maxIdCounter = Math.max(maxIdCounter, TransactionIds.getCounter(transactionId));
    }
    return lsn;
  }

  void addApplyCost(long extraBytes, boolean slowsForMinority) {
    unflushedBytes += extraBytes;
    if (slowsForMinority) {
      minorityApplyWindow.add(node.log.getLastLsn(), extraBytes);
      node.log.getIndex().transactions.excludeLastEventFromCommitSize();
    }
  }

  boolean needsNewTerm() {
    return maxIdCounter >= SWITCHOVER_ID_COUNTER;
  }

  long appendConfiguration(Configuration configuration) {
    long lsn = appendEvent(TransactionIds.NONE, EventStatus.CONFIGURATION, configuration.encode());
    followers.refresh();
    return lsn;
  }

  boolean runsBulkLoad() {
    return applyWindow.isFull();
  }

  /** Returns whether a bulk load or a catch-up is sending as fast as the links allow. */
  boolean sendsBulkData() {
    return runsBulkLoad()
        || followers.getStreams().stream().anyMatch(FollowerStream::receivesBulkData);
  }

  Backpressure getBackpressure() {
    if (handover != null || applyLagExceeded || node.applyFeed.isBacklogFull()) {
      return Backpressure.ALL_WORK;
    }
    if (applyWindow.isFull()) {
      return Backpressure.ALL_BATCH_WORK;
    }
    return margin.isCatchUpUrgent() || minorityApplyWindow.isFull()
        ? Backpressure.BATCH_WORK
        : Backpressure.NONE;
  }

  @Override
  public void tick(long pauseMillis) {
    node.isolated = watchdog.isIsolated();
    if (watchdog.hasLostQuorum()) {
      long timeoutMillis = node.settings.electionTimeoutMillis();
      node.limitReadiness(Readiness.SUSPECT);
      resign("no majority was heard for " + timeoutMillis + " ms", Member.NO_NODE);
      return;
    }
    String stall = watchdog.findStall(ready, getBackpressure());
    if (stall != null) {
      node.limitReadiness(Readiness.SUSPECT);
      resign(stall, Member.NO_NODE);
      return;
    }
    if (maxIdCounter >= RESIGNATION_ID_COUNTER) {
      resign("the term is about to run out of transaction IDs", Member.NO_NODE);
      return;
    }
    if (handover != null && node.nowMillis >= handover.deadlineMillis()) {
      if (node.health.detector.isSlow()) {
        // Open transactions go on appending, so over a slow link the successor never has the whole
        // log.
        resign("it is slower than its peers, and its handover timed out", Member.NO_NODE);
        return;
      }
      node.effects.logNotice("the handover to node " + handover.successorId() + " timed out");
      handover = null;
      node.effects.onHandoverAbandoned();
    }
  }

  @Override
  public void onConnectionClosed(int peerId) {
    // A probe finds whatever the connection lost.
    FollowerStream stream = followers.find(peerId);
    if (stream != null) {
      stream.onConnectionClosed();
    }
  }

  @Override
  public void onMessage(PeerMessage message) {
    FollowerStream stream = followers.find(message.senderId());
    if (stream == null) {
      return;
    }
    switch (message.body()) {
      case Acknowledgment acknowledgment -> stream.onAcknowledgment(acknowledgment);
      case AppendRejection rejection -> stream.onRejection(rejection);
      case ReadProbe probe -> answerProbe(message.senderId(), probe);
      case TermConfirmation confirmation ->
          readProber.onConfirmation(message.senderId(), confirmation);
      case ReadRequest request -> readConfirmer.add(message.senderId(), request);
      case AbortRequest request -> onAbortRequest(stream, request);
      case CommandLineReport report -> stream.setCommandLineIds(report.nodeIds());
      default -> {} // Late votes and pre-votes.
    }
  }

  void answerProbe(int readerId, ReadProbe probe) {
    long commitLsn = node.log.getCommitLsn();
    if (commitLsn < takeover.openingLsn()) {
      readConfirmer.add(readerId, new ReadRequest(probe.processId(), probe.readRound()));
      return;
    }
    List<Integer> voterIds = node.getConfiguration().listVoterIds();
    CommitReport report =
        new CommitReport(probe.processId(), probe.readRound(), commitLsn, voterIds);
    if (readerId == node.nodeId) {
      readProber.onReport(report);
    } else {
      node.send(readerId, report);
    }
  }

  private void onAbortRequest(FollowerStream stream, AbortRequest request) {
    if (request.exceedsDiskLimit()) {
      boolean isNewShortage = !stream.isShortOfDiskSpace();
      stream.onDiskLimitExceeded();
      if (margin.toleratesDiskShortage()) {
        if (isNewShortage) {
          node.effects.logNotice(
              "node %d is short of disk space for %s; add space before it stops logging"
                  .formatted(
                      stream.followerId,
                      request.transactionId() == TransactionIds.NONE
                          ? "a bulk load"
                          : "the log of open transaction " + request.transactionId()));
        }
        return;
      }
    }
    requestAbort(request, stream.followerId);
  }

  void requestAbort(AbortRequest request, int requesterId) {
    if (ready) {
      node.effects.requestAbort(request, requesterId);
    }
  }

  @Override
  public void flush() {
    advanceCommit();
    ReadRequest ownRequest = readProber.flush();
    if (ownRequest != null) {
      readConfirmer.add(node.nodeId, ownRequest);
    }
    sendHeartbeats();
    readConfirmer.answerConfirmedReads();
    for (FollowerStream stream : followers.getStreams()) {
      stream.flush(followers.awaitsOtherCopies(stream));
    }
    updateApplyLag();
    if (!ready && node.applyFeed.getConsumedLsn() >= takeover.openingLsn()) {
      ready = true;
      readyMillis = node.nowMillis;
      margin.update();
      node.effects.logNotice(takeover.describe());
      node.effects.onCoordinatorReady(term);
    }
    if (handover != null && holdsWholeLog(handover.successorId())) {
      resign("it hands over to node " + handover.successorId(), handover.successorId());
    }
  }

  private void updateApplyLag() {
    long appliedLsn = followers.getAppliedLsn(node.applyFeed.getAppliedLsn());
    applyLagExceeded = node.log.getCommitLsn() - appliedLsn > node.settings.maxApplyLagEvents();
    if (unflushedBytes > 0) {
      applyWindow.add(node.log.getLastLsn(), unflushedBytes);
      unflushedBytes = 0;
    }
    applyWindow.releaseThrough(appliedLsn);
    if (minorityApplyWindow.isFull()) {
      minorityApplyWindow.releaseThrough(followers.getMinAppliedLsn(appliedLsn));
    }
  }

  private void advanceCommit() {
    long ownDurableLsn = node.log.getDurableLsn();
    if (!node.state.isProven() && ownDurableLsn >= takeover.openingLsn()) {
      node.markProven("elected by every voter");
    }
    long majorityLsn = followers.getMajorityDurableLsn(ownDurableLsn);
    // Copies of an earlier term's events prove nothing: a later last term could still outrank them.
    if (majorityLsn >= takeover.openingLsn()) {
      node.advanceCommit(majorityLsn);
    }
  }

  private void sendHeartbeats() {
    boolean intervalElapsed = node.nowMillis >= nextHeartbeatMillis;
    if (!intervalElapsed && !readConfirmer.needsRound()) {
      return;
    }
    long round = readConfirmer.startRound(watchdog.getHeartbeatTimestampMillis());
    if (ready) {
      // Before that, the streams do not yet know where their followers are.
      node.retention.setNeededLsn(followers.getHeldLsn());
    }
    long neededLsn = node.retention.getNeededLsn();
    ReplicatedLog log = node.log;
    for (FollowerStream stream :
        intervalElapsed ? followers.getStreams() : followers.getVoterStreams()) {
      node.send(
          stream.followerId,
          new Heartbeat(round, log.getCommitLsn(), log.getLastLsn(), neededLsn, stream.unanimous));
    }
    if (intervalElapsed) {
      nextHeartbeatMillis = node.nowMillis + node.settings.getHeartbeatIntervalMillis();
      followers.getStreams().forEach(FollowerStream::probeIfUnconfirmed);
      margin.update();
    }
  }

  /** Requires a ready coordinator, whose own term's commit has settled all inherited changes. */
  long changeMembership(MembershipChange change) throws RequestRefusedException {
    Configuration changed = planConfiguration(change);
    GrowthRules.checkChange(node, followers, changed);
    if (changed.needsClusterVersion4()
        && !node.getConfiguration().needsClusterVersion4()
        && node.effects.getClusterVersion() < 4) {
      throw new RequestRefusedException("spares need cluster version 4; upgrade every member");
    }
    return appendConfiguration(changed);
  }

  Configuration planConfiguration(MembershipChange change) throws RequestRefusedException {
    if (hasUncommittedChange()) {
      throw new RequestRefusedException("the previous membership change is not yet committed");
    }
    if (handover != null) {
      throw new RequestRefusedException("a handover is in progress");
    }
    if (change instanceof MembershipChange.AddLearner(int nodeId, String _)
        && !node.state.getIncarnations().hasRoomFor(nodeId)) {
      throw new RequestRefusedException(
          "the cluster has had %d node IDs, which is the limit; use the ID of a removed member instead of %d"
              .formatted(IncarnationVector.MAX_NODE_COUNT, nodeId));
    }
    return MembershipRules.applyChange(
        node.getConfiguration(), change, node.nodeId, this::isCurrent);
  }

  /** A change of placements alone leaves the quorums as they are, so another one may follow it. */
  private boolean hasUncommittedChange() {
    Configuration committed = node.log.getIndex().findConfiguration(node.log.getCommitLsn());
    return committed == null
        || !committed.withoutPlacements().equals(node.getConfiguration().withoutPlacements());
  }

  boolean isCurrent(int memberId) {
    FollowerStream stream = followers.find(memberId);
    return memberId == node.nodeId || (stream != null && margin.isCurrent(stream));
  }

  int startHandover(int requestedId) throws RequestRefusedException {
    if (node.log.getCommitLsn() == takeover.openingLsn()
        && node.nowMillis - readyMillis
            < FIRST_WRITE_ROUND_TRIPS * node.roundTrips.getElectionMillis()
        && node.roundTrips.getElectionMillis() >= node.settings.getHeartbeatIntervalMillis()) {
      // Over slow links, a series of terms without a write would exceed the outage bound.
      throw new RequestRefusedException(
          "node " + node.nodeId + " has just taken over, and first serves the waiting writes");
    }
    FollowerStream successor =
        followers.getVoterStreams().stream()
            .filter(stream -> requestedId == Member.NO_NODE || stream.followerId == requestedId)
            .filter(margin::isCurrent)
            .max(
                Comparator.comparing(
                        (FollowerStream stream) -> !node.health.isPeerSlow(stream.followerId))
                    .thenComparingInt(
                        stream -> node.health.getCoordinatorPriority(stream.followerId))
                    .thenComparingLong(FollowerStream::getAppliedLsn))
            .orElse(null);
    if (successor == null) {
      throw new RequestRefusedException(
          requestedId == Member.NO_NODE
              ? "no other voter is current"
              : "node " + requestedId + " is not another voter that is current");
    }
    long deadlineMillis =
        node.nowMillis
            + node.settings.electionTimeoutMillis() / (node.health.detector.isSlow() ? 2 : 1);
    handover = new Handover(successor.followerId, deadlineMillis);
    return successor.followerId;
  }

  private boolean holdsWholeLog(int followerId) {
    FollowerStream stream = followers.find(followerId);
    long lastLsn = node.log.getLastLsn();
    return stream != null
        && stream.isProven()
        && stream.getDurableLsn() == lastLsn
        && node.log.getCommitLsn() == lastLsn;
  }

  private void resign(String reason, int successorId) {
    node.effects.logNotice("resigning in term " + term + ", because " + reason);
    for (FollowerStream stream : followers.getStreams()) {
      node.send(stream.followerId, new Resignation(successorId));
    }
    node.transitionTo(
        successorId == Member.NO_NODE
            ? new Follower(node)
            : Follower.ofCandidate(node, successorId));
  }

  @Override
  public void exit() {
    if (ready) {
      node.effects.onCoordinatorEnded(term);
    }
  }
}
