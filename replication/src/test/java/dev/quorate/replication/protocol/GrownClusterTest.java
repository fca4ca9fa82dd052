package dev.quorate.replication.protocol;

import static dev.quorate.replication.protocol.Scenario.ALL_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.MessageBody.Append;
import dev.quorate.replication.ReplicaStatus.Role;
import dev.quorate.replication.Startup.Mode;
import dev.quorate.replication.simulation.Growth;
import dev.quorate.replication.simulation.SimulatedDisk;
import dev.quorate.replication.simulation.SimulatedNode;
import java.util.List;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * An old or partly copied log of a cluster that began with one voter has a small configuration. It
 * grew at cluster version 3, so it lacks the evidence that {@link GrowthRules} requires.
 */
class GrownClusterTest {
  /** The only sign that the cluster has grown since an image was taken. */
  enum Evidence {
    COMMAND_LINE,
    HIGH_WATER_MARK,
    LEARNER,
    LATE_CONNECTION
  }

  private final Scenario scenario = new Scenario(0, Scenario.SMALL_LIMITS, 1);
  private final Growth growth = Growth.ofVersion3(scenario.cluster);
  private final SimulatedNode firstNode = scenario.getNode(1);

  @BeforeEach
  void startFirstNode() {
    scenario.cluster.bootstrap();
    scenario.commitTransactions(scenario.waitForCoordinator(1), 30);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void partlyCopiedLogElectsNoOne(boolean reboots) {
    firstNode.freezeCommandLine();
    long singleVoterLsn = scenario.getStatus(1).lastLsn();
    growth.growTo(5);
    firstNode.wipeDisk();
    scenario.commitTransaction(scenario.waitForCoordinator(2, 3, 4, 5));
    copyLogUpTo(1, singleVoterLsn);
    scenario.network.partition(1);
    if (reboots) {
      firstNode.cutPower();
      firstNode.start();
    }
    assertFirstNodeWaitsAndRejoins();
  }

  @ParameterizedTest
  @EnumSource
  void oldDiskOfOnlyVoterElectsNoOne(Evidence evidence) {
    if (evidence != Evidence.COMMAND_LINE) {
      firstNode.freezeCommandLine();
    }
    if (evidence == Evidence.LEARNER) {
      growth.addLearner();
    }
    SimulatedDisk image = firstNode.getDisk().copy();
    if (evidence == Evidence.LEARNER) {
      growth.promoteLearner(2);
    }
    growth.growTo(5);
    if (evidence != Evidence.HIGH_WATER_MARK) {
      firstNode.cutPower();
    }
    firstNode.restoreDisk(image);
    scenario.commitTransaction(scenario.waitForCoordinator(2, 3, 4, 5));
    scenario.network.partition(1);
    scenario.runFor(10);
    firstNode.start();
    scenario.runFor(800);
    if (evidence == Evidence.LATE_CONNECTION) {
      scenario.network.heal();
      scenario.blockEventsTo(1);
      scenario.runFor(100);
      scenario.network.partition(1);
    }
    scenario.restart(1);
    assertFirstNodeWaitsAndRejoins();
  }

  @Test
  void wipedNodeThatListsOnlyItselfCreatesNoSecondCluster() {
    firstNode.freezeCommandLine();
    growth.growTo(5);
    firstNode.wipeDisk();
    scenario.waitForCoordinator(2, 3, 4, 5);
    scenario.network.partition(1);
    scenario.runFor(10);
    firstNode.start(Mode.BOOTSTRAP);
    scenario.runFor(800);
    scenario.network.heal();
    scenario.blockEventsTo(1);
    scenario.runFor(100);
    scenario.network.partition(1);
    assertFirstNodeWaitsAndRejoins();
  }

  @Test
  void partlyCopiedLogsDoNotElectLaggardOfTheirConfiguration() {
    growth.growTo(3);
    scenario.commitTransactions(1, 30);
    scenario.waitForConvergence(1, 2, 3);
    long threeVoterLsn = scenario.getStatus(1).lastLsn();
    scenario.getNode(3).kill();
    for (int nodeId = 4; nodeId <= 7; nodeId++) {
      growth.addLearner();
      growth.promoteLearner(nodeId);
    }
    List.of(1, 2).forEach(nodeId -> scenario.getNode(nodeId).wipeDisk());
    scenario.commitTransaction(scenario.waitForCoordinator(4, 5, 6, 7));
    List.of(1, 2).forEach(nodeId -> copyLogUpTo(nodeId, threeVoterLsn));
    scenario.network.partition(1, 2, 3);
    scenario.getNode(3).start();
    assertFirstNodeWaitsAndRejoins();
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void oldDiskDoesNotElectLaggardOfItsConfiguration(boolean isOtherEmpty, boolean hearsNewVoters) {
    growth.growTo(3);
    scenario.waitForConvergence(1, 2, 3);
    SimulatedDisk firstImage = firstNode.getDisk().copy();
    SimulatedDisk secondImage = scenario.getNode(2).getDisk().copy();
    scenario.getNode(3).freezeCommandLine();
    scenario.getNode(3).kill();
    for (int nodeId = 4; nodeId <= 5; nodeId++) {
      growth.addLearner();
      growth.promoteLearner(nodeId);
    }
    scenario.commitTransaction(1);
    firstNode.restoreDisk(firstImage);
    scenario.getNode(2).restoreDisk(secondImage);
    if (isOtherEmpty) {
      scenario.getNode(2).wipeDisk();
    }
    scenario.runFor(100);
    if (hearsNewVoters) {
      List.of(1, 2).forEach(nodeId -> scenario.getNode(nodeId).start());
      scenario.runFor(1_000);
    }
    scenario.network.partition(1, 2, 3);
    scenario.cluster.getNodes().forEach(SimulatedNode::start);
    scenario.runFor(5_000);
    assertThat(scenario.getElectionCount()).isEqualTo(1);

    scenario.network.heal();
    scenario.waitForConvergence(ALL_NODES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldDiskDoesNotElectLaggardOfALaterConfiguration(boolean hasUpdatedCommandLine) {
    growth.growTo(3);
    scenario.waitForConvergence(1, 2, 3);
    SimulatedDisk image = firstNode.getDisk().copy();
    if (!hasUpdatedCommandLine) {
      firstNode.freezeCommandLine();
    }
    scenario.getNode(3).kill();
    growth.addLearner();
    growth.promoteLearner(4);
    growth.addLearner();
    scenario.waitForConvergence(1, 2, 4, 5);
    scenario.blockEventsTo(2);
    growth.promoteLearner(5);
    scenario.commitTransaction(1);
    firstNode.cutPower();
    firstNode.restoreDisk(image);
    scenario.getNode(4).wipeDisk();
    assertNoElectionWithout(5);
  }

  @Test
  void commitLsnInAnOldImageDoesNotConfirmItsConfiguration() {
    growth.growTo(3);
    scenario.commitTransactions(1, 30);
    SimulatedNode secondNode = scenario.getNode(2);
    secondNode.wipeDisk();
    copyLogUpTo(2, scenario.getStatus(1).lastLsn() - 10);
    SimulatedDisk image = secondNode.getDisk().copy();
    scenario.network.heal();
    scenario.waitForConvergence(1, 2, 3);
    scenario.getNode(3).kill();
    for (int nodeId = 4; nodeId <= 5; nodeId++) {
      growth.addLearner();
      growth.promoteLearner(nodeId);
    }
    scenario.commitTransaction(1);
    firstNode.wipeDisk();
    secondNode.restoreDisk(image);
    assertNoElectionWithout(4, 5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldDisksWaitForVotersThatStartedBeforeTheImages(boolean restartsAgain) {
    List<SimulatedNode> newNodes = startTwoNodesBesideThreeVoters();
    SimulatedDisk firstImage = firstNode.getDisk().copy();
    SimulatedDisk secondImage = scenario.getNode(2).getDisk().copy();
    scenario.getNode(3).kill();
    addVoters(newNodes);
    scenario.commitTransaction(1);
    firstNode.restoreDisk(firstImage);
    scenario.getNode(2).restoreDisk(secondImage);
    if (restartsAgain) {
      newNodes.forEach(SimulatedNode::kill);
      scenario.runFor(100);
      for (int nodeId = 1; nodeId <= 2; nodeId++) {
        scenario.getNode(nodeId).start();
        scenario.runFor(100);
        scenario.getNode(nodeId).cutPower();
      }
    }
    assertNoElectionWithout(4, 5);
  }

  @Test
  void logCutAtADamagedEventWaitsForTheVotersThatItPromoted() {
    List<SimulatedNode> newNodes = startTwoNodesBesideThreeVoters();
    SimulatedDisk image = firstNode.getDisk().copy();
    long threeVoterLsn = scenario.getStatus(1).lastLsn();
    scenario.getNode(3).kill();
    scenario.getNode(2).setApplierStalled(true);
    addVoters(newNodes);
    scenario.commitTransactions(1, 50);
    scenario.restart(2);
    scenario.getNode(2).setApplierStalled(false);
    scenario.getNode(2).getDisk().damage(threeVoterLsn + 1);
    // A heartbeat after the cut would report a commit LSN, which is evidence too.
    var dropped =
        scenario.network.intercept((to, _) -> to == 2 && scenario.getStatus(2).commitLsn() > 0);
    scenario.waitUntil(() -> scenario.getStatus(2).lastLsn() == threeVoterLsn);
    firstNode.cutPower();
    firstNode.restoreDisk(image);
    scenario.network.partition(4, 5);
    scenario.network.stopIntercepting(dropped);
    assertNoElectionWithout(4, 5);
  }

  @Test
  void logsCutAtStartupWaitForTheVotersThatTheyPromoted() {
    List<SimulatedNode> newNodes = startTwoNodesBesideThreeVoters();
    long threeVoterLsn = scenario.getStatus(1).lastLsn();
    scenario.getNode(3).kill();
    addVoters(newNodes);
    scenario.commitTransaction(1);
    for (int nodeId = 1; nodeId <= 2; nodeId++) {
      scenario.getNode(nodeId).cutPower();
      scenario.getNode(nodeId).getDisk().damage(threeVoterLsn + 1);
    }
    assertNoElectionWithout(4, 5);
  }

  @Test
  void oldDisksAtOtherPathsWaitForTheVotersInTheirMarks() {
    restoreTwoDisksFromThreeVoterPeriod();
    List.of(1, 2).forEach(nodeId -> scenario.getNode(nodeId).moveDisk());
    assertNoElectionWithout(4, 5);
  }

  @Test
  void oldDisksElectNoLaggardAfterAKillDuringStartup() {
    restoreTwoDisksFromThreeVoterPeriod();
    for (int nodeId = 1; nodeId <= 2; nodeId++) {
      scenario.getNode(nodeId).start();
      scenario.getNode(nodeId).kill();
    }
    assertNoElectionWithout(4, 5);
  }

  @Test
  void oldDisksElectNoLaggardAfterASecondRestore() {
    restoreTwoDisksFromThreeVoterPeriod();
    for (int nodeId = 1; nodeId <= 2; nodeId++) {
      SimulatedNode node = scenario.getNode(nodeId);
      SimulatedDisk image = node.getDisk().copy();
      node.start();
      scenario.runFor(100);
      node.restoreDisk(image);
    }
    assertNoElectionWithout(4, 5);
  }

  @Test
  void oldDisksAtOtherPathsElectNoLaggardAfterAKillDuringStartup() {
    restoreTwoDisksFromThreeVoterPeriod();
    for (int nodeId = 1; nodeId <= 2; nodeId++) {
      scenario.getNode(nodeId).moveDisk();
      scenario.getNode(nodeId).start();
      scenario.getNode(nodeId).kill();
    }
    assertNoElectionWithout(4, 5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void disksRestoredBetweenARebootAndTheProofElectNoLaggard(boolean isLogDamaged) {
    List<SimulatedNode> newNodes = startTwoNodesBesideThreeVoters();
    long threeVoterLsn = scenario.getStatus(1).lastLsn();
    List<SimulatedDisk> images =
        List.of(firstNode.getDisk().copy(), scenario.getNode(2).getDisk().copy());
    scenario.getNode(3).kill();
    addVoters(newNodes);
    scenario.commitTransaction(1);
    List.of(1, 2).forEach(nodeId -> scenario.getNode(nodeId).cutPower());
    scenario.network.partition(4, 5);
    scenario.runFor(100);
    for (int nodeId = 1; nodeId <= 2; nodeId++) {
      SimulatedNode node = scenario.getNode(nodeId);
      if (isLogDamaged) {
        node.getDisk().damage(threeVoterLsn + 1);
      }
      node.start();
      scenario.runFor(100);
      node.restoreDisk(images.get(nodeId - 1));
    }
    assertNoElectionWithout(4, 5);
  }

  /** Leaves nodes 1 to 3 stopped and cut off, and the growth only in the marks of 1 and 2. */
  private void restoreTwoDisksFromThreeVoterPeriod() {
    growth.growTo(3);
    scenario.waitForConvergence(1, 2, 3);
    scenario.cluster.getNodes().forEach(SimulatedNode::freezeCommandLine);
    SimulatedDisk firstImage = firstNode.getDisk().copy();
    SimulatedDisk secondImage = scenario.getNode(2).getDisk().copy();
    scenario.getNode(3).kill();
    for (int nodeId = 4; nodeId <= 5; nodeId++) {
      growth.addLearner();
      growth.promoteLearner(nodeId);
    }
    scenario.commitTransaction(1);
    firstNode.restoreDisk(firstImage);
    scenario.getNode(2).restoreDisk(secondImage);
    scenario.network.partition(4, 5);
    scenario.runFor(100);
  }

  /** The voters learn the incarnations of the returned nodes, which their --cluster lacks. */
  private List<SimulatedNode> startTwoNodesBesideThreeVoters() {
    growth.growTo(3);
    scenario.cluster.getNodes().forEach(SimulatedNode::freezeCommandLine);
    List<SimulatedNode> newNodes = List.of(scenario.cluster.addNode(), scenario.cluster.addNode());
    newNodes.forEach(SimulatedNode::start);
    scenario.runFor(500);
    return newNodes;
  }

  private void addVoters(List<SimulatedNode> nodes) {
    for (SimulatedNode node : nodes) {
      growth.addLearner(node);
      growth.promoteLearner(node.getId());
    }
  }

  private void assertNoElectionWithout(Integer... absentIds) {
    scenario.assertNoElectionWithout(absentIds);
    scenario.waitForConvergence(ALL_NODES);
  }

  @Test
  void onlyVoterResumesAfterRebootOnceItsLearnerConfirmsItsLog() {
    growth.addLearner();
    scenario.waitForConvergence(1, 2);
    scenario.cluster.getNodes().forEach(SimulatedNode::cutPower);
    firstNode.start();
    scenario.runFor(3_000);
    assertThat(scenario.getStatus(1).waitReason()).contains("Nodes [2]");

    scenario.getNode(2).start();
    scenario.commitTransaction(scenario.waitForCoordinator(1));
  }

  @Test
  void onlyVoterResumesWithoutItsLearnerIfItsDiskIsTrusted() {
    growth.addLearner();
    scenario.cluster.getNodes().forEach(SimulatedNode::cutPower);
    firstNode.start(Mode.TRUST_DISK);
    assertThat(scenario.commitTransaction(scenario.waitForCoordinator(1)).isCommitted()).isTrue();
  }

  @Test
  @ExpectedToFail("The learner may have been promoted after two of the disks were copied")
  void threeVotersResumeAfterPowerLossWithoutTheirLearner() {
    assertResumptionWithoutLearner(3);
  }

  @Test
  void fiveVotersResumeAfterPowerLossWithoutTheirLearner() {
    assertResumptionWithoutLearner(5);
  }

  private void assertResumptionWithoutLearner(int voterCount) {
    growth.growTo(voterCount);
    growth.addLearner();
    scenario.cluster.getNodes().forEach(SimulatedNode::cutPower);
    scenario.cluster.getNodes().subList(0, voterCount).forEach(SimulatedNode::start);
    int coordinatorId = scenario.waitForCoordinator(ALL_NODES);
    assertThat(scenario.commitTransaction(coordinatorId).isCommitted()).isTrue();
  }

  @Test
  @ExpectedToFail("Its disk could be an old copy from before the learner's promotion")
  void onlyVoterResumesAfterPowerLossWithoutItsLearner() {
    growth.addLearner();
    scenario.cluster.getNodes().forEach(SimulatedNode::cutPower);
    firstNode.start();
    scenario.runFor(5_000);
    assertThat(scenario.getRole(1)).isEqualTo(Role.COORDINATOR);
  }

  @Test
  @ExpectedToFail("Its inputs are those of a cluster of one after a reboot")
  void oldDiskOfOnlyVoterElectsNoOneWithoutEvidence() {
    firstNode.freezeCommandLine();
    SimulatedDisk image = firstNode.getDisk().copy();
    growth.growTo(5);
    firstNode.cutPower();
    firstNode.restoreDisk(image);
    scenario.commitTransaction(scenario.waitForCoordinator(2, 3, 4, 5));
    assertNoElectionWithout(2, 3, 4, 5);
  }

  @Test
  @ExpectedToFail("Their inputs are those of a cluster of three after a power loss")
  void oldDisksElectNoLaggardWithoutEvidence() {
    restoreTwoDisksFromThreeVoterPeriod();
    List.of(1, 2).forEach(nodeId -> scenario.getNode(nodeId).cutPower());
    assertNoElectionWithout(4, 5);
  }

  @Test
  void emptyDiskWaitsForTheVotersInItsMark() {
    restoreTwoDisksFromThreeVoterPeriod();
    firstNode.wipeDisk();
    scenario.getNode(2).cutPower();
    assertNoElectionWithout(4, 5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptyDiskWaitsForVotersWhoseIncarnationsTheOldDiskHas(boolean restarts) {
    List<SimulatedNode> newNodes = startTwoNodesBesideThreeVoters();
    SimulatedNode secondNode = scenario.getNode(2);
    SimulatedDisk image = secondNode.getDisk().copy();
    scenario.getNode(3).kill();
    addVoters(newNodes);
    scenario.commitTransaction(1);
    firstNode.wipeDisk();
    secondNode.cutPower();
    secondNode.restoreDisk(image);
    scenario.network.partition(4, 5);
    scenario.runFor(100);
    if (restarts) {
      List.of(firstNode, secondNode).forEach(SimulatedNode::start);
      scenario.runFor(500);
      List.of(firstNode, secondNode).forEach(SimulatedNode::kill);
    }
    assertNoElectionWithout(4, 5);
  }

  @Test
  void quarantinedLogWaitsForTheVotersInItsMetadata() {
    List<SimulatedNode> newNodes = startTwoNodesBesideThreeVoters();
    SimulatedNode secondNode = scenario.getNode(2);
    SimulatedDisk image = secondNode.getDisk().copy();
    scenario.getNode(3).kill();
    addVoters(newNodes);
    scenario.commitTransaction(1);
    firstNode.cutPower();
    firstNode.loseLogAndRows();
    secondNode.cutPower();
    secondNode.restoreDisk(image);
    assertNoElectionWithout(4, 5);
  }

  @Test
  void emptyDiskWaitsForTheOnlyNewerVoterInItsMark() {
    assertFirstNodeWaitsForTheOnlyNewerVoter(_ -> firstNode.wipeDisk());
  }

  @Test
  void damagedLogWaitsForTheOnlyNewerVoterInItsMetadata() {
    assertFirstNodeWaitsForTheOnlyNewerVoter(growthLsn -> {
      firstNode.cutPower();
      firstNode.getDisk().damage(growthLsn);
    });
  }

  @Test
  void quarantinedLogWaitsForTheOnlyNewerVoterInItsMetadata() {
    assertFirstNodeWaitsForTheOnlyNewerVoter(_ -> {
      firstNode.cutPower();
      firstNode.loseLogAndRows();
    });
  }

  /** {@code diskFault} gets the LSN from which the first node must lose its log. */
  private void assertFirstNodeWaitsForTheOnlyNewerVoter(LongConsumer diskFault) {
    growth.growTo(3);
    scenario.waitForConvergence(1, 2, 3);
    scenario.cluster.getNodes().forEach(SimulatedNode::freezeCommandLine);
    SimulatedNode secondNode = scenario.getNode(2);
    SimulatedDisk image = secondNode.getDisk().copy();
    scenario.getNode(3).kill();
    long growthLsn = scenario.getStatus(1).lastLsn() + 1;
    growth.addLearner();
    growth.promoteLearner(4);
    growth.removeMember(3);
    scenario.commitTransaction(1);
    diskFault.accept(growthLsn);
    for (int nodeId = 5; nodeId <= 6; nodeId++) {
      growth.addLearner();
      growth.promoteLearner(nodeId);
    }
    secondNode.cutPower();
    secondNode.restoreDisk(image);
    scenario.commitTransaction(scenario.waitForCoordinator(4, 5, 6));

    scenario.assertNoElectionWithout(4, 5, 6);
    scenario.waitForConvergence(1, 2, 4, 5, 6);
  }

  private void copyLogUpTo(int nodeId, long maxLsn) {
    scenario.network.intercept((to, message) ->
        to == nodeId
            && message.body() instanceof Append append
            && append.events().stream().anyMatch(event -> event.getLsn() > maxLsn));
    scenario.getNode(nodeId).start();
    scenario.waitUntil(() -> scenario.getStatus(nodeId).durableLsn() > maxLsn - 20);
  }

  private void assertFirstNodeWaitsAndRejoins() {
    scenario.runFor(5_000);
    assertThat(scenario.getRole(1)).isEqualTo(Role.RECOVERING);
    assertThat(scenario.getElectionCount()).isEqualTo(2);

    scenario.network.heal();
    scenario.waitForConvergence(ALL_NODES);
  }
}
