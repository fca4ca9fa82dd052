package dev.quorate.replication.protocol;

import dev.quorate.replication.LogEvent;
import dev.quorate.replication.LogPosition;
import dev.quorate.replication.Member;
import dev.quorate.replication.MessageBody.Acknowledgment;
import dev.quorate.replication.MessageBody.Append;
import dev.quorate.replication.MessageBody.AppendRejection;
import dev.quorate.replication.MessageBody.CommandLineReport;
import dev.quorate.replication.MessageBody.CommitReport;
import dev.quorate.replication.MessageBody.Heartbeat;
import dev.quorate.replication.MessageBody.ReadReply;
import dev.quorate.replication.MessageBody.ReadRequest;
import dev.quorate.replication.MessageBody.Readiness;
import dev.quorate.replication.MessageBody.Resignation;
import dev.quorate.replication.MessageBody.TermConfirmation;
import dev.quorate.replication.PeerMessage;

/** Copies a coordinator's log, or waits for one to be elected. Learners have this role too. */
final class Follower implements ReplicaRole {
  /** The apply lag at which a follower is not ready, as a multiple of a majority's limit. */
  private static final int CATCH_UP_LAG_FACTOR = 5;

  private final ReplicaContext node;
  private final int coordinatorId;

  /** The coordinator, or the candidate that received this node's vote, or none. */
  private final int supportedId;

  private final long term;
  private final String timeoutReason;
  private final ReadProber readProber;
  private final ReorderBuffer reorderBuffer;
  private long deadlineMillis;

  /** The end of the prefix that is verified to equal the coordinator's log. */
  private long matchedLsn;

  private long coordinatorCommitLsn;
  private long round;
  private boolean heartbeatUnanswered;
  private boolean handedOver;
  private long reportedDurableLsn;
  private long reportedAppliedLsn;
  private long nextCommandLineReportMillis;

  /** Creates a follower that supports no one. */
  Follower(ReplicaContext node) {
    this(node, Member.NO_NODE, Member.NO_NODE, "no coordinator is known");
  }

  private Follower(ReplicaContext node, int coordinatorId, int supportedId, String timeoutReason) {
    this.node = node;
    this.coordinatorId = coordinatorId;
    this.supportedId = supportedId;
    this.timeoutReason = timeoutReason;
    term = node.state.getTerm();
    readProber = new ReadProber(node, coordinatorId);
    reorderBuffer = new ReorderBuffer(node.settings.maxInFlightBytes());
    deadlineMillis = node.drawElectionDeadline();
  }

  static Follower ofCoordinator(ReplicaContext node, int coordinatorId) {
    String reason = "coordinator " + coordinatorId + " was silent or stalled for too long";
    return new Follower(node, coordinatorId, coordinatorId, reason);
  }

  static Follower ofCandidate(ReplicaContext node, int candidateId) {
    return new Follower(
        node, Member.NO_NODE, candidateId, "candidate " + candidateId + " did not win");
  }

  @Override
  public int getCoordinatorId() {
    return coordinatorId;
  }

  /** Returns true if a read would wait for long, or this node may yet need a snapshot. */
  boolean isCatchingUp() {
    return (coordinatorId != Member.NO_NODE && node.applyLag.isBehind())
        || (matchedLsn == 0 && coordinatorCommitLsn > node.log.getLastLsn())
        || coordinatorCommitLsn - node.applyFeed.getAppliedLsn()
            > CATCH_UP_LAG_FACTOR * node.settings.maxApplyLagEvents();
  }

  long getCoordinatorCommitLsn() {
    return coordinatorCommitLsn;
  }

  @Override
  public boolean isEngaged() {
    return supportedId != Member.NO_NODE;
  }

  @Override
  public void tick(long pauseMillis) {
    // This node's own pause, or the write of its own vote, is not another node's silence.
    deadlineMillis += pauseMillis;
    if (isEngaged()
        && coordinatorId == Member.NO_NODE
        && !node.state.isDurable(node.state.getVersion())) {
      deadlineMillis = node.drawElectionDeadline();
    }
    if (node.nowMillis >= deadlineMillis) {
      startElection(timeoutReason, supportedId);
    }
  }

  @Override
  public void onConnectionClosed(int peerId) {
    if (peerId == supportedId) {
      startElection("the connection to node " + peerId + " closed", peerId);
    }
  }

  @Override
  public void exit() {
    if (isEngaged() && !handedOver) {
      node.failover.onSupportEnded(supportedId, term, coordinatorId != Member.NO_NODE);
    }
  }

  /** Becomes a candidate if eligible, and in any case stops supporting {@code suspectId}. */
  void startElection(String reason, int suspectId) {
    if (node.getReadiness() != Readiness.INELIGIBLE) {
      node.transitionTo(new Candidate(node, reason, suspectId));
    } else if (isEngaged()) {
      node.transitionTo(new Follower(node));
    }
  }

  @Override
  public void onMessage(PeerMessage message) {
    if (message.body() instanceof TermConfirmation confirmation) {
      readProber.onConfirmation(message.senderId(), confirmation);
    }
    if (message.senderId() != coordinatorId) {
      return;
    }
    switch (message.body()) {
      case Heartbeat heartbeat -> onHeartbeat(message, heartbeat);
      case Append append -> onAppend(append);
      case ReadReply reply -> {
        coordinatorCommitLsn = Math.max(coordinatorCommitLsn, reply.readLsn());
        node.readRounds.onReply(reply);
      }
      case CommitReport report -> {
        coordinatorCommitLsn = Math.max(coordinatorCommitLsn, report.commitLsn());
        readProber.onReport(report);
      }
      case Resignation resignation -> onResignation(resignation);
      default -> {} // Replies to an earlier role of this node.
    }
  }

