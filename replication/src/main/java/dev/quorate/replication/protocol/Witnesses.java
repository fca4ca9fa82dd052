package dev.quorate.replication.protocol;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.IncarnationVector;
import dev.quorate.replication.LogPosition;
import dev.quorate.replication.MessageBody.RecoveryReply;
import dev.quorate.replication.MessageBody.RecoveryRequest;
import dev.quorate.replication.PeerMessage;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an unproven node from supporting a log whose configuration the cluster has outgrown.
 *
 * <p>Below five voters, the only voters that saw the next configuration may be the two that have
 * lost their disks, so unanimity proves nothing. A witness is any other node that this one knows
 * of. If the witnesses and the voters include the current voters, one of them has every commit. The
 * rule depends on the candidate's configuration, never on that of the voter's own old log.
 */
final class Witnesses {
  /** From this size on, two lost disks and one new voter are no majority of the next size. */
  private static final int MIN_VOTERS_WITHOUT_WITNESSES = 5;

  private record Report(
      LogPosition logEnd, Configuration configuration, IncarnationVector incarnations) {}

  private final ReplicaContext node;
  private final Configuration commandLine;

  /** From the last reply of each node, proven or not. */
  private final Map<Integer, Report> reportsByNode = new TreeMap<>();

  private List<Integer> awaitedIds = List.of();

  Witnesses(ReplicaContext node, Configuration commandLine) {
    this.node = node;
    this.commandLine = commandLine;
  }

  void onReply(PeerMessage message, RecoveryReply reply) {
    reportsByNode.put(
        message.senderId(),
        new Report(reply.ballot().logEnd(), reply.configuration(), message.incarnations()));
  }

  /** Returns the witnesses of this node's own candidacy. */
  NavigableSet<Integer> getOwnIds() {
    return getIds(node.getConfiguration(), node.log.getEnd(), false);
  }

  private NavigableSet<Integer> getIds(
      Configuration configuration, LogPosition logEnd, boolean isBlankVoter) {
    NavigableSet<Integer> nodeIds = new TreeSet<>();
    if (configuration.getVoterCount() >= MIN_VOTERS_WITHOUT_WITNESSES) {
      return nodeIds;
    }
    commandLine.members().forEach(member -> nodeIds.add(member.nodeId()));
    reportsByNode.keySet().stream().filter(id -> hasBetterLog(id, logEnd)).forEach(nodeIds::add);
    // To an empty disk, every node that was ever removed is new. It may ignore them, since a
    // majority needs data: a wrong election also takes an old disk, which does not.
    if (!isBlankVoter) {
      nodeIds.addAll(node.state.getEvidence().nodeIds());
      if (node.state.mayLackLostEvents(logEnd)) {
        // The lost events may have promoted any node, and the crash vector names every voter.
        nodeIds.addAll(node.state.getIncarnations().incarnations().keySet());
      }
      configuration.members().forEach(member -> nodeIds.add(member.nodeId()));
      reportsByNode.values().stream()
          .filter(report -> report.logEnd().compareTo(logEnd) > 0)
          .flatMap(report -> report.configuration().members().stream())
          .forEach(member -> nodeIds.add(member.nodeId()));
    }
    // That old disk may have no sign of the loss that this node's mark or metadata shows. Below
    // three voters, an empty log leaves no majority with data, so it elects only a trusted disk.
    if (isBlankVoter
        && configuration.getVoterCount() >= 3
        && (node.state.lacksMarkedEvents(logEnd) || node.hasLostData())) {
      nodeIds.addAll(node.state.getIncarnations().incarnations().keySet());
    }
    nodeIds.removeIf(id -> id == node.nodeId || configuration.isVoter(id));
    return nodeIds;
  }

  /** Returns true if this node may be elected, given the witnesses that support it. */
  boolean permitOwnElection(IntPredicate isSupporter) {
    return permit(node.getConfiguration(), node.log.getEnd(), getOwnIds(), isSupporter);
  }

  /**
   * Returns true if this node may vote for a candidate, and otherwise requests the missing reports.
   * An intact laggard has no reason to doubt its configuration, so its unproven voters must.
   */
  boolean permitVote(int candidateId, LogPosition logEnd) {
    Configuration configuration = findConfiguration(candidateId, logEnd);
    if (configuration == null) {
      node.send(candidateId, new RecoveryRequest());
      return false;
    }
    if (!configuration.isVoter(node.nodeId)) {
      return true;
    }
    NavigableSet<Integer> witnessIds = getIds(configuration, logEnd, node.getBallot().blank());
    awaitedIds = witnessIds.stream().filter(id -> !hasConfirmed(id, logEnd)).toList();
    awaitedIds.forEach(id -> node.send(id, new RecoveryRequest()));
    return permit(configuration, logEnd, witnessIds, id -> hasConfirmed(id, logEnd));
  }

  /** Returns the witnesses that had not confirmed the log of the last candidate. */
  List<Integer> getAwaitedIds() {
    return awaitedIds;
  }

  private boolean permit(
      Configuration configuration,
      LogPosition logEnd,
      NavigableSet<Integer> witnessIds,
      IntPredicate hasConfirmed) {
    int voterCount = configuration.getVoterCount();
    if (voterCount < 3 && node.recovery != null && node.recovery.isListening()) {
      return false;
    }
    // By GrowthRules, a later voter is a learner in this log or is in --cluster, or one of the
    // three
    // voters objects. Lost events may have promoted another node before cluster version 4.
    if (voterCount == 3
        && witnessIds.size() == 1
        && configuration.findMember(witnessIds.first()) == null
        && commandLine.findMember(witnessIds.first()) == null
        && !hasEvidenceOfLoss(logEnd)) {
      return !hasBetterLog(witnessIds.first(), logEnd);
    }
    return witnessIds.stream().allMatch(hasConfirmed::test);
  }

  /** Returns true if this node has lost events, and they may outrank {@code logEnd}. */
  private boolean hasEvidenceOfLoss(LogPosition logEnd) {
    return node.state.lacksMarkedEvents(logEnd)
        || node.state.mayLackLostEvents(logEnd)
        || node.hasLostData();
  }

  private @Nullable Configuration findConfiguration(int candidateId, LogPosition logEnd) {
    if (logEnd.equals(node.log.getEnd())) {
      return node.getConfiguration();
    }
    Report report = reportsByNode.get(candidateId);
    return report != null && report.logEnd().equals(logEnd) ? report.configuration() : null;
  }

  private boolean hasBetterLog(int witnessId, LogPosition logEnd) {
    Report report = reportsByNode.get(witnessId);
    return report != null && report.logEnd().compareTo(logEnd) > 0;
  }

  /** Like a vote, a report must postdate every restart, or commits may have followed it. */
  private boolean hasConfirmed(int witnessId, LogPosition logEnd) {
    Report report = reportsByNode.get(witnessId);
    return report != null
        && report.logEnd().compareTo(logEnd) <= 0
        && report.incarnations().equals(node.state.getIncarnations());
  }
}
