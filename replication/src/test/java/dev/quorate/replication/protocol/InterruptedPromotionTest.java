package dev.quorate.replication.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.EventStatus;
import dev.quorate.replication.MembershipChange;
import dev.quorate.replication.MessageBody;
import dev.quorate.replication.RequestRefusedException;
import dev.quorate.replication.Startup;
import dev.quorate.replication.simulation.Growth;
import dev.quorate.replication.simulation.SimulatedNetwork;
import dev.quorate.replication.simulation.SimulatedNode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Learner 4 of three voters is promoted behind uncommitted events, and does not receive its
 * promotion. Then all nodes lose power, and the coordinator its disk.
 */
class InterruptedPromotionTest {
  private final Scenario scenario = new Scenario(0, Scenario.SMALL_LIMITS, 3);
  private Scenario.Transaction committed;

  @BeforeEach
  void preparePromotion() {
    scenario.cluster.bootstrap();
    scenario.electAndWaitUntilReady(1);
    new Growth(scenario.cluster).addLearner();
    committed = scenario.commitTransaction(1);
    scenario.waitForConvergence(1, 2, 3, 4);
  }

  private void interruptPromotion(boolean failsOver) throws RequestRefusedException {
    scenario.blockEventsTo(1, 3);
    SimulatedNetwork.Cut secondCut = scenario.blockEventsTo(2);
    if (failsOver) {
      scenario.network.removeCut(secondCut);
      scenario.getNode(1).setDiskStalled(true);
    }
    scenario.network.intercept((to, message) ->
        to == 4
            && message.body() instanceof MessageBody.Append append
            && append.events().stream()
                .anyMatch(event -> event.getStatus() == EventStatus.CONFIGURATION));
    for (int count = 0; count < 30; count++) {
      scenario.begin(1).write().commit();
    }
    scenario.getProcess(1).getReplica().changeMembership(new MembershipChange.Promote(4));
    scenario.runFor(200);
    if (failsOver) {
      scenario.getNode(1).cutPower();
      scenario.getNode(1).setDiskStalled(false);
      scenario.elect(2);
      scenario.runFor(200);
    }
    scenario.cluster.getNodes().forEach(SimulatedNode::cutPower);
    scenario.getNode(failsOver ? 2 : 1).wipeDisk();
    scenario.runFor(100);
    scenario.network.heal();
  }

  @Test
  void votersElectACoordinatorAfterAFailover() throws RequestRefusedException {
    interruptPromotion(true);
    scenario.cluster.getNodes().forEach(SimulatedNode::start);

    scenario.waitForCoordinator(1, 3);
  }

  @Test
  void successorCompletesThePromotionWithABareMajority() throws RequestRefusedException {
    SimulatedNetwork.Cut cut = scenario.blockEventsTo(1, 3, 4);
    scenario.getNode(1).setDiskStalled(true);
    scenario.begin(1).write().commit();
    scenario.getProcess(1).getReplica().changeMembership(new MembershipChange.Promote(4));
    scenario.runFor(200);
    scenario.getNode(1).kill();
    scenario.network.removeCut(cut);

    scenario.commitTransaction(scenario.waitForCoordinator(2));
    assertThat(scenario.getStatus(2).configuration().getVoterCount()).isEqualTo(4);
  }

  @Test
  void votersElectACoordinator() throws RequestRefusedException {
    interruptPromotion(false);
    scenario.cluster.getNodes().forEach(SimulatedNode::start);

    scenario.waitForCoordinator(2, 3);
  }

  @Test
  void trustedDisksResumeWithEveryCommit() throws RequestRefusedException {
    interruptPromotion(false);
    scenario.getNode(2).start(Startup.Mode.TRUST_DISK);
    scenario.getNode(3).start(Startup.Mode.TRUST_DISK);
    scenario.cluster.getNodes().forEach(SimulatedNode::start);

    scenario.waitForConvergence(1, 2, 3, 4);
    assertThat(committed.isCommitted()).isTrue();
  }
}
