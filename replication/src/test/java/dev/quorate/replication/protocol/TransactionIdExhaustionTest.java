package dev.quorate.replication.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.ReplicaSettings;
import dev.quorate.replication.TransactionIds;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A term ends before its transaction IDs run out. */
class TransactionIdExhaustionTest {
  private Scenario scenario;
  private int[] nodeIds;
  private long firstTerm;

  private void startCluster(int voterCount) {
    scenario = new Scenario(0, ReplicaSettings.DEFAULTS, voterCount);
    nodeIds = IntStream.rangeClosed(1, voterCount).toArray();
    scenario.cluster.bootstrap();
    scenario.electAndWaitUntilReady(1);
    scenario.waitForConvergence(nodeIds);
    firstTerm = scenario.getStatus(1).term();
  }

  @Test
  void coordinatorSwitchesOverOnce() {
    startCluster(5);
    scenario.setNextIdCounter(CoordinatorRole.SWITCHOVER_ID_COUNTER - 1);
    scenario.commitTransaction(1);
    scenario.runFor(5_000);
    assertThat(scenario.getStatus(1).term()).isEqualTo(firstTerm);

    scenario.commitTransaction(1);
    assertExactlyOneNewTerm();
    assertThat(scenario.cluster.getCounters()).containsKey("automatic switchovers");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void coordinatorResignsIfNoSwitchoverHasEndedTheTerm(int voterCount) {
    startCluster(voterCount);
    scenario.setNextIdCounter(CoordinatorRole.RESIGNATION_ID_COUNTER);
    scenario.begin(1).write().commit();
    assertExactlyOneNewTerm();
    assertThat(scenario.cluster.getCounters()).doesNotContainKey("automatic switchovers");
  }

  @Test
  void abortOfAnUnreservedIdDoesNotEndTheTerm() {
    startCluster(5);
    scenario.setNextIdCounter(TransactionIds.MAX_COUNTER);
    scenario.begin(1).abort();
    scenario.runFor(5_000);
    assertThat(scenario.getStatus(1).term()).isEqualTo(firstTerm);
  }

  private void assertExactlyOneNewTerm() {
    scenario.waitUntil(() -> scenario.getStatus(1).term() > firstTerm);
    int coordinatorId = scenario.waitForCoordinator(nodeIds);
    scenario.setNextIdCounter(1);
    scenario.commitTransaction(coordinatorId);
    scenario.runFor(60_000);
    assertThat(scenario.getStatus(coordinatorId).term()).isEqualTo(firstTerm + 1);
  }
}
