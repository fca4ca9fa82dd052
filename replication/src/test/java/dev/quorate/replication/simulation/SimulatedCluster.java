package dev.quorate.replication.simulation;

import static java.util.stream.Collectors.joining;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.Member;
import dev.quorate.replication.ReplicaSettings;
import dev.quorate.replication.ReplicaStatus;
import dev.quorate.replication.Startup;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Nodes, a network and a clock. Any step that violates safety throws an assertion error. */
public final class SimulatedCluster {
  private static final long MIN_TRACED_OUTAGE_MILLIS = 1_000;

  public final Scheduler scheduler = new Scheduler();
  public final SplittableRandom random;
  public final SimulatedNetwork network;
  public final SafetyChecker checker;

  final ReplicaSettings settings;
  final Application application;

  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final List<String> trace = new ArrayList<>();
  private final Map<String, Long> counters = new TreeMap<>();
  private Consumer<SimulatedNode> milestoneListener = _ -> {};
  private IntUnaryOperator versionByNodeId = _ -> 5;
  private long lastAcknowledgmentMillis;
  private long longestOutageMillis;

  /** Creates the nodes, with empty disks, and starts none. */
  public SimulatedCluster(
      long seed, int nodeCount, ReplicaSettings settings, Application application) {
    this.settings = settings;
    this.application = application;
    random = new SplittableRandom(seed);
    network = new SimulatedNetwork(this);
    List<Member> members =
        IntStream.rangeClosed(1, nodeCount).mapToObj(id -> createMember(id, true)).toList();
    checker = new SafetyChecker(new Configuration(Configuration.NO_CLUSTER, members), nodes);
    members.forEach(_ -> addNode());
  }

  private static Member createMember(int nodeId, boolean voter) {
    return new Member(nodeId, getAddress(nodeId), voter);
  }

  public static String getAddress(int nodeId) {
    return "node" + nodeId + ":5541";
  }

  /** Adds a machine that is not running and is not yet a member. */
  public SimulatedNode addNode() {
    nodes.add(new SimulatedNode(this, nodes.size() + 1));
    return nodes.getLast();
  }

  /** Sets the cluster version that each node has applied. */
  public void setClusterVersions(IntUnaryOperator versionByNodeId) {
    this.versionByNodeId = versionByNodeId;
  }

  int getClusterVersion(int nodeId) {
    return versionByNodeId.applyAsInt(nodeId);
  }

  public void bootstrap() {
    nodes.forEach(node -> node.start(Startup.Mode.BOOTSTRAP));
  }

  /** Returns the list that an operator would pass: the current members, and the node itself. */
  Configuration getCommandLineConfiguration(int nodeId) {
    Configuration committed = checker.getCommittedConfiguration();
    return createCommandLine(committed.withMember(createMember(nodeId, true)).listNodeIds());
  }

  static Configuration createCommandLine(Collection<Integer> nodeIds) {
    List<Member> members = nodeIds.stream().map(nodeId -> createMember(nodeId, true)).toList();
    return new Configuration(Configuration.NO_CLUSTER, members);
  }

  public SimulatedNode getNode(int nodeId) {
    return nodes.get(nodeId - 1);
  }

  public List<SimulatedNode> getNodes() {
    return nodes;
  }

  /** Returns the ready coordinator of the highest term, or null. */
  public SimulatedNode findCoordinator() {
    SimulatedNode coordinator = null;
    long highestTerm = 0;
    for (SimulatedNode node : nodes) {
      if (node.isRunning() && node.getProcess().getReadyTerm() > highestTerm) {
        highestTerm = node.getProcess().getReadyTerm();
        coordinator = node;
      }
    }
    return coordinator;
  }

  public long getNowMillis() {
    return scheduler.getNowMillis();
  }

  public void runFor(long millis) {
    runUntil(millis, () -> false);
  }

  /** Runs until {@code condition} holds, and returns false if the timeout comes first. */
  public boolean runUntil(long timeoutMillis, BooleanSupplier condition) {
    long limitMillis = getNowMillis() + timeoutMillis;
    while (!condition.getAsBoolean()) {
      if (!scheduler.runNext(limitMillis)) {
        return false;
      }
    }
    return true;
  }

  /** A ready coordinator has advanced its commit LSN, which acknowledges clients' writes. */
  void recordAcknowledgment() {
    long outageMillis = getNowMillis() - lastAcknowledgmentMillis;
    if (outageMillis > Math.max(longestOutageMillis, MIN_TRACED_OUTAGE_MILLIS)) {
      trace(0, "outage of " + outageMillis + " ms ends");
    }
    longestOutageMillis = getLongestOutageMillis();
    lastAcknowledgmentMillis = getNowMillis();
  }

  /** Returns the longest time without an acknowledgment since the reset, up to now. */
  public long getLongestOutageMillis() {
    return Math.max(longestOutageMillis, getNowMillis() - lastAcknowledgmentMillis);
  }

  long getLastAcknowledgmentMillis() {
    return lastAcknowledgmentMillis;
  }

  public void resetOutage() {
    longestOutageMillis = 0;
    lastAcknowledgmentMillis = getNowMillis();
  }

  void setMilestoneListener(Consumer<SimulatedNode> listener) {
    milestoneListener = listener;
  }

  /** The node has voted, stood, taken over, resigned or recovered: a good moment for a fault. */
  void reportMilestone(SimulatedNode node) {
    milestoneListener.accept(node);
  }

  void count(String name) {
    counters.merge(name, 1L, Long::sum);
  }

  public Map<String, Long> getCounters() {
    return counters;
  }

  void trace(int nodeId, String message) {
    trace.add(getNowMillis() + " ms, node " + nodeId + ": " + message);
  }

  /** Returns the faults and notices so far, followed by the status of each running node. */
  public String describe() {
    List<String> lines = new ArrayList<>(trace);
    for (SimulatedNode node : nodes) {
      if (node.isRunning() && node.getProcess().getReplica() != null) {
        lines.add(describeStatus(node.getStatus()));
      }
    }
    return String.join("\n", lines);
  }

  private static String describeStatus(ReplicaStatus status) {
    List<String> members = status.configuration().members().stream().map(Member::describe).toList();
    return "node %d: %s of %d in term %d, log %d..%d, durable %d, commit %d, applied %d, %s; %s%s"
        .formatted(
            status.nodeId(),
            status.role(),
            status.coordinatorId(),
            status.term(),
            status.firstLsn(),
            status.lastLsn(),
            status.durableLsn(),
            status.commitLsn(),
            status.appliedLsn(),
            members,
            status.waitReason(),
            status.followers().stream().map(follower -> "\n  " + follower).collect(joining()));
  }
}
