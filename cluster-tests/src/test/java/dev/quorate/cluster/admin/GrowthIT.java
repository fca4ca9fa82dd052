package dev.quorate.cluster.admin;

import static dev.quorate.cluster.admin.AdminCommands.runCommand;
import static dev.quorate.cluster.admin.AdminCommands.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cluster.CommandResult;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class GrowthIT {
  @TempDir Path directory;

  @Test
  void growsFromOneVoterOnceEachCommandLineListsThreeNodes() throws Exception {
    try (LocalCluster cluster = AdminCommands.createBuilder(directory).nodeCount(1).start()) {
      runSql(cluster, 1, "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)");
      for (int learnerId = 2; learnerId <= 3; learnerId++) {
        cluster.start(learnerId);
        runCommand(cluster, "member", "add", "" + learnerId, getAddress(cluster, learnerId))
            .assertSuccess();
      }

      assertPromotionIsRefused(cluster, 2, "voter 1 lists [1]");
      cluster.kill(1);
      cluster.start(1, "--cluster=2=" + getAddress(cluster, 2) + ",3=" + getAddress(cluster, 3));
      cluster.waitUntilCaughtUp();
      runCommand(cluster, "member", "promote", "2").assertSuccess();

      assertPromotionIsRefused(cluster, 3, "voter 2 lists [1, 2]");
      cluster.kill(2);
      cluster.start(2, "--cluster=3=" + getAddress(cluster, 3));
      cluster.waitUntilCaughtUp();
      runCommand(cluster, "member", "promote", "3").assertSuccess();

      cluster.waitUntilCaughtUp();
      cluster.kill(1);
      cluster.start(1);
      assertThat(cluster.getProcess(1).waitFor()).isEqualTo(2);
      assertThat(AdminCommands.readLog(cluster, 1)).contains("--cluster lists only nodes [1]");
      cluster.kill(1);
      runSql(cluster, 3, "INSERT INTO item VALUES (2)");
      assertThat(runSql(cluster, 2, "SELECT count(*) FROM item")).isEqualTo("2");
    }
  }

  @Test
  void replacementPromotesNoOneOnceTheOldVoterIsGone() throws Exception {
    try (LocalCluster cluster = AdminCommands.startCluster(directory)) {
      int coordinatorId = cluster.waitForCoordinator();
      int oldId = coordinatorId % 3 + 1;
      String address = getAddress(cluster, 4);
      FutureTask<CommandResult> replacement =
          new FutureTask<>(() ->
              runCommand(cluster, "member", "replace", "" + oldId, "4", address, "--timeout=60"));
      Thread.ofPlatform().daemon().start(replacement);
      while (cluster.getStatus(coordinatorId).map(status -> status.members().size()).orElse(0)
          < 4) {
        Thread.sleep(50);
      }
      runCommand(cluster, "member", "remove", "" + oldId).assertSuccess();

      assertThat(replacement.get().output()).contains("node 4 stays a learner");
    }
  }

  private static void assertPromotionIsRefused(
      LocalCluster cluster, int learnerId, String expectedReason) throws Exception {
    CommandResult result = runCommand(cluster, "member", "promote", "" + learnerId);
    assertThat(result.exitCode()).isNotZero();
    assertThat(result.output()).contains(expectedReason);
  }

  private static String getAddress(LocalCluster cluster, int nodeId) {
    return "127.0.0.1:" + cluster.getPeerPort(nodeId);
  }
}
