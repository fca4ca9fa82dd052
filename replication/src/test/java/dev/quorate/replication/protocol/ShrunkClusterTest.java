package dev.quorate.replication.protocol;

import static dev.quorate.replication.protocol.Scenario.ALL_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.ReplicaStatus.Role;
import dev.quorate.replication.simulation.Growth;
import dev.quorate.replication.simulation.SimulatedDisk;
import dev.quorate.replication.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The crash vectors of a cluster that has shrunk from five voters to three still name all five. */
class ShrunkClusterTest {
  private static final List<Integer> REMOVED_IDS = List.of(4, 5);

  private final Scenario scenario = Scenario.start();
  private final Growth growth = Growth.ofVersion3(scenario.cluster);

  @BeforeEach
  void removeTwoVoters() {
    REMOVED_IDS.forEach(growth::removeMember);
    scenario.waitForConvergence(1, 2, 3);
  }

  @Test
  void votersResumeAfterPowerLossWithoutTheRemovedNodes() {
    scenario.cluster.getNodes().forEach(SimulatedNode::cutPower);
    List.of(1, 2, 3).forEach(nodeId -> scenario.getNode(nodeId).start());
    int coordinatorId = scenario.waitForCoordinator(1, 2, 3);
    assertThat(scenario.commitTransaction(coordinatorId).isCommitted()).isTrue();
  }

  @Test
  void restartsAfterPowerLossProveNothingAndNeedNoRemovedNodes() {
    scenario.cluster.getNodes().forEach(SimulatedNode::cutPower);
    for (int startCount = 0; startCount < 9; startCount++) {
      SimulatedNode node = scenario.getNode(startCount % 3 + 1);
      node.start();
      scenario.runFor(100);
      assertThat(node.getStatus().role()).isEqualTo(Role.RECOVERING);
      node.kill();
    }
    List.of(1, 2, 3).forEach(nodeId -> scenario.getNode(nodeId).start());
    int coordinatorId = scenario.waitForCoordinator(1, 2, 3);
    assertThat(scenario.commitTransaction(coordinatorId).isCommitted()).isTrue();
  }

  @Test
  void removedNodesDoNotOutvoteTheLastCurrentDisk() {
    scenario.getNode(3).kill();
    SimulatedDisk image = scenario.getNode(1).getDisk().copy();
    scenario.commitTransaction(1);
    scenario.getNode(1).restoreDisk(image);
    scenario.assertNoElectionWithout(2);
    scenario.waitForConvergence(1, 2, 3);
  }

  @Test
  void oldDisksWaitForNewVotersThatReuseRemovedIds() {
    SimulatedDisk firstImage = scenario.getNode(1).getDisk().copy();
    SimulatedDisk secondImage = scenario.getNode(2).getDisk().copy();
    List.of(1, 2, 3).forEach(nodeId -> scenario.getNode(nodeId).freezeCommandLine());
    scenario.getNode(3).kill();
    for (int nodeId : REMOVED_IDS) {
      SimulatedNode node = scenario.getNode(nodeId);
      node.cutPower();
      node.wipeDisk();
      growth.addLearner(node);
      growth.promoteLearner(nodeId);
    }
    scenario.commitTransaction(1);
    scenario.getNode(1).restoreDisk(firstImage);
    scenario.getNode(2).restoreDisk(secondImage);
    scenario.assertNoElectionWithout(4, 5);
    scenario.waitForConvergence(ALL_NODES);
  }

  @Test
  void oldDisksWaitForReaddedVotersThatKeptTheirIncarnations() {
    SimulatedDisk firstImage = scenario.getNode(1).getDisk().copy();
    SimulatedDisk secondImage = scenario.getNode(2).getDisk().copy();
    List.of(1, 2, 3).forEach(nodeId -> scenario.getNode(nodeId).freezeCommandLine());
    scenario.getNode(3).kill();
    for (int nodeId : REMOVED_IDS) {
      growth.addLearner(scenario.getNode(nodeId));
      growth.promoteLearner(nodeId);
    }
    scenario.commitTransaction(1);
    scenario.getNode(1).restoreDisk(firstImage);
    scenario.getNode(2).restoreDisk(secondImage);
    scenario.assertNoElectionWithout(4, 5);
    scenario.waitForConvergence(ALL_NODES);
  }

  @Test
  void movedDisksAreUnprovenAndNeedNoRemovedNodes() {
    scenario.commitTransaction(1);
    scenario.waitForConvergence(1, 2, 3);
    List.of(4, 5).forEach(nodeId -> scenario.getNode(nodeId).cutPower());
    List.of(1, 2, 3).forEach(nodeId -> scenario.getNode(nodeId).moveDisk());
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      scenario.getNode(nodeId).start();
      assertThat(scenario.getNode(nodeId).isProven()).isFalse();
    }
    int coordinatorId = scenario.waitForCoordinator(1, 2, 3);
    assertThat(scenario.commitTransaction(coordinatorId).isCommitted()).isTrue();
  }

  @Test
  void emptyDiskElectsALogWithItsLostEventsWithoutTheRemovedNodes() {
    scenario.getNode(1).wipeDisk();
    List.of(2, 3, 4, 5).forEach(nodeId -> scenario.getNode(nodeId).cutPower());
    List.of(1, 2).forEach(nodeId -> scenario.getNode(nodeId).start());
    scenario.runFor(500);
    scenario.getNode(1).kill();
    List.of(1, 3).forEach(nodeId -> scenario.getNode(nodeId).start());
    int coordinatorId = scenario.waitForCoordinator(2, 3);
    assertThat(scenario.commitTransaction(coordinatorId).isCommitted()).isTrue();
  }

  @Test
  void oldDiskElectsALogWithItsLostEventsWithoutTheRemovedNodes() {
    SimulatedDisk image = scenario.getNode(1).getDisk().copy();
    scenario.commitTransaction(1);
    scenario.waitForConvergence(1, 2, 3);
    scenario.getNode(1).restoreDisk(image);
    List.of(2, 3, 4, 5).forEach(nodeId -> scenario.getNode(nodeId).cutPower());
    List.of(1, 2, 3).forEach(nodeId -> scenario.getNode(nodeId).start());
    int coordinatorId = scenario.waitForCoordinator(2, 3);
    assertThat(scenario.commitTransaction(coordinatorId).isCommitted()).isTrue();
  }
}
