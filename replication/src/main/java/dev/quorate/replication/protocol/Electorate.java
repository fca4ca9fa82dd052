package dev.quorate.replication.protocol;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.IncarnationVector;
import dev.quorate.replication.MessageBody.Ballot;
import dev.quorate.replication.PeerMessage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The votes or pre-votes of one candidate, and the rules by which they elect it. */
final class Electorate {
  private record Support(Ballot ballot, IncarnationVector incarnations) {}

  private final ReplicaContext node;
  private final Map<Integer, Support> supporters = new TreeMap<>();

  Electorate(ReplicaContext node) {
    this.node = node;
  }

  void add(PeerMessage message, Ballot ballot) {
    supporters.put(message.senderId(), new Support(ballot, message.incarnations()));
  }

  void remove(int peerId) {
    supporters.remove(peerId);
  }

  /** Returns true if the peer's current incarnation supports the candidate. */
  boolean contains(int peerId) {
    Support support = supporters.get(peerId);
    return support != null
        && support.incarnations().getIncarnation(peerId) == node.getIncarnation(peerId);
  }

  /**
   * An unproven candidate needs unanimity, because a majority could elect it to a term in which an
   * earlier incarnation already wrote other events.
   */
  boolean isQuorum() {
    return (node.state.isProven() && countBallots(Ballot::proven) >= getMajority())
        || isUnanimous();
  }

  /** With every voter heard, the best log is complete unless a majority of the disks is old. */
  boolean isUnanimous() {
    Configuration configuration = node.getConfiguration();
    if (configuration.countVoters(this::isInformedSupporter) < configuration.getVoterCount()
        || mayBeObsolete()) {
      return false;
    }
    return countBallots(ballot -> !ballot.blank()) >= getMajority()
        || countBallots(Ballot::initialized) == 0
        || node.isDiskTrusted();
  }

  /**
   * A few voters can agree on a configuration that the cluster has outgrown, because two of them
   * may have old disks. Only the nodes that have joined since can object.
   */
  private boolean mayBeObsolete() {
    return node.lacksReportedCommits(node.log.getEnd())
        || (node.recovery != null
            && !node.recovery.witnesses.permitOwnElection(this::isInformedSupporter));
  }

  /** Returns the witnesses that this node awaits, as a candidate or as a voter. */
  List<Integer> listMissingWitnessIds() {
    List<Integer> awaitedIds =
        node.recovery == null ? List.of() : node.recovery.witnesses.getAwaitedIds();
    return Stream.concat(
            node.getWitnessIds().stream().filter(id -> !isInformedSupporter(id)),
            awaitedIds.stream())
        .distinct()
        .sorted()
        .toList();
  }

  /**
   * A vote must postdate every voter's restart. An older one could come from the last node that
   * remembers a later term, whose commits the restarted voters held and lost.
   */
  private boolean isInformedSupporter(int voterId) {
    Support support = supporters.get(voterId);
    return voterId == node.nodeId
        || (support != null && support.incarnations().equals(node.state.getIncarnations()));
  }

  /** Counts the voters, the candidate included, whose ballot satisfies {@code condition}. */
  int countBallots(Predicate<Ballot> condition) {
    return node.getConfiguration()
        .countVoters(voterId -> {
          Support support = supporters.get(voterId);
          return voterId == node.nodeId
              ? condition.test(node.getBallot())
              : support != null && contains(voterId) && condition.test(support.ballot());
        });
  }

  private int getMajority() {
    return node.getConfiguration().getMajority();
  }
}
