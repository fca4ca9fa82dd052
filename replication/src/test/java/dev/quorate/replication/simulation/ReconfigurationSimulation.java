package dev.quorate.replication.simulation;

import static dev.quorate.replication.simulation.SafetyChecker.check;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.Member;
import dev.quorate.replication.MembershipChange;
import dev.quorate.replication.ReplicaSettings;
import dev.quorate.replication.simulation.SimulatedNetwork.Cut;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * One seeded run in which a small cluster reaches five voters while some nodes stay behind in
 * earlier configurations. Two voters then get old or empty disks, and the network splits.
 */
final class ReconfigurationSimulation implements SeededRun {
  /** What shows a node with a replaced disk that the cluster has grown. */
  enum Evidence {
    /** The cluster grew at version 3. The node has its high-water mark or a current --cluster. */
    MARK_OR_COMMAND_LINE,
    /**
     * The cluster grew at version 3, and no node reboots or updates its --cluster. All nodes start
     * before the first disk image, which therefore has their incarnations.
     */
    MARK,
    /** Only what the promotions required: the node reboots, and its --cluster is not updated. */
    GROWTH_RULES
  }

  private static final int FINAL_VOTER_COUNT = 5;
  private static final int MAX_NODE_COUNT = 7;
  private static final int MAX_CHANGE_COUNT = 500;
  private static final int PARTITION_COUNT = 3;
  private static final long CHANGE_TIMEOUT_MILLIS = 1_500;

  private final long seed;

  private final Evidence evidence;
  private final boolean startsNodesEarly;
  private final Growth growth;
  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final Map<Integer, List<SimulatedDisk>> imagesByNode = new TreeMap<>();

  /** For each node that is down or cut off, the action that ends the fault. */
  private final Map<Integer, Runnable> repairsByNode = new TreeMap<>();

  ReconfigurationSimulation(long seed, Evidence evidence) {
    this.seed = seed;
    this.evidence = evidence;
    startsNodesEarly = evidence == Evidence.MARK;
    int voterCount = new SplittableRandom(~seed).nextInt(1, FINAL_VOTER_COUNT);
    cluster =
        new SimulatedCluster(seed, voterCount, ReplicaSettings.DEFAULTS, new ModelApplication());
    random = cluster.random;
    growth = evidence == Evidence.GROWTH_RULES ? new Growth(cluster) : Growth.ofVersion3(cluster);
  }

  @Override
  public Simulation.Result run() {
    return Simulation.runSeed(seed, cluster, this::runPhases);
  }

  @Override
  public String describe() {
    return cluster.describe();
  }

  private long runPhases() {
    cluster.bootstrap();
    Workload workload = Workload.start(cluster, 120);
    check(
        cluster.runUntil(
            15_000, () -> cluster.getNodes().stream().allMatch(SimulatedNode::isProven)),
        "the bootstrap did not finish");
    if (startsNodesEarly) {
      startRemainingNodes();
    }
    reconfigure();
    cluster.runFor(random.nextInt(1, 500));
    replaceTwoDisks();
    for (int i = 0; i < PARTITION_COUNT; i++) {
      long candidates = random.nextLong();
      long randomSides = candidates & random.nextLong(); // A quarter of the nodes, on average.
      long sides =
          evidence != Evidence.MARK_OR_COMMAND_LINE && i == 0 ? getFaultyNodeMask() : randomSides;
      cluster.trace(0, "the network splits by the bits of " + Long.toBinaryString(sides & 0xfe));
      Cut cut = cluster.network.addCut((from, to, _) -> (sides >> from & 1) != (sides >> to & 1));
      List.copyOf(repairsByNode.keySet()).forEach(this::repairNode);
      cluster.runFor(random.nextInt(100, 3_000));
      cluster.network.removeCut(cut);
    }
    Simulation.checkConvergence(cluster, workload);
    return 0;
  }

  private long getFaultyNodeMask() {
    return repairsByNode.keySet().stream().mapToLong(nodeId -> 1L << nodeId).sum();
  }

  private void startRemainingNodes() {
    cluster.getNodes().forEach(SimulatedNode::freezeCommandLine);
    while (cluster.getNodes().size() < MAX_NODE_COUNT) {
      SimulatedNode node = cluster.addNode();
      node.freezeCommandLine();
      node.start();
    }
    cluster.runFor(200);
  }

