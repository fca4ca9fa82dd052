package dev.quorate.replication.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.CatchUpSettings;
import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import dev.quorate.replication.MessageBody;
import dev.quorate.replication.Replica;
import dev.quorate.replication.ReplicaSettings;
import dev.quorate.replication.ReplicaStatus;
import dev.quorate.replication.ReplicaStatus.Role;
import dev.quorate.replication.TransactionIds;
import dev.quorate.replication.simulation.Application;
import dev.quorate.replication.simulation.ModelApplication;
import dev.quorate.replication.simulation.SimulatedCluster;
import dev.quorate.replication.simulation.SimulatedNetwork;
import dev.quorate.replication.simulation.SimulatedNetwork.Cut;
import dev.quorate.replication.simulation.SimulatedNetwork.Intercepted;
import dev.quorate.replication.simulation.SimulatedNode;
import dev.quorate.replication.simulation.SimulatedProcess;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;

/** The steps of a scripted test on five simulated nodes, whose safety is checked throughout. */
final class Scenario {
  /** Limits that a few hundred events reach. */
  static final ReplicaSettings SMALL_LIMITS =
      new ReplicaSettings(
          500,
          2_200,
          500,
          4_000,
          1_000,
          20_000,
          CatchUpSettings.ofFixedRetention(50_000, 200_000),
          100,
          ReplicaSettings.DEFAULTS.replacementTimeoutMillis());

  static final int[] ALL_NODES = {1, 2, 3, 4, 5};

  private static final long TIMEOUT_MILLIS = 5_000;

  final SimulatedCluster cluster;
  final SimulatedNetwork network;

  private final Application application = new ModelApplication();
  private long transactionCount;

  /** A transaction of one node's current term. */
  final class Transaction {
    final long id;

    private final int nodeId;
    private final long term;
    private final Application.TransactionWriter writer;

    private Transaction(int nodeId) {
      this.nodeId = nodeId;
      term = getStatus(nodeId).term();
      id = TransactionIds.of(term, ++transactionCount);
      writer = application.beginTransaction(cluster.random);
    }

    Transaction write() {
      append(EventStatus.ACTIVE, writer.encodeWrite());
      return this;
    }

    /** Appends the commit record, and does not wait for it to commit. */
    Transaction commit() {
      append(EventStatus.COMMITTED, writer.encodeCommit());
      return this;
    }

    void abort() {
      append(EventStatus.ABORTED, new byte[0]);
    }

    /** Returns true if some coordinator has committed the commit record. */
    boolean isCommitted() {
      for (LogEvent event : cluster.checker.getHistory().reversed()) {
        if (event.getTransactionId() == id) {
          return event.getStatus() == EventStatus.COMMITTED;
        }
      }
      return false;
    }

    private void append(EventStatus status, byte[] payload) {
      getNode(nodeId)
          .submit(replica ->
              assertThat(replica.append(term, id, status, payload))
                  .isNotEqualTo(Replica.NOT_APPENDED));
    }
  }

  /** Creates five empty nodes and starts none. */
  Scenario(long seed, ReplicaSettings settings) {
    this(seed, settings, ALL_NODES.length);
  }

  Scenario(long seed, ReplicaSettings settings, int nodeCount) {
    cluster = new SimulatedCluster(seed, nodeCount, settings, application);
    network = cluster.network;
  }

  /** Returns a bootstrapped, converged cluster with node 1 as its coordinator. */
  static Scenario start(long seed, ReplicaSettings settings) {
    Scenario scenario = new Scenario(seed, settings);
    scenario.cluster.bootstrap();
    scenario.electAndWaitUntilReady(1);
    scenario.waitForConvergence(ALL_NODES);
    return scenario;
  }

  static Scenario start(ReplicaSettings settings) {
    return start(0, settings);
  }

  static Scenario start() {
    return start(ReplicaSettings.DEFAULTS);
  }

  SimulatedNode getNode(int nodeId) {
    return cluster.getNode(nodeId);
  }

  SimulatedProcess getProcess(int nodeId) {
    return getNode(nodeId).getProcess();
  }

  ReplicaStatus getStatus(int nodeId) {
    return getNode(nodeId).getStatus();
  }

  Role getRole(int nodeId) {
    return getStatus(nodeId).role();
  }

  int getElectionCount() {
    return cluster.checker.getElectionCount();
  }

  void runFor(long millis) {
    cluster.runFor(millis);
  }

  void waitUntil(BooleanSupplier condition) {
    assertThat(cluster.runUntil(TIMEOUT_MILLIS, condition))
        .withFailMessage(() -> "timed out after:\n" + cluster.describe())
        .isTrue();
  }

  /** Waits until the nodes are proven and have applied everything that is committed. */
  void waitForConvergence(int... nodeIds) {
    IntPredicate isCurrent =
        id ->
            getNode(id).isProven()
                && getStatus(id).appliedLsn() == cluster.checker.getCommitLsn()
                && getStatus(id).lastLsn() == cluster.checker.getCommitLsn();
    waitUntil(
        () -> cluster.findCoordinator() != null && Arrays.stream(nodeIds).allMatch(isCurrent));
    runFor(100);
  }

  /** Returns the ready coordinator, once it is one of {@code nodeIds}. */
  int waitForCoordinator(int... nodeIds) {
    waitUntil(() ->
        cluster.findCoordinator() != null
            && Arrays.stream(nodeIds).anyMatch(id -> id == cluster.findCoordinator().getId()));
    return cluster.findCoordinator().getId();
  }

  /** Keeps all other nodes from standing, until the result is passed to stopIntercepting. */
  List<Intercepted> restrictCandidacy(int nodeId) {
    return network.intercept((_, message) ->
        message.body() instanceof MessageBody.PreVoteRequest && message.senderId() != nodeId);
  }

  /** Runs until the node has won an election, which is before its opening event commits. */
  void elect(int nodeId) {
    List<Intercepted> restriction = restrictCandidacy(nodeId);
    waitUntil(() -> getRole(nodeId) == Role.COORDINATOR);
    network.stopIntercepting(restriction);
  }

  void electAndWaitUntilReady(int nodeId) {
    elect(nodeId);
    waitForCoordinator(nodeId);
  }

  /** Blocks the log events, but not the heartbeats, that go to the given nodes. */
  Cut blockEventsTo(Integer... nodeIds) {
    List<Integer> blockedIds = List.of(nodeIds);
    return network.addCut((_, to, bulk) -> bulk && blockedIds.contains(to));
  }

  /** Starts every node with {@code absentIds} cut off, and heals the network afterwards. */
  void assertNoElectionWithout(Integer... absentIds) {
    int electionCount = getElectionCount();
    network.partition(absentIds);
    runFor(100);
    cluster.getNodes().forEach(SimulatedNode::start);
    runFor(5_000);
    assertThat(getElectionCount()).isEqualTo(electionCount);
    network.heal();
  }

  void setNextIdCounter(long counter) {
    transactionCount = counter - 1;
  }

  Transaction begin(int nodeId) {
    return new Transaction(nodeId);
  }

  /** Runs a transaction with one write, and waits for its commit. */
  Transaction commitTransaction(int nodeId) {
    Transaction transaction = begin(nodeId).write().commit();
    waitUntil(transaction::isCommitted);
    return transaction;
  }

  void commitTransactions(int nodeId, int count) {
    for (int i = 0; i < count; i++) {
      commitTransaction(nodeId);
    }
  }

  void restart(int nodeId) {
    getNode(nodeId).kill();
    getNode(nodeId).start();
  }
}
