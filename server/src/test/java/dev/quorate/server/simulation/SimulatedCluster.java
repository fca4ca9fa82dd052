package dev.quorate.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import dev.quorate.replication.TransactionIds;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.engine.Coordinator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Three nodes and their committed log. Node 1 coordinates first. */
public final class SimulatedCluster implements AutoCloseable {
  static final int NODE_COUNT = 3;
  static final int DEFAULT_FORWARDING_LATENCY_MICROS = 300;
  private static final long SHUTDOWN_MICROS = 1_000_000;

  public final SimulatedEventLoop loop;
  final List<SimulatedNode> nodes = new ArrayList<>();
  public final List<ForwardingConnection> connections = new ArrayList<>();

  /** The committed events. Its size is the commit LSN. */
  public final List<LogEvent> log = new ArrayList<>();

  /** The version that decides the forwarding format. */
  public ClusterVersion version = ClusterVersion.NEWEST;

  /** For each direction of a forwarding channel. */
  int maxForwardingLatencyMicros = DEFAULT_FORWARDING_LATENCY_MICROS;

  /** Called when a frame is sent or an event is appended. It must only schedule tasks. */
  Runnable activityListener = () -> {};

  private final List<Coordinator> coordinators = new ArrayList<>();
  private SimulatedTermLog termLog;
  private SimulatedNode coordinatorNode;

  public SimulatedCluster(Path directory, long seed) throws IOException {
    loop = new SimulatedEventLoop(seed);
    termLog = new SimulatedTermLog(0, this);
    for (int id = 1; id <= NODE_COUNT; id++) {
      nodes.add(new SimulatedNode(id, directory.resolve("node" + id), this));
    }
    elect(getNode(1), 0);
    announceTerm();
    Transaction upgrade = getCoordinator().begin(Isolation.READ_COMMITTED);
    coordinatorNode.server.getExecutionServices().engine().raiseClusterVersion(upgrade);
    CompletableFuture<?> commit = upgrade.commit();
    loop.runUntil("the cluster version is raised", commit::isDone);
  }

  public SimulatedNode getNode(int id) {
    return nodes.get(id - 1);
  }

  public SimulatedNode drawNode() {
    return nodes.get(loop.random.nextInt(NODE_COUNT));
  }

  public SimulatedNode getCoordinatorNode() {
    return coordinatorNode;
  }

  /** Returns the current term's coordinator, or null if it has not started or has stepped down. */
  public Coordinator getCoordinator() {
    return coordinatorNode.getCoordinatorView().localCoordinator();
  }

  public SimulatedTermLog getTermLog() {
    return termLog;
  }

  /** Ends the current term's commits. No node knows of it yet. */
  public void depose() {
    termLog.depose();
    if (getCoordinator() != null) {
      coordinators.add(getCoordinator());
    }
  }

  /** Ends the term of the deposed coordinator at once, and closes its node's channels. */
  public void crashCoordinator() {
    coordinatorNode.channels.forEach(SimulatedChannel::closeNow);
    coordinatorNode.channels.clear();
    coordinatorNode.endTerm(termLog.getTerm(), false);
  }

  /** Opens the next term, which keeps {@code keptEventCount} uncommitted events of the last. */
  public void elect(SimulatedNode successor, int keptEventCount) {
    termLog.commitTail(keptEventCount);
    termLog = new SimulatedTermLog(termLog.getTerm() + 1, this);
    commitEvent(termLog.getTerm(), TransactionIds.NONE, EventStatus.OPENING, new byte[0]);
    coordinatorNode = successor;
    successor.learnTerm(termLog, successor.id);
  }

  /** Tells all nodes of the current term, and runs until each has a route. */
  public void announceTerm() {
    nodes.forEach(node -> node.learnTerm(termLog, coordinatorNode.id));
    loop.runUntil("all nodes have a route", () -> nodes.stream().allMatch(this::hasCurrentRoute));
  }

  void commitEvent(long term, long transactionId, EventStatus status, byte[] payload) {
    log.add(LogEvent.of(term, log.size() + 1, transactionId, status, payload));
  }

  void publishCommits() {
    nodes.forEach(SimulatedNode::scheduleApply);
  }

  void reportActivity() {
    activityListener.run();
  }

  /** Asserts that no transaction, lock or permit remains, in any term. */
  public void assertIdle() {
    coordinators.add(getCoordinator());
    for (Coordinator coordinator : coordinators) {
      assertThat(coordinator.listLocks()).as("locks of term %d", coordinator.getTerm()).isEmpty();
      assertThat(coordinator.getOpenTransactionCount())
          .as("open transactions of term %d", coordinator.getTerm())
          .isZero();
    }
    for (SimulatedNode node : nodes) {
      assertThat(node.server.getExecutionServices().admissionGate().getHeldPermitCount())
          .as("permits of node %d", node.id)
          .isZero();
    }
  }

  /** Closes the cluster, and asserts that no snapshot keeps a row store open. */
  void closeAndAssertNoSnapshots() {
    closeDatabases();
    for (SimulatedNode node : nodes) {
      assertThatCode(() -> node.openDatabase().close())
          .as("reopening node %d, which fails if a snapshot has leaked", node.id)
          .doesNotThrowAnyException();
    }
  }

  /** Ends the sessions first: the process's memory budget would keep each, and so its cluster. */
  @Override
  public void close() {
    depose();
    for (SimulatedNode node : nodes) {
      List.copyOf(node.channels).forEach(SimulatedChannel::closeNow);
      node.endTerm(termLog.getTerm(), true);
    }
    loop.runFor(SHUTDOWN_MICROS);
    closeDatabases();
  }

  private void closeDatabases() {
    nodes.forEach(node -> node.getDatabase().close());
  }

  private boolean hasCurrentRoute(SimulatedNode node) {
    var route = node.server.getRouter().getRoute();
    return route != null && route.getTerm() == termLog.getTerm();
  }
}
