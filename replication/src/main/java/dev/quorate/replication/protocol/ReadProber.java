package dev.quorate.replication.protocol;

import dev.quorate.replication.MessageBody.CommitReport;
import dev.quorate.replication.MessageBody.ReadProbe;
import dev.quorate.replication.MessageBody.ReadRequest;
import dev.quorate.replication.MessageBody.TermConfirmation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Confirms this node's read rounds in one round trip. It belongs to one role, and so to one term.
 *
 * <p>A round is confirmed when the coordinator has reported its commit LSN and its voters, and a
 * majority of those voters was still in this term, both after the round began. A later term then
 * had no coordinator when the round began, so that LSN covers every commit before it. The report
 * counts for the coordinator, and this node counts itself, so a follower among five voters needs
 * one more reply. Time only decides whom to ask. See journal/one-round-reads.md.
 */
final class ReadProber {
  /** After this long without a confirmed round, the voters that were not asked are asked too. */
  private static final long HEDGE_DELAY_MILLIS = 5;

  /** A voter other than this node and the coordinator. */
  private static final class Peer {
    final int nodeId;
    long incarnation;
    long confirmedRound;

    Peer(int nodeId) {
      this.nodeId = nodeId;
    }
  }

  private final ReplicaContext node;
  private final ReadRounds rounds;
  private final int coordinatorId;

  /** In descending order of confirmed round, and then in the order of the replies. */
  private final List<Peer> peers = new ArrayList<>();

  /** Those of {@link #report}, or before it those of this node's log. */
  private List<Integer> voterIds = List.of();

  private int neededPeerCount;
  private @Nullable CommitReport report;
  private long lastProgressMillis;
  private long nextBroadcastMillis;
  private boolean isHedged;

  /** Whether probes go unanswered, as when this node reaches only the coordinator. */
  private boolean needsHeartbeatRound;

  ReadProber(ReplicaContext node, int coordinatorId) {
    this.node = node;
    this.coordinatorId = coordinatorId;
    rounds = node.readRounds;
    lastProgressMillis = node.nowMillis;
  }

  /**
   * Sends the due probes. Returns a request for the coordinator's {@link ReadConfirmer}, if any.
   */
  @Nullable ReadRequest flush() {
    if (!rounds.hasRoundInFlight()) {
      recordProgress();
    }
    ReadRequest request = rounds.pollRequest(node.nowMillis);
    if (!rounds.hasRoundInFlight()
        || node.effects.getClusterVersion() < ReadProbe.MIN_CLUSTER_VERSION) {
      return request;
    }
    if (report == null) {
      setVoters(node.getConfiguration().listVoterIds());
    }
    long stallMillis = node.nowMillis - lastProgressMillis;
    needsHeartbeatRound |= stallMillis >= node.settings.getHeartbeatIntervalMillis();
    boolean isHedgeDue =
        !isHedged && stallMillis >= HEDGE_DELAY_MILLIS && rounds.isConfirmed(getMajorityRound());
    // The periodic broadcast finds the nearest voters.
    if (isHedgeDue || (request != null && node.nowMillis >= nextBroadcastMillis)) {
      isHedged = true;
      nextBroadcastMillis = node.nowMillis + node.settings.getHeartbeatIntervalMillis();
      probePeers(peers.size());
    } else if (request != null) {
      probePeers(neededPeerCount);
    }
    if (request != null) {
      probeCoordinator();
    }
    return needsHeartbeatRound ? request : null;
  }

  private void probePeers(int peerCount) {
    for (int index = 0; index < peerCount; index++) {
      node.send(peers.get(index).nodeId, rounds.createProbe());
    }
  }

  private void probeCoordinator() {
    if (node.getRole() instanceof CoordinatorRole coordinator) {
      coordinator.answerProbe(node.nodeId, rounds.createProbe());
    } else {
      node.send(coordinatorId, rounds.createProbe());
    }
  }

  void onReport(CommitReport received) {
    if (rounds.isOwnProcess(received.processId())
        && (report == null || received.readRound() > report.readRound())) {
      report = received;
      // This node's log may lack any number of membership changes.
      setVoters(received.voterIds());
      confirmRounds();
    }
  }

  void onConfirmation(int voterId, TermConfirmation confirmation) {
    if (!rounds.isOwnProcess(confirmation.processId())) {
      return;
    }
    for (Peer peer : peers) {
      if (peer.nodeId == voterId && confirmation.readRound() > getConfirmedRound(peer)) {
        peer.confirmedRound = confirmation.readRound();
        peer.incarnation = node.getIncarnation(voterId);
      }
    }
    confirmRounds();
  }

  private void setVoters(List<Integer> currentIds) {
    if (!currentIds.equals(voterIds)) {
      voterIds = currentIds;
      peers.clear();
      for (int voterId : voterIds) {
        if (voterId != node.nodeId && voterId != coordinatorId) {
          peers.add(new Peer(voterId));
        }
      }
      int implicitCount = voterIds.size() - peers.size();
      neededPeerCount = Math.max(0, voterIds.size() / 2 + 1 - implicitCount);
      isHedged = false;
    }
  }

  private long getConfirmedRound(Peer peer) {
    return peer.incarnation == node.getIncarnation(peer.nodeId) ? peer.confirmedRound : 0;
  }

  /** Returns the highest round after whose start a majority was in this term. */
  private long getMajorityRound() {
    peers.sort((left, right) -> Long.compare(getConfirmedRound(right), getConfirmedRound(left)));
    return neededPeerCount == 0
        ? Long.MAX_VALUE
        : getConfirmedRound(peers.get(neededPeerCount - 1));
  }

  private void confirmRounds() {
    long majorityRound = getMajorityRound();
    if (report != null
        && rounds.confirmThrough(Math.min(report.readRound(), majorityRound), report.commitLsn())) {
      needsHeartbeatRound = false;
      recordProgress();
    }
  }

  private void recordProgress() {
    lastProgressMillis = node.nowMillis;
    isHedged = false;
  }
}
