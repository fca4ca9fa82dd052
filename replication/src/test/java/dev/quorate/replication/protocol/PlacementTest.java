package dev.quorate.replication.protocol;

import static dev.quorate.replication.protocol.Scenario.ALL_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.Placement;
import dev.quorate.replication.ReplicaStatus.Source;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes 3 to 5 are the preferred region, and nodes 1 and 2 are 30 ms away. */
class PlacementTest {
  private final Scenario scenario = Scenario.start();

  @BeforeEach
  void placeNodesAndWaitForSwitchover() {
    for (int nodeId : ALL_NODES) {
      scenario
          .getNode(nodeId)
          .setPlacement(
              nodeId >= 3 ? new Placement("main", "", 1) : new Placement("remote", "", 0));
    }
    scenario.network.setDelays((from, to) -> (from >= 3) == (to >= 3) ? 0 : 15);
    scenario.runFor(10_000);
    scenario.waitForCoordinator(3);
    scenario.waitForConvergence(ALL_NODES);
  }

  @Test
  void equalPrioritiesCauseNoFurtherSwitchover() {
    scenario.runFor(120_000);

    assertThat(scenario.getElectionCount()).isEqualTo(2);
  }

  @Test
  void catchUpOfAnotherMemberPostponesNoSwitchover() {
    Scenario small = Scenario.start(Scenario.SMALL_LIMITS);
    small.blockEventsTo(5);
    small.commitTransactions(1, 200);
    small.runFor(5_000);
    assertThat(small.getStatus(1).followers())
        .anyMatch(follower -> follower.responsive() && follower.source() != Source.MEMORY);

    small.getNode(4).setPlacement(new Placement("", "", 1));
    small.runFor(10_000);

    small.waitForCoordinator(4);
  }

  @Test
  void priorityDecidesBetweenEqualLogs() {
    scenario.getNode(3).setPaused(true);

    assertThat(scenario.waitForCoordinator(1, 2, 4, 5)).isEqualTo(4);
  }

  @Test
  void betterLogWinsTheElectionAndThenHandsOver() {
    scenario.blockEventsTo(4, 5);
    Scenario.Transaction transaction = scenario.commitTransaction(3);
    scenario.getNode(3).kill();
    scenario.network.heal();

    assertThat(scenario.waitForCoordinator(1, 2, 4, 5)).isIn(1, 2);
    scenario.runFor(27_000);
    scenario.waitForCoordinator(4, 5);
    assertThat(transaction.isCommitted()).isTrue();
  }

  @Test
  void preferredNodeCoordinatesOnlyWhileItIsNotSlow() {
    scenario.getNode(3).setPlacement(new Placement("main", "", 2));
    scenario.network.setDelays((from, to) -> from == 3 || to == 3 ? 150 : 0);
    scenario.waitForCoordinator(4, 5);
    // Within a region, a restart does not make a slow link look like distance.
    scenario.restart(3);
    scenario.runFor(60_000);
    assertThat(scenario.getElectionCount()).as(scenario.cluster::describe).isEqualTo(3);
    assertThat(scenario.getProcess(3).getReplica().findSlowReason()).isNotNull();

    scenario.network.setDelays((_, _) -> 0);
    scenario.runFor(15_000);
    scenario.waitForCoordinator(3);
  }

  @Test
  void singleNodeOfARemoteRegionIsNotSlow() {
    scenario.getNode(1).setPlacement(new Placement("overseas", "", 0));
    scenario.network.setDelays((from, to) -> from == 1 || to == 1 ? 100 : 0);
    scenario.runFor(10_000);

    assertThat(scenario.getProcess(1).getReplica().findSlowReason()).isNull();
  }
}
