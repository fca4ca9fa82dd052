package dev.quorate.replication.protocol;

import static dev.quorate.replication.protocol.Scenario.ALL_NODES;
import static dev.quorate.replication.protocol.Scenario.SMALL_LIMITS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.Backpressure;
import dev.quorate.replication.ReplicaStatus.Source;
import dev.quorate.replication.protocol.Scenario.Transaction;
import dev.quorate.replication.simulation.SimulatedNetwork.Cut;
import java.util.List;
import org.junit.jupiter.api.Test;

class LaggardTest {
  private final Scenario scenario = Scenario.start(SMALL_LIMITS);

  @Test
  void laggardIsFedFromDisk() {
    scenario.getNode(5).kill();
    scenario.commitTransactions(1, 200);
    scenario.getNode(5).start();
    scenario.waitUntil(() -> getSource(5) == Source.DISK);
    scenario.waitForConvergence(ALL_NODES);
    assertThat(scenario.cluster.getCounters()).doesNotContainKey("snapshots");
  }

  @Test
  void snapshotUnderOpenTransactionKeepsItWhole() {
    scenario.getNode(5).kill();
    scenario.commitTransactions(1, 1_000);
    Transaction open = scenario.begin(1).write();
    long firstLsn = scenario.getStatus(1).lastLsn();
    scenario.commitTransactions(1, 1_000);
    trimLog(1);
    assertThat(scenario.getStatus(1).firstLsn()).isEqualTo(firstLsn);

    scenario.getNode(5).start();
    scenario.waitUntil(() -> getSource(5) == Source.SNAPSHOT);
    scenario.waitForConvergence(ALL_NODES);
    assertThat(scenario.getStatus(5).activeTransactionCount()).isEqualTo(1);
    open.write().commit();
    scenario.waitForConvergence(ALL_NODES);
    assertThat(open.isCommitted()).isTrue();
  }

  @Test
  void followersKeepLogThatLaggardWillNeedFromSuccessor() {
    Cut cut = scenario.blockEventsTo(5);
    scenario.commitTransactions(1, 1_000);
    List.of(1, 2, 3, 4).forEach(this::trimLog);
    scenario.getNode(1).kill();
    scenario.network.removeCut(cut);
    scenario.waitForConvergence(2, 3, 4, 5);
    assertThat(scenario.cluster.getCounters()).doesNotContainKey("snapshots");
  }

  @Test
  void logIsTrimmedOnlyBelowFlushedStore() {
    scenario.commitTransactions(1, 1_000);
    scenario.runFor(100);
    assertThat(scenario.getNode(2).getDisk().getFirstLsn()).isEqualTo(1);
    trimLog(2);
    assertThat(scenario.getNode(2).getDisk().getFirstLsn()).isGreaterThan(500);
    scenario.restart(2);
    scenario.waitForConvergence(ALL_NODES);
  }

  @Test
  void laggardThatNeedsDamagedEventGetsSnapshot() {
    scenario.getNode(5).kill();
    scenario.commitTransactions(1, 200);
    scenario.getNode(1).getDisk().damage(20);
    scenario.getNode(5).start();
    scenario.waitForConvergence(ALL_NODES);
    assertThat(scenario.cluster.getCounters()).containsEntry("snapshots", 1L);
    assertThat(scenario.getElectionCount()).isEqualTo(1);
  }

  @Test
  void transactionBehindADamagedEventIsAbortedIfItBlocksASnapshot() {
    Scenario.Transaction open = scenario.begin(1).write();
    scenario.getNode(5).kill();
    scenario.commitTransactions(1, 200);
    scenario.getNode(1).getDisk().damage(20);
    scenario.getNode(5).start();
    scenario.waitUntil(() -> scenario.getProcess(1).getAbortRequesterIds().containsKey(open.id));

    open.abort();
    scenario.waitForConvergence(ALL_NODES);
  }

  @Test
  void followerWithHungDiskIsSentOnlyOneWindow() {
    scenario.getNode(5).setDiskStalled(true);
    scenario.commitTransactions(1, 2_000);
    assertThat(scenario.getProcess(5).getQueuedLogBytes())
        .isBetween(1L, SMALL_LIMITS.maxInFlightBytes() + SMALL_LIMITS.maxBatchBytes());
    assertThat(getBackpressure()).isEqualTo(Backpressure.NONE);
    assertThat(scenario.getStatus(1).currentReplicaCount()).isEqualTo(4);
    assertThat(getSource(5)).isEqualTo(Source.DISK);
  }

