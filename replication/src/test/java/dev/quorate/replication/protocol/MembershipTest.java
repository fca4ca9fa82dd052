package dev.quorate.replication.protocol;

import static dev.quorate.replication.protocol.Scenario.ALL_NODES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.replication.IncarnationVector;
import dev.quorate.replication.MembershipChange;
import dev.quorate.replication.MembershipChange.AddLearner;
import dev.quorate.replication.MembershipChange.Promote;
import dev.quorate.replication.MembershipChange.Remove;
import dev.quorate.replication.MessageBody;
import dev.quorate.replication.PeerMessage;
import dev.quorate.replication.Replica;
import dev.quorate.replication.RequestRefusedException;
import dev.quorate.replication.protocol.Scenario.Transaction;
import dev.quorate.replication.simulation.SimulatedCluster;
import dev.quorate.replication.simulation.SimulatedNetwork.Cut;
import dev.quorate.replication.simulation.SimulatedNode;
import dev.quorate.replication.simulation.Workload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest {
  private static final MembershipChange ADD_NODE_6 =
      new AddLearner(6, SimulatedCluster.getAddress(6));

  private final Scenario scenario = Scenario.start();
  private final SimulatedNode node6 = scenario.cluster.addNode();

  @Test
  void replacesMachineUnderLoad() throws RequestRefusedException {
    Workload.start(scenario.cluster, 3);
    scenario.cluster.resetOutage();
    scenario.getNode(5).cutPower();
    node6.start();
    commitChange(ADD_NODE_6);
    scenario.runFor(500);
    commitChange(new Promote(6));
    commitChange(new Remove(5));
    assertThat(scenario.cluster.getLongestOutageMillis()).isLessThan(60);

    scenario.getNode(1).kill();
    scenario.getNode(2).kill();
    scenario.waitForCoordinator(3, 4, 6);
  }

  @Test
  void learnerCountsTowardNoQuorumButReads() throws RequestRefusedException {
    addCurrentLearner();
    scenario.blockEventsTo(3, 4, 5);
    Transaction transaction = scenario.begin(1).write().commit();
    scenario.getProcess(6).requestRead();
    scenario.runFor(300);
    assertThat(transaction.isCommitted()).isFalse();
    assertThat(scenario.getProcess(6).getConfirmedReadLsns()).hasSize(1);
  }

  @Test
  void refusesSecondChangeBeforeFirstCommits() throws RequestRefusedException {
    getReplica(1).changeMembership(new Remove(5));
    assertRefused(1, new Remove(4), "not yet committed");
  }

  @Test
  void refusesChangeBeforeCommitInCurrentTerm() {
    scenario.getNode(1).kill();
    scenario.blockEventsTo(3, 4, 5);
    scenario.elect(2);
    assertRefused(2, new Remove(1), "not the coordinator");
  }

  @Test
  void refusesInvalidChanges() throws RequestRefusedException {
    assertRefused(1, new Remove(1), "switch over");
    assertRefused(1, new Remove(9), "not a member");
    assertRefused(1, new Promote(2), "already a voter");
    assertRefused(1, new AddLearner(2, "other:1"), "already a member");
    assertRefused(1, new AddLearner(0, "other:1"), "node ID 0");
    commitChange(ADD_NODE_6);
    assertRefused(1, new Promote(6), "has not caught up");
    scenario.getNode(4).kill();
    scenario.getNode(5).kill();
    scenario.runFor(600);
    assertRefused(1, new Remove(3), "no majority");
  }

  @Test
  void cutRevertsConfiguration() throws RequestRefusedException {
    scenario.network.partition(1);
    getReplica(1).changeMembership(new Remove(5));
    assertThat(scenario.getStatus(1).configuration().isVoter(5)).isFalse();
    scenario.waitForCoordinator(2, 3, 4, 5);
    scenario.network.heal();
    scenario.waitForConvergence(ALL_NODES);
    assertThat(scenario.getStatus(1).configuration().isVoter(5)).isTrue();
  }

  @Test
  void learnerThatMissedItsPromotionVotes() throws RequestRefusedException {
    addCurrentLearner();
    Cut cut = scenario.blockEventsTo(6);
    commitChange(new Promote(6));
    scenario.runFor(100);
    scenario.getNode(1).kill();
    scenario.getNode(2).kill();
    scenario.elect(3);
    assertThat(scenario.getStatus(6).configuration().isVoter(6)).isFalse();
    scenario.network.removeCut(cut);
    scenario.waitForConvergence(3, 4, 5, 6);
  }

  @Test
  void learnerNeverOutranksVoterThatCountsOnItsVote() throws RequestRefusedException {
    addCurrentLearner();
    Cut cut = scenario.blockEventsTo(3, 4, 5, 6);
    getReplica(1).changeMembership(new Promote(6));
    scenario.runFor(30);
    scenario.getNode(1).kill();
    scenario.network.removeCut(cut);
    scenario.blockEventsTo(2, 4, 5);
    scenario.elect(3);
    scenario.runFor(30);
    scenario.getNode(3).kill();
    scenario.network.heal();
    scenario.waitForCoordinator(2);
  }

  @Test
  void removedNodeDisturbsNothing() throws RequestRefusedException {
    commitChange(new Remove(5));
    scenario.runFor(5_000);
    assertThat(scenario.getStatus(5).term()).isEqualTo(1);
    scenario.commitTransaction(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void removedVoterOrLearnerFindsOut(int nodeId) throws RequestRefusedException {
    addCurrentLearner();
    commitChange(new Remove(nodeId));
    scenario.runFor(1_200);
    assertThat(scenario.getStatus(nodeId).waitReason()).contains("removed");
  }

  @Test
  void limitsTheNodeIdsButReusesThoseOfRemovedMembers() throws RequestRefusedException {
    addCurrentLearner();
    commitChange(new Remove(6));
    node6.cutPower();
    node6.wipeDisk();
    for (int nodeId = 100; nodeId < 500; nodeId++) {
      IncarnationVector vector = IncarnationVector.EMPTY.withIncarnation(nodeId, 1);
      PeerMessage request = new PeerMessage(nodeId, 0, vector, new MessageBody.StaleNotice());
      scenario.getNode(1).submit(replica -> replica.onMessage(request));
    }
    scenario.runFor(500);

    assertRefused(1, new AddLearner(499, "host:1"), "the ID of a removed member");
    addCurrentLearner();
    commitChange(new Promote(6));
  }

  private void addCurrentLearner() throws RequestRefusedException {
    node6.start();
    commitChange(ADD_NODE_6);
    scenario.waitForConvergence(6);
  }

  private void commitChange(MembershipChange change) throws RequestRefusedException {
    long lsn = getReplica(1).changeMembership(change);
    scenario.waitUntil(() -> scenario.getStatus(1).commitLsn() >= lsn);
  }

  private void assertRefused(int nodeId, MembershipChange change, String reason) {
    assertThatThrownBy(() -> getReplica(nodeId).changeMembership(change))
        .isInstanceOf(RequestRefusedException.class)
        .hasMessageContaining(reason);
  }

  private Replica getReplica(int nodeId) {
    return scenario.getProcess(nodeId).getReplica();
  }
}
