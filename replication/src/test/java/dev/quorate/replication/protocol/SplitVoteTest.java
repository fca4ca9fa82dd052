package dev.quorate.replication.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.replication.LogPosition;
import dev.quorate.replication.Member;
import dev.quorate.replication.MessageBody;
import dev.quorate.replication.PeerMessage;
import dev.quorate.replication.Replica;
import dev.quorate.replication.ReplicaStatus.Role;
import dev.quorate.replication.RequestRefusedException;
import dev.quorate.replication.simulation.SimulatedNetwork.Intercepted;
import dev.quorate.replication.simulation.SimulatedNetwork.Topology;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Five nodes are 150 ms apart, and node 1 coordinates term 1. */
class SplitVoteTest {
  private final Scenario scenario = Scenario.start();

  @BeforeEach
  void delayLinks() {
    scenario.network.setDelays(new Topology(5, 150)::getDelayMillis);
    scenario.runFor(3_000);
  }

  @Test
  void worseCandidateWithdrawsAndReleasesItsVoter() {
    PeerMessage heartbeat = interceptHeartbeat();
    scenario.getNode(1).cutPower();
    scenario.getNode(5).cutPower();

    startElection(3, heartbeat);
    scenario.runFor(30);
    startElection(2, heartbeat);

    assertThat(scenario.waitForCoordinator(2, 3, 4)).isEqualTo(2);
    assertThat(scenario.getStatus(2).term()).as(scenario.cluster::describe).isEqualTo(2);
  }

  @Test
  void votesThatArriveAfterAWithdrawalElectNoSecondCoordinator() {
    PeerMessage heartbeat = interceptHeartbeat();
    scenario.getNode(1).cutPower();
    List<Intercepted> votes =
        scenario.network.intercept(
            (to, message) -> to == 3 && message.body() instanceof MessageBody.Vote);

    startElection(3, heartbeat);
    scenario.runFor(30);
    startElection(2, heartbeat);
    scenario.waitUntil(() -> scenario.getProcess(2).isCoordinator());
    assertThat(votes).map(vote -> vote.message().senderId()).contains(4, 5);
    scenario.network.deliver(votes);

    assertThat(scenario.waitForCoordinator(2, 3)).isEqualTo(2);
    assertThat(scenario.getElectionCount()).isEqualTo(2);
  }

  @Test
  void withdrawalReleasesOnlyTheVotesForItsSender() {
    PeerMessage heartbeat = interceptHeartbeat();
    scenario.getNode(1).cutPower();
    scenario.network.addCut((from, to, _) -> from == 2 && to == 3);
    scenario.network.addCut((from, to, _) -> from == 3 && to == 2);
    scenario.network.intercept(
        (_, message) -> message.body() instanceof MessageBody.Heartbeat || message.isBulk());

    startElection(2, heartbeat);
    scenario.runFor(30);
    startElection(3, heartbeat);
    scenario.runFor(100);
    PeerMessage withdrawal =
        new PeerMessage(1, 2, heartbeat.incarnations(), new MessageBody.Withdrawal());
    scenario.network.deliver(
        List.of(new Intercepted(4, withdrawal), new Intercepted(5, withdrawal)));
    scenario.network.addCut((from, _, _) -> from == 2);
    scenario.runFor(200);

    assertThat(scenario.getProcess(2).isCoordinator()).isTrue();
    assertThat(scenario.getProcess(3).isCoordinator()).isFalse();
  }

  @Test
  void onlyNodeThatCanWinIsNeitherRefusedNorDefers() {
    scenario.blockEventsTo(2, 3, 4, 5);
    for (int nodeId : List.of(4, 5)) {
      scenario.getNode(nodeId).wipeDisk();
      scenario.getNode(nodeId).start();
    }
    scenario.begin(1).write().commit();
    scenario.waitUntil(() -> !scenario.getProcess(1).isCoordinator());
    long startMillis = scenario.cluster.getNowMillis();
    scenario.network.heal();

    scenario.waitUntil(() -> scenario.getProcess(1).isCoordinator());

    assertThat(scenario.cluster.getNowMillis() - startMillis)
        .as(scenario.cluster::describe)
        .isLessThan(900);
  }

  @Test
  void votersRefuseTheWorseOfTwoRivalsThatDoNotHearEachOther() {
    PeerMessage heartbeat = interceptHeartbeat();
    scenario.getNode(1).cutPower();
    scenario.network.addCut((from, to, _) -> from * to == 2 * 3);
    scenario.network.setDelays((from, to) -> from == 2 && to == 5 ? 85 : from == 2 ? 65 : 75);
    scenario.restrictCandidacy(3);

    startElection(2, heartbeat);
    startElection(3, heartbeat);
    scenario.waitUntil(
        () -> scenario.getRole(4) == Role.CANDIDATE && scenario.getRole(5) == Role.CANDIDATE);
    scenario.runFor(400);

    assertThat(scenario.getStatus(3).term()).as(scenario.cluster::describe).isEqualTo(2);
  }

  @Test
  void worseCandidateAlsoWithdrawsForOneThatItSuspects() {
    PeerMessage heartbeat = interceptHeartbeat();
    scenario.getNode(1).cutPower();
    scenario.getNode(5).cutPower();
    scenario.network.intercept(
        (_, message) -> message.body() instanceof MessageBody.PreVoteRequest);
    PeerMessage resignation =
        new PeerMessage(1, 1, heartbeat.incarnations(), new MessageBody.Resignation(2));
    scenario.network.deliver(List.of(new Intercepted(3, resignation)));
    scenario.waitUntil(() -> scenario.getRole(3) == Role.CANDIDATE);
    scenario.network.heal();
    scenario.restrictCandidacy(3);
    scenario.waitUntil(() -> scenario.getStatus(3).term() == 2);
    PeerMessage request =
        new PeerMessage(
            2,
            2,
            heartbeat.incarnations(),
            new MessageBody.VoteRequest(new LogPosition(1, scenario.getStatus(2).lastLsn())));

    scenario.network.deliver(List.of(new Intercepted(3, request)));
    scenario.runFor(5);

    assertThat(scenario.getRole(3)).isEqualTo(Role.FOLLOWER);
  }

  @Test
  void successorServesAWriteBeforeItHandsOver() throws RequestRefusedException {
    scenario.getNode(1).kill();
    int successorId = scenario.waitForCoordinator(2, 3, 4, 5);
    Replica successor = scenario.getProcess(successorId).getReplica();

    assertThatThrownBy(() -> successor.startHandover(Member.NO_NODE))
        .hasMessageContaining("has just taken over");
    scenario.commitTransaction(successorId);
    assertThat(successor.startHandover(Member.NO_NODE)).isNotEqualTo(successorId);
  }

  private PeerMessage interceptHeartbeat() {
    List<Intercepted> heartbeats =
        scenario.network.intercept((_, message) -> message.body() instanceof MessageBody.Heartbeat);
    scenario.waitUntil(() -> !heartbeats.isEmpty());
    scenario.network.stopIntercepting(heartbeats);
    scenario.network.deliver(heartbeats);
    return heartbeats.getFirst().message();
  }

  /** A successor that the coordinator names skips the pre-vote. */
  private void startElection(int nodeId, PeerMessage heartbeat) {
    PeerMessage resignation =
        new PeerMessage(
            1, heartbeat.term(), heartbeat.incarnations(), new MessageBody.Resignation(nodeId));
    scenario.network.deliver(List.of(new Intercepted(nodeId, resignation)));
  }
}
