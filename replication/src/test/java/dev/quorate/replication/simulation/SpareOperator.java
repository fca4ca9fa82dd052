package dev.quorate.replication.simulation;

import static dev.quorate.replication.simulation.SafetyChecker.check;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.Member;
import dev.quorate.replication.MembershipChange;
import dev.quorate.replication.Placement;
import dev.quorate.replication.Replica;
import dev.quorate.replication.RequestRefusedException;
import dev.quorate.replication.simulation.SimulatedNetwork.Topology;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Declares each node's zone, and adds a spare whenever the cluster has fewer than two. */
final class SpareOperator {
  private static final int SPARE_COUNT = 2;
  private static final int MAX_NODE_COUNT = 11;
  private static final long INTERVAL_MILLIS = 200;
  private static final long REPAIR_TIMEOUT_MILLIS = 60_000;

  private final SimulatedCluster cluster;
  private final Topology topology;
  private boolean stopped;

  SpareOperator(SimulatedCluster cluster, Topology topology) {
    this.cluster = cluster;
    this.topology = topology;
  }

  void placeNode(SimulatedNode node) {
    int zoneIndex = node.getId() % topology.zoneCount();
    node.setPlacement(new Placement("", "zone" + zoneIndex, zoneIndex == 2 ? 1 : 0));
  }

  void start() {
    if (stopped) {
      return;
    }
    cluster.scheduler.schedule(INTERVAL_MILLIS, this::start);
    SimulatedNode coordinator = cluster.findCoordinator();
    if (coordinator != null) {
      coordinator.submit(this::addSpare);
    }
  }

  void stop() {
    stopped = true;
  }

  private void addSpare(Replica replica) {
    Configuration configuration = replica.getStatus().configuration();
    List<Member> learners = configuration.listMembers(Member.Role.LEARNER);
    int nodeId = cluster.getNodes().size() + 1;
    try {
      if (!learners.isEmpty()) {
        replica.changeMembership(new MembershipChange.SetSpare(learners.getFirst().nodeId(), true));
      } else if (configuration.listMembers(Member.Role.SPARE).size() < SPARE_COUNT
          && nodeId <= MAX_NODE_COUNT) {
        replica.changeMembership(
            new MembershipChange.AddLearner(nodeId, SimulatedCluster.getAddress(nodeId)));
        SimulatedNode node = cluster.addNode();
        placeNode(node);
        node.start();
      }
    } catch (RequestRefusedException e) {
      cluster.count("refused requests");
    }
  }

  /** Checks that every replacement ends, and keeps the number of voters and their balance. */
  void checkVoters(int expectedCount) {
    cluster.runUntil(
        REPAIR_TIMEOUT_MILLIS,
        () ->
            cluster
                .checker
                .getCommittedConfiguration()
                .listMembers(Member.Role.OUTGOING_VOTER)
                .isEmpty());
    Configuration configuration = cluster.checker.getCommittedConfiguration();
    check(configuration.getVoterCount() == expectedCount, "the members are %s", configuration);
    Map<Integer, Long> voterCountsByZone =
        configuration.listVoterIds().stream()
            .collect(Collectors.groupingBy(id -> id % topology.zoneCount(), Collectors.counting()));
    check(
        voterCountsByZone.values().stream().allMatch(count -> count < configuration.getMajority()),
        "one zone has a majority of %s",
        configuration);
    if (configuration.listVoterIds().getLast() > expectedCount) {
      cluster.count("runs with a replacement");
    }
  }
}
