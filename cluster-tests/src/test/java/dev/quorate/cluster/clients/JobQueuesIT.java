package dev.quorate.cluster.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import java.io.BufferedReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs pg-boss and graphile-worker, which use functions, partitions, SKIP LOCKED and NOTIFY. */
final class JobQueuesIT {
  @Test
  @Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void eachJobRunsOnceThroughAFailover(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = LocalCluster.builder(directory).nodeCount(3).start()) {
      int coordinatorId = cluster.waitForCoordinator();
      Process program =
          new ProcessBuilder(
                  "node",
                  "src/test/resources/clients/job_queues.js",
                  "postgresql://quorate@127.0.0.1:%d/quorate"
                      .formatted(cluster.getSqlPort(coordinatorId % 3 + 1)))
              .redirectErrorStream(true)
              .start();
      try (BufferedReader output = program.inputReader()) {
        List<String> lines = new ArrayList<>();
        for (String line = output.readLine(); line != null; line = output.readLine()) {
          lines.add(line);
          if (lines.size() == 2) {
            cluster.kill(coordinatorId);
            cluster.waitForCoordinator();
            program.getOutputStream().close();
          }
        }
        assertThat(lines)
            .containsExactlyInAnyOrder(
                "pg-boss is working",
                "graphile-worker is working",
                "pg-boss ran each job once",
                "graphile-worker ran each job once");
        assertThat(program.waitFor()).isZero();
      } finally {
        program.destroyForcibly();
      }
    }
  }
}
