package dev.quorate.replication.protocol;

import static dev.quorate.replication.protocol.Scenario.ALL_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.CatchUpSettings;
import dev.quorate.replication.TransactionIds;
import dev.quorate.replication.protocol.Scenario.Transaction;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither a transaction nor the row store holds the log past its limit. */
class LogLimitTest {
  /** Their events take over 30,000 bytes. */
  private static final int TRANSACTION_COUNT = 500;

  private final Scenario scenario =
      Scenario.start(
          Scenario.SMALL_LIMITS.withCatchUp(CatchUpSettings.ofFixedRetention(30_000, 30_000)));

  @Test
  void onlyTransactionThatSpansTheLimitIsAborted() {
    Transaction old = scenario.begin(1).write();
    scenario.commitTransactions(1, TRANSACTION_COUNT);
    scenario.begin(1).write();
    scenario.commitTransactions(1, 50);

    assertThat(getAbortRequesterIds()).containsOnlyKeys(old.id);
    assertThat(scenario.cluster.getCounters()).containsKey("flush requests");
  }

  @Test
  void coordinatorsDiskSetsTheLimit() {
    Transaction old = scenario.begin(1).write();
    scenario.commitTransactions(1, TRANSACTION_COUNT / 4);
    assertThat(getAbortRequesterIds()).isEmpty();

    reportFullDisk(1);
    assertThat(getAbortRequesterIds()).isEqualTo(Map.of(old.id, 1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"short of space", "not logging", "down"})
  void followersDiskSetsTheLimitIfAnotherVoterIsFaulty(String fault) {
    Transaction old = scenario.begin(1).write();
    scenario.commitTransactions(1, TRANSACTION_COUNT / 4);
    switch (fault) {
      case "short of space" -> reportFullDisk(5);
      case "not logging" -> scenario.getNode(5).setDiskStalled(true);
      default -> scenario.getNode(5).kill();
    }
    scenario.commitTransaction(1);
    scenario.runFor(600);
    assertThat(getAbortRequesterIds()).isEmpty();

    reportFullDisk(4);
    assertThat(getAbortRequesterIds()).containsOnlyKeys(old.id);
    assertThat(getAbortRequesterIds().get(old.id))
        .isIn(fault.equals("short of space") ? List.of(4, 5) : List.of(4));
  }

  @Test
  void followerOfThreeVotersSetsTheLimit() {
    Scenario small =
        new Scenario(
            1,
            Scenario.SMALL_LIMITS.withCatchUp(CatchUpSettings.ofFixedRetention(30_000, 30_000)),
            3);
    small.cluster.bootstrap();
    small.electAndWaitUntilReady(1);
    Transaction old = small.begin(1).write();
    small.commitTransactions(1, TRANSACTION_COUNT / 4);
    small.getNode(3).submit(replica -> replica.onDiskUsage(0, 0));
    small.runFor(100);
    assertThat(small.getProcess(1).getAbortRequesterIds()).isEqualTo(Map.of(old.id, 3));
  }

  @Test
  void thirdDiskSetsTheLimitAfterTwoFollowersHaveStoppedLogging() {
    for (int nodeId = 4; nodeId <= 5; nodeId++) {
      scenario.getNode(nodeId).setApplierStalled(true);
      reportFullDisk(nodeId);
    }
    scenario.commitTransactions(1, TRANSACTION_COUNT / 10);

    // Nodes 4 and 5 still reply, but never log this transaction, so they request no abort.
    Transaction old = scenario.begin(1).write();
    scenario.commitTransactions(1, TRANSACTION_COUNT / 4);
    assertThat(getAbortRequesterIds()).doesNotContainKey(old.id);

    reportFullDisk(3);
    assertThat(getAbortRequesterIds()).containsEntry(old.id, 3);
  }

  @Test
  void transactionOutlivesOneFollowersDiskLimit() {
    Transaction old = scenario.begin(1).write();
    scenario.commitTransactions(1, TRANSACTION_COUNT / 4);
    reportFullDisk(4);
    assertThat(getAbortRequesterIds()).isEmpty();

    scenario.getNode(4).setDiskStalled(true);
    scenario.commitTransactions(1, 10);
    scenario.runFor(2_000);
    assertThat(getAbortRequesterIds()).isEmpty();
    scenario.waitUntil(old.commit()::isCommitted);
    scenario.getNode(4).setDiskStalled(false);
    scenario.waitForConvergence(ALL_NODES);
  }

  @Test
  void ownEventsCountOnlyTowardTheLimitOfTheDisk() {
    Transaction large = scenario.begin(1);
    for (int count = 0; count < 2 * TRANSACTION_COUNT; count++) {
      large.write();
      scenario.runFor(1);
    }
    assertThat(getAbortRequesterIds()).isEmpty();

    reportFullDisk(1);
    assertThat(getAbortRequesterIds()).containsOnlyKeys(large.id);
  }

  @Test
  void minimumRetentionYieldsToTheDisk() {
    scenario.commitTransactions(1, TRANSACTION_COUNT / 4);
    scenario.getProcess(1).flushStore();
    reportFullDisk(1);
    scenario.runFor(100);

    assertThat(scenario.getStatus(1).firstLsn()).isGreaterThan(scenario.getStatus(1).lastLsn() / 3);
  }

  @Test
  void followerWithHungRowStoreStopsLoggingAtTheLimitOfItsDisk() {
    scenario.getNode(5).setApplierStalled(true);
    scenario.getNode(5).submit(replica -> replica.onDiskUsage(0, 20_000));
    scenario.commitTransactions(1, TRANSACTION_COUNT);
    assertThat(scenario.getStatus(5).lastLsn()).isLessThan(scenario.getStatus(1).lastLsn() / 2);

    scenario.getNode(5).setApplierStalled(false);
    scenario.waitForConvergence(ALL_NODES);
  }

  @Test
  void trimDoesNotOvertakeACutThatWaitsForTheDisk() {
    Scenario small =
        Scenario.start(
            Scenario.SMALL_LIMITS.withCatchUp(CatchUpSettings.ofFixedRetention(0, 5_000)));
    small.network.partition(1);
    small.begin(1).write().commit();
    int coordinatorId = small.waitForCoordinator(2, 3, 4, 5);
    small.getNode(1).setDiskStalled(true);
    small.network.heal();
    small.commitTransactions(coordinatorId, TRANSACTION_COUNT);
    small.getProcess(coordinatorId).flushStore();
    small.waitUntil(() -> small.getStatus(1).firstLsn() > TRANSACTION_COUNT);
    small.commitTransactions(coordinatorId, 20);
    small.runFor(200);

    small.getNode(1).setDiskStalled(false);
    small.waitForConvergence(ALL_NODES);
    assertThat(small.cluster.getCounters()).containsKeys("truncations", "snapshots");
  }

  @Test
  void transactionThatTwoAppliersHaveNoSpaceForIsAborted() {
    Transaction large = scenario.begin(1).write();
    scenario.begin(1).write();
    scenario.runFor(100);
    scenario.getNode(4).submit(replica -> replica.onSpaceShortage(Set.of(large.id)));
    scenario.runFor(2_000);
    assertThat(getAbortRequesterIds()).isEmpty();

    scenario.getNode(5).submit(replica -> replica.onSpaceShortage(Set.of(large.id)));
    assertThat(getAbortRequesterIds()).containsOnlyKeys(large.id);
  }

  @Test
  void shortageRequestsTheAbortOfBulkLoadsButNotOfAnEndedTransaction() {
    scenario
        .getNode(1)
        .submit(replica ->
            replica.onSpaceShortage(Set.of(TransactionIds.NONE, TransactionIds.of(1, 999))));
    assertThat(getAbortRequesterIds()).containsOnlyKeys(TransactionIds.NONE);
  }

  private void reportFullDisk(int nodeId) {
    scenario.getNode(nodeId).submit(replica -> replica.onDiskUsage(0, 0));
  }

  private Map<Long, Integer> getAbortRequesterIds() {
    scenario.runFor(100);
    return scenario.getProcess(1).getAbortRequesterIds();
  }
}
