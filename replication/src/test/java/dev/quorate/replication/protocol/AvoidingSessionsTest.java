package dev.quorate.replication.protocol;

import static dev.quorate.replication.protocol.Scenario.ALL_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.Placement;
import org.junit.jupiter.api.Test;

class AvoidingSessionsTest {
  private final Scenario scenario = Scenario.start();

  private void runWithSessionCounts(int... sessionCounts) {
    for (int nodeId : ALL_NODES) {
      scenario
          .getNode(nodeId)
          .submit(replica -> replica.onAvoidingSessionCount(sessionCounts[nodeId - 1]));
    }
    scenario.runFor(120_000);
  }

  @Test
  void voterWithTheFewestTakesOverOnce() {
    runWithSessionCounts(8_000, 8_000, 500, 0, 8_000);
    assertThat(scenario.waitForCoordinator(ALL_NODES)).isEqualTo(4);
    assertThat(scenario.getElectionCount()).isEqualTo(2);
  }

  @Test
  void voterTakesOverOnlyAfterItsWarmUp() {
    scenario.getNode(4).submit(replica -> replica.onWarmUpState(true));
    runWithSessionCounts(8_000, 8_000, 8_000, 0, 8_000);
    assertThat(scenario.getElectionCount()).isOne();

    scenario.getNode(4).submit(replica -> replica.onWarmUpState(false));
    scenario.runFor(15_000);
    assertThat(scenario.waitForCoordinator(ALL_NODES)).isEqualTo(4);
  }

  @Test
  void coordinatorKeepsItsRoleDuringItsWarmUp() {
    scenario.getNode(1).submit(replica -> replica.onWarmUpState(true));
    runWithSessionCounts(0, 0, 0, 0, 0);
    assertThat(scenario.getElectionCount()).isOne();
  }

  @Test
  void smallDifferenceCausesNoSwitchover() {
    runWithSessionCounts(8_000, 8_000, 8_000, 2_001, 8_000);
    runWithSessionCounts(99, 0, 0, 0, 0);
    assertThat(scenario.getElectionCount()).isOne();
  }

  @Test
  void voterOfLowerPriorityDoesNotTakeOver() {
    scenario.getNode(1).setPlacement(new Placement("", "", 1));
    runWithSessionCounts(8_000, 0, 0, 0, 0);
    assertThat(scenario.getElectionCount()).isOne();
  }

  @Test
  void occasionalLongRoundTripDoesNotPreventTheSwitchover() {
    for (int nodeId = 1; nodeId <= 4; nodeId++) {
      scenario.getNode(nodeId).submit(replica -> replica.onAvoidingSessionCount(8_000));
    }
    for (int round = 0; round < 8; round++) {
      scenario.network.setDelays((from, to) -> from == 5 || to == 5 ? 15 : 0);
      scenario.runFor(400);
      scenario.network.setDelays((_, _) -> 0);
      scenario.runFor(2_600);
    }
    assertThat(scenario.waitForCoordinator(ALL_NODES)).isEqualTo(5);
  }

  @Test
  void distantVoterDoesNotTakeOver() {
    scenario.network.setDelays((from, to) -> from == 5 || to == 5 ? 15 : 0);
    runWithSessionCounts(8_000, 8_000, 8_000, 8_000, 0);
    assertThat(scenario.getElectionCount()).isOne();
  }
}
