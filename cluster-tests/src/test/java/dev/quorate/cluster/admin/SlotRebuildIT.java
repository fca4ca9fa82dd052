package dev.quorate.cluster.admin;

import static dev.quorate.cluster.admin.AdminCommands.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlotRebuildIT {
  @Test
  void slotOutlivesTheReplacementOfEveryDisk(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
        AdminCommands.createBuilder(directory)
            .memory("1440m")
            .serverArguments(_ -> List.of("--log-retention=1"))
            .start()) {
      runSql(cluster, 1, "CREATE TABLE item (id int PRIMARY KEY, label text)");
      runSql(cluster, 1, "CREATE TABLE filler (label text)");
      runSql(cluster, 1, "CREATE PUBLICATION everything FOR TABLE item");
      // A node gets a snapshot only if the log no longer starts at LSN 1.
      for (int nodeId : cluster.getNodeIds()) {
        while (cluster.getStatus(nodeId).orElseThrow().firstLsn() == 1) {
          runSql(cluster, 1, SlotIT.INSERT_FILLER);
        }
      }
      runSql(cluster, 1, "SELECT pg_create_logical_replication_slot('billing', 'pgoutput')");
      // The second row exceeds the default length of a JSON string, in which peers send events.
      runSql(cluster, 1, "INSERT INTO item VALUES (1, 'narrow'), (2, repeat('x', 16000000))");

      for (int nodeId : cluster.getNodeIds()) {
        cluster.wipe(nodeId);
        cluster.start(nodeId);
        cluster.waitUntilCaughtUp();
      }
      for (int nodeId : cluster.getNodeIds()) {
        cluster.kill(nodeId);
        cluster.start(nodeId);
        cluster.waitUntilCaughtUp();
      }

      try (SlotConsumer consumer = new SlotConsumer(cluster, 1, "billing")) {
        assertThat(consumer.readKeys()).containsExactly("1", "2");
      }
    }
  }
}
