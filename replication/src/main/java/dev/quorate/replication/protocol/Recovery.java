package dev.quorate.replication.protocol;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.Member;
import dev.quorate.replication.MessageBody.Append;
import dev.quorate.replication.MessageBody.Heartbeat;
import dev.quorate.replication.MessageBody.RecoveryReply;
import dev.quorate.replication.MessageBody.RecoveryRequest;
import dev.quorate.replication.PeerEvidence;
import dev.quorate.replication.PeerMessage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Proves one incarnation of a node whose disk may be old or empty, in two steps.
 *
 * <ol>
 *   <li>Registration: a majority of the voters, all proven and this node not among them, durably
 *       records the incarnation and tells the term. A unanimous election does the same.
 *   <li>Catch-up: the node syncs the log up to where the current term's coordinator had it in
 *       memory, at a moment when that coordinator knew the incarnation.
 * </ol>
 *
 * <p>Whatever an earlier incarnation promised is then either known to this one or void. Until then,
 * the node keeps durable {@link PeerEvidence}, so that no restart lets it count a quorum in an
 * obsolete configuration.
 */
final class Recovery {

  final Witnesses witnesses;

  private final ReplicaContext node;

  /** The incarnation of each proven node that has replied. */
  private final Map<Integer, Long> registrations = new TreeMap<>();

  private @Nullable RecoveryReply bestReply;
  private boolean registered;
  private long nextRequestMillis;
  private long targetTerm;
  private long targetLsn;
  private long listeningEndMillis;

  /** The version of the metadata that has the evidence's commit LSN. */
  private long evidenceVersion;

  Recovery(ReplicaContext node, Configuration commandLine) {
    this.node = node;
    witnesses = new Witnesses(node, commandLine);
    listeningEndMillis = node.nowMillis + 2 * node.settings.electionTimeoutMillis();
  }

  void tick(long pauseMillis) {
    listeningEndMillis += pauseMillis;
    if (node.nowMillis < nextRequestMillis) {
      return;
    }
    nextRequestMillis = node.nowMillis + node.settings.getHeartbeatIntervalMillis();
    node.getWitnessIds().forEach(witnessId -> node.send(witnessId, new RecoveryRequest()));
    if (!registered) {
      Configuration configuration = getConfiguration();
      node.sendToVoters(configuration, new RecoveryRequest());
      int coordinatorId = node.getRole().getCoordinatorId();
      if (coordinatorId != Member.NO_NODE && !configuration.isVoter(coordinatorId)) {
        node.send(coordinatorId, new RecoveryRequest());
      }
    }
  }

  /** Returns the configuration of the best log known, since the local one may be long obsolete. */
  Configuration getConfiguration() {
    return bestReply != null && bestReply.ballot().logEnd().compareTo(node.log.getEnd()) > 0
        ? bestReply.configuration()
        : node.getConfiguration();
  }

  /** Returns true until peers that this node does not know have had the time to contact it. */
  boolean isListening() {
    return node.nowMillis < listeningEndMillis;
  }

  /** Takes a message of any term, before its crash vector is merged. */
  void recordEvidence(PeerMessage message) {
    DurableState state = node.state;
    state.recordUnknownNodes(message.incarnations(), node.getConfiguration());
    state.setEvidence(state.getEvidence().withNodeIds(List.of(message.senderId())));
    switch (message.body()) {
      case Heartbeat heartbeat -> recordCommit(heartbeat.commitLsn(), node.log.getLastLsn());
      case Append append when node.log.getTerms().contains(append.previous()) ->
          recordCommit(append.commitLsn(), append.previous().lsn() + append.events().size());
      default -> {} // The others report no commit.
    }
    // A vote needs the candidate's configuration, from a reply or the own log, so this precedes it.
    Configuration configuration =
        message.body() instanceof RecoveryReply reply
            ? reply.configuration()
            : node.getConfiguration();
    state.adoptEarlierDiskMark(configuration.clusterId());
  }

  /** Writes only if the evidence does not already show a log that ends at {@code endLsn} short. */
  private void recordCommit(long commitLsn, long endLsn) {
    PeerEvidence evidence = node.state.getEvidence();
    if (endLsn < commitLsn && endLsn >= evidence.commitLsn()) {
      node.state.setEvidence(evidence.withCommitLsn(commitLsn));
      evidenceVersion = node.state.getVersion();
    }
  }

  /** Until this holds, a restart would take copied events for a complete log. */
  boolean isEvidenceDurable() {
    return node.state.isDurable(evidenceVersion);
  }

  void onReply(PeerMessage message, RecoveryReply reply) {
    if (!node.isAddressedToThisIncarnation(message)) {
      return;
    }
    int senderId = message.senderId();
    witnesses.onReply(message, reply);
    if (!reply.ballot().proven()) {
      return;
    }
    registrations.put(senderId, node.getIncarnation(senderId));
    if (bestReply == null || reply.ballot().logEnd().compareTo(bestReply.ballot().logEnd()) > 0) {
      bestReply = reply;
    }
    registered |= getConfiguration().hasMajority(this::hasRecorded);
  }

  /** A peer that has since lost its state may have forgotten the registration. */
  private boolean hasRecorded(int peerId) {
    Long incarnation = registrations.get(peerId);
    return incarnation != null && incarnation == node.getIncarnation(peerId);
  }

  /** Takes the catch-up target from a heartbeat of the current term. */
  void onHeartbeat(PeerMessage message, Heartbeat heartbeat) {
    if (!node.isAddressedToThisIncarnation(message)) {
      return;
    }
    registered |= heartbeat.unanimous();
    if (targetTerm != message.term()) {
      targetTerm = message.term();
      targetLsn = heartbeat.logEndLsn();
    }
  }

  /** Takes the synced prefix that matches the log of the current term's coordinator. */
  boolean isComplete(long matchedDurableLsn) {
    return registered && targetTerm == node.state.getTerm() && matchedDurableLsn >= targetLsn;
  }

  String describeWait() {
    if (!registered && node.hasLostData()) {
      return "this node has lost its data, and waits for a majority of the other voters to"
          + " rebuild it. A cluster of one node needs a backup";
    }
    if (!registered) {
      Configuration configuration = getConfiguration();
      return ("the disk is not proven current: %d of the %d required proven voters have answered."
              + " Without them, an election needs all %d voters, a majority of them with data, or"
              + " `quorate recover --trust-disk`")
          .formatted(
              configuration.countVoters(this::hasRecorded),
              configuration.getMajority(),
              configuration.getVoterCount());
    }
    return targetTerm == node.state.getTerm()
        ? "catching up from LSN " + node.log.getDurableLsn() + " to LSN " + targetLsn
        : "waiting for a coordinator to catch up from";
  }
}
