package dev.quorate.replication.protocol;

import static dev.quorate.replication.protocol.Scenario.ALL_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.MessageBody.Append;
import dev.quorate.replication.MessageBody.VoteRequest;
import dev.quorate.replication.ReplicaSettings;
import dev.quorate.replication.ReplicaStatus.Role;
import dev.quorate.replication.protocol.Scenario.Transaction;
import dev.quorate.replication.simulation.SimulatedNetwork.Intercepted;
import dev.quorate.replication.simulation.SimulatedNode;
import dev.quorate.replication.simulation.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ElectionTest {
  private static final int TRIAL_COUNT = 51;

  @Test
  void longerLogOfEarlierTermLosesAndIsCut() {
    Scenario scenario = Scenario.start();
    scenario.network.partition(1);
    Transaction unacknowledged = scenario.begin(1);
    for (int i = 0; i < 20; i++) {
      unacknowledged.write();
    }
    unacknowledged.commit();
    scenario.electAndWaitUntilReady(2);
    scenario.commitTransaction(2);
    assertThat(scenario.getStatus(1).lastLsn()).isGreaterThan(scenario.getStatus(2).lastLsn());

    scenario.getNode(2).kill();
    scenario.network.heal();
    List<Intercepted> restriction = scenario.restrictCandidacy(1);
    scenario.runFor(2_000);
    assertThat(scenario.cluster.findCoordinator()).isNull();

    scenario.network.stopIntercepting(restriction);
    scenario.waitForConvergence(1, 3, 4, 5);
    assertThat(unacknowledged.isCommitted()).isFalse();
  }

  @Test
  void mostCompleteLogWinsInOneTerm() {
    Scenario scenario = Scenario.start();
    scenario.blockEventsTo(2, 3, 5);
    Transaction transaction = scenario.begin(1).write().commit();
    scenario.runFor(20);
    scenario.getNode(1).kill();
    scenario.network.heal();

    assertThat(scenario.waitForCoordinator(2, 3, 4, 5)).isEqualTo(4);
    assertThat(scenario.getStatus(4).term()).isEqualTo(2);
    assertThat(transaction.isCommitted()).isTrue();
    assertThat(scenario.getProcess(4).getNotices()).anyMatch(n -> n.startsWith("standing for"));
  }

  @Test
  void deferenceToNodeThatCannotWinExpires() {
    Scenario scenario = Scenario.start();
    scenario.restrictCandidacy(5);
    long startMillis = scenario.cluster.getNowMillis();
    scenario.getNode(1).kill();
    scenario.waitForCoordinator(5);
    assertThat(scenario.cluster.getNowMillis() - startMillis).isBetween(100L, 250L);
  }

  @Test
  void nodeCutOffFromCoordinatorAloneDisturbsNothing() {
    Scenario scenario = Scenario.start();
    scenario.network.addCut((from, to, _) -> from == 1 && to == 2);
    scenario.runFor(5_000);
    assertThat(scenario.getRole(2)).isEqualTo(Role.CANDIDATE);

    scenario.network.heal();
    scenario.commitTransaction(1);
    scenario.waitForConvergence(ALL_NODES);
    assertThat(scenario.getStatus(2).term()).isEqualTo(1);
  }

  @Test
  void coordinatorThatCanSendButNotReceiveIsReplaced() {
    Scenario scenario = Scenario.start();
    scenario.network.addCut((_, to, _) -> to == 1);
    scenario.runFor(700);
    assertThat(scenario.getRole(1)).isNotEqualTo(Role.COORDINATOR);
    scenario.commitTransaction(scenario.waitForCoordinator(2, 3, 4, 5));
  }

  @Test
  void killedCoordinatorIsReplacedWithoutTimeout() {
    assertThat(measureOutages(SimulatedNode::kill)).allMatch(millis -> millis < 300);
  }

  @Test
  void silentCoordinatorIsReplacedWithinOneSecond() {
    assertThat(measureOutages(SimulatedNode::cutPower)).allMatch(millis -> millis < 1_000);
  }

  private static List<Long> measureOutages(Consumer<SimulatedNode> fault) {
    List<Long> outages = new ArrayList<>();
    for (int seed = 0; seed < TRIAL_COUNT; seed++) {
      Scenario scenario = Scenario.start(seed, ReplicaSettings.DEFAULTS);
      Workload.start(scenario.cluster, 2);
      scenario.runFor(100 + seed);
      scenario.cluster.resetOutage();
      fault.accept(scenario.getNode(1));
      scenario.runFor(1_200);
      outages.add(scenario.cluster.getLongestOutageMillis());
    }
    return outages;
  }

  @Test
  void electionFinishesWhenEverySyncTakesAlmostTheTimeout() {
    Scenario scenario = Scenario.start();
    scenario.cluster.getNodes().forEach(node -> node.setDiskLatency(400, 500));
    scenario.getNode(1).kill();
    scenario.commitTransaction(scenario.waitForCoordinator(2, 3, 4, 5));
    assertThat(scenario.getElectionCount()).isEqualTo(2);
  }

  @Test
  void voteSurvivesRestart() {
    Scenario scenario = Scenario.start();
    List<Intercepted> requests =
        scenario.network.intercept((_, message) -> message.body() instanceof VoteRequest);
    scenario.getNode(1).kill();
    // Two candidates campaign in term 2, and neither hears of the other's term.
    scenario.network.addCut((from, to, _) -> from + to == 5);
    scenario.waitUntil(
        () -> scenario.getStatus(2).term() == 2 && scenario.getStatus(3).term() == 2);
    scenario.network.intercept((_, message) -> message.body() instanceof Append);

    scenario.network.deliver(selectFrom(2, requests));
    scenario.waitUntil(() -> scenario.getRole(2) == Role.COORDINATOR);
    scenario.network.partition(2);
    scenario.runFor(5);
    scenario.restart(4);
    scenario.restart(5);
    scenario.network.deliver(selectFrom(3, requests));
    scenario.runFor(50);
    assertThat(scenario.getRole(3)).isEqualTo(Role.CANDIDATE);
  }

  private static List<Intercepted> selectFrom(int senderId, List<Intercepted> requests) {
    return requests.stream()
        .filter(request -> request.message().senderId() == senderId && request.recipientId() > 3)
        .toList();
  }
}
