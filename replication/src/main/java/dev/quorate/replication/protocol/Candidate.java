package dev.quorate.replication.protocol;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.LogPosition;
import dev.quorate.replication.Member;
import dev.quorate.replication.MessageBody;
import dev.quorate.replication.MessageBody.Ballot;
import dev.quorate.replication.MessageBody.PreVoteReply;
import dev.quorate.replication.MessageBody.PreVoteRequest;
import dev.quorate.replication.MessageBody.Readiness;
import dev.quorate.replication.MessageBody.Vote;
import dev.quorate.replication.MessageBody.VoteRequest;
import dev.quorate.replication.PeerMessage;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs pre-votes, which change no state, and then elections. The pre-vote replies rank the nodes,
 * and all but the best defer, so that one election is the norm. An election that times out stays
 * open beside the next pre-vote, so slow disks delay it but do not defeat it.
 */
final class Candidate implements ReplicaRole {
  private record Rank(Readiness readiness, LogPosition logEnd, int priority, int nodeId) {
    static final Comparator<Rank> ORDER =
        Comparator.comparing(Rank::readiness)
            .thenComparing(Rank::logEnd)
            .thenComparingInt(Rank::priority)
            .thenComparing(Rank::nodeId, Comparator.reverseOrder());
  }

  /** A provisional response is inferred from the peer's own request, until its reply arrives. */
  private record Response(
      Rank rank, boolean isProven, long receivedMillis, boolean isProvisional) {}

  /** An election in the current term; {@code voteVersion} is the metadata with the own vote. */
  private record Election(Electorate electorate, Map<Integer, Vote> votes, long voteVersion) {}

  private final ReplicaContext node;
  private final String reason;

  /** The node whose failure caused the candidacy, whose reply is not worth waiting for. */
  private final int suspectId;

  private final Map<Integer, Response> responses = new TreeMap<>();
  private Electorate preVoters;
  private @Nullable Election election;
  private long preVoteStartMillis;

  /** The last time at which the pre-vote had no quorum. */
  private long noQuorumMillis;

  private long deferenceMillis;
  private long nextRequestMillis;

  Candidate(ReplicaContext node, String reason, int suspectId) {
    this.node = node;
    this.reason = reason;
    this.suspectId = suspectId;
    preVoters = new Electorate(node);
    schedulePreVote(node.nowMillis);
  }

  private void schedulePreVote(long startMillis) {
    preVoteStartMillis = startMillis;
    long maxMillis = node.failover.getTimeoutMillis() * 2 / 5;
    deferenceMillis = maxMillis - node.random.nextLong(maxMillis / 2);
  }

  @Override
  public int getCoordinatorId() {
    return Member.NO_NODE;
  }

  @Override
  public boolean isEngaged() {
    return node.nowMillis < preVoteStartMillis;
  }

  @Override
  public void tick(long pauseMillis) {
    if (election != null && !node.state.isDurable(election.voteVersion())) {
      schedulePreVote(node.drawElectionDeadline());
    }
    for (Map.Entry<Integer, Response> entry : Map.copyOf(responses).entrySet()) {
      long ageMillis = node.nowMillis - entry.getValue().receivedMillis();
      if (ageMillis > node.settings.electionTimeoutMillis() / 2) {
        forgetResponse(entry.getKey());
      }
    }
    // A vote waits for a disk, so only the silence in a pre-vote shows isolation.
    if (election == null && !isWithin(node.settings.getIsolationTimeoutMillis(), 1)) {
      node.isolated =
          !node.getConfiguration()
              .hasMajority(id -> id == node.nodeId || responses.containsKey(id));
    }
  }

  @Override
  public void onConnectionClosed(int peerId) {
    forgetResponse(peerId);
  }

  private Rank createRank(Readiness readiness, LogPosition logEnd, int nodeId) {
    return new Rank(readiness, logEnd, node.health.getCoordinatorPriority(nodeId), nodeId);
  }

  private void forgetResponse(int peerId) {
    responses.remove(peerId);
    preVoters.remove(peerId);
  }

