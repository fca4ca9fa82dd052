package dev.quorate.cluster.admin;

import static dev.quorate.cluster.admin.AdminCommands.runCommand;
import static dev.quorate.cluster.admin.AdminCommands.runSql;
import static dev.quorate.cluster.admin.PairWriters.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cluster.CommandResult;
import dev.quorate.server.NodeStatus;
import dev.quorate.server.bootstrap.Node;
import dev.quorate.storage.log.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskErrorIT {
  @TempDir Path directory;

  @Test
  void haltsAtAFailedSyncAndWaitsOutFullDisks() throws Exception {
    try (LocalCluster cluster = startCluster(directory);
        PairWriters writers = new PairWriters(cluster, List.of(1, 2, 3))) {
      int failedId = cluster.waitForCoordinator();
      Process process = cluster.getProcess(failedId);
      Files.createFile(directory.resolve("node" + failedId + ".sync-error"));
      waitUntil(() -> !process.isAlive());
      assertThat(process.exitValue()).isEqualTo(Node.HALT_EXIT_CODE);
      writers.waitForCommits();
      cluster.restart(failedId);
      cluster.waitUntilCaughtUp();

      for (int nodeId : cluster.getNodeIds()) {
        Files.createFile(directory.resolve("node" + nodeId + ".full"));
      }
      waitUntil(() -> countNodesWithoutSpace(cluster) >= 2);
      Thread.sleep(2_500); // The nodes try to reopen their storage meanwhile.
      for (int nodeId : cluster.getNodeIds()) {
        Files.delete(directory.resolve("node" + nodeId + ".full"));
      }
      writers.waitForCommits();
      cluster.waitUntilCaughtUp();

      runCommand(cluster, "verify").assertSuccess();
      PairWriters.assertStored(cluster, failedId, writers.getAcknowledgedIds());
    }
  }

  @Test
  void repairsUnreadableSectorsFromPeers() throws Exception {
    try (LocalCluster cluster = startCluster(directory)) {
      runSql(
          cluster,
          1,
          "CREATE TABLE item (id int PRIMARY KEY, label text);"
              + " INSERT INTO item SELECT n, md5(n::text) FROM generate_series(1, 20000) AS n");
      cluster.waitUntilCaughtUp();

      restartWithUnreadableSector(cluster, "log", ".log");
      waitForRepair(cluster, "the log is damaged");

      restartWithUnreadableSector(cluster, "rows/1", ".sst");
      assertThatThrownBy(() -> runSql(cluster, 3, "SELECT max(label) FROM item"))
          .isInstanceOf(SQLException.class);
      waitForRepair(cluster, "rebuilding the rows from peers");
    }
  }

  /** Damages the first file in {@code subdirectory} of node 3 whose name ends in {@code suffix}. */
  private void restartWithUnreadableSector(LocalCluster cluster, String subdirectory, String suffix)
      throws Exception {
    cluster.stop(3);
    Path file =
        DurableFiles.listDirectory(cluster.getDataDirectory(3).resolve(subdirectory)).stream()
            .filter(entry -> entry.toString().endsWith(suffix))
            .findFirst()
            .orElseThrow();
    Path marker = directory.resolve("node3.unreadable");
    Files.deleteIfExists(marker);
    Files.createLink(marker, file);
    cluster.start(3);
    cluster.waitUntilCaughtUp();
  }

  private static void waitForRepair(LocalCluster cluster, String message) throws Exception {
    waitUntil(() -> AdminCommands.readLog(cluster, 3).contains(message));
    cluster.waitUntilCaughtUp();
    runCommand(cluster, "verify").assertSuccess();
  }

  static LocalCluster startCluster(Path directory) throws IOException, InterruptedException {
    String library = directory.resolve("disk_errors.so").toString();
    CommandResult.run(
            new ProcessBuilder(
                "cc",
                "-shared",
                "-fPIC",
                "-o",
                library,
                "src/test/resources/admin/disk_errors.c",
                "-ldl"))
        .assertSuccess();
    return AdminCommands.createBuilder(directory).environment("LD_PRELOAD", library).start();
  }

  private static long countNodesWithoutSpace(LocalCluster cluster) {
    return cluster.getNodeIds().stream()
        .map(nodeId -> cluster.getStatus(nodeId).map(NodeStatus::waitingReason).orElse(""))
        .filter(reason -> reason.contains("disk space"))
        .count();
  }
}
