package dev.quorate.replication.protocol;

import dev.quorate.replication.LogPosition;
import dev.quorate.replication.Member;
import dev.quorate.replication.MessageBody.PreVoteReply;
import dev.quorate.replication.MessageBody.PreVoteRequest;
import dev.quorate.replication.MessageBody.Readiness;
import dev.quorate.replication.MessageBody.Vote;
import dev.quorate.replication.MessageBody.VoteRequest;
import dev.quorate.replication.MessageBody.Withdrawal;
import dev.quorate.replication.TransactionEntry;
import java.util.List;

/**
 * Answers candidates, in any role. A learner answers too, as it may not have heard of its
 * promotion; the candidate decides what a ballot is worth.
 */
final class Voter {
  /** Bounds a control message. The winner's log decides, so a partial list loses only detail. */
  static final int MAX_REPORTED_TRANSACTIONS = 10_000;

  private final ReplicaContext node;

  Voter(ReplicaContext node) {
    this.node = node;
  }

  void onPreVoteRequest(int candidateId, PreVoteRequest request) {
    if (node.getRole() instanceof Follower follower && follower.getCoordinatorId() == candidateId) {
      follower.startElection("coordinator " + candidateId + " resigned or restarted", candidateId);
    }
    if (node.getRole().isEngaged()) {
      node.send(candidateId, new PreVoteReply(false, node.getBallot(), Readiness.INELIGIBLE));
      return;
    }
    if (node.getRole() instanceof Follower follower) {
      // The candidate may defer to this node, which therefore has to campaign now.
      follower.startElection("node " + candidateId + " has no coordinator either", Member.NO_NODE);
    }
    boolean granted = isElectable(candidateId, request.logEnd());
    if (node.getRole() instanceof Candidate candidate && candidate.prefersOthersTo(candidateId)) {
      granted = false;
    }
    node.send(candidateId, new PreVoteReply(granted, node.getBallot(), node.getReadiness()));
  }

  /** The candidate's election has ended for good, so the vote for it can never be counted. */
  void onWithdrawal(int candidateId) {
    node.failover.onWithdrawal(candidateId);
    if (node.state.getVotedFor() == candidateId) {
      node.state.clearVote();
    }
  }

  /**
   * Ends a split vote within its term, in favor of the better candidate. Below cluster version 4
   * the message is not sent, so only this node's own vote moves.
   */
  private void withdrawIfOutranked(int rivalId, LogPosition rivalLogEnd) {

    if (node.getRole() instanceof Candidate candidate
        && candidate.shouldWithdrawFor(rivalId, rivalLogEnd)) {
      node.transitionTo(new Follower(node));
      onWithdrawal(node.nodeId);
      node.sendToVoters(node.getConfiguration(), new Withdrawal());
      node.effects.logNotice(
          "withdrawing from term %d in favor of node %d".formatted(node.state.getTerm(), rivalId));
    }
  }

  void onVoteRequest(int candidateId, VoteRequest request) {
    if (node.failover.hasWithdrawn(candidateId, node.state.getTerm())) {
      return;
    }
    node.failover.onVoteRequest(new Candidacy(candidateId, request.logEnd()));
    withdrawIfOutranked(candidateId, request.logEnd());
    int votedFor = node.state.getVotedFor();
    if (votedFor != Member.NO_NODE && votedFor != candidateId) {
      node.failover.onRivalCandidate();
      return;
    }
    if (node.getRole().getCoordinatorId() != Member.NO_NODE
        || !isElectable(candidateId, request.logEnd())) {
      return;
    }
    if (votedFor == Member.NO_NODE) {
      node.state.setVote(candidateId);
      if (request.logEnd().lsn() == 0) {
        node.state.setBootstrapVoter(true);
      }
      node.transitionTo(Follower.ofCandidate(node, candidateId));
    }
    List<TransactionEntry> undecided =
        node.log
            .getIndex()
            .transactions
            .listUndecided(node.log.getCommitLsn(), MAX_REPORTED_TRANSACTIONS);
    node.state.sendWhenDurable(
        candidateId, node.createMessage(new Vote(node.getBallot(), undecided)));
  }

  private boolean isElectable(int candidateId, LogPosition candidateLogEnd) {
    return isAtLeastAsComplete(candidateLogEnd)
        && !node.lacksReportedCommits(candidateLogEnd)
        && (node.recovery == null
            || node.recovery.witnesses.permitVote(candidateId, candidateLogEnd));
  }

  private boolean isAtLeastAsComplete(LogPosition candidateLogEnd) {
    return candidateLogEnd.compareTo(node.log.getEnd()) >= 0;
  }
}
