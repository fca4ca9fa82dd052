package dev.quorate.replication.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.MembershipChange;
import dev.quorate.replication.MessageBody.ReadProbe;
import dev.quorate.replication.MessageBody.TermConfirmation;
import dev.quorate.replication.ReplicaStatus.Role;
import dev.quorate.replication.RequestRefusedException;
import dev.quorate.replication.simulation.SimulatedCluster;
import dev.quorate.replication.simulation.SimulatedNetwork.Intercepted;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 coordinates, and node 2 reads. */
class ReadProberTest {
  private final Scenario scenario = Scenario.start();

  @ParameterizedTest
  @CsvSource({"3, 2", "4, 1"})
  void countsRoundTripsOfFollowerRead(int clusterVersion, int expectedRoundTripCount) {
    scenario.cluster.setClusterVersions(_ -> clusterVersion);
    List<Intercepted> inTransit = scenario.network.intercept((_, _) -> true);
    scenario.getProcess(2).requestRead();
    scenario.runFor(4);
    for (int hop = 0; hop < 2 * expectedRoundTripCount; hop++) {
      assertThat(getReadCount()).isZero();
      List<Intercepted> arriving = List.copyOf(inTransit);
      inTransit.clear();
      scenario.network.deliver(arriving);
      scenario.runFor(4);
    }
    assertThat(getReadCount()).isEqualTo(1);
  }

  @Test
  void asksOneVoterAndThenTheOthers() {
    measureReadMillis();
    List<Intercepted> probes =
        scenario.network.intercept((_, message) -> message.body() instanceof ReadProbe);
    scenario.getProcess(2).requestRead();
    scenario.runFor(3);
    assertThat(probes).extracting(Intercepted::recipientId).hasSize(2).contains(1);
    scenario.runFor(20);
    assertThat(probes).extracting(Intercepted::recipientId).containsOnly(1, 3, 4, 5);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void pausedVoterDelaysOneReadBriefly(int voterId) {
    measureReadMillis();
    scenario.getNode(voterId).setPaused(true);
    assertThat(measureReadMillis()).isLessThan(25);
    assertThat(measureReadMillis()).isLessThanOrEqualTo(5);
  }

  @Test
  void followerThatReachesOnlyCoordinatorReads() {
    scenario.network.addCut((from, to, _) -> from == 2 && to != 1);
    assertThat(measureReadMillis()).isLessThan(100);
    assertThat(measureReadMillis()).isLessThan(15);
  }

  @Test
  void followerOfDeposedCoordinatorConfirmsNoRead() {
    measureReadMillis();
    deposeCoordinator(3, 4, 5);
    assertReadIsNotConfirmed();
  }

  @Test
  void voterThatForgotItsVoteConfirmsNoTerm() {
    deposeCoordinator(3, 4, 5);
    scenario.getNode(3).cutPower();
    scenario.getNode(3).wipeDisk();
    scenario.network.heal();
    scenario.network.partition(4, 5);
    scenario.runFor(10);
    scenario.getNode(3).start();
    assertReadIsNotConfirmed();
  }

  @Test
  void confirmationForEarlierProcessConfirmsNoRead() {
    List<Intercepted> confirmations =
        scenario.network.intercept((_, message) -> message.body() instanceof TermConfirmation);
    measureReadMillis();
    scenario.restart(2);
    scenario.waitForConvergence(Scenario.ALL_NODES);
    deposeCoordinator(3, 4, 5);
    scenario.getProcess(2).requestRead();
    scenario.runFor(10);
    scenario.network.deliver(confirmations);
    assertReadIsNotConfirmed();
  }

  @Test
  void removedVoterDoesNotCountForReaderWithOldConfiguration() throws RequestRefusedException {
    scenario.cluster.addNode().start();
    scenario.blockEventsTo(2);
    commitChange(new MembershipChange.AddLearner(6, SimulatedCluster.getAddress(6)));
    scenario.waitForConvergence(6);
    commitChange(new MembershipChange.Promote(6));
    commitChange(new MembershipChange.Remove(3));
    deposeCoordinator(4, 5, 6);
    assertThat(scenario.getStatus(2).configuration().isVoter(3)).isTrue();
    assertReadIsNotConfirmed();
  }

  private void commitChange(MembershipChange change) throws RequestRefusedException {
    long lsn = scenario.getProcess(1).getReplica().changeMembership(change);
    scenario.waitUntil(() -> scenario.getStatus(1).commitLsn() >= lsn);
  }

  /** Lets three voters commit in a new term, of which the other nodes hear nothing. */
  private void deposeCoordinator(int firstId, int secondId, int thirdId) {
    scenario.network.partition(firstId, secondId, thirdId);
    scenario.runFor(5);
    for (int nodeId : List.of(firstId, secondId, thirdId)) {
      scenario.getNode(nodeId).submit(replica -> replica.onConnectionClosed(1));
    }
    scenario.commitTransaction(scenario.waitForCoordinator(firstId, secondId, thirdId));
  }

  private void assertReadIsNotConfirmed() {
    assertThat(scenario.getRole(1)).isEqualTo(Role.COORDINATOR);
    int readCount = getReadCount();
    scenario.getProcess(2).requestRead();
    scenario.runFor(1_000);
    assertThat(getReadCount()).isEqualTo(readCount);
  }

  private long measureReadMillis() {
    long startMillis = scenario.cluster.getNowMillis();
    int readCount = getReadCount();
    scenario.getProcess(2).requestRead();
    scenario.waitUntil(() -> getReadCount() > readCount);
    return scenario.cluster.getNowMillis() - startMillis;
  }

  private int getReadCount() {
    return scenario.getProcess(2).getConfirmedReadLsns().size();
  }
}
