package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs {@code simulation.seedCount} seeds, from {@code simulation.firstSeed} on. */
class RoutingSimulationTest {
  @TempDir Path directory;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("simulation.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.seedCount", 16));
  }

  static LongStream listSeedsWithMostFaults() {
    return listSeeds().filter(seed -> seed % 4 == 3);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void historyIsStrictlySerializable(long seed) throws IOException {
    runSimulation(new Simulation(seed), seed);
  }

  /** A median latency of over 8 ms makes {@code FlushSpacing} delay requests. */
  @ParameterizedTest
  @MethodSource("listSeedsWithMostFaults")
  void historyIsStrictlySerializableWithDelayedRequests(long seed) throws IOException {
    runSimulation(new Simulation(seed, 20_000), seed);
  }

  private void runSimulation(Simulation simulation, long seed) throws IOException {
    try {
      simulation.run(directory);
    } catch (AssertionError | RuntimeException failure) {
      Path trace =
          Files.write(Path.of("target", "simulation-" + seed + ".log"), simulation.getTrace());
      throw new AssertionError(
          "seed %d (see %s): %s".formatted(seed, trace, failure.getMessage()), failure);
    }
  }

  @Test
  void seedDecidesAHistoryThatTakesEveryPath() throws IOException {
    Simulation first = new Simulation(2);
    Simulation second = new Simulation(2);
    first.run(directory.resolve("first"));
    second.run(directory.resolve("second"));
    assertThat(second.getTrace()).isEqualTo(first.getTrace());
    assertThat(first.replayCounts).hasSize(4).doesNotContainValue(0.0);
    assertThat(first.getTrace()).anyMatch(line -> line.contains("opens term"));
  }
}