  @Override
  public void onMessage(PeerMessage message) {
    int senderId = message.senderId();
    switch (message.body()) {
      case PreVoteRequest request -> {
        // The sender has lost the coordinator too, so an earlier refusal is obsolete.
        Response response = responses.get(senderId);
        if (!isEngaged()
            && response != null
            && response.rank().readiness() == Readiness.INELIGIBLE) {
          Rank rank = createRank(Readiness.READY, request.logEnd(), senderId);
          responses.put(senderId, new Response(rank, response.isProven(), node.nowMillis, true));
          node.send(senderId, new PreVoteRequest(node.log.getEnd()));
        }
      }
      case PreVoteReply reply when node.isAddressedToThisIncarnation(message) -> {
        Rank rank = createRank(reply.readiness(), reply.ballot().logEnd(), senderId);
        responses.put(senderId, new Response(rank, reply.ballot().proven(), node.nowMillis, false));
        if (reply.granted()) {
          preVoters.add(message, reply.ballot());
        } else {
          preVoters.remove(senderId);
        }
      }
      case Vote vote when election != null && node.isAddressedToThisIncarnation(message) -> {
        election.electorate().add(message, vote.ballot());
        election.votes().put(senderId, vote);
      }
      default -> {} // Replies to an earlier role or incarnation of this node.
    }
  }

  @Override
  public void flush() {
    if (election != null
        && node.state.isDurable(election.voteVersion())
        && election.electorate().isQuorum()) {
      takeOver(election);
      return;
    }
    boolean preVoting = !isEngaged() && node.getReadiness() != Readiness.INELIGIBLE;
    if (preVoting && preVoters.isQuorum()) {
      if (dependsOnSnapshot()) {
        node.limitReadiness(Readiness.DEGRADED);
      }
      if (!shouldDefer()) {
        startElection();
        preVoting = false;
      }
    } else {
      noQuorumMillis = node.nowMillis;
    }
    if (node.nowMillis >= nextRequestMillis) {
      nextRequestMillis = node.nowMillis + node.settings.getHeartbeatIntervalMillis();
      if (election != null) {
        sendToElectorate(new VoteRequest(node.log.getEnd()));
      }
      if (preVoting) {
        sendToElectorate(new PreVoteRequest(node.log.getEnd()));
      }
    }
  }

  private void sendToElectorate(MessageBody request) {
    node.sendToVoters(node.getConfiguration(), request);
    node.getWitnessIds().forEach(witnessId -> node.send(witnessId, request));
  }

  /** Returns true if all replies are in, and a commit would have to wait for a snapshot. */
  private boolean dependsOnSnapshot() {
    long baseLsn = node.log.getTerms().getBase().lsn();
    return !isAwaitingReplies()
        && preVoters.countBallots(ballot -> ballot.logEnd().lsn() >= baseLsn)
            < node.getConfiguration().getMajority();
  }

  private boolean isAwaitingReplies() {
    int silentCount =
        node.getConfiguration()
            .countVoters(id -> id != node.nodeId && id != suspectId && !hasFinalReply(id));
    return silentCount > 0 && isWithin(node.settings.getHeartbeatIntervalMillis() / 2, 1);
  }

  /** A refusal is not final if the peer may merely have lost the coordinator a moment later. */
  private boolean hasFinalReply(int peerId) {
    Response response = responses.get(peerId);
    return response != null
        && !response.isProvisional()
        && (response.rank().readiness() != Readiness.INELIGIBLE || preVoters.contains(peerId));
  }

  /** Returns true if the pre-vote is younger than {@code millis} plus that many round trips. */
  private boolean isWithin(long millis, long roundTripCount) {
    return node.nowMillis - preVoteStartMillis
        < millis + roundTripCount * node.roundTrips.getElectionMillis();
  }

