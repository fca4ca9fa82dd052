package dev.quorate.replication.protocol;

import static dev.quorate.replication.protocol.Scenario.ALL_NODES;
import static dev.quorate.replication.protocol.Scenario.SMALL_LIMITS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.MessageBody.Append;
import dev.quorate.replication.MessageBody.RecoveryReply;
import dev.quorate.replication.MessageBody.VoteRequest;
import dev.quorate.replication.ReplicaStatus.Role;
import dev.quorate.replication.Startup.Mode;
import dev.quorate.replication.protocol.Scenario.Transaction;
import dev.quorate.replication.simulation.Growth;
import dev.quorate.replication.simulation.SimulatedDisk;
import dev.quorate.replication.simulation.SimulatedNetwork.Cut;
import dev.quorate.replication.simulation.SimulatedNetwork.Intercepted;
import dev.quorate.replication.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
  private final Scenario scenario = Scenario.start(SMALL_LIMITS);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nodeThatLostCommitDoesNotHelpElectWithoutIt(boolean wiped) {
    SimulatedDisk image = scenario.getNode(3).getDisk().copy();
    scenario.blockEventsTo(4, 5);
    scenario.commitTransaction(1);
    scenario.network.partition(1, 2);
    if (wiped) {
      scenario.getNode(3).wipeDisk();
    } else {
      scenario.getNode(3).restoreDisk(image);
    }
    scenario.getNode(3).start();
    scenario.runFor(5_000);
    assertThat(scenario.getElectionCount()).isEqualTo(1);
    assertThat(scenario.getRole(3)).isEqualTo(Role.RECOVERING);
    assertThat(scenario.getStatus(3).waitReason()).contains("2 of the 3 required");

    scenario.network.heal();
    scenario.waitForConvergence(ALL_NODES);
  }

  @Test
  void recoveringNodeCountsTowardNoCommitAndConfirmsNoRead() {
    scenario.network.intercept((_, message) -> message.body() instanceof RecoveryReply);
    scenario.getNode(3).wipeDisk();
    scenario.getNode(3).start();
    scenario.blockEventsTo(4, 5);
    Transaction transaction = scenario.begin(1).write().commit();
    scenario.getProcess(3).requestRead();
    scenario.runFor(500);
    assertThat(scenario.getStatus(3).durableLsn()).isEqualTo(4);
    assertThat(transaction.isCommitted()).isFalse();
    assertThat(scenario.getProcess(3).getConfirmedReadLsns()).isEmpty();
  }

  @Test
  void deposedCoordinatorCannotProveNodeThatForgotItsSuccessor() {
    // A follower with a faster clock would leave the deposed coordinator.
    scenario.getNode(1).setClockRate(0.1);
    scenario.getNode(2).setClockRate(0.1);
    Cut partition = scenario.network.partition(1, 2);
    scenario.electAndWaitUntilReady(5);
    scenario.commitTransaction(5);
    scenario.getNode(3).wipeDisk();
    scenario.runFor(10);
    scenario.network.partition(4, 5);
    scenario.network.removeCut(partition);
    scenario.getNode(3).setClockRate(0.1);
    scenario.getNode(3).start();
    Transaction conflicting = scenario.begin(1).write().commit();
    scenario.runFor(2_000);
    assertThat(scenario.getStatus(3).coordinatorId()).isEqualTo(1);
    assertThat(scenario.getRole(3)).isEqualTo(Role.RECOVERING);
    assertThat(conflicting.isCommitted()).isFalse();
  }

  @Test
  void acknowledgmentOfEarlierIncarnationStopsCounting() {
    Cut blocked = scenario.blockEventsTo(3, 4, 5);
    Transaction transaction = scenario.begin(1).write().commit();
    scenario.runFor(50);
    scenario.network.addCut((from, to, _) -> from + to == 3);
    scenario.getNode(2).wipeDisk();
    scenario.getNode(2).start();
    scenario.runFor(100);

    scenario.blockEventsTo(4, 5);
    scenario.network.removeCut(blocked);
    scenario.runFor(200);
    assertThat(scenario.getStatus(3).durableLsn()).isEqualTo(4);
    assertThat(transaction.isCommitted()).isFalse();
  }

  @Test
  void catchUpTargetIsEndOfCoordinatorsMemoryLog() {
    scenario.getNode(1).setDiskStalled(true);
    scenario.network.intercept((to, message) ->
        to != 3
            && message.body() instanceof Append append
            && append.events().stream().anyMatch(event -> event.getLsn() > 2));
    scenario.getNode(3).kill();
    scenario.getNode(2).wipeDisk();
    scenario.getNode(3).start();
    scenario.getNode(2).start();
    scenario.begin(1).commit();
    scenario.runFor(300);
    assertThat(scenario.getStatus(2).waitReason()).endsWith("to LSN 3");
  }

  @Test
  void killedMajorityResumesWithoutTheOtherNodes() {
    scenario.commitTransaction(1);
    scenario.cluster.getNodes().forEach(SimulatedNode::kill);
    for (int id = 1; id <= 3; id++) {
      scenario.getNode(id).start();
    }
    scenario.commitTransaction(scenario.waitForCoordinator(1, 2, 3));
  }

  @Test
  void fullPowerLossNeedsEveryVoterAndToleratesTwoOldDisks() {
    SimulatedDisk image = scenario.getNode(1).getDisk().copy();
    scenario.blockEventsTo(4, 5);
    scenario.commitTransaction(1);
    scenario.cluster.getNodes().forEach(SimulatedNode::cutPower);
    scenario.network.heal();
    scenario.getNode(1).restoreDisk(image);
    scenario.getNode(2).wipeDisk();
    List.of(1, 2, 4, 5).forEach(id -> scenario.getNode(id).start());
    scenario.runFor(5_000);
    assertThat(scenario.getElectionCount()).isEqualTo(1);

    scenario.getNode(3).start();
    assertThat(scenario.waitForCoordinator(ALL_NODES)).isEqualTo(3);
    scenario.waitForConvergence(ALL_NODES);
  }

  @Test
  void voterThatCannotStandNamesTheNodesThatItAwaits() {
    scenario.getNode(3).freezeCommandLine();
    List.of(4, 5).forEach(new Growth(scenario.cluster)::removeMember);
    scenario.waitForConvergence(1, 2, 3);
    scenario.cluster.getNodes().forEach(SimulatedNode::cutPower);
    scenario.getNode(3).wipeDisk();
    List.of(1, 2, 3).forEach(nodeId -> scenario.getNode(nodeId).start());
    scenario.runFor(3_000);
    assertThat(scenario.getStatus(3).waitReason()).contains("Nodes [4, 5]");

    List.of(4, 5).forEach(nodeId -> scenario.getNode(nodeId).start());
    scenario.waitForCoordinator(1, 2);
  }

  @Test
  void fullPowerLossDoesNotNeedMemberThatRebootedBeforeItsRemoval() {
    scenario.getNode(4).kill();
    scenario.getNode(5).cutPower();
    scenario.getNode(5).start();
    scenario.waitForConvergence(1, 2, 3, 5);
    new Growth(scenario.cluster).removeMember(5);
    scenario.cluster.getNodes().forEach(SimulatedNode::cutPower);
    List.of(1, 2, 3, 4).forEach(id -> scenario.getNode(id).start());
    int coordinatorId = scenario.waitForCoordinator(1, 2, 3);
    assertThat(scenario.commitTransaction(coordinatorId).isCommitted()).isTrue();
  }

  @Test
  void unanimityDoesNotCountVoteFromBeforeAnotherVotersRestart() {
    // Node 1, unproven, campaigns in term 2 and collects the votes of nodes 4 and 5.
    scenario.network.intercept((_, message) -> message.body() instanceof RecoveryReply);
    List<Intercepted> requests =
        scenario.network.intercept(
            (to, message) -> to < 4 && message.body() instanceof VoteRequest);
    List<Intercepted> restriction = scenario.restrictCandidacy(1);
    scenario.getNode(1).cutPower();
    scenario.getNode(1).start();
    scenario.waitUntil(() -> scenario.getStatus(5).term() == 2);
    scenario.runFor(10);
    SimulatedDisk image2 = scenario.getNode(2).getDisk().copy();
    SimulatedDisk image3 = scenario.getNode(3).getDisk().copy();

    // Nodes 2, 3 and 5 commit in term 3, and two of them forget it.
    Cut partition = scenario.network.partition(1, 4);
    scenario.network.stopIntercepting(requests);
    scenario.network.stopIntercepting(restriction);
    scenario.electAndWaitUntilReady(5);
    scenario.commitTransaction(5);
    scenario.network.partition(5);
    scenario.getNode(2).restoreDisk(image2);
    scenario.getNode(3).restoreDisk(image3);
    scenario.runFor(10);
    scenario.network.removeCut(partition);
    scenario.getNode(2).start();
    scenario.getNode(3).start();
    scenario.runFor(2_000);
    assertThat(scenario.getStatus(2).term()).isEqualTo(2);
    assertThat(scenario.getElectionCount()).isEqualTo(2);

    scenario.network.heal();
    scenario.waitForConvergence(ALL_NODES);
  }

  @Test
  void majorityOfEmptyDisksElectsOnlyAfterOperatorTrustsDisk() {
    scenario.commitTransaction(1);
    scenario.waitForConvergence(ALL_NODES);
    scenario.cluster.getNodes().forEach(SimulatedNode::cutPower);
    List.of(3, 4, 5).forEach(id -> scenario.getNode(id).wipeDisk());
    scenario.cluster.bootstrap();
    scenario.runFor(5_000);
    assertThat(scenario.getElectionCount()).isEqualTo(1);
    assertThat(scenario.getStatus(1).waitReason()).contains("--trust-disk");

    scenario.getNode(2).kill();
    scenario.getNode(2).start(Mode.TRUST_DISK);
    scenario.waitForCoordinator(2);
    scenario.waitForConvergence(ALL_NODES);
  }

  @Test
  void trustedMajorityResumesAfterPowerLossWithTwoMachinesGone() {
    scenario.commitTransaction(1);
    scenario.cluster.getNodes().forEach(SimulatedNode::cutPower);
    List.of(1, 2, 3).forEach(id -> scenario.getNode(id).start(Mode.TRUST_DISK));
    scenario.commitTransaction(scenario.waitForCoordinator(1, 2, 3));
  }

  @Test
  void incarnationRisesAlthoughClockWentBack() {
    scenario.getNode(2).wipeDisk();
    scenario.getNode(2).setWallClockOffset(-3_600_000);
    scenario.getNode(2).start();
    scenario.waitForConvergence(ALL_NODES);
    assertThat(scenario.getProcess(2).getNotices()).anyMatch(n -> n.contains("later incarnation"));
  }

  @Test
  void damagedLogIsRepairedFromPeersBeforeNodeVotes() {
    scenario.commitTransactions(1, 10);
    scenario.waitForConvergence(ALL_NODES);
    scenario.getNode(2).getDisk().damage(7);
    scenario.restart(2);
    assertThat(scenario.getRole(2)).isEqualTo(Role.RECOVERING);
    assertThat(scenario.getStatus(2).lastLsn()).isEqualTo(6);
    scenario.waitForConvergence(ALL_NODES);
  }

  @Test
  void damageFoundByApplierIsRepairedFromPeers() {
    scenario.commitTransactions(1, 50);
    scenario.waitForConvergence(ALL_NODES);
    scenario.restart(2);
    scenario.getNode(2).getDisk().damage(7);
    scenario.waitForConvergence(ALL_NODES);
    assertThat(scenario.getProcess(2).getNotices()).anyMatch(n -> n.contains("damaged at LSN 7"));
  }
}
