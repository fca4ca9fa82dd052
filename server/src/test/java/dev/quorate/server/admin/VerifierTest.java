package dev.quorate.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.admin.Verification.State;
import dev.quorate.server.bootstrap.InProcessCluster;
import dev.quorate.server.replica.DataDirectory;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VerifierTest {
  @TempDir Path directory;

  @Test
  void followerReportsAComparisonThatTheCoordinatorHasLost() throws IOException {
    MeterRegistry meters = new SimpleMeterRegistry();
    try (InProcessCluster cluster = new InProcessCluster(directory, 3);
        DataDirectory scratch = DataDirectory.open(directory.resolve("scratch"))) {
      // Like a restarted coordinator, this one has no scan.
      List<Integer> nodeIds = cluster.listNodeIds();
      try (var _ =
              new Administration(
                  nodeIds.get(1), scratch, cluster.getReplica(nodeIds.get(1)), meters);
          var _ =
              new Administration(
                  nodeIds.get(2), scratch, cluster.getReplica(nodeIds.get(2)), meters)) {
        cluster.waitUntil(
            "the checksum request to commit",
            () ->
                cluster
                    .waitForCoordinator()
                    .requestChecksum()
                    .handle((_, error) -> error == null)
                    .join());
        Counter incomplete = meters.counter("quorate.verifications", "result", "incomplete");
        cluster.waitUntil("a reported result", () -> incomplete.count() > 0);
      }
    }
  }

  @Test
  void replicaThatStopsShortOfTheLsnBecomesUnavailable() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1);
        DataDirectory scratch = DataDirectory.open(directory.resolve("scratch"));
        RowChecksums waiting =
            new RowChecksums(1, scratch, cluster.getReplica(1), Duration.ofHours(1));
        RowChecksums stalled =
            new RowChecksums(1, scratch, cluster.getReplica(1), Duration.ofMillis(100))) {
      assertThat(waiting.getChecksum(1_000_000, true).state()).isEqualTo(State.RUNNING);
      cluster.waitUntil(
          "the stall timeout",
          () -> stalled.getChecksum(1_000_000, true).state() == State.UNAVAILABLE);
    }
  }
}
