package dev.quorate.replication.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.replication.MembershipChange.Promote;
import dev.quorate.replication.MessageBody.CommandLineReport;
import dev.quorate.replication.Replica;
import dev.quorate.replication.RequestRefusedException;
import dev.quorate.replication.simulation.Growth;
import dev.quorate.replication.simulation.SimulatedDisk;
import dev.quorate.replication.simulation.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The operator changes no --cluster unless a refusal requires it, and restored nodes reboot. */
class GrowthRulesTest {
  private Scenario scenario;
  private Growth growth;

  private void startCluster(int voterCount) {
    scenario = new Scenario(0, Scenario.SMALL_LIMITS, voterCount);
    growth = new Growth(scenario.cluster);
    scenario.cluster.getNodes().forEach(SimulatedNode::freezeCommandLine);
    scenario.cluster.bootstrap();
    scenario.electAndWaitUntilReady(1);
    scenario.commitTransactions(1, 5);
    scenario.waitForConvergence(IntStream.rangeClosed(1, voterCount).toArray());
  }

  @Test
  void onlyVoterNeedsThreeNodesAndTheLearnerInItsCommandLine() {
    startCluster(1);
    growth.addLearner();
    assertPromotionIsRefused(2, "voter 1 lists [1]");
    restartWithCommandLine(1, 1, 2);
    assertPromotionIsRefused(2, "voter 1 lists [1, 2]");
    restartWithCommandLine(1, 1, 3, 4);
    assertPromotionIsRefused(2, "voter 1 lists [1, 3, 4]");
    restartWithCommandLine(1, 1, 2, 3);
    assertThat(tryPromotion(2)).isTrue();
  }

  @Test
  void secondVoterNeedsTheLearnerInTheCommandLineOfItsRunningProcess() {
    startCluster(2);
    growth.addLearner();
    restartWithCommandLine(1, 1, 2, 3);
    assertPromotionIsRefused(3, "voter 2 lists [1, 2]");
    restartWithCommandLine(2, 1, 2, 3);
    var reports =
        scenario.network.intercept((_, message) -> message.body() instanceof CommandLineReport);
    restartWithCommandLine(2, 1, 2);
    assertPromotionIsRefused(3, "voter 2 has not reported");
    scenario.network.stopIntercepting(reports);
    restartWithCommandLine(2, 1, 2, 3);
    assertThat(tryPromotion(3)).isTrue();
  }

  @Test
  void oldDiskOfOnlyVoterElectsNoOneAfterAReboot() {
    startCluster(1);
    SimulatedNode firstNode = scenario.getNode(1);
    SimulatedDisk image = firstNode.getDisk().copy();
    growth.growTo(5);
    firstNode.cutPower();
    firstNode.restoreDisk(image);
    scenario.commitTransaction(scenario.waitForCoordinator(2, 3, 4, 5));
    scenario.assertNoElectionWithout(2, 3, 4, 5);
    scenario.waitForConvergence(Scenario.ALL_NODES);
  }

  @Test
  void deadVoterOfThreeIsRebuiltBeforeAPromotion() {
    startCluster(3);
    scenario.getNode(3).wipeDisk();
    growth.addLearner();
    assertPromotionIsRefused(4, "voters [3] have not");
    scenario.getNode(3).start();
    scenario.waitForConvergence(3);
    assertThat(tryPromotion(4)).isTrue();
  }

  @Test
  void twoOldDisksDoNotElectTheVoterThatWasRemovedBeforeTheGrowth() {
    startCluster(3);
    assertThat(growAndRestoreTwoDisks("R3 A4 P4 A5 P5 A6 P6".split(" ", -1), 0, 0)).isTrue();
    assertFirstThreeNodesElectNoOne(false);
  }

  @Test
  void threeVotersResumeAfterPowerLossOnceTheirLearnerConfirmsTheLog() {
    startCluster(3);
    growth.addLearner();
    scenario.waitForConvergence(1, 2, 3, 4);
    scenario.cluster.getNodes().forEach(SimulatedNode::cutPower);
    scenario.assertNoElectionWithout(4);
    assertThat(scenario.getStatus(1).waitReason()).contains("Nodes [4]");
    scenario.commitTransaction(scenario.waitForCoordinator(1, 2, 3));
  }

  @Test
  void twoOldDisksDoNotElectTheRemovedVoterWhileThePromotedLearnerIsDown() {
    assertThat(growAndRestoreTwoDisks("A4 R3 P4 A5 P5 A6 P6".split(" ", -1), 1, 1)).isTrue();
    // A machine image has the earlier --cluster too.
    List.of(1, 2).forEach(nodeId -> scenario.getNode(nodeId).setCommandLine(List.of(1, 2, 3)));

    assertFirstThreeNodesElectNoOne(false);
  }

