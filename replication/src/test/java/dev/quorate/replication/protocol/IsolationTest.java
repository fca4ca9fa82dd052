package dev.quorate.replication.protocol;

import static dev.quorate.replication.protocol.Scenario.ALL_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.ReplicaStatus.Role;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node reports its isolation early, so that its clients leave during the election. */
class IsolationTest {
  private final Scenario scenario = Scenario.start();

  @Test
  void bridgedCoordinatorIsIsolatedFromBeforeItResignsUntilItFollows() {
    scenario.blockEventsTo(5);
    scenario.commitTransaction(1);
    scenario.network.addCut((from, to, _) -> (from == 1 && to < 5) || (to == 1 && from < 5));
    scenario.runFor(230);
    assertThat(scenario.getRole(1)).isEqualTo(Role.COORDINATOR);

    for (int millis = 0; millis < 2_000; millis += 10) {
      assertThat(listIsolatedNodes()).containsExactly(1);
      scenario.runFor(10);
    }

    scenario.network.heal();
    scenario.waitForConvergence(ALL_NODES);
    assertThat(listIsolatedNodes()).isEmpty();
  }

  @Test
  void followerIsIsolatedOnceItsPreVoteIsUnanswered() {
    scenario.network.partition(1, 2);
    scenario.runFor(750);
    assertThat(listIsolatedNodes()).containsExactly(1, 2);
  }

  @Test
  void coordinatorThatHearsABareMajorityIsNotIsolated() {
    scenario.network.partition(4, 5);
    scenario.runFor(2_000);
    assertThat(listIsolatedNodes()).containsExactly(4, 5);
  }

  @Test
  void coordinatorThatHearsAMajorityAgainIsNoLongerIsolated() {
    scenario.network.partition(1);
    scenario.runFor(230);
    assertThat(listIsolatedNodes()).containsExactly(1);
    scenario.network.heal();
    scenario.runFor(100);
    assertThat(scenario.getRole(1)).isEqualTo(Role.COORDINATOR);
    assertThat(listIsolatedNodes()).isEmpty();
  }

  private List<Integer> listIsolatedNodes() {
    return Arrays.stream(ALL_NODES)
        .filter(nodeId -> scenario.getProcess(nodeId).getReplica().isIsolated())
        .boxed()
        .toList();
  }
}
