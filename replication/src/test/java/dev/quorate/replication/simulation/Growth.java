package dev.quorate.replication.simulation;

import static dev.quorate.replication.simulation.SafetyChecker.check;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.MembershipChange;
import dev.quorate.replication.Replica;
import dev.quorate.replication.RequestRefusedException;
import dev.quorate.replication.protocol.Version3Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Changes the members of a running cluster, and copies the disks in each configuration. */
public final class Growth {
  private static final long TIMEOUT_MILLIS = 60_000;
  private static final Pattern REFUSED_COMMAND_LINE = Pattern.compile("voter (\\d+) lists");

  private final SimulatedCluster cluster;
  private final boolean isVersion3;
  private final Map<Integer, List<SimulatedDisk>> imagesByNode = new TreeMap<>();

  public Growth(SimulatedCluster cluster) {
    this(cluster, false);
  }

  private Growth(SimulatedCluster cluster, boolean isVersion3) {
    this.cluster = cluster;
    this.isVersion3 = isVersion3;
  }

  /** Returns a growth through {@link Version3Membership}. */
  public static Growth ofVersion3(SimulatedCluster cluster) {
    return new Growth(cluster, true);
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
        coordinator.submit(replica -> requestChange(replica, change));
      }
      cluster.runFor(50);
    }
  }

  /** Returns true if {@code change} is appended. Restarts a voter if the refusal requires it. */
  boolean requestChange(Replica coordinator, MembershipChange change) {
    try {
      if (isVersion3) {
        Version3Membership.changeMembership(coordinator, change);
      } else {
        coordinator.changeMembership(change);
      }
      return true;
    } catch (RequestRefusedException e) {
      cluster.count("refused requests");
      Matcher matcher = REFUSED_COMMAND_LINE.matcher(e.getMessage());
      if (change instanceof MembershipChange.Promote(int learnerId) && matcher.find()) {
        SimulatedNode voter = cluster.getNode(Integer.parseInt(matcher.group(1)));
        cluster.scheduler.schedule(0, () -> extendCommandLine(voter, learnerId));
      }
      return false;
    }
  }

  /** Restarts {@code voter} with the shortest --cluster that permits the promotion. */
  private static void extendCommandLine(SimulatedNode voter, int learnerId) {
    if (!voter.isRunning() || voter.getProcess().isPaused()) {
      return;
    }
    Set<Integer> nodeIds = new TreeSet<>(voter.getProcess().getCommandLineIds());
    nodeIds.add(learnerId);
    for (int nodeId = 1; nodeIds.size() < 3; nodeId++) {
      nodeIds.add(nodeId);
    }
    voter.setCommandLine(nodeIds);
    voter.kill();
    voter.start();
  }
}
