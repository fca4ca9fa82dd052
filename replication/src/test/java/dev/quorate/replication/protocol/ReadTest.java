package dev.quorate.replication.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.MessageBody.Acknowledgment;
import dev.quorate.replication.MessageBody.CommitReport;
import dev.quorate.replication.MessageBody.ReadReply;
import dev.quorate.replication.MessageBody.TermConfirmation;
import dev.quorate.replication.Replica;
import dev.quorate.replication.ReplicaStatus.Role;
import dev.quorate.replication.simulation.SimulatedNetwork.Cut;
import dev.quorate.replication.simulation.SimulatedNetwork.Intercepted;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** At cluster version 3 heartbeat rounds confirm the reads, and from version 4 probes do. */
@ParameterizedClass
@ValueSource(ints = {3, 4})
class ReadTest {
  private final Scenario scenario = Scenario.start();

  ReadTest(int clusterVersion) {
    scenario.cluster.setClusterVersions(_ -> clusterVersion);
  }

  @Test
  void followerReadCoversCommitThatItHasNotReceived() {
    scenario.blockEventsTo(5);
    scenario.commitTransaction(1);
    scenario.getProcess(5).requestRead();
    scenario.runFor(20);
    assertThat(getReadLsns(5)).containsExactly(4L);
    assertThat(scenario.getStatus(5).appliedLsn()).isEqualTo(2);
  }

  @Test
  void newCoordinatorConfirmsNoReadBeforeItsOpeningEventCommits() {
    scenario.commitTransaction(1);
    scenario.getNode(1).kill();
    Cut cut = scenario.blockEventsTo(2, 3, 4, 5);
    scenario.waitUntil(() -> scenario.getElectionCount() == 2);
    for (int id = 2; id <= 5; id++) {
      scenario.getProcess(id).requestRead();
    }
    scenario.runFor(300);
    for (int id = 2; id <= 5; id++) {
      assertThat(getReadLsns(id)).isEmpty();
    }

    scenario.network.removeCut(cut);
    scenario.waitUntil(() -> !getReadLsns(2).isEmpty());
    assertThat(getReadLsns(2)).containsExactly(5L);
  }

  @Test
  void repliesToEarlierRoundsConfirmNoLaterRead() {
    List<Intercepted> replies =
        scenario.network.intercept((_, message) ->
            message.body() instanceof Acknowledgment || message.body() instanceof TermConfirmation);
    // Only this first read precedes the earlier replies.
    scenario.getProcess(1).requestRead();
    scenario.runFor(200);
    scenario.getProcess(1).requestRead();
    List<Intercepted> earlierReplies = List.copyOf(replies);
    scenario.runFor(20);
    scenario.network.deliver(earlierReplies);
    scenario.runFor(20);
    assertThat(earlierReplies).isNotEmpty();
    assertThat(getReadLsns(1)).hasSize(1);

    scenario.network.deliver(replies);
    scenario.runFor(20);
    assertThat(getReadLsns(1)).hasSize(2);
  }

  @Test
  void replyToEarlierProcessConfirmsNoRead() {
    List<Intercepted> replies =
        scenario.network.intercept((_, message) ->
            message.body() instanceof ReadReply || message.body() instanceof CommitReport);
    scenario.getProcess(2).requestRead();
    scenario.waitUntil(() -> !replies.isEmpty());
    List<Intercepted> earlierReplies = List.copyOf(replies);
    scenario.restart(2);
    scenario.commitTransaction(1);
    scenario.getProcess(2).requestRead();
    scenario.runFor(100);
    scenario.network.deliver(earlierReplies);
    assertThat(getReadLsns(2)).isEmpty();
  }

  @Test
  void pausedCoordinatorWakesFenced() {
    scenario.getNode(1).setPaused(true);
    scenario.commitTransaction(scenario.waitForCoordinator(2, 3, 4, 5));
    scenario.network.partition(1);
    scenario.getProcess(1).requestRead();
    scenario.getNode(1).setPaused(false);
    assertThat(scenario.getProcess(1).getReadyTerm()).isZero();
    scenario.runFor(1_000);
    assertThat(getReadLsns(1)).isEmpty();

    scenario.network.heal();
    scenario.waitUntil(() -> !getReadLsns(1).isEmpty());
    assertThat(getReadLsns(1)).containsExactly(5L);
  }

  @Test
  void deposedCoordinatorThatSuspectsNothingConfirmsNoRead() {
    scenario.cluster.getNodes().stream()
        .skip(1)
        .forEach(node -> node.submit(replica -> replica.onConnectionClosed(1)));
    scenario.network.partition(1);
    scenario.commitTransaction(scenario.waitForCoordinator(2, 3, 4, 5));
    assertThat(scenario.getRole(1)).isEqualTo(Role.COORDINATOR);
    scenario.getProcess(1).requestRead();
    scenario.runFor(1_000);
    assertThat(getReadLsns(1)).isEmpty();
  }

  @Test
  void readsBetweenTwoFlushesShareRound() {
    Replica replica = scenario.getProcess(2).getReplica();
    long round = replica.requestRead();
    assertThat(replica.requestRead()).isEqualTo(round);
    replica.flush();
    assertThat(replica.requestRead()).isEqualTo(round + 1);
  }

  private List<Long> getReadLsns(int nodeId) {
    return scenario.getProcess(nodeId).getConfirmedReadLsns();
  }
}
