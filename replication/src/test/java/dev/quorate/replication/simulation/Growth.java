package dev.quorate.replication.simulation;

import static dev.quorate.replication.simulation.SafetyChecker.check;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.MembershipChange;
import dev.quorate.replication.RequestRefusedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Changes the members of a running cluster, and copies the disks in each configuration. */
public final class Growth {
  private static final long TIMEOUT_MILLIS = 60_000;

  private final SimulatedCluster cluster;
  private final Map<Integer, List<SimulatedDisk>> imagesByNode = new TreeMap<>();

  public Growth(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Interleaves additions and promotions at random, and returns each node's images in order. */
  public Map<Integer, List<SimulatedDisk>> growTo(int targetVoterCount) {
    int voterCount = cluster.getNodes().size();
    while (voterCount < targetVoterCount) {
      int nodeCount = cluster.getNodes().size();
      if (nodeCount == voterCount
          || (nodeCount < targetVoterCount && cluster.random.nextBoolean())) {
        addLearner();
      } else {
        promoteLearner(++voterCount);
      }
    }
    long commitLsn = cluster.checker.getCommitLsn();
    Predicate<SimulatedNode> isCurrent =
        node -> node.isProven() && node.getProcess().getAppliedLsn() >= commitLsn;
    check(
        cluster.runUntil(TIMEOUT_MILLIS, () -> cluster.getNodes().stream().allMatch(isCurrent)),
        "the new voters did not catch up");
    return imagesByNode;
  }

  public void addLearner() {
    copyDisks();
    addLearner(cluster.addNode());
  }

  public void addLearner(SimulatedNode node) {
    node.start();
    commitChange(
        new MembershipChange.AddLearner(node.getId(), SimulatedCluster.getAddress(node.getId())),
        configuration -> configuration.findMember(node.getId()) != null);
  }

  public void promoteLearner(int nodeId) {
    copyDisks();
    commitChange(
        new MembershipChange.Promote(nodeId), configuration -> configuration.isVoter(nodeId));
  }

  public void removeMember(int nodeId) {
    commitChange(
        new MembershipChange.Remove(nodeId),
        configuration -> configuration.findMember(nodeId) == null);
  }

  private void copyDisks() {
    cluster.runFor(cluster.random.nextInt(50, 1_000));
    for (SimulatedNode node : cluster.getNodes()) {
      imagesByNode.computeIfAbsent(node.getId(), _ -> new ArrayList<>()).add(node.disk.copy());
    }
  }

  private void commitChange(MembershipChange change, Predicate<Configuration> isApplied) {
    long deadlineMillis = cluster.getNowMillis() + TIMEOUT_MILLIS;
    while (!isApplied.test(cluster.checker.getCommittedConfiguration())) {
      check(cluster.getNowMillis() < deadlineMillis, "%s did not commit", change);
      SimulatedNode coordinator = cluster.findCoordinator();
      if (coordinator != null) {
        coordinator.submit(replica -> {
          try {
            replica.changeMembership(change);
          } catch (RequestRefusedException e) {
            cluster.count("refused requests");
          }
        });
      }
      cluster.runFor(50);
    }
  }
}
