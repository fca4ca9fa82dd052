package dev.quorate.replication.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.replication.Backpressure;
import dev.quorate.replication.Member;
import dev.quorate.replication.Replica;
import dev.quorate.replication.RequestRefusedException;
import dev.quorate.replication.protocol.Scenario.Transaction;
import org.junit.jupiter.api.Test;

class HandoverTest {
  private final Scenario scenario = Scenario.start();
  private final Replica coordinator = scenario.getProcess(1).getReplica();

  @Test
  void successorTakesOverAtOnceAndNoEventIsLost() throws RequestRefusedException {
    Transaction transaction = scenario.begin(1).write().commit();
    long startMillis = scenario.cluster.getNowMillis();
    assertThat(coordinator.startHandover(4)).isEqualTo(4);
    scenario.waitUntil(() -> scenario.getProcess(1).getReadyTerm() == 0);
    assertThat(transaction.isCommitted()).isTrue();
    scenario.waitForCoordinator(4);
    assertThat(scenario.cluster.getNowMillis() - startMillis).isLessThan(50);
  }

  @Test
  void isAbandonedWhenSuccessorStalls() throws RequestRefusedException {
    scenario.getNode(4).setDiskStalled(true);
    scenario.begin(1).commit();
    coordinator.startHandover(4);
    assertThat(coordinator.getBackpressure()).isEqualTo(Backpressure.ALL_WORK);
    scenario.runFor(600);
    assertThat(scenario.getProcess(1).getAbandonedHandoverCount()).isEqualTo(1);
    assertThat(coordinator.getBackpressure()).isEqualTo(Backpressure.NONE);
  }

  @Test
  void choosesOnlyCurrentVoter() throws RequestRefusedException {
    scenario.getNode(2).kill();
    scenario.runFor(600);
    assertThatThrownBy(() -> coordinator.startHandover(2))
        .isInstanceOf(RequestRefusedException.class);
    assertThat(coordinator.startHandover(Member.NO_NODE)).isIn(3, 4, 5);
  }
}
