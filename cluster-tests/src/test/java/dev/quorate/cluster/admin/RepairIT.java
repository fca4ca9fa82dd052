package dev.quorate.cluster.admin;

import static dev.quorate.cluster.CommandResult.runQuorate;
import static dev.quorate.cluster.admin.AdminCommands.runCommand;
import static dev.quorate.cluster.admin.AdminCommands.runSql;
import static dev.quorate.cluster.admin.PairWriters.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.server.NodeStatus;
import dev.quorate.storage.rows.RowBatch;
import dev.quorate.storage.rows.RowStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RepairIT {
  private static final String CREATE_ROWS =
      "CREATE TABLE item (id int PRIMARY KEY, label text);"
          + " INSERT INTO item SELECT n, md5(n::text) FROM generate_series(1, 20000) AS n";

  @TempDir Path directory;

  @Test
  void rebuildsRowsThatDivergedOrAreDamaged() throws Exception {
    try (LocalCluster cluster = AdminCommands.startCluster(directory)) {
      runSql(cluster, 1, CREATE_ROWS);
      cluster.waitUntilCaughtUp();
      Path rowsDirectory = cluster.getDataDirectory(3).resolve("rows/1");

      cluster.stop(3);
      try (RowStore rows = RowStore.open(rowsDirectory, 0)) {
        RowBatch batch = new RowBatch();
        batch.put(new byte[] {99, 0, 0, 0, 0, 1}, new byte[] {1});
        rows.write(batch);
        rows.flush();
      }
      cluster.start(3);
      cluster.waitUntilCaughtUp();
      assertThat(runCommand(cluster, "verify").output()).contains("DIFFER");
      waitForRebuild(cluster, "differs from the majority's");

      cluster.stop(3);
      BackupIT.damageTables(rowsDirectory);
      cluster.start(3);
      cluster.waitUntilCaughtUp();
      assertThatThrownBy(() -> runSql(cluster, 3, "SELECT max(label) FROM item"))
          .isInstanceOf(SQLException.class);
      waitForRebuild(cluster, "checksum mismatch");
      assertThat(runSql(cluster, 3, "SELECT count(*) FROM item WHERE label = md5(id::text)"))
          .isEqualTo("20000");
      waitUntil(() -> Files.notExists(cluster.getDataDirectory(3).resolve("quarantine")));
    }
  }

  @Test
  void waitsForEveryVoterAfterAPowerLossUntilDisksAreTrusted() throws Exception {
    try (LocalCluster cluster = AdminCommands.startCluster(directory)) {
      runSql(cluster, 1, CREATE_ROWS);
      cluster.waitUntilCaughtUp();
      String clusterId = cluster.getStatus(1).orElseThrow().clusterId();
      assertThat(runQuorate("recover", "--data-dir=" + cluster.getDataDirectory(1)).output())
          .contains("in use");
      for (int nodeId : cluster.getNodeIds()) {
        cluster.kill(nodeId);
        Files.delete(Path.of("/dev/shm/quorate-" + clusterId + "-" + nodeId));
      }

      cluster.start(1);
      cluster.start(2);
      waitUntil(() ->
          cluster
              .getStatus(1)
              .map(NodeStatus::waitingReason)
              .orElse("")
              .contains("recover --trust-disk"));
      for (int nodeId = 1; nodeId <= 2; nodeId++) {
        assertThat(cluster.getStatus(nodeId).map(NodeStatus::ready).orElse(false)).isFalse();
        cluster.stop(nodeId);
      }
      for (int nodeId = 1; nodeId <= 2; nodeId++) {
        assertThat(
                runQuorate("recover", "--data-dir=" + cluster.getDataDirectory(nodeId))
                    .assertSuccess())
            .contains("did not mark the disk as trusted");
        String output =
            runQuorate("recover", "--trust-disk", "--data-dir=" + cluster.getDataDirectory(nodeId))
                .assertSuccess();
        assertThat(output).contains(clusterId, "commits can be lost");
        cluster.start(nodeId);
      }
      cluster.waitUntilCaughtUp();

      assertThat(runSql(cluster, 2, "SELECT count(*) FROM item")).isEqualTo("20000");
    }
  }

  private static void waitForRebuild(LocalCluster cluster, String reason) throws Exception {
    waitUntil(() -> AdminCommands.readLog(cluster, 3).contains(reason));
    cluster.waitUntilCaughtUp();
    runCommand(cluster, "verify").assertSuccess();
  }
}
