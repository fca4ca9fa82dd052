package dev.quorate.cluster.admin;

import static dev.quorate.cluster.admin.AdminCommands.runCommand;
import static dev.quorate.cluster.admin.PairWriters.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cluster.CommandResult;
import dev.quorate.server.Node;
import dev.quorate.server.NodeStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskErrorIT {
  @TempDir Path directory;

  @Test
  void haltsAtAFailedSyncAndWaitsOutFullDisks() throws Exception {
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
    try (LocalCluster cluster =
            AdminCommands.createBuilder(directory).environment("LD_PRELOAD", library).start();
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

  private static long countNodesWithoutSpace(LocalCluster cluster) {
    return cluster.getNodeIds().stream()
        .map(nodeId -> cluster.getStatus(nodeId).map(NodeStatus::waitingReason).orElse(""))
        .filter(reason -> reason.contains("disk space"))
        .count();
  }
}
