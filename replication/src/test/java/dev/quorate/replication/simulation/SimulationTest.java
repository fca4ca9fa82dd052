package dev.quorate.replication.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The fixed, quick subset of the seeds that scripts/simulate runs. */
class SimulationTest {
  private static final int SEED_COUNT = 1_000;
  private static final int GROWTH_SEED_COUNT = 200;
  private static final int SLOW_LINK_SEED_COUNT = 300;
  private static final int ZONE_SEED_COUNT = 200;
  private static final int RECONFIGURATION_SEED_COUNT = 500;

  @Test
  void seedsKeepSafetyAndLivenessAndReachEveryMechanism() {
    Map<String, Long> totals = new TreeMap<>();
    LongStream.range(0, SEED_COUNT)
        .parallel()
        .mapToObj(SimulationTest::runSeed)
        .toList()
        .forEach(
            result -> result.counters().forEach((name, n) -> totals.merge(name, n, Long::sum)));
    assertThat(totals)
        .containsKeys(
            "truncations",
            "log reads",
            "damaged reads",
            "snapshots",
            "handovers",
            "membership changes");
  }

  @Test
  void clustersThatGrewFromOneVoterKeepSafetyAndLiveness() {
    long electionCount =
        LongStream.range(0, GROWTH_SEED_COUNT)
            .parallel()
            .mapToObj(seed -> new Simulation(seed, new ModelApplication(), true).run())
            .mapToLong(result -> result.counters().get("elections"))
            .sum();
    assertThat(electionCount).isGreaterThan(2 * GROWTH_SEED_COUNT);
  }

  @Test
  void slowLinksKeepSafetyAndTheOutageBound() {
    long electionCount =
        LongStream.range(0, SLOW_LINK_SEED_COUNT)
            .parallel()
            .map(seed -> Simulation.withSlowLinks(seed).run().counters().get("elections"))
            .sum();
    assertThat(electionCount).isGreaterThan(2 * SLOW_LINK_SEED_COUNT);
  }

  @Test
  void zoneFaultsSlowNodesAndSparesKeepSafetyAndTheOutageBound() {
    assertThat(
            LongStream.range(0, ZONE_SEED_COUNT)
                .parallel()
                .mapToObj(seed -> Simulation.withZones(seed).run())
                .flatMap(result -> result.counters().keySet().stream())
                .toList())
        .contains("zone faults", "automatic switchovers", "runs with a replacement");
  }

  @ParameterizedTest
  @EnumSource
  void twoLostDisksElectNoLaggardOfAnEarlierConfiguration(
      ReconfigurationSimulation.Evidence evidence) {
    long changeCount =
        LongStream.range(0, RECONFIGURATION_SEED_COUNT)
            .parallel()
            .mapToObj(seed -> new ReconfigurationSimulation(seed, evidence).run())
            .mapToLong(result -> result.counters().get("membership changes"))
            .sum();
    assertThat(changeCount).isGreaterThan(4 * RECONFIGURATION_SEED_COUNT);
  }

  @Test
  void seedReproducesRun() {
    for (long seed = 0; seed < 20; seed++) {
      assertThat(runSeed(seed)).isEqualTo(runSeed(seed)).isNotEqualTo(runSeed(seed + 1));
    }
  }

  private static Simulation.Result runSeed(long seed) {
    return new Simulation(seed, new ModelApplication()).run();
  }
}
