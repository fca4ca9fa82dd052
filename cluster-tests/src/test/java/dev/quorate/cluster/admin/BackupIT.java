package dev.quorate.cluster.admin;

import static dev.quorate.cluster.CommandResult.runQuorate;
import static dev.quorate.cluster.admin.AdminCommands.runCommand;
import static dev.quorate.cluster.admin.AdminCommands.runSql;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.Launcher;
import dev.quorate.cli.local.LocalCluster;
import dev.quorate.server.replica.DataDirectory;
import dev.quorate.storage.log.DurableFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupIT {
  @TempDir Path directory;

  @Test
  void countsOnlyTheBackupsOfOpenSessions() throws Exception {
    String backup = directory.resolve("backup").toString();
    try (LocalCluster cluster =
        AdminCommands.createBuilder(directory.resolve("original")).nodeCount(1).start()) {
      try (Connection connection = cluster.connect(1);
          Statement statement = connection.createStatement()) {
        statement.execute("SELECT quorate_start_backup() FROM generate_series(1, 4)");
        assertThat(runCommand(cluster, "backup", backup).output()).contains("already running");
      }
      runCommand(cluster, "backup", backup).assertSuccess();
    }
  }

  @Test
  void restoresAnOnlineBackupIntoANewCluster() throws Exception {
    String backup = directory.resolve("backup").toString();
    Set<Long> expectedIds;
    String originalClusterId;
    long laterTransactionId;
    try (LocalCluster cluster = AdminCommands.startCluster(directory.resolve("original"));
        PairWriters writers = new PairWriters(cluster, List.of(1, 2));
        Connection connection = cluster.connect(3);
        Statement statement = connection.createStatement()) {
      statement.execute("BEGIN; INSERT INTO pair VALUES (-1, 0)"); // Open during the backup.
      expectedIds = writers.getAcknowledgedIds();
      assertThat(runCommand(cluster, "backup", backup).assertSuccess()).contains("(follower)");
      statement.execute("ROLLBACK");
      assertThat(runCommand(cluster, "backup", backup).output()).contains("is not empty");
      runSql(cluster, 1, "SELECT quorate_switchover()");
      laterTransactionId = Long.parseLong(runSql(cluster, 1, "SELECT txid_current()"));
      originalClusterId = cluster.getStatus(1).orElseThrow().clusterId();
      assertThat(writers.getFailures()).isEmpty();
    }

    assertKilledRestoreCanBeRepeated(backup);

    Path restored = directory.resolve("restored");
    Files.createDirectories(restored.resolve("node1/lost+found")); // The root of a new file system.
    String output =
        runQuorate(
                "restore",
                backup,
                "--members=1,2,3",
                "--node-id=1",
                "--data-dir=" + restored.resolve("node1"))
            .assertSuccess();
    String clusterId = output.replaceAll("(?s).*New cluster ID: (\\w+).*", "$1");
    String[] secondRestore = {
      "restore",
      backup,
      "--members=1,2",
      "--node-id=2",
      "--cluster-id=" + clusterId,
      "--data-dir=" + restored.resolve("node2")
    };
    assertThat(runQuorate(secondRestore).output()).contains("another backup or other --members");
    secondRestore[2] = "--members=1,2,3";
    runQuorate(secondRestore).assertSuccess();
    // Node 3 starts empty, and is rebuilt from the other two, over TLS.
    try (LocalCluster cluster =
        AdminCommands.createBuilder(restored)
            .environment("QUORATE_CLUSTER_SECRET", "0123456789abcdef")
            .start()) {
      assertThat(cluster.getStatus(3).orElseThrow().clusterId())
          .isEqualTo(clusterId)
          .isNotEqualTo(originalClusterId);
      PairWriters.assertStored(cluster, 3, expectedIds);
      assertThat(Long.parseLong(runSql(cluster, 3, "SELECT txid_current()")))
          .isGreaterThan(laterTransactionId);
      runSql(cluster, 2, "INSERT INTO pair VALUES (-1, 0), (-1, 1)");
      runCommand(cluster, "verify").assertSuccess();
    }

    runQuorate("verify", "--backup=" + backup).assertSuccess();
    damageTables(Path.of(backup, "rows"));
    assertThat(runQuorate("verify", "--backup=" + backup).output())
        .contains("the backup is damaged");
    assertRestoreFails(backup, "checksum mismatch");
    DurableFiles.deleteRecursively(Path.of(backup, "rows"));
    assertRestoreFails(backup, "is missing");
    Path manifest = Path.of(backup, "manifest.json");
    Files.writeString(manifest, Files.readString(manifest).substring(0, 50));
    assertRestoreFails(backup, "manifest.json is truncated");
    assertRestoreFails(backup + "-typo", "does not exist");
  }

  @Test
  void resumesAnInterruptedBackupAndReplacesItsDamagedFiles() throws Exception {
    Path backup = directory.resolve("backup");
    Path rows = backup.resolve("rows");
    try (LocalCluster cluster =
        AdminCommands.createBuilder(directory.resolve("original")).nodeCount(1).start()) {
      runSql(
          cluster, 1, "CREATE TABLE item AS SELECT md5(n::text) FROM generate_series(1, 1000) n");
      runCommand(cluster, "backup", backup.toString()).assertSuccess();
      // The state of a run that was killed in the middle of a file.
      Files.move(backup.resolve("manifest.json"), rows.resolve("000999.sst.partial"));
      Files.createFile(backup.resolve(DataDirectory.INCOMPLETE_FILE));
      runSql(cluster, 1, "INSERT INTO item VALUES ('later')");

      assertThat(runCommand(cluster, "backup", backup.toString()).assertSuccess())
          .containsPattern("Reused [1-9].* of the interrupted run");

      Files.createFile(backup.resolve(DataDirectory.INCOMPLETE_FILE));
      cluster.stop(1);
      assertThat(runCommand(cluster, "backup", backup.toString()).output())
          .contains("to resume it");
      cluster.start(1);
      cluster.waitUntilCaughtUp();
      damageTables(rows);
      assertThat(runCommand(cluster, "backup", backup.toString()).assertSuccess())
          .contains("Reused 0 bytes");
    }

    Path restored = directory.resolve("restored");
    runQuorate("restore", backup.toString(), "--members=1", "--data-dir=" + restored)
        .assertSuccess();
    try (LocalCluster cluster = AdminCommands.createBuilder(restored).nodeCount(1).start()) {
      assertThat(runSql(cluster, 1, "SELECT count(*) FROM item")).isEqualTo("1001");
    }
  }

  private void assertKilledRestoreCanBeRepeated(String backup) throws Exception {
    Path target = directory.resolve("killed-restore");
    String targetOption = "--data-dir=" + target;
    // With this many members, the restore is far from its end when node 2 is complete.
    String members = IntStream.rangeClosed(1, 200).mapToObj(id -> "" + id).collect(joining(","));
    Process restore =
        Launcher.createProcessBuilder(
                List.of("restore", backup, targetOption, "--members=" + members))
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("killed-restore.log").toFile())
            .start();
    try {
      PairWriters.waitUntil(() -> Files.exists(target.resolve("node3")));
    } finally {
      restore.destroyForcibly().waitFor();
    }

    assertThat(runQuorate("dev", targetOption, "--sql-port=0").output()).contains("is incomplete");
    assertThat(runQuorate("recover", "--data-dir=" + target.resolve("node2")).output())
        .contains("is incomplete");
    runQuorate("restore", backup, targetOption, "--members=1").assertSuccess();
    assertThat(DurableFiles.listDirectory(target)).containsExactly(target.resolve("node1"));
  }

  private void assertRestoreFails(String backup, String expectedMessage) throws Exception {
    Path target = directory.resolve("failed-restore");
    assertThat(runQuorate("restore", backup, "--data-dir=" + target).output())
        .contains(expectedMessage);
    assertThat(target).doesNotExist();
  }

  /** Changes one byte in the middle of each table file in {@code rowsDirectory}. */
  static void damageTables(Path rowsDirectory) throws Exception {
    List<Path> tables =
        DurableFiles.listDirectory(rowsDirectory).stream()
            .filter(file -> file.toString().endsWith(".sst"))
            .toList();
    assertThat(tables).isNotEmpty();
    for (Path table : tables) {
      byte[] contents = Files.readAllBytes(table);
      contents[contents.length / 2] ^= 1;
      Files.write(table, contents);
    }
  }
}
