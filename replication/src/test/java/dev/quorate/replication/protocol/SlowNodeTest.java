package dev.quorate.replication.protocol;

import static dev.quorate.replication.protocol.Scenario.ALL_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.Backpressure;
import dev.quorate.replication.CatchUpSettings;
import dev.quorate.replication.EventStatus;
import dev.quorate.replication.ReplicaSettings;
import dev.quorate.replication.Shedding;
import dev.quorate.replication.TransactionIds;
import dev.quorate.replication.simulation.SimulatedNetwork.Topology;
import dev.quorate.replication.simulation.SimulatedNode;
import dev.quorate.replication.simulation.Workload;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@ParameterizedClass
@ValueSource(ints = {0, 1, 2})
class SlowNodeTest {
  private final Scenario scenario;

  SlowNodeTest(int seed) {
    scenario = Scenario.start(seed, ReplicaSettings.DEFAULTS);
    Workload.start(scenario.cluster, 50);
    // Restarts give each node's sample intervals another phase.
    for (int nodeId = 2; nodeId <= ALL_NODES.length; nodeId++) {
      scenario.restart(nodeId);
      scenario.runFor(scenario.cluster.random.nextInt(1_000, 1_250));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {120, 300, 400})
  void coordinatorWithSlowLinksHandsOverOnce(int roundTripMillis) {
    for (int millis = 20; millis <= roundTripMillis; millis += 20) {
      delayLinks(nodeId -> nodeId == 1, millis);
      scenario.runFor(50);
    }
    scenario.waitForCoordinator(2, 3, 4, 5);

    assertHoldsFor(
        30_000, () -> scenario.getElectionCount() == 2 && listSlowIds().equals(List.of(1)));
  }

  @Test
  @ExpectedToFail("Long round trips of a busy node are attributed to its load")
  void busyCoordinatorWithSlowLinksIsFoundSlow() {
    scenario.getNode(1).submit(replica -> replica.onCoreUsage(55));
    delayLinks(nodeId -> nodeId == 1, 400);
    scenario.runFor(5_000);

    assertThat(listSlowIds()).containsExactly(1);
  }

  @Test
  void slowCoordinatorResignsIfOpenTransactionsOutlastTheHandover() {
    delayLinks(nodeId -> nodeId == 1, 400);
    for (int millis = 0;
        millis < 2_250 && scenario.getStatus(1).coordinatorId() == 1;
        millis += 50) {
      scenario
          .getNode(1)
          .submit(replica ->
              replica.append(
                  1,
                  TransactionIds.of(1, 1_000_000 + scenario.cluster.getNowMillis()),
                  EventStatus.ABORTED,
                  new byte[0]));
      scenario.runFor(50);
    }
    scenario.runFor(500);

    assertThat(scenario.getStatus(2).coordinatorId()).isIn(2, 3, 4, 5);
    assertThat(scenario.cluster.describe()).contains("its handover timed out");
  }

  @Test
  void linksThatAreSlowDuringABulkLoadMarkNoNode() {
    Scenario loading = Scenario.start(Scenario.SMALL_LIMITS);
    loading.runFor(3_000);
    loading.network.setDelays((from, _) -> from == 1 ? 150 : 0);
    Scenario.Transaction load = loading.begin(1);
    for (int millis = 0; millis < 8_000; millis += 10) {
      while (loading.getProcess(1).getReplica().getBackpressure() == Backpressure.NONE) {
        load.write();
      }
      loading.runFor(10);
      assertThat(loading.getProcess(1).getReplica().findSlowReason()).isNull();
    }
  }

  @Test
  void followerThatIsStuckBehindDoesNotHideSlowLinks() {
    Scenario small = Scenario.start(Scenario.SMALL_LIMITS.withCatchUp(CatchUpSettings.DEFAULTS));
    small.getNode(5).setDiskStalled(true);
    small.commitTransactions(1, 500);
    small.runFor(6_000);
    small.network.setDelays((from, to) -> from == 1 || to == 1 ? 100 : 0);

    small.waitForCoordinator(2, 3, 4);
  }

  @Test
  void successorIsNotAnotherSlowNode() {
    delayLinks(nodeId -> nodeId <= 2, 200);
    scenario.waitForCoordinator(3, 4, 5);

    assertThat(scenario.getElectionCount()).isEqualTo(2);
    assertThat(listSlowIds()).containsExactly(1, 2);
  }

  @ParameterizedTest
  @CsvSource({"30, 370, 0", "10, 90, 0", "50, 200, 0", "30, 270, 50"})
  void throttledCoordinatorHandsOver(int runMillis, int pauseMillis, int cpuPercent) {
    scenario.getNode(1).submit(replica -> replica.onCpuUsage(cpuPercent));
    throttle(6_000, runMillis, pauseMillis, 1);

    assertThat(scenario.getStatus(2).coordinatorId())
        .as(scenario.cluster::describe)
        .isIn(2, 3, 4, 5);
    assertThat(scenario.getElectionCount()).isEqualTo(2);
  }

  @Test
  void coordinatorThatStallsUnderItsOwnLoadIsNotSlow() {
    scenario.getNode(1).submit(replica -> replica.onCpuUsage(90));
    throttle(20_000, 30, 270, 1);

    assertNoReactionFor(1_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void saturatedNodeWithLongRoundTripsIsNotSlow(int saturatedId) {
    scenario.getNode(saturatedId).submit(replica -> replica.onCoreUsage(55));
    delayLinks(nodeId -> nodeId == saturatedId, 150);
    assertNoReactionFor(20_000);

    scenario.getNode(saturatedId).submit(replica -> replica.onCoreUsage(40));
    scenario.runFor(2_000);
    assertThat(listSlowIds()).containsExactly(saturatedId);
  }

  @Test
  void coordinatorThatGetsAThirdOfTheCoresIsNotSlowDespiteSevereStalls() {
    scenario.getNode(1).submit(replica -> replica.onCpuUsage(38));
    scenario.getNode(1).submit(replica -> replica.onCoreUsage(38));
    throttle(20_000, 30, 270, 1);

    assertNoReactionFor(1_000);
  }

  @Test
  void coreShareFromBeforeAThrottleDoesNotDelayTheVerdict() {
    scenario.getNode(5).submit(replica -> replica.onCoreUsage(38));
    throttle(600, 30, 270, 5);
    scenario.getNode(5).submit(replica -> replica.onCoreUsage(5));
    throttle(900, 30, 270, 5);

    assertThat(listSlowIds()).containsExactly(5);
  }

  @Test
  void sheddingEndsWithTheSymptomAndResumesWithIt() {
    delayLinks(nodeId -> nodeId == 5, 300);
    scenario.runFor(2_000);
    assertHoldsFor(5_000, () -> getShedding(5) == Shedding.FULL);

    delayLinks(_ -> false, 0);
    scenario.runFor(1_000);
    assertHoldsFor(2_000, () -> getShedding(5) == Shedding.NONE && listSlowIds().contains(5));

    delayLinks(nodeId -> nodeId == 5, 300);
    scenario.runFor(1_000);
    assertThat(getShedding(5)).isEqualTo(Shedding.FULL);
  }

  @Test
  void loginBacklogOfAPeerThrottlesTheShedding() {
    delayLinks(nodeId -> nodeId == 5, 300);
    scenario.runFor(2_500);
    scenario.getNode(3).submit(replica -> replica.onLoginBacklog(true));
    scenario.runFor(500);
    assertHoldsFor(5_000, () -> getShedding(5) == Shedding.THROTTLED);

    scenario.getNode(3).submit(replica -> replica.onLoginBacklog(false));
    scenario.runFor(1_000);
    assertThat(getShedding(5)).isEqualTo(Shedding.FULL);
  }

  @Test
  void clusterThatIsThrottledEverywhereKeepsItsCoordinator() {
    throttle(20_000, 30, 170, ALL_NODES);

    assertNoReactionFor(5_000);
  }

  @ParameterizedTest
  @CsvSource({"5, 150", "5, 300", "3, 300", "2, 150"})
  void delayBetweenAllZonesMarksNoNode(int zoneCount, int roundTripMillis) {
    for (int round = 0; round < 3; round++) {
      scenario.network.setDelays(new Topology(zoneCount, roundTripMillis)::getDelayMillis);
      assertNoReactionFor(6_100);
      delayLinks(_ -> false, 0);
      assertNoReactionFor(3_000);
    }
  }

  @Test
  void slowMajorityMarksNoNode() {
    delayLinks(nodeId -> nodeId <= 3, 200);

    assertNoReactionFor(20_000);
  }

  @Test
  void slowFollowerIsFoundWithinTwoSecondsAndRecovers() {
    delayLinks(nodeId -> nodeId == 5, 300);
    scenario.runFor(2_000);
    assertHoldsFor(20_000, () -> listSlowIds().equals(List.of(5)));

    delayLinks(_ -> false, 0);
    scenario.runFor(6_500);
    assertNoReactionFor(1_000);
  }

  @Test
  void relapseDoublesTheRecoveryTime() {
    for (int recoveryMillis : List.of(5_000, 10_000, 20_000)) {
      delayLinks(nodeId -> nodeId == 5, 300);
      scenario.runFor(2_500);
      delayLinks(_ -> false, 0);
      assertHoldsFor(recoveryMillis - 500, () -> listSlowIds().equals(List.of(5)));
      scenario.waitUntil(() -> listSlowIds().isEmpty());
    }
  }

  @Test
  void briefDelayPauseOrPartitionMarksNoNode() {
    delayLinks(nodeId -> nodeId == 5, 300);
    assertNoReactionFor(700);
    delayLinks(_ -> false, 0);
    assertNoReactionFor(3_000);
    throttle(1, 1, 10_000, 5);
    assertNoReactionFor(3_000);
    scenario.network.partition(5);
    assertNoReactionFor(10_000);
    scenario.network.heal();
    assertNoReactionFor(3_000);
  }

  @Test
  void followerThatHasAlwaysBeenDistantIsNotSlow() {
    delayLinks(nodeId -> nodeId == 5, 250);
    scenario.restart(5);

    assertNoReactionFor(20_000);
  }

  @Test
  void slowFollowerServesAgainWhenTheMajorityNeedsIt() {
    delayLinks(nodeId -> nodeId == 5, 200);
    scenario.waitUntil(() -> listSlowIds().contains(5));
    scenario.getNode(3).kill();
    scenario.getNode(4).kill();
    scenario.runFor(8_000);

    assertNoReactionFor(5_000);
  }

  @Test
  void slownessThatFollowsTheRoleCausesEverFewerSwitchovers() {
    delayLinks(nodeId -> scenario.getNode(nodeId).equals(scenario.cluster.findCoordinator()), 200);
    scenario.runFor(300_000);

    // The intervals are 5, 10, 20, 40, 80 and 160 s.
    assertThat(scenario.getElectionCount() - 1).as(scenario.cluster::describe).isBetween(3, 6);
  }

  private void delayLinks(IntPredicate isSlow, int roundTripMillis) {
    scenario.network.setDelays(
        (from, to) -> isSlow.test(from) || isSlow.test(to) ? roundTripMillis / 2 : 0);
  }

  private void throttle(int durationMillis, int runMillis, int pauseMillis, int... nodeIds) {
    for (int millis = 0; millis < durationMillis; millis += runMillis + pauseMillis) {
      for (boolean isPaused : List.of(true, false)) {
        for (int nodeId : nodeIds) {
          scenario.getNode(nodeId).setPaused(isPaused);
        }
        scenario.runFor(isPaused ? pauseMillis : runMillis);
      }
    }
  }

  private Shedding getShedding(int nodeId) {
    return scenario.getProcess(nodeId).getReplica().getShedding();
  }

  private List<Integer> listSlowIds() {
    return scenario.cluster.getNodes().stream()
        .filter(node -> node.isRunning() && node.getProcess().getReplica().findSlowReason() != null)
        .map(SimulatedNode::getId)
        .toList();
  }

  private void assertNoReactionFor(long millis) {
    assertHoldsFor(millis, () -> listSlowIds().isEmpty() && scenario.getElectionCount() == 1);
  }

  private void assertHoldsFor(long millis, BooleanSupplier condition) {
    assertThat(scenario.cluster.runUntil(millis, () -> !condition.getAsBoolean()))
        .as(scenario.cluster::describe)
        .isFalse();
  }
}