  private void onHeartbeat(PeerMessage message, Heartbeat heartbeat) {
    deadlineMillis = node.heartbeats.getDeadlineMillis();
    round = Math.max(round, heartbeat.round());
    heartbeatUnanswered = true;
    node.retention.setNeededLsn(heartbeat.neededLsn());
    coordinatorCommitLsn = Math.max(coordinatorCommitLsn, heartbeat.commitLsn());
    if (node.recovery != null) {
      node.recovery.onHeartbeat(message, heartbeat);
    }
    if (node.nowMillis >= nextCommandLineReportMillis) {
      nextCommandLineReportMillis = node.nowMillis + node.settings.electionTimeoutMillis() / 2;
      if (GrowthRules.needsCommandLines(node.getConfiguration())) {
        node.send(coordinatorId, new CommandLineReport(node.getCommandLineIds()));
      }
    }
  }

  private void onAppend(Append received) {
    for (Append append = received;
        append != null;
        append = reorderBuffer.pollContiguous(matchedLsn)) {
      copyEvents(append);
    }
  }

  private void copyEvents(Append append) {
    if (node.applyFeed.isInstalling()
        || isApplyBacklogAtDiskLimit()
        || (node.recovery != null && !node.recovery.isEvidenceDurable())) {
      return;
    }
    ReplicatedLog log = node.log;
    TermIndex terms = log.getTerms();
    if (!terms.contains(append.previous())) {
      long hintLsn = Math.max(terms.findMatchBound(append.previous()), terms.getBase().lsn());
      node.send(coordinatorId, new AppendRejection(append.streamId(), terms.getPosition(hintLsn)));
      if (append.previous().lsn() > log.getLastLsn()) {
        reorderBuffer.add(append);
      }
      return;
    }
    for (LogEvent event : append.events()) {
      if (event.getLsn() <= log.getLastLsn()) {
        if (terms.contains(new LogPosition(event.getTerm(), event.getLsn()))) {
          continue;
        }
        if (!cutDivergentTail(event)) {
          return;
        }
      }
      log.append(event);
    }
    matchedLsn = Math.max(matchedLsn, append.previous().lsn() + append.events().size());
    coordinatorCommitLsn = Math.max(coordinatorCommitLsn, append.commitLsn());
  }

  /** Returns true if a hung applier would let further events fill the disk. */
  private boolean isApplyBacklogAtDiskLimit() {
    long consumedLsn = node.applyFeed.getConsumedLsn();
    return consumedLsn < node.log.getCommitLsn()
        && node.retention.exceedsDiskLimit(consumedLsn + 1);
  }

  /** Returns false if the sender is a deposed coordinator that this node has forgotten to fence. */
  private boolean cutDivergentTail(LogEvent replacement) {
    if (replacement.getLsn() <= node.log.getCommitLsn()) {
      if (node.state.isProven() && !node.isDiskTrusted()) {
        throw new IllegalStateException(
            replacement + " conflicts with the log committed up to " + node.log.getCommitLsn());
      }
      return false;
    }
    node.truncateLog(replacement.getLsn() - 1);
    return true;
  }

  private void onResignation(Resignation resignation) {
    node.resignedTerm = node.state.getTerm();
    handedOver = resignation.successorId() != Member.NO_NODE;
    String reason = "coordinator " + coordinatorId + " resigned";
    if (resignation.successorId() == Member.NO_NODE) {
      startElection(reason, coordinatorId);
    } else if (resignation.successorId() != node.nodeId) {
      node.transitionTo(ofCandidate(node, resignation.successorId()));
    } else {
      startElection(reason + " in favor of this node", coordinatorId);
      if (node.getRole() instanceof Candidate candidate) {
        candidate.startElection();
      }
    }
  }

  @Override
  public void flush() {
    if (coordinatorId == Member.NO_NODE) {
      return;
    }
    node.advanceCommit(Math.min(coordinatorCommitLsn, matchedLsn));
    long durableLsn = Math.min(node.log.getDurableLsn(), matchedLsn);
    if (node.recovery != null && node.recovery.isComplete(durableLsn)) {
      // A forgotten vote in this term is harmless: the log now outranks every rival of the term.
      node.markProven("caught up with coordinator " + coordinatorId);
      heartbeatUnanswered = true;
    }
    long appliedLsn = node.applyFeed.getAppliedLsn();
    node.applyLag.update(node.nowMillis, coordinatorCommitLsn, appliedLsn);
    if (heartbeatUnanswered
        || durableLsn > reportedDurableLsn
        || appliedLsn - reportedAppliedLsn > node.settings.maxApplyLagEvents() / 8) {
      heartbeatUnanswered = false;
      reportedDurableLsn = durableLsn;
      reportedAppliedLsn = appliedLsn;
      boolean proven = node.state.isProven();
      node.send(
          coordinatorId, new Acknowledgment(round, matchedLsn, durableLsn, appliedLsn, proven));
    }
    ReadRequest request = node.state.isProven() ? readProber.flush() : null;
    if (request != null) {
      node.send(coordinatorId, request);
    }
  }
}
