package dev.quorate.cluster.admin;

import static dev.quorate.cluster.admin.AdminCommands.runCommand;
import static dev.quorate.cluster.admin.AdminCommands.runSql;
import static dev.quorate.cluster.admin.PairWriters.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.server.NodeStatus;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RebuildIT {
  private static final Pattern PROGRESS = Pattern.compile("receiving a snapshot from node (\\d)");

  @TempDir Path directory;

  @Test
  void rebuildsUnderLoadThroughTheDeathOfItsSourceAndAFailover() throws Exception {
    try (LocalCluster cluster =
            AdminCommands.createBuilder(directory)
                .nodeCount(5)
                .serverArguments(_ -> List.of("--log-retention=1", "--snapshot-rate=4"))
                .start();
        PairWriters writers = new PairWriters(cluster, cluster.getNodeIds())) {
      int coordinatorId = cluster.waitForCoordinator();
      int wipedId = AdminCommands.listFollowerIds(cluster).getLast();
      cluster.kill(wipedId);
      cluster.wipe(wipedId);
      runSql(cluster, coordinatorId, "CREATE TABLE item (label text)");
      for (int batch = 0; batch < 8; batch++) {
        runSql(
            cluster,
            coordinatorId,
            "INSERT INTO item SELECT string_agg(md5(random()::text), '')"
                + " FROM generate_series(1, 80000) AS n GROUP BY n % 1000");
      }
      waitUntil(() -> cluster.getStatus(coordinatorId).map(NodeStatus::firstLsn).orElse(0L) > 1);

      cluster.start(wipedId);
      int firstSourceId = waitForSourceOtherThan(cluster, wipedId, wipedId);
      assertThat(firstSourceId).isNotEqualTo(cluster.waitForCoordinator());
      cluster.kill(firstSourceId);
      waitForSourceOtherThan(cluster, wipedId, firstSourceId);
      writers.waitForCommits();
      runCommand(cluster, "switchover").assertSuccess();
      cluster.start(firstSourceId);

      cluster.waitUntilCaughtUp();
      runCommand(cluster, "verify").assertSuccess();
      PairWriters.assertStored(cluster, wipedId, writers.getAcknowledgedIds());
      assertThat(AdminCommands.readLog(cluster, wipedId)).containsOnlyOnce("installed a snapshot");
    }
  }

  private static int waitForSourceOtherThan(LocalCluster cluster, int nodeId, int excludedId) {
    AtomicInteger sourceId = new AtomicInteger(excludedId);
    waitUntil(() -> {
      Matcher matcher =
          PROGRESS.matcher(cluster.getStatus(nodeId).map(NodeStatus::waitingReason).orElse(""));
      if (matcher.find()) {
        sourceId.set(Integer.parseInt(matcher.group(1)));
      }
      return sourceId.get() != excludedId;
    });
    return sourceId.get();
  }
}
