package dev.quorate.replication.protocol;

import static dev.quorate.replication.protocol.Scenario.ALL_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.MessageBody;
import dev.quorate.replication.ReplicaSettings;
import dev.quorate.replication.simulation.SimulatedNetwork.Intercepted;
import dev.quorate.replication.simulation.SimulatedNetwork.Topology;
import dev.quorate.replication.simulation.SimulatedNode;
import dev.quorate.replication.simulation.Workload;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowLinkTest {
  private static final int SEED_COUNT = 60;

  @ParameterizedTest
  @CsvSource({"5, 30", "5, 80", "5, 150", "3, 80", "3, 150", "2, 150"})
  void failoverTakesOneTermAndAFewRoundTrips(int zoneCount, int roundTripMillis) {
    int extraTermCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Scenario scenario = startUnderLoad(seed, new Topology(zoneCount, roundTripMillis));
      boolean isSilent = seed % 2 == 0;
      if (isSilent) {
        scenario.getNode(1).cutPower();
      } else {
        scenario.getNode(1).kill();
      }
      if (seed % 3 == 0) {
        scenario.getNode(2 + seed / 6 % 4).cutPower();
      }
      long startMillis = scenario.cluster.getNowMillis();
      scenario.waitUntil(() -> {
        assertThat(scenario.cluster.getNodes()).noneMatch(SlowLinkTest::isIsolated);
        return scenario.cluster.findCoordinator() != null;
      });

      assertThat(scenario.cluster.getNowMillis() - startMillis)
          .as(() -> scenario.cluster.describe())
          .isLessThan((isSilent ? 500 : 0) + 5L * roundTripMillis + 100);
      extraTermCount += (int) scenario.cluster.findCoordinator().getStatus().term() - 2;
    }
    assertThat(extraTermCount).isZero();
  }

  @Test
  void reportsEachRoundTripAndIgnoresAPause() {
    Scenario scenario = startUnderLoad(0, new Topology(3, 80));
    scenario.getNode(5).setPaused(true);
    scenario.runFor(3_000);
    scenario.getNode(5).setPaused(false);
    scenario.runFor(400);

    assertThat(scenario.getStatus(2).roundTripMillisByPeer())
        .containsOnlyKeys(1, 3, 4, 5)
        .allSatisfy(
            (peerId, millis) -> assertThat(millis - (peerId == 5 ? 0 : 80)).isBetween(0L, 2L));
  }

  @Test
  void oneDistantVoterDoesNotDelayAFailover() {
    Scenario scenario = Scenario.start();
    scenario.network.setDelays((from, to) -> from == 5 || to == 5 ? 100 : 0);
    scenario.runFor(3_000);
    scenario.waitForConvergence(ALL_NODES);
    long startMillis = scenario.cluster.getNowMillis();
    scenario.getNode(1).kill();
    scenario.waitForCoordinator(2, 3, 4);

    assertThat(scenario.cluster.getNowMillis() - startMillis).isLessThan(60);
  }

  @Test
  void catchUpKeepsTheAppendsThatFollowALostOne() {
    Scenario scenario = Scenario.start(ReplicaSettings.DEFAULTS);
    scenario.waitForConvergence(ALL_NODES);
    List<Intercepted> appends =
        scenario.network.intercept((recipientId, message) ->
            recipientId == 5 && message.body() instanceof MessageBody.Append);
    scenario.commitTransactions(1, 5);

    scenario.network.deliver(appends.reversed());
    scenario.runFor(10);

    assertThat(scenario.getStatus(5).lastLsn()).isEqualTo(scenario.getStatus(1).lastLsn());
  }

  private static Scenario startUnderLoad(int seed, Topology topology) {
    Scenario scenario = Scenario.start(seed, ReplicaSettings.DEFAULTS);
    scenario.network.setDelays(topology::getDelayMillis);
    Workload.start(scenario.cluster, 20);
    scenario.runFor(3_000 + seed);
    return scenario;
  }

  private static boolean isIsolated(SimulatedNode node) {
    return node.isRunning() && node.getProcess().getReplica().isIsolated();
  }
}
