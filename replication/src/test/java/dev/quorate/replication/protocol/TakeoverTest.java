package dev.quorate.replication.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import dev.quorate.replication.TakeoverDecision;
import dev.quorate.replication.TransactionEntry;
import dev.quorate.replication.protocol.Scenario.Transaction;
import dev.quorate.replication.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class TakeoverTest {
  @Test
  void redoesTransactionsWithCommitRecordAndUndoesTheRest() {
    Scenario scenario = Scenario.start();
    Transaction redone = scenario.begin(1).write();
    Transaction undone = scenario.begin(1).write().write();
    scenario.waitUntil(() -> scenario.getStatus(5).activeTransactionCount() == 2);
    scenario.blockEventsTo(3, 4, 5);
    redone.commit();
    scenario.runFor(20);
    scenario.blockEventsTo(2);
    undone.commit();
    scenario.getNode(1).kill();
    scenario.network.heal();
    scenario.waitForConvergence(2, 3, 4, 5);

    assertThat(redone.isCommitted()).isTrue();
    assertThat(undone.isCommitted()).isFalse();
    TakeoverDecision decision = scenario.getStatus(5).lastTakeover().decision();
    assertThat(decision.coordinatorId()).isEqualTo(2);
    assertThat(decision.redoneCount()).isEqualTo(1);
    assertThat(decision.undone())
        .containsExactly(new TransactionEntry(undone.id, EventStatus.ACTIVE, 4, 5, 2));
    assertThat(decision.missingEventCount()).isBetween(2L, 3L);
    assertThat(scenario.getProcess(5).getReplica().listUndecidedTransactions()).isEmpty();
  }

  @Test
  @ExpectedToFail("The backlog of the appliers is bounded in bytes, and not in time")
  void takesOverWithinThreeSecondsOfACommitThatIsSlowToApply() {
    Scenario scenario = Scenario.start();
    for (int nodeId = 1; nodeId <= 5; nodeId++) {
      SimulatedNode node = scenario.getNode(nodeId);
      // Each replica needs 4 s for the transaction.
      node.setApplierStalled(true);
      scenario.cluster.scheduler.schedule(4_000, () -> node.setApplierStalled(false));
    }
    Transaction large = scenario.begin(1).write();
    large.commit();
    scenario.waitUntil(large::isCommitted);
    long startMillis = scenario.cluster.getNowMillis();
    scenario.getNode(1).kill();
    scenario.waitForCoordinator(2, 3, 4, 5);

    assertThat(scenario.cluster.getNowMillis() - startMillis).isLessThan(3_000);
  }

  @Test
  void findsOutcomeInLogWhenOnlyVoterHasTransactionInFlight() {
    Scenario scenario = Scenario.start();
    Transaction transaction = scenario.begin(1).write();
    scenario.runFor(100);
    scenario.blockEventsTo(4, 5);
    transaction.commit();
    scenario.waitForConvergence(1, 2, 3);
    scenario.getNode(1).kill();
    scenario.getNode(3).kill();
    scenario.network.heal();
    scenario.waitForCoordinator(2);

    TakeoverDecision decision = scenario.getStatus(2).lastTakeover().decision();
    assertThat(decision.redoneCount()).isEqualTo(1);
    assertThat(decision.getUndoneCount()).isZero();
  }

  @Test
  void needsFewRoundTripsWithManyTransactionsAndDistantVoters() {
    Scenario scenario = Scenario.start();
    scenario.blockEventsTo(4, 5);
    for (int i = 0; i < 150; i++) {
      Transaction transaction = scenario.begin(1);
      for (int write = 0; write < (i == 0 ? 10_000 : 6); write++) {
        transaction.write();
      }
    }
    scenario.runFor(100);
    scenario.getNode(1).kill();
    scenario.getNode(3).kill();
    scenario.network.heal();
    scenario.elect(2);
    long electionMillis = scenario.cluster.getNowMillis();
    scenario.waitForCoordinator(2);
    scenario.commitTransaction(2);

    assertThat(scenario.cluster.getNowMillis() - electionMillis).isLessThan(50);
    TakeoverDecision decision = scenario.getStatus(2).lastTakeover().decision();
    assertThat(decision.undone()).hasSize(150);
    assertThat(decision.missingEventCount()).isGreaterThan(20_000);
  }

  @Test
  void cutRollsTableBack() {
    TransactionTable table = new TransactionTable(1);
    table.record(createEvent(1, 7, EventStatus.ACTIVE));
    table.record(createEvent(2, 7, EventStatus.ACTIVE));
    table.record(createEvent(3, 8, EventStatus.ACTIVE));
    table.record(createEvent(4, 7, EventStatus.COMMITTED));
    table.recordOpening(5, table.listActive());
    assertThat(table.listUndecided(0, 10))
        .containsExactly(
            new TransactionEntry(8, EventStatus.ABORTED, 3, 5, 2),
            new TransactionEntry(7, EventStatus.COMMITTED, 1, 4, 3));

    table.rollBackTo(1);
    assertThat(table.listUndecided(0, 10))
        .containsExactly(new TransactionEntry(7, EventStatus.ACTIVE, 1, 1, 1));
  }

  @Test
  void tableThatDisagreesWithOpeningEventHalts() {
    TransactionTable table = new TransactionTable(1);
    table.record(createEvent(1, 7, EventStatus.ACTIVE));
    assertThatThrownBy(() -> table.recordOpening(2, List.of()))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("the local table has {7=1}");
  }

  private static LogEvent createEvent(long lsn, long transactionId, EventStatus status) {
    return LogEvent.of(1, lsn, transactionId, status, new byte[0]);
  }
}