  /** A step adds (A), promotes (P) or removes (R) the node whose ID follows. */
  @ParameterizedTest
  @CsvSource({"A4 P4 A5 P5", "A4 A5 P4 P5", "A4 P4 R3 A5 P5 A6 P6 A7 P7"})
  void twoLostDisksElectNoLaggardWheneverItStopped(String plan) {
    String[] steps = plan.split(" ", -1);
    int grownCount = 0;
    for (int imageIndex = 0; imageIndex < steps.length; imageIndex++) {
      for (int killIndex = 0; killIndex < steps.length; killIndex++) {
        for (boolean wipesFirstDisk : new boolean[] {false, true}) {
          if (growAndRestoreTwoDisks(steps, imageIndex, killIndex)) {
            grownCount++;
            assertFirstThreeNodesElectNoOne(wipesFirstDisk);
          }
        }
      }
    }
    assertThat(grownCount).isGreaterThanOrEqualTo(steps.length * steps.length);
  }

  /**
   * Copies the disks of nodes 1 and 2 before step {@code imageIndex}, and kills node 3 before step
   * {@code killIndex}. Returns false if a promotion is refused.
   */
  private boolean growAndRestoreTwoDisks(String[] steps, int imageIndex, int killIndex) {
    startCluster(3);
    List<SimulatedDisk> images = List.of();
    for (int index = 0; index < steps.length; index++) {
      scenario.runFor(200);
      if (index == imageIndex) {
        images = scenario.cluster.getNodes().stream().map(node -> node.getDisk().copy()).toList();
      }
      if (index == killIndex) {
        scenario.getNode(3).kill();
      }
      int nodeId = Integer.parseInt(steps[index].substring(1));
      if (steps[index].startsWith("A")) {
        growth.addLearner();
      } else if (steps[index].startsWith("R")) {
        growth.removeMember(nodeId);
      } else if (scenario.getStatus(1).configuration().getVoterCount() < 3) {
        growth.promoteLearner(nodeId);
      } else if (!tryPromotion(nodeId)) {
        return false;
      }
    }
    scenario.commitTransaction(scenario.waitForCoordinator(1, 2));
    scenario.getNode(1).restoreDisk(images.get(0));
    scenario.getNode(2).restoreDisk(images.get(1));
    return true;
  }

  private void assertFirstThreeNodesElectNoOne(boolean wipesFirstDisk) {
    if (wipesFirstDisk) {
      scenario.getNode(1).wipeDisk();
    }
    List.of(1, 2).forEach(nodeId -> scenario.getNode(nodeId).cutPower());
    // The later voters may be a majority, whose election would be legitimate.
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    nodes.subList(3, nodes.size()).forEach(node -> node.setPaused(true));
    scenario.assertNoElectionWithout(4, 5, 6, 7);
    nodes.forEach(node -> node.setPaused(false));
    scenario.waitForConvergence(1, 2, 4, 5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startupNeedsThreeNodesInTheCommandLineOfThreeVoters(boolean isLogTrimmed) {
    startCluster(3);
    scenario.getProcess(1).flushStore();
    scenario.runFor(100);
    RecoveredLog log = scenario.getNode(1).getDisk().recoverLog(Scenario.SMALL_LIMITS);
    RecoveredLog checkedLog = isLogTrimmed ? new RecoveredLog(log.store, log.settings) : log;

    assertThatThrownBy(() -> GrowthRules.checkStartup(List.of(2, 1), checkedLog))
        .hasMessageContaining("only nodes [1, 2], but the members are [1, 2, 3]");
    assertThatCode(() -> GrowthRules.checkStartup(List.of(1, 2, 3), checkedLog))
        .doesNotThrowAnyException();
  }

  private void restartWithCommandLine(int nodeId, Integer... listedIds) {
    scenario.getNode(nodeId).setCommandLine(List.of(listedIds));
    scenario.restart(nodeId);
    scenario.electAndWaitUntilReady(1);
    scenario.runFor(500);
  }

  private boolean tryPromotion(int learnerId) {
    try {
      promoteLearner(learnerId);
      return true;
    } catch (RequestRefusedException e) {
      return false;
    }
  }

  private void assertPromotionIsRefused(int learnerId, String expectedReason) {
    assertThatThrownBy(() -> promoteLearner(learnerId))
        .isInstanceOf(RequestRefusedException.class)
        .hasMessageContaining(expectedReason);
  }

  private void promoteLearner(int learnerId) throws RequestRefusedException {
    scenario.waitForConvergence(learnerId);
    Replica coordinator = scenario.cluster.findCoordinator().getProcess().getReplica();
    long lsn = coordinator.changeMembership(new Promote(learnerId));
    scenario.waitUntil(() -> coordinator.getStatus().commitLsn() >= lsn);
  }
}