  /** Waits briefly for the remaining replies, and longer for a better node to campaign. */
  private boolean shouldDefer() {
    if (isAwaitingReplies()) {
      return true;
    }
    Rank ownRank = createRank(node.getReadiness(), node.log.getEnd(), node.nodeId);
    long betterCount =
        responses.values().stream()
            .map(Response::rank)
            .filter(rank -> !node.failover.isSuspected(rank.nodeId()))
            .filter(rank -> Rank.ORDER.compare(rank, ownRank) > 0 && canWin(rank.logEnd()))
            .count();
    // A better node has its quorum at most a retry and half a round trip after this one, and its
    // vote request takes the other half. Each rank waits that much longer, in case the best fails.
    long roundTripMillis = node.roundTrips.getElectionMillis();
    long retryMillis = node.settings.getHeartbeatIntervalMillis() * 3 / 2;
    long stepMillis = roundTripMillis + Math.min(2 * roundTripMillis, retryMillis);
    return betterCount > 0
        && (node.nowMillis - preVoteStartMillis < deferenceMillis
            || node.nowMillis - noQuorumMillis < betterCount * stepMillis);
  }

  /**
   * Returns true if this node has yet to win its election, and a rival in it is better. The order
   * has only what both know, so that they never both withdraw. Suspicion does not count: a majority
   * has granted the rival its pre-vote, and two that suspect each other would split in every term.
   */
  boolean shouldWithdrawFor(int rivalId, LogPosition rivalLogEnd) {
    return election != null
        && node.state.isProven()
        && !election.electorate().isQuorum()
        && Candidacy.ORDER.compare(
                new Candidacy(rivalId, rivalLogEnd), new Candidacy(node.nodeId, node.log.getEnd()))
            > 0;
  }

  /** Returns true if {@code candidateId} has just failed, and one that has not could win. */
  boolean prefersOthersTo(int candidateId) {
    return node.failover.isSuspected(candidateId)
        && isWithin(node.settings.electionTimeoutMillis() / 2, 2)
        && (canWin(node.log.getEnd())
            || responses.values().stream()
                .map(Response::rank)
                .anyMatch(
                    rank -> !node.failover.isSuspected(rank.nodeId()) && canWin(rank.logEnd())));
  }

  /** Returns false if the known logs and proofs leave neither a majority nor unanimity. */
  private boolean canWin(LogPosition logEnd) {
    Configuration configuration = node.getConfiguration();
    return configuration.hasMajority(id -> maySupport(id, logEnd) && mayBeProven(id))
        || configuration.countVoters(id -> !maySupport(id, logEnd)) == 0;
  }

  private boolean maySupport(int voterId, LogPosition logEnd) {
    Response response = responses.get(voterId);
    return voterId == node.nodeId
        ? node.log.getEnd().compareTo(logEnd) <= 0
        : response == null || response.rank().logEnd().compareTo(logEnd) <= 0;
  }

  private boolean mayBeProven(int voterId) {
    Response response = responses.get(voterId);
    return voterId == node.nodeId ? node.state.isProven() : response == null || response.isProven();
  }

  /** Votes for this node in a new term; the requests go out while that vote is being written. */
  void startElection() {
    node.state.advanceTerm(node.state.getTerm() + 1);
    node.failover.onTermStarted();
    node.state.setVote(node.nodeId);
    if (node.log.getLastLsn() == 0) {
      node.state.setBootstrapVoter(true);
    }
    election = new Election(new Electorate(node), new TreeMap<>(), node.state.getVersion());
    responses.clear();
    preVoters = new Electorate(node);
    schedulePreVote(node.drawElectionDeadline());
    nextRequestMillis = node.nowMillis;
    node.effects.logNotice(
        "standing for term %d with log end %s, because %s"
            .formatted(node.state.getTerm(), node.log.getEnd(), reason));
  }

  private void takeOver(Election won) {
    won.votes().keySet().removeIf(voterId -> !won.electorate().contains(voterId));
    CoordinatorRole coordinator =
        new CoordinatorRole(node, won.votes(), won.electorate().isUnanimous());
    node.transitionTo(coordinator);
  }

  List<Integer> listMissingWitnessIds() {
    return preVoters.listMissingWitnessIds();
  }

  String describeWait() {
    Configuration configuration = node.getConfiguration();
    return "no coordinator (%s); %d of the %d required proven voters support this node"
        .formatted(reason, preVoters.countBallots(Ballot::proven), configuration.getMajority());
  }
}
