package dev.quorate.server.replica;

import dev.quorate.replication.CatchUpSettings;
import dev.quorate.server.bootstrap.InProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RebuildConvergenceTest {
  private static final int ROW_COUNT = 10;
  private static final int VALUE_BYTES = 100_000;

  /** One copy takes 4 s at this rate, and the log holds under 3 s of the writes. */
  private static final CatchUpSettings SETTINGS = new CatchUpSettings(0, 3 << 20, 0, 250_000);

  @Test
  void convergesAlthoughTheRowsChangeFasterThanTheSnapshotRate(@TempDir Path directory)
      throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 3, SETTINGS)) {
      TestRows rows = new TestRows(cluster);
      int coordinatorId = cluster.listNodeIds().getFirst();
      int laggardId = cluster.listNodeIds().getLast();
      cluster.stopNode(laggardId);
      for (int count = 0; count < 3; count++) {
        rows.writeRows(0, ROW_COUNT, VALUE_BYTES).commit().join();
      }
      for (int nodeId : cluster.listNodeIds()) {
        rows.assertRows(nodeId, 0, 1, VALUE_BYTES);
        cluster.getReplica(nodeId).getDatabase().flush();
      }
      cluster.waitUntil("a trim", () -> cluster.getStatus(coordinatorId).firstLsn() > 3);

      cluster.startNode(laggardId);
      cluster.waitUntil(
          "the end of the rebuild",
          () -> {
            rows.writeRows(0, ROW_COUNT, VALUE_BYTES).commit().join();
            cluster.getReplica(coordinatorId).getDatabase().flush();
            LockSupport.parkNanos(Duration.ofMillis(800).toNanos());
            return cluster.getStatus(laggardId).ready();
          });

      rows.assertRows(laggardId, 0, ROW_COUNT, VALUE_BYTES);
    }
  }
}
