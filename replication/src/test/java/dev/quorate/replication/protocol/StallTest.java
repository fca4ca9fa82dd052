package dev.quorate.replication.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.Backpressure;
import dev.quorate.replication.ReplicaStatus.Role;
import dev.quorate.replication.simulation.SimulatedNode;
import dev.quorate.replication.simulation.Workload;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StallTest {
  private final Scenario scenario = Scenario.start();

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void twoSecondDiskStallCausesNoElectionAndNoOutage(int nodeId) {
    startLoad();
    scenario.getNode(nodeId).setDiskStalled(true);
    scenario.runFor(2_000);
    scenario.getNode(nodeId).setDiskStalled(false);
    scenario.runFor(1_000);
    assertThat(scenario.getElectionCount()).isEqualTo(1);
    assertThat(scenario.cluster.getLongestOutageMillis()).isLessThan(60);
  }

  @Test
  void followersDoNotCountTheirOwnPauseAsSilence() {
    startLoad();
    scenario.getNode(2).setPaused(true);
    scenario.getNode(3).setPaused(true);
    scenario.runFor(2_000);
    scenario.network.partition(2, 3);
    scenario.getNode(2).setPaused(false);
    scenario.runFor(100);
    assertThat(scenario.getRole(2)).isEqualTo(Role.FOLLOWER);
    assertThat(scenario.getElectionCount()).isEqualTo(1);
    assertThat(scenario.cluster.getLongestOutageMillis()).isLessThan(60);
  }

  @Test
  void coordinatorWithHungDiskResigns() {
    startLoad();
    scenario.getNode(1).setDiskStalled(true);
    assertReplacedWithoutOutageOver(100);
  }

  @Test
  void coordinatorWithHungRowStoreResigns() {
    startLoad();
    scenario.getNode(1).setApplierStalled(true);
    assertReplacedWithoutOutageOver(100);
  }

  @Test
  void coordinatorWithHungRowStoreResignsThoughItHearsOnlyTwoFollowers() {
    startLoad();
    scenario.network.addCut((from, to, _) -> from == 1 && to >= 4);
    scenario.getNode(1).setApplierStalled(true);
    scenario.waitForCoordinator(2, 3, 4, 5);
  }

  @Test
  void largeCommitExtendsTimeoutOfRowStoreUntilItIsApplied() {
    Scenario.Transaction large = scenario.begin(1);
    for (int i = 0; i < 100_000; i++) {
      large.write();
    }
    scenario.waitUntil(() -> scenario.getStatus(1).appliedLsn() == scenario.getStatus(1).lastLsn());
    scenario.getNode(1).setApplierStalled(true);
    large.commit();
    scenario.runFor(5_000);
    assertThat(scenario.getProcess(1).getReadyTerm()).isEqualTo(1);

    scenario.getNode(1).setApplierStalled(false);
    scenario.waitForConvergence(1);
    scenario.getNode(1).setApplierStalled(true);
    scenario.commitTransaction(1);
    scenario.runFor(2_500);
    assertThat(scenario.getProcess(1).getReadyTerm()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largeCommitDoesNotExtendTimeoutOfHungDisk(boolean isLogHung) {
    Scenario.Transaction large = scenario.begin(1);
    for (int index = 0; index < 100_000; index++) {
      large.write();
    }
    scenario.waitUntil(() -> scenario.getStatus(1).appliedLsn() == scenario.getStatus(1).lastLsn());
    scenario.getNode(1).setApplierStalled(true);
    large.commit();
    scenario.runFor(100);
    scenario.getNode(1).setDiskStalled(isLogHung);
    scenario.commitTransaction(1);
    for (int millis = 0; millis < 2_300; millis += 50) {
      scenario.getProcess(1).getReplica().onRowDiskWait(isLogHung ? 0 : millis);
      scenario.runFor(50);
    }
    assertThat(scenario.getProcess(1).getReadyTerm()).isZero();
  }

  @Test
  void eventsThatAreAppliedOnTheirOwnDoNotExtendTimeoutOfRowStore() {
    Scenario.Transaction large = scenario.begin(1);
    for (int index = 0; index < 100_000; index++) {
      large.write();
      scenario.getProcess(1).getReplica().addApplyCost(1, true);
    }
    scenario.waitUntil(() -> scenario.getStatus(1).appliedLsn() == scenario.getStatus(1).lastLsn());
    scenario.getNode(1).setApplierStalled(true);
    large.commit();
    scenario.runFor(2_500);
    assertThat(scenario.getProcess(1).getReadyTerm()).isZero();
  }

  @Test
  void coordinatorThatCannotShipEventsResigns() {
    startLoad();
    scenario.network.addCut((from, _, bulk) -> from == 1 && bulk);
    assertReplacedWithoutOutageOver(1_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void stallOfAllNodesCausesNoElection(boolean disks) {
    Scenario small = Scenario.start(Scenario.SMALL_LIMITS);
    Workload.start(small.cluster, 3);
    for (SimulatedNode node : small.cluster.getNodes()) {
      node.setDiskStalled(disks);
      node.setApplierStalled(!disks);
      small.runFor(20);
    }
    small.runFor(5_000);
    assertThat(small.getProcess(1).getReadyTerm()).isEqualTo(1);
  }

  @Test
  void stalledRowStoresOnMajorityDelayWorkButCauseNoElection() {
    Scenario small = Scenario.start(Scenario.SMALL_LIMITS);
    List<SimulatedNode> slowNodes = small.cluster.getNodes().subList(0, 3);
    slowNodes.forEach(node -> node.setApplierStalled(true));
    small.commitTransactions(1, 100);
    small.runFor(5_000);
    assertThat(small.getProcess(1).getReplica().getBackpressure()).isEqualTo(Backpressure.ALL_WORK);
    assertThat(small.getProcess(1).getReadyTerm()).isEqualTo(1);
  }

  @Test
  void twoSecondDiskStallWithTwoNodesDownCausesNoElection() {
    Scenario small = Scenario.start(Scenario.SMALL_LIMITS);
    small.getNode(4).kill();
    small.getNode(5).kill();
    Workload.start(small.cluster, 3);
    small.getNode(3).setDiskStalled(true);
    small.runFor(2_000);
    assertThat(small.getProcess(1).getReadyTerm()).isEqualTo(1);
  }

  @Test
  void nodeWithStalledDiskDoesNotStand() {
    startLoad();
    scenario.getNode(2).setDiskStalled(true);
    scenario.runFor(400);
    scenario.getNode(1).kill();
    scenario.waitForCoordinator(3, 4, 5);
    assertThat(scenario.getProcess(2).getNotices()).noneMatch(n -> n.startsWith("standing"));
  }

  private void startLoad() {
    Workload.start(scenario.cluster, 3);
    scenario.cluster.resetOutage();
  }

  private void assertReplacedWithoutOutageOver(long maxOutageMillis) {
    scenario.waitForCoordinator(2, 3, 4, 5);
    scenario.runFor(3_000);
    assertThat(scenario.getElectionCount()).isEqualTo(2);
    assertThat(scenario.cluster.getLongestOutageMillis()).isLessThan(maxOutageMillis);
  }
}
