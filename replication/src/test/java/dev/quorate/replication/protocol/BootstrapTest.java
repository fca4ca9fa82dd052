package dev.quorate.replication.protocol;

import static dev.quorate.replication.protocol.Scenario.ALL_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.ReplicaSettings;
import dev.quorate.replication.ReplicaStatus.Role;
import dev.quorate.replication.Startup.Mode;
import dev.quorate.replication.protocol.Scenario.Transaction;
import dev.quorate.replication.simulation.SimulatedNode;
import org.junit.jupiter.api.Test;

class BootstrapTest {
  private final Scenario scenario = new Scenario(0, ReplicaSettings.DEFAULTS);

  @Test
  void waitsForEveryListedNode() {
    for (int id = 1; id <= 4; id++) {
      scenario.getNode(id).start(Mode.BOOTSTRAP);
    }
    scenario.runFor(5_000);
    assertThat(scenario.getStatus(1).term()).isZero();

    scenario.getNode(5).start();
    scenario.waitForConvergence(ALL_NODES);
    assertThat(scenario.getStatus(5).clusterId())
        .isNotEqualTo(Configuration.NO_CLUSTER)
        .isEqualTo(scenario.getStatus(1).clusterId());
  }

  @Test
  void emptyNodesWithoutFlagCreateNoCluster() {
    scenario.cluster.getNodes().forEach(SimulatedNode::start);
    scenario.runFor(5_000);
    assertThat(scenario.getElectionCount()).isZero();
    assertThat(scenario.getRole(1)).isEqualTo(Role.RECOVERING);
  }

  @Test
  void wipedNodeWithFlagJoinsExistingCluster() {
    scenario.cluster.bootstrap();
    scenario.waitForConvergence(ALL_NODES);
    long clusterId = scenario.getStatus(1).clusterId();

    scenario.getNode(1).wipeDisk();
    scenario.getNode(1).start(Mode.BOOTSTRAP);
    scenario.waitForConvergence(ALL_NODES);
    assertThat(scenario.getStatus(1).clusterId()).isEqualTo(clusterId);
  }

  @Test
  void onlyNodeThatLostItsDataCreatesNoEmptyClusterEvenIfTrusted() {
    Scenario single = new Scenario(0, ReplicaSettings.DEFAULTS, 1);
    SimulatedNode node = single.getNode(1);
    node.start(Mode.BOOTSTRAP);
    single.commitTransaction(single.waitForCoordinator(1));
    single.runFor(100);

    node.loseLogAndRows();
    node.start(Mode.BOOTSTRAP);
    single.runFor(3_000);
    assertThat(single.getStatus(1).waitReason()).contains("backup").doesNotContain("--trust-disk");

    node.kill();
    node.start(Mode.TRUST_DISK);
    single.runFor(3_000);
    assertThat(single.getElectionCount()).isEqualTo(1);
  }

  @Test
  void survivesPowerLossAndWipeBeforeAllNodesHaveEvents() {
    scenario.blockEventsTo(4, 5);
    scenario.cluster.bootstrap();
    scenario.electAndWaitUntilReady(1);
    Transaction transaction = scenario.commitTransaction(1);
    scenario.runFor(100);

    scenario.cluster.getNodes().forEach(SimulatedNode::cutPower);
    scenario.getNode(1).wipeDisk();
    scenario.network.heal();
    scenario.cluster.getNodes().forEach(SimulatedNode::start);
    scenario.waitForConvergence(ALL_NODES);
    assertThat(transaction.isCommitted()).isTrue();
  }
}
