package dev.quorate.replication.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.ReplicaSettings;
import dev.quorate.replication.RequestRefusedException;
import dev.quorate.replication.simulation.Workload;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A session that waited for a failed coordinator can need the successor's disk and row store, while
 * the writes of other sessions already commit. The cluster's write outage does not show that wait.
 */
class StalledSuccessorTest {
  enum Failure {
    KILL,
    PAUSE,
    DISK_STALL,
    ROW_STORE_STALL
  }

  private final Scenario scenario = Scenario.start();

  static Stream<Arguments> listFailuresAndDelays() {
    return Stream.of(Failure.values())
        .flatMap(failure -> Stream.of(0, 20, 300, 900).map(delay -> Arguments.of(failure, delay)));
  }

  @ParameterizedTest
  @MethodSource("listFailuresAndDelays")
  void successorWithStalledDiskIsReplacedEarly(Failure failure, int delayMillis) {
    int successorId = replaceCoordinator(failure, delayMillis);
    scenario.getNode(successorId).setDiskStalled(true);
    assertReplacedWithin(successorId, 400);
  }

  @ParameterizedTest
  @MethodSource("listFailuresAndDelays")
  void successorWithStalledRowStoreIsReplacedEarly(Failure failure, int delayMillis) {
    int successorId = replaceCoordinator(failure, delayMillis);
    scenario.getNode(successorId).setApplierStalled(true);
    assertReplacedWithin(successorId, 650);
  }

  @ParameterizedTest
  @MethodSource("listFailuresAndDelays")
  void successorThatCannotShipIsReplacedEarly(Failure failure, int delayMillis) {
    int successorId = replaceCoordinator(failure, delayMillis);
    scenario.network.addCut((from, _, bulk) -> bulk && from == successorId);
    assertReplacedWithin(successorId, 700);
  }

  @Test
  void twoSecondStallAfterProbationCausesNoElection() {
    assertSurvivesDiskStall(replaceCoordinator(Failure.KILL, 1_500));
  }

  @Test
  void secondSuccessorHasNoProbation() {
    int successorId = replaceCoordinator(Failure.ROW_STORE_STALL, 100);
    scenario.getNode(1).setApplierStalled(false);
    scenario.getNode(successorId).kill();
    assertSurvivesDiskStall(waitForOtherCoordinator(successorId));
  }

  @ParameterizedTest
  @ValueSource(ints = {1_600, 2_500, 3_500})
  void failureOfARepairedCoordinatorDoesNotCancelTheNextProbation(int delayMillis) {
    int pausedId = replaceCoordinator(Failure.PAUSE, 100);
    scenario.getNode(1).setPaused(false);
    scenario.runFor(delayMillis);
    scenario.getNode(pausedId).setPaused(true);
    int successorId = scenario.waitForCoordinator(listNodesExcept(pausedId));
    scenario.runFor(20);

    scenario.getNode(successorId).setDiskStalled(true);
    long startMillis = scenario.cluster.scheduler.getNowMillis();
    scenario.waitForCoordinator(listNodesExcept(pausedId, successorId));
    assertThat(scenario.cluster.scheduler.getNowMillis() - startMillis).isLessThan(400);
  }

  @Test
  void successorOfHandoverHasNoProbation() throws RequestRefusedException {
    Workload.start(scenario.cluster, 3);
    scenario.getProcess(1).getReplica().startHandover(2);
    assertSurvivesDiskStall(scenario.waitForCoordinator(2));
  }

  @ParameterizedTest
  @CsvSource({"50, 200", "200, 300", "400, 500"})
  void successorStaysIfAllDisksAreSlow(int minSyncMillis, int maxSyncMillis) {
    for (int seed = 0; seed < 20; seed++) {
      Scenario slow = Scenario.start(seed, ReplicaSettings.DEFAULTS);
      slow.cluster.getNodes().forEach(node -> node.setDiskLatency(minSyncMillis, maxSyncMillis));
      slow.getNode(1).kill();
      int successorId = slow.waitForCoordinator(2, 3, 4, 5);
      long term = slow.getProcess(successorId).getReadyTerm();
      slow.commitTransaction(successorId);
      Workload.start(slow.cluster, 30);
      slow.runFor(3_000);
      assertThat(slow.getProcess(successorId).getReadyTerm())
          .as("seed %d: %s", seed, slow.getProcess(successorId).getNotices())
          .isEqualTo(term);
    }
  }

  @ParameterizedTest
  @CsvSource({"50, 200", "200, 300", "200, 500", "400, 500"})
  void firstSuccessorCommitsIfAllDisksAreSlow(int minSyncMillis, int maxSyncMillis) {
    for (int seed = 0; seed < 20; seed++) {
      Scenario slow = Scenario.start(seed, ReplicaSettings.DEFAULTS);
      slow.cluster.getNodes().forEach(node -> node.setDiskLatency(minSyncMillis, maxSyncMillis));
      Workload.start(slow.cluster, 30);
      slow.runFor(3_000);
      slow.getNode(1).kill();
      slow.runFor(8_000);
      assertThat(slow.getElectionCount()).as(slow.cluster::describe).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 800, 1_000})
  void bareMajorityWithOneSlowDiskResumesWrites(int syncMillis) {
    Workload.start(scenario.cluster, 30);
    scenario.getNode(5).kill();
    scenario.getNode(4).setDiskLatency(syncMillis, syncMillis);
    scenario.getNode(1).kill();
    scenario.runFor(8_000);
    int electionCount = scenario.getElectionCount();
    long commitLsn = scenario.cluster.checker.getCommitLsn();

    scenario.runFor(5_000);

    assertThat(scenario.cluster.checker.getCommitLsn()).isGreaterThan(commitLsn);
    assertThat(scenario.getElectionCount()).as(scenario.cluster::describe).isEqualTo(electionCount);
  }

  /** Returns the ID of the successor, {@code delayMillis} after it became ready. */
  private int replaceCoordinator(Failure failure, int delayMillis) {
    Workload.start(scenario.cluster, 3);
    switch (failure) {
      case KILL -> scenario.getNode(1).kill();
      case PAUSE -> scenario.getNode(1).setPaused(true);
      case DISK_STALL -> scenario.getNode(1).setDiskStalled(true);
      case ROW_STORE_STALL -> scenario.getNode(1).setApplierStalled(true);
    }
    int successorId = scenario.waitForCoordinator(2, 3, 4, 5);
    scenario.runFor(delayMillis);
    return successorId;
  }

  private int waitForOtherCoordinator(int successorId) {
    return scenario.waitForCoordinator(listNodesExcept(1, successorId));
  }

  private static int[] listNodesExcept(Integer... excludedIds) {
    return IntStream.rangeClosed(1, 5).filter(id -> !List.of(excludedIds).contains(id)).toArray();
  }

  private void assertReplacedWithin(int successorId, long maxMillis) {
    long startMillis = scenario.cluster.scheduler.getNowMillis();
    waitForOtherCoordinator(successorId);
    assertThat(scenario.cluster.scheduler.getNowMillis() - startMillis).isLessThan(maxMillis);
  }

  private void assertSurvivesDiskStall(int coordinatorId) {
    int electionCount = scenario.getElectionCount();
    scenario.getNode(coordinatorId).setDiskStalled(true);
    scenario.runFor(2_000);
    scenario.getNode(coordinatorId).setDiskStalled(false);
    scenario.runFor(1_000);
    assertThat(scenario.getElectionCount()).isEqualTo(electionCount);
  }
}