  private void reconfigure() {
    for (int i = 0; i < MAX_CHANGE_COUNT; i++) {
      cluster.runFor(random.nextInt(50, 400));
      for (SimulatedNode node : cluster.getNodes()) {
        imagesByNode.computeIfAbsent(node.getId(), _ -> new ArrayList<>()).add(node.disk.copy());
        if (evidence == Evidence.GROWTH_RULES && node.commandLineConfiguration == null) {
          node.freezeCommandLine();
        }
      }
      if (random.nextBoolean()) {
        failNode(pickElement(cluster.getNodes()));
      }
      if (!tryChange() && !repairsByNode.isEmpty()) {
        repairNode(pickElement(List.copyOf(repairsByNode.keySet())));
      }
      if (cluster.checker.getCommittedConfiguration().getVoterCount() == FINAL_VOTER_COUNT) {
        return;
      }
    }
    throw new AssertionError("the cluster did not reach " + FINAL_VOTER_COUNT + " voters");
  }

  private void failNode(SimulatedNode node) {
    if (repairsByNode.containsKey(node.getId())) {
      return;
    }
    cluster.count("faults");
    if (evidence == Evidence.MARK_OR_COMMAND_LINE) {
      node.freezeCommandLine();
    }
    if (random.nextBoolean()) {
      node.kill();
      repairsByNode.put(node.getId(), node::start);
    } else {
      node.setPaused(true);
      Cut cut = cluster.network.partition(node.getId());
      repairsByNode.put(
          node.getId(),
          () -> {
            cluster.network.removeCut(cut);
            node.setPaused(false);
          });
    }
  }

  private void repairNode(int nodeId) {
    repairsByNode.remove(nodeId).run();
  }

  /** Requests a random change, and returns true if the configuration changes in time. */
  private boolean tryChange() {
    Configuration before = cluster.checker.getCommittedConfiguration();
    if (before.getVoterCount() == FINAL_VOTER_COUNT) {
      // An earlier request has committed. A removal would leave too few voters to lose two disks.
      return true;
    }
    MembershipChange change = chooseChange(before);
    SimulatedNode coordinator = cluster.findCoordinator();
    if (coordinator != null && !repairsByNode.containsKey(coordinator.getId())) {
      coordinator.submit(replica -> {
        if (growth.requestChange(replica, change)) {
          cluster.count("membership changes");
          cluster.trace(coordinator.getId(), "appends " + change);
          if (change instanceof MembershipChange.AddLearner(int nodeId, String _)
              && nodeId > cluster.getNodes().size()) {
            cluster.addNode().start();
          }
        }
      });
    }
    return cluster.runUntil(
        CHANGE_TIMEOUT_MILLIS, () -> !cluster.checker.getCommittedConfiguration().equals(before));
  }

  private MembershipChange chooseChange(Configuration configuration) {
    List<Member> learners =
        configuration.members().stream().filter(member -> !member.voter()).toList();
    if (random.nextInt(8) == 0) {
      return new MembershipChange.Remove(pickElement(configuration.members()).nodeId());
    }
    if (!learners.isEmpty() && random.nextInt(4) > 0) {
      return new MembershipChange.Promote(pickElement(learners).nodeId());
    }
    int nodeCount = cluster.getNodes().size();
    int nodeId = nodeCount < MAX_NODE_COUNT ? nodeCount + 1 : random.nextInt(nodeCount) + 1;
    return new MembershipChange.AddLearner(nodeId, SimulatedCluster.getAddress(nodeId));
  }

  private void replaceTwoDisks() {
    Configuration configuration = cluster.checker.getCommittedConfiguration();
    List<SimulatedNode> voters =
        new ArrayList<>(
            cluster.getNodes().stream()
                .filter(node -> configuration.isVoter(node.getId()))
                .toList());
    if (evidence == Evidence.MARK_OR_COMMAND_LINE) {
      Collections.shuffle(voters, random);
    }
    // The loss of a laggard's disk loses the least.
    voters.sort((a, b) ->
        Boolean.compare(
            repairsByNode.containsKey(a.getId()), repairsByNode.containsKey(b.getId())));
    for (SimulatedNode node : voters.subList(0, 2)) {
      cluster.count("faults");
      if (evidence == Evidence.GROWTH_RULES) {
        node.cutPower();
      } else if (!startsNodesEarly
          && (repairsByNode.containsKey(node.getId()) || random.nextBoolean())) {
        node.cutPower();
        node.freezeCommandLine();
      }
      if (!startsNodesEarly && random.nextInt(3) == 0) {
        node.wipeDisk();
      } else {
        node.restoreDisk(pickElement(imagesByNode.get(node.getId())));
      }
      Runnable earlierRepair = repairsByNode.getOrDefault(node.getId(), () -> {});
      repairsByNode.put(
          node.getId(),
          () -> {
            earlierRepair.run();
            node.start();
          });
    }
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
