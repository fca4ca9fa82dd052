package dev.quorate.cluster.admin;

import static dev.quorate.cluster.admin.AdminCommands.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlotRebuildIT {
  /** The archive's copy can serve the slot too, so the slot's own is tested without an archive. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logOutlivesTheReplacementOfEveryDisk(boolean hasArchive, @TempDir Path directory)
      throws Exception {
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
      if (hasArchive) {
        runArchiver(cluster, directory, "first.log");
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
      if (hasArchive) {
        assertPromotionAwaitsTheCopy(cluster);
      }

      try (SlotConsumer consumer = new SlotConsumer(cluster, 1, "billing")) {
        assertThat(consumer.readKeys()).containsExactly("1", "2");
      }
      if (hasArchive) {
        runArchiver(cluster, directory, "second.log");
      }
    }
  }

  private static void assertPromotionAwaitsTheCopy(LocalCluster cluster) throws Exception {
    runSql(cluster, 1, "SELECT quorate_add_learner(4, '127.0.0.1:" + cluster.getPeerPort(4) + "')");
    cluster.start(4);
    int coordinatorId = cluster.waitForCoordinator();
    try (Connection connection = cluster.connect(coordinatorId)) {
      AdminCommands.waitUntilTrue(() -> {
        try {
          return runSql(connection, "SELECT quorate_promote_learner(4)") != null;
        } catch (SQLException e) {
          assertThat(e.getSQLState()).isEqualTo("55000");
          return false;
        }
      });
    }
    assertThat(cluster.getDataDirectory(4).resolve("slot-log")).exists();
    assertThat(cluster.getStatus(4).orElseThrow().ready()).isTrue();
  }

  /** Archives every commit, and stops. */
  private static void runArchiver(LocalCluster cluster, Path directory, String outputName)
      throws Exception {
    Path archive = directory.resolve("archive");
    long commitLsn = cluster.getStatus(cluster.waitForCoordinator()).orElseThrow().commitLsn();
    try (BackgroundCommand archiver =
        new BackgroundCommand(
            cluster, directory.resolve(outputName), "archive", "run", archive.toString())) {
      archiver.waitUntil(() -> readArchivedLsn(cluster) >= commitLsn);
    }
  }

  private static long readArchivedLsn(LocalCluster cluster) {
    try {
      String lsn =
          runSql(cluster, 1, "SELECT quorate_backup_status()::json #>> '{archive,last_lsn}'");
      return lsn == null ? 0 : Long.parseLong(lsn);
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }
}