  @Test
  void followerWithHungApplierKeepsBoundedTable() {
    scenario.getNode(5).setApplierStalled(true);
    scenario.commitTransactions(1, 2_000);
    scenario.restart(5);
    assertThat(scenario.getProcess(5).getReplica().listUndecidedTransactions())
        .hasSizeBetween(1, 200);
    scenario.getNode(5).setApplierStalled(false);
    scenario.waitForConvergence(ALL_NODES);
  }

  @Test
  void uncommittedBacklogDelaysNewWork() {
    scenario.blockEventsTo(2, 3, 4, 5);
    for (int i = 0; i < 200; i++) {
      scenario.begin(1).commit();
    }
    assertThat(getBackpressure()).isEqualTo(Backpressure.ALL_WORK);
    scenario.network.heal();
    scenario.waitUntil(() -> getBackpressure() == Backpressure.NONE);
  }

  @Test
  void applyLagOfMajorityButNotOfMinorityDelaysNewWork() {
    scenario.getNode(4).setApplierStalled(true);
    scenario.getNode(5).setApplierStalled(true);
    scenario.commitTransactions(1, 100);
    assertThat(getBackpressure()).isEqualTo(Backpressure.NONE);
    scenario.getNode(3).setApplierStalled(true);
    scenario.commitTransactions(1, 100);
    assertThat(getBackpressure()).isEqualTo(Backpressure.ALL_WORK);
    scenario.getNode(4).setApplierStalled(false);
    scenario.waitUntil(() -> getBackpressure() == Backpressure.NONE);
  }

  @Test
  void windowOfUnappliedBytesOnMajorityDelaysOnlyBatchWork() {
    for (int nodeId = 3; nodeId <= 5; nodeId++) {
      scenario.getNode(nodeId).setApplierStalled(true);
    }
    scenario.commitTransactions(1, 49);
    assertThat(getBackpressure()).isEqualTo(Backpressure.ALL_BATCH_WORK);
    scenario.getNode(3).setApplierStalled(false);
    scenario.waitUntil(() -> getBackpressure() == Backpressure.NONE);
  }

  @Test
  void applyCostStopsBatchWorkForAMajorityAndSlowsItForOneFollower() {
    for (int nodeId = 3; nodeId <= 5; nodeId++) {
      scenario.getNode(nodeId).setApplierStalled(true);
    }
    scenario.begin(1).write();
    scenario.getProcess(1).getReplica().addApplyCost(SMALL_LIMITS.maxInFlightBytes(), true);
    scenario.runFor(200);
    assertThat(getBackpressure()).isEqualTo(Backpressure.ALL_BATCH_WORK);
    scenario.getNode(3).setApplierStalled(false);
    scenario.getNode(4).setApplierStalled(false);
    scenario.runFor(200);
    assertThat(getBackpressure()).isEqualTo(Backpressure.BATCH_WORK);
    scenario.getNode(5).kill();
    scenario.waitUntil(() -> getBackpressure() == Backpressure.NONE);
  }

  @Test
  void hungApplierOfOneFollowerStopsDelayingBatchWork() {
    scenario.getNode(5).setApplierStalled(true);
    scenario.commitTransactions(1, 1);
    scenario.getProcess(1).getReplica().addApplyCost(SMALL_LIMITS.maxInFlightBytes(), true);
    scenario.runFor(200);
    assertThat(getBackpressure()).isEqualTo(Backpressure.BATCH_WORK);
    scenario.runFor(SMALL_LIMITS.stallTimeoutMillis());
    assertThat(getBackpressure()).isEqualTo(Backpressure.NONE);
  }

  @Test
  void catchUpPrecedesBatchWorkWhenOnlyThreeReplicasAreCurrent() {
    scenario.getNode(4).kill();
    scenario.getNode(5).kill();
    scenario.commitTransactions(1, 500);
    assertThat(scenario.getStatus(1).currentReplicaCount()).isEqualTo(3);
    assertThat(getBackpressure()).isEqualTo(Backpressure.NONE);

    scenario.getNode(5).setDiskLatency(50, 50);
    scenario.getNode(5).start();
    scenario.waitUntil(() -> getBackpressure() == Backpressure.BATCH_WORK);
    scenario.waitForConvergence(5);
    assertThat(getBackpressure()).isEqualTo(Backpressure.NONE);
  }

  private void trimLog(int nodeId) {
    scenario.runFor(100);
    scenario.getProcess(nodeId).flushStore();
    scenario.runFor(100);
  }

  private Source getSource(int followerId) {
    return scenario.getStatus(1).followers().get(followerId - 2).source();
  }

  private Backpressure getBackpressure() {
    return scenario.getProcess(1).getReplica().getBackpressure();
  }
}
