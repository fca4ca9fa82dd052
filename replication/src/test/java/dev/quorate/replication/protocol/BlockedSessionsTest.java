package dev.quorate.replication.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.simulation.Workload;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stalls that hold up a coordinator's statements, whether or not its log shows them. */
class BlockedSessionsTest {
  private static final int SAMPLE_MILLIS = 50;
  private static final int HANG_MILLIS = 10_000;

  private final Scenario scenario = Scenario.start();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void coordinatorWithBlockedReadIsReplaced(boolean hasOtherCommits) {
    if (hasOtherCommits) {
      Workload.start(scenario.cluster, 30);
    }
    long startMillis = scenario.cluster.getNowMillis();
    blockRead(1, HANG_MILLIS);
    scenario.waitForCoordinator(2, 3, 4, 5);

    assertThat(scenario.cluster.getNowMillis() - startMillis).isBetween(1_500L, 1_650L);
  }

  @Test
  void twoHungDisksInARowLeaveASecondOfSlack() {
    long startMillis = scenario.cluster.getNowMillis();
    hangDisk(1);
    int successorId = scenario.waitForCoordinator(2, 3, 4, 5);
    hangDisk(successorId);
    scenario.waitForCoordinator(
        IntStream.rangeClosed(2, 5).filter(id -> id != successorId).toArray());

    assertThat(scenario.cluster.getNowMillis() - startMillis).isLessThan(2_000);
  }

  @Test
  void stalledLogIsCutShortOnceAStatementWaitsForTheApplier() {
    Workload.start(scenario.cluster, 3);
    long startMillis = scenario.cluster.getNowMillis();
    scenario.getNode(1).setDiskStalled(true);
    scenario.getNode(1).submit(replica -> replica.onStorageWaits(0, true));
    scenario.waitForCoordinator(2, 3, 4, 5);

    assertThat(scenario.cluster.getNowMillis() - startMillis).isLessThan(1_650);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stalledApplierIsCutShortOnlyIfTheDiskOfItsRowsHangs(boolean isDiskHung) {
    Workload.start(scenario.cluster, 30);
    scenario.getNode(1).setApplierStalled(true);
    scenario.getNode(1).submit(replica -> replica.onStorageWaits(0, true));
    for (int millis = 0; millis < 1_650; millis += SAMPLE_MILLIS) {
      scenario.getProcess(1).getReplica().onRowDiskWait(isDiskHung ? millis : 0);
      scenario.runFor(SAMPLE_MILLIS);
    }

    assertThat(scenario.getProcess(1).getReadyTerm()).isEqualTo(isDiskHung ? 0 : 1);
  }

  @Test
  void waitForTheApplierAtTheEndOfAShortStallCausesNoElection() {
    Workload.start(scenario.cluster, 3);
    scenario.getNode(1).setDiskStalled(true);
    scenario.runFor(1_700);
    scenario.getNode(1).submit(replica -> replica.onStorageWaits(0, true));
    scenario.runFor(300);
    scenario.getNode(1).setDiskStalled(false);
    scenario.runFor(3_000);

    assertThat(scenario.getProcess(1).getReadyTerm()).isEqualTo(1);
  }

  @Test
  void shortReadStallCausesNoElection() {
    blockRead(1, 1_400);
    scenario.runFor(3_000);

    assertThat(scenario.getProcess(1).getReadyTerm()).isEqualTo(1);
  }

  @Test
  void coordinatorStaysIfItsFollowersAreNoMajority() {
    scenario.getNode(4).kill();
    scenario.getNode(5).kill();
    blockRead(1, HANG_MILLIS);
    scenario.runFor(5_000);

    assertThat(scenario.getProcess(1).getReadyTerm()).isEqualTo(1);
  }

  @Test
  void followerWithBlockedReadIsNotTheSuccessor() {
    blockRead(2, HANG_MILLIS);
    scenario.runFor(600);
    scenario.getNode(1).kill();

    assertThat(scenario.waitForCoordinator(2, 3, 4, 5)).isEqualTo(3);
  }

  private void hangDisk(int nodeId) {
    scenario.getNode(nodeId).setDiskStalled(true);
    blockRead(nodeId, HANG_MILLIS);
  }

  private void blockRead(int nodeId, int durationMillis) {
    for (int ageMillis = 0; ageMillis <= durationMillis; ageMillis += SAMPLE_MILLIS) {
      int stallMillis = ageMillis % durationMillis;
      scenario.cluster.scheduler.schedule(
          ageMillis,
          () ->
              scenario
                  .getNode(nodeId)
                  .submit(replica -> replica.onStorageWaits(stallMillis, false)));
    }
  }
}
