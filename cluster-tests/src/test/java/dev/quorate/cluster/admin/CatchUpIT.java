package dev.quorate.cluster.admin;

import static dev.quorate.cluster.admin.AdminCommands.runCommand;
import static dev.quorate.cluster.admin.AdminCommands.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import java.io.File;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Kills on the paths that only a large backlog, or many followers, take. */
@Timeout(300)
class CatchUpIT {
  /** Too few writes to count as a bulk transaction, unless they are part of a backlog. */
  private static final int GROUP_ROW_COUNT = 120;

  private static final int GROUP_COUNT = 1_000;

  @TempDir Path directory;

  @Test
  void followerThatIsKilledWhileItIngestsABacklogHasEveryCommit() throws Exception {
    AtomicReference<String> memory = new AtomicReference<>("512m");
    try (LocalCluster cluster =
        AdminCommands.createBuilder(directory)
            .memory(null)
            .serverArguments(_ -> List.of("--memory=" + memory.get()))
            .start()) {
      createItemTable(cluster);
      int followerId = AdminCommands.listFollowerIds(cluster).getFirst();
      cluster.waitUntilCaughtUp();
      cluster.kill(followerId);
      try (Connection connection = cluster.connect(cluster.waitForCoordinator())) {
        for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
          writeGroup(connection, groupId, 1_000);
        }
      }

      // A smaller row store never ingests a group of write buffers.
      memory.set("6g");
      cluster.start(followerId);
      long deadlineNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
      while (!isIngesting(cluster, followerId)) {
        assertThat(System.nanoTime() - deadlineNanos).as("time past the deadline").isNegative();
        LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
      }
      cluster.restart(followerId);
      cluster.waitUntilCaughtUp();
      assertGroups(cluster, followerId, GROUP_COUNT);

      // The ingested files are now durable, and the log supplies the rest.
      cluster.restart(followerId);
      cluster.waitUntilCaughtUp();
      assertGroups(cluster, followerId, GROUP_COUNT);
      runCommand(cluster, "verify").assertSuccess();
    }
  }

  /** With seven followers, the coordinator compresses each group of events once for all. */
  @Test
  void compressedLogSurvivesKillsOfTheCoordinatorAndAFollower() throws Exception {
    try (LocalCluster cluster =
        AdminCommands.createBuilder(directory)
            .environment("QUORATE_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1")
            .start()) {
      createItemTable(cluster);
      List<Integer> learnerIds = List.of(4, 5, 6, 7, 8);
      for (int learnerId : learnerIds) {
        cluster.start(learnerId);
        runSql(
            cluster,
            1,
            "SELECT quorate_add_learner(%d, '127.0.0.1:%d')"
                .formatted(learnerId, cluster.getPeerPort(learnerId)));
      }
      cluster.waitUntilCaughtUp();

      int groupCount = 0;
      PairWriters writers = new PairWriters(cluster, List.of(1, 2, 3, 4));
      try (writers;
          Connection connection = cluster.connect(learnerIds.getFirst())) {
        for (int killedId : List.of(cluster.waitForCoordinator(), learnerIds.getLast())) {
          for (int index = 0; index < 30; index++) {
            if (index == 10) {
              cluster.getProcess(killedId).toHandle().destroyForcibly();
            } else if (index == 20) {
              cluster.restart(killedId);
            }
            writeGroup(connection, groupCount++, 200);
          }
          cluster.waitUntilCaughtUp();
        }
      }

      for (int nodeId : cluster.getRunningNodeIds()) {
        assertGroups(cluster, nodeId, groupCount);
        PairWriters.assertStored(cluster, nodeId, writers.getAcknowledgedIds());
      }
      runCommand(cluster, "verify").assertSuccess();
    }
  }

  private static void createItemTable(LocalCluster cluster) throws SQLException {
    runSql(
        cluster,
        1,
        """
        CREATE TABLE item (id int PRIMARY KEY, note text);
        CREATE TABLE counter (id int PRIMARY KEY, group_count int);
        INSERT INTO counter VALUES (1, 0)
        """);
  }

  /** Inserts a group, deletes a row of the previous one, and counts it, in one transaction. */
  private static void writeGroup(Connection connection, int groupId, int noteLength)
      throws SQLException {
    int firstId = groupId * GROUP_ROW_COUNT;
    runSql(
        connection,
        """
        WITH deleted AS (DELETE FROM item WHERE id = %d),
          counted AS (UPDATE counter SET group_count = group_count + 1 WHERE id = 1)
        INSERT INTO item SELECT n, repeat('n', %d) FROM generate_series(%d, %d) n
        """
            .formatted(firstId - 1, noteLength, firstId, firstId + GROUP_ROW_COUNT - 1));
  }

  private static void assertGroups(LocalCluster cluster, int nodeId, int groupCount)
      throws SQLException {
    assertThat(
            runSql(
                cluster, nodeId, "SELECT (group_count, (SELECT count(*) FROM item)) FROM counter"))
        .as("the groups and rows of node %d", nodeId)
        .isEqualTo("(%d,%d)".formatted(groupCount, groupCount * (GROUP_ROW_COUNT - 1) + 1));
  }

  private static boolean isIngesting(LocalCluster cluster, int nodeId) {
    File[] stores = cluster.getDataDirectory(nodeId).resolve("rows").toFile().listFiles();
    return Stream.ofNullable(stores)
        .flatMap(Stream::of)
        .anyMatch(store -> new File(store, "ingestion").exists());
  }
}
