package dev.quorate.replication.protocol;

import static dev.quorate.replication.protocol.Scenario.ALL_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.CatchUpSettings;
import dev.quorate.replication.ReplicaStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogRetentionTest {
  private static final long ABSENCE_MILLIS = 60_000;
  private static final long LARGE_BYTES = 1 << 30;

  private final Scenario scenario =
      Scenario.start(
          Scenario.SMALL_LIMITS.withCatchUp(
              new CatchUpSettings(0, Long.MAX_VALUE, ABSENCE_MILLIS, 1)));

  @Test
  void logIsHeldOnlyWhileAMemberIsAbsent() {
    scenario.getNode(5).kill();
    commitAndTrim(1, 1, 2, 3, 4);
    assertThat(countEvents(2)).isGreaterThanOrEqualTo(600);
    assertRejoinsFromLog(5);
    commitAndTrim(1, ALL_NODES);
    assertThat(countEvents(2)).isLessThan(20);
  }

  @Test
  void holdSurvivesFailoverAndRestartOfItsHolders() {
    scenario.getNode(5).kill();
    commitAndTrim(1, 1, 2, 3, 4);
    for (int nodeId = 1; nodeId <= 4; nodeId++) {
      scenario.restart(nodeId);
    }
    commitAndTrim(scenario.waitForCoordinator(ALL_NODES), 1, 2, 3, 4);
    assertRejoinsFromLog(5);
  }

  @Test
  void formerCoordinatorWhoseDiskLaggedRejoinsFromLog() {
    scenario.getNode(1).setDiskStalled(true);
    scenario.commitTransactions(1, 30);
    scenario.runFor(100);
    scenario.getNode(1).kill();
    scenario.getNode(1).setDiskStalled(false);
    commitAndTrim(scenario.waitForCoordinator(2, 3, 4, 5), 2, 3, 4, 5);
    assertRejoinsFromLog(1);
  }

  @Test
  void holdSurvivesNewIncarnationOfRebootedMember() {
    scenario.getNode(5).cutPower();
    commitAndTrim(1, 1, 2, 3, 4);
    var cut = scenario.blockEventsTo(5);
    scenario.getNode(5).start();
    commitAndTrim(1, 1, 2, 3, 4);
    scenario.network.removeCut(cut);
    scenario.waitForConvergence(ALL_NODES);
    assertThat(scenario.cluster.getCounters()).doesNotContainKey("snapshots");
  }

  /** The delays cover each phase of the timers for heartbeats and for trimming. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10, 20, 30, 40})
  void holdOfASnapshotOutlastsItsTransfer(int delayMillis) {
    commitAndTrim(1, ALL_NODES);
    scenario.getNode(5).wipeDisk();
    scenario.getNode(5).setApplierStalled(true);
    scenario.getNode(5).start();
    scenario.waitUntil(() -> "installing a snapshot".equals(scenario.getStatus(5).waitReason()));
    scenario.commitTransactions(1, 30);
    scenario.getProcess(1).flushStore();
    scenario.runFor(100 + delayMillis);
    long heldLsn = scenario.getStatus(1).firstLsn();

    scenario.network.partition(5);
    scenario.getNode(1).submit(replica -> replica.onSnapshotTransferEnded(5));
    scenario.runFor(100);
    assertThat(scenario.getStatus(1).firstLsn()).isEqualTo(heldLsn);
  }

  @Test
  void longAbsenceIsCoveredWhileLogIsSmallerThanRows() {
    reportDiskUsage(LARGE_BYTES, LARGE_BYTES);
    scenario.getNode(5).kill();
    scenario.runFor(ABSENCE_MILLIS);
    commitAndTrim(1, 1);
    assertThat(countEvents(1)).isGreaterThanOrEqualTo(600);
    reportDiskUsage(1_000, LARGE_BYTES);
    scenario.runFor(200);
    assertThat(countEvents(1)).isLessThan(20);
  }

  @Test
  void freeSpaceLimitsEveryHold() {
    scenario.getNode(1).submit(replica -> replica.holdLog(1));
    scenario.getNode(5).kill();
    commitAndTrim(1, 1);
    long eventCount = countEvents(1);
    reportDiskUsage(0, 0);
    scenario.runFor(200);
    assertThat(countEvents(1)).isBetween(eventCount * 2 / 5, eventCount * 3 / 5);
  }

  @Test
  void localHoldAffectsOnlyItsNode() {
    scenario.getNode(2).submit(replica -> replica.holdLog(100));
    commitAndTrim(1, ALL_NODES);
    assertThat(scenario.getStatus(2).firstLsn()).isEqualTo(100);
    assertThat(countEvents(3)).isLessThan(20);
  }

  @Test
  void followerIsNotReadyUntilItHasNearlyCaughtUp() {
    scenario.getNode(5).setApplierStalled(true);
    commitAndTrim(1);
    assertThat(scenario.getStatus(5).waitReason()).startsWith("catching up");
    scenario.getNode(5).setApplierStalled(false);
    scenario.waitUntil(() -> scenario.getStatus(5).waitReason() == null);
  }

  @Test
  void restartedFollowerIsNotReadyBeforeItsLogIsKnownToContinue() {
    scenario.getNode(5).kill();
    scenario.commitTransactions(1, 10);
    var cut = scenario.blockEventsTo(5);
    scenario.getNode(5).start();
    scenario.runFor(300);
    assertThat(scenario.getStatus(5).waitReason()).startsWith("catching up");
    scenario.network.removeCut(cut);
    scenario.waitUntil(() -> scenario.getStatus(5).waitReason() == null);
  }

  @Test
  void restartedFollowerIsNotReadyBeforeItHasAppliedWhatItMissed() {
    scenario.getNode(5).kill();
    scenario.commitTransactions(1, 10);
    scenario.getNode(5).setApplierStalled(true);
    scenario.getNode(5).start();
    scenario.runFor(300);
    assertThat(scenario.getStatus(5).waitReason()).startsWith("catching up");
    scenario.getNode(5).setApplierStalled(false);
    scenario.waitUntil(() -> scenario.getStatus(5).waitReason() == null);
  }

  @Test
  void followerIsNotReadyOnceItIsFiveSecondsBehind() {
    scenario.getNode(5).setApplierStalled(true);
    scenario.commitTransaction(1);
    scenario.runFor(4_000);
    assertThat(scenario.getStatus(5).waitReason()).isNull();
    scenario.runFor(1_200);
    assertThat(scenario.getStatus(5).waitReason()).startsWith("catching up");
  }

  private void commitAndTrim(int coordinatorId, int... nodeIds) {
    scenario.commitTransactions(coordinatorId, 300);
    scenario.runFor(1_000);
    for (int nodeId : nodeIds) {
      scenario.getProcess(nodeId).flushStore();
    }
    scenario.runFor(200);
  }

  private void reportDiskUsage(long rowBytes, long freeBytes) {
    scenario.getNode(1).submit(replica -> replica.onDiskUsage(rowBytes, freeBytes));
  }

  private long countEvents(int nodeId) {
    ReplicaStatus status = scenario.getStatus(nodeId);
    return status.lastLsn() - status.firstLsn() + 1;
  }

  private void assertRejoinsFromLog(int nodeId) {
    scenario.getNode(nodeId).start();
    scenario.waitForConvergence(ALL_NODES);
    assertThat(scenario.cluster.getCounters()).doesNotContainKey("snapshots");
  }
}
