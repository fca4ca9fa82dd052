package dev.quorate.replication.protocol;

import static dev.quorate.replication.protocol.Scenario.ALL_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.CatchUpSettings;
import dev.quorate.replication.EventStatus;
import dev.quorate.replication.MessageBody.Append;
import dev.quorate.replication.Replica;
import dev.quorate.replication.ReplicaSettings;
import dev.quorate.replication.TransactionIds;
import dev.quorate.replication.protocol.Scenario.Transaction;
import dev.quorate.replication.simulation.SimulatedNetwork.Cut;
import dev.quorate.replication.simulation.SimulatedNetwork.Intercepted;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommitTest {
  @Test
  void commitWaitsForThreeSyncedCopies() {
    Scenario scenario = Scenario.start();
    for (int id = 1; id <= 3; id++) {
      scenario.getNode(id).setDiskStalled(true);
    }
    Transaction transaction = scenario.begin(1).write().commit();
    scenario.runFor(1_000);
    assertThat(transaction.isCommitted()).isFalse();
    assertThat(scenario.getProcess(4).getAppliedLsn()).isEqualTo(2);

    scenario.getNode(3).setDiskStalled(false);
    scenario.waitUntil(transaction::isCommitted);
    assertThat(scenario.getStatus(1).durableLsn()).isEqualTo(2);
  }

  @Test
  void copiesOfEarlierTermsEventDoNotCommitIt() {
    ReplicaSettings oneEventPerMessage =
        new ReplicaSettings(
            500,
            2_200,
            1,
            4_000,
            4_000,
            20_000,
            CatchUpSettings.ofFixedRetention(50_000, 200_000),
            100,
            ReplicaSettings.DEFAULTS.replacementTimeoutMillis());
    Scenario scenario = Scenario.start(oneEventPerMessage);
    scenario.blockEventsTo(3, 4, 5);
    Transaction transaction = scenario.begin(1).commit();
    scenario.runFor(20);
    scenario.getNode(1).kill();
    scenario.blockEventsTo(1, 2);
    scenario.elect(5);
    scenario.runFor(20);
    scenario.getNode(5).kill();

    scenario.network.heal();
    scenario.network.intercept((_, message) ->
        message.body() instanceof Append append
            && append.events().stream().anyMatch(event -> event.getTerm() > 1));
    scenario.getNode(1).start();
    scenario.elect(1);
    scenario.runFor(200);
    assertThat(scenario.getStatus(3).durableLsn()).isEqualTo(3);
    assertThat(scenario.getStatus(4).durableLsn()).isEqualTo(3);
    assertThat(transaction.isCommitted()).isFalse();

    scenario.getNode(1).kill();
    scenario.network.heal();
    scenario.getNode(5).start();
    scenario.electAndWaitUntilReady(5);
    scenario.waitForConvergence(2, 3, 4, 5);
    assertThat(transaction.isCommitted()).isFalse();
  }

  @Test
  void syncOfCutEventsDoesNotCountForTheirReplacements() {
    Scenario scenario = Scenario.start();
    scenario.getNode(1).setDiskLatency(1_000, 1_000);
    Cut partition = scenario.network.partition(1);
    scenario.begin(1).write().write().write().commit();
    scenario.electAndWaitUntilReady(2);
    scenario.network.removeCut(partition);
    scenario.waitUntil(() -> scenario.getStatus(1).lastLsn() == 3);

    scenario.waitUntil(() -> scenario.getNode(1).getDisk().getSyncedLsn() == 6);
    assertThat(scenario.getStatus(1).durableLsn()).isEqualTo(2);
    scenario.waitForConvergence(ALL_NODES);
  }

  @Test
  void activeEventsShareOneMessageAndWaitForNoSync() {
    Scenario scenario = Scenario.start();
    List<Intercepted> appends =
        scenario.network.intercept((to, message) ->
            to == 2 && message.body() instanceof Append append && !append.events().isEmpty());
    Transaction transaction = scenario.begin(1);
    for (int i = 0; i < 100; i++) {
      transaction.write();
    }
    scenario.runFor(25);
    assertThat(appends).hasSize(1);
    assertThat(scenario.getStatus(3).activeTransactionCount()).isEqualTo(1);
    assertThat(scenario.getStatus(3).durableLsn()).isEqualTo(2);
  }

  @Test
  void lostLastMessageIsSentAgain() {
    Scenario scenario = Scenario.start();
    scenario.blockEventsTo(2, 3, 4, 5);
    Transaction transaction = scenario.begin(1).write().commit();
    scenario.runFor(20);
    scenario.network.heal();
    scenario.runFor(100);
    assertThat(transaction.isCommitted()).isTrue();
  }

  @Test
  void appendOfEndedTermIsRefused() {
    Scenario scenario = Scenario.start();
    scenario.restart(1);
    scenario.electAndWaitUntilReady(1);
    Replica replica = scenario.getProcess(1).getReplica();
    assertThat(replica.append(1, TransactionIds.of(1, 1), EventStatus.COMMITTED, new byte[0]))
        .isEqualTo(Replica.NOT_APPENDED);
  }
}
