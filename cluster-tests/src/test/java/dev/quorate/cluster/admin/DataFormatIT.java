package dev.quorate.cluster.admin;

import static dev.quorate.cluster.admin.AdminCommands.runCommand;
import static dev.quorate.cluster.admin.AdminCommands.runSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cluster.CommandResult;
import dev.quorate.replication.Metadata;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.storage.log.DurableFiles;
import dev.quorate.storage.log.RecordFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the data directory, the backup and the log archive that {@code scripts/create-fixture}
 * saved for each release.
 */
class DataFormatIT {
  @TempDir Path directory;

  static List<Path> listFixtures() throws IOException {
    return DurableFiles.listDirectory(Path.of("src/test/resources/fixtures"));
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void opensTheDataDirectoryOfARelease(Path fixture) throws Exception {
    extractFixture(fixture);
    checkCluster(directory, fixture);
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void restoresTheBackupOfARelease(Path fixture) throws Exception {
    extractFixture(fixture);
    Path restored = directory.resolve("restored");
    CommandResult.runQuorate(
            "restore",
            directory.resolve("backup").toString(),
            "--members=1",
            "--data-dir=" + restored)
        .assertSuccess();
    checkCluster(restored, fixture);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "src/test/resources/fixtures/data-d28f5e9.tar.gz",
        "src/test/resources/fixtures/data-c8213dc3.tar.gz",
        "src/test/resources/fixtures/data-8459effd.tar.gz"
      })
  void restoresTheLogArchiveOfARelease(Path fixture) throws Exception {
    extractFixture(fixture);
    Path restored = directory.resolve("restored");
    CommandResult.runQuorate(
            "restore",
            directory.resolve("backup").toString(),
            "--archive=" + directory.resolve("archive"),
            "--members=1",
            "--data-dir=" + restored)
        .assertSuccess();
    assertThat(ByteBuffer.wrap(Files.readAllBytes(restored.resolve("node1/metadata"))).getInt(4))
        .as("the format version, which an archive may have raised since the backup")
        .isEqualTo(ClusterVersion.NEWEST.getNumber());
    try (LocalCluster cluster = AdminCommands.createBuilder(restored).nodeCount(1).start()) {
      assertThat(runSql(cluster, 1, "SELECT sum(id) FROM archived")).isEqualTo("5050");
      checkExpressionIndexes(cluster, false);
    }
  }

  @Test
  void repeatedRestoreWithOneClusterIdStartsInOtherTerms() throws Exception {
    extractFixture(Path.of("src/test/resources/fixtures/data-d28f5e9.tar.gz"));
    String output = restoreThreeNodes("first");
    String clusterId = output.replaceAll("(?s).*New cluster ID: (\\w+).*", "$1");
    restoreThreeNodes("second", "--cluster-id=" + clusterId);

    assertThat(readTerms("second")).isNotEqualTo(readTerms("first"));
  }

  @Test
  void majorityServesOlderDataAtVersion3UntilEveryMemberRuns() throws Exception {
    extractFixture(Path.of("src/test/resources/fixtures/data-0.1.0.tar.gz"));
    restoreThreeNodes("restored");
    try (LocalCluster cluster =
        AdminCommands.createBuilder(directory.resolve("cluster")).nodeCount(3).start()) {
      for (int nodeId : cluster.getNodeIds()) {
        cluster.kill(nodeId);
        cluster.wipe(nodeId);
        Files.move(directory.resolve("restored/node" + nodeId), cluster.getDataDirectory(nodeId));
      }
      for (int nodeId : List.of(1, 2)) {
        // Restored disks otherwise wait for every voter.
        CommandResult.runQuorate(
                "recover", "--trust-disk", "--data-dir=" + cluster.getDataDirectory(nodeId))
            .assertSuccess();
        cluster.start(nodeId);
      }
      cluster.waitUntilCaughtUp();
      assertThat(cluster.getStatus(1).orElseThrow().clusterVersion()).isEqualTo(3);
      assertThat(runSql(cluster, 1, "SELECT label FROM large_parcel")).isEqualTo("flushed");

      cluster.start(3);
      cluster.waitUntilCaughtUp();
      assertThat(cluster.getStatus(3).orElseThrow().clusterVersion())
          .isEqualTo(ClusterVersion.NEWEST.getNumber());
      checkExpressionIndexes(cluster, false);
    }
  }

  @Test
  void upgradeAddsTheMonitoringRoles() throws Exception {
    extractFixture(Path.of("src/test/resources/fixtures/data-c8213dc3.tar.gz"));
    try (LocalCluster cluster = AdminCommands.createBuilder(directory).nodeCount(1).start()) {
      runCommand(cluster, "verify").assertSuccess();
      assertThat(runSql(cluster, 1, "SELECT count(*) FROM pg_roles WHERE rolname = 'pg_monitor'"))
          .isEqualTo("1");
      runSql(cluster, 1, "CREATE ROLE exporter");
      runSql(cluster, 1, "GRANT pg_monitor, pg_read_all_stats, pg_read_all_settings TO exporter");
      try (Connection observed = cluster.connect(1);
          Connection exporter = cluster.connect(1)) {
        String processId = runSql(observed, "SELECT pg_backend_pid()");
        runSql(exporter, "SET ROLE exporter");
        assertThat(
                runSql(
                    exporter,
                    "SELECT state IS NOT NULL FROM pg_stat_activity WHERE pid = " + processId))
            .isEqualTo("t");
      }
    }
  }

  private String restoreThreeNodes(String name, String... options) throws Exception {
    List<String> arguments = new ArrayList<>(List.of("restore", directory + "/backup"));
    arguments.addAll(List.of("--members=1,2,3", "--data-dir=" + directory.resolve(name)));
    arguments.addAll(List.of(options));
    return CommandResult.runQuorate(arguments.toArray(String[]::new)).assertSuccess();
  }

  private List<Long> readTerms(String name) throws IOException {
    List<Long> terms = new ArrayList<>();
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      try (RecordFile file =
          RecordFile.open(directory.resolve(name + "/node" + nodeId + "/metadata"))) {
        terms.add(Metadata.decode(ByteBuffer.wrap(file.readRecord())).term());
      }
    }
    return terms;
  }

  private void extractFixture(Path fixture) throws Exception {
    CommandResult.run(
            new ProcessBuilder("tar", "-xzf", fixture.toString(), "-C", directory.toString()))
        .assertSuccess();
  }

  /** A reopened fixture has a duplicate that its stale unique index accepted. */
  private static void checkExpressionIndexes(LocalCluster cluster, boolean hasDuplicate)
      throws Exception {
    String lookup =
        "SELECT string_agg(id::text, ',' ORDER BY id) FROM consignee WHERE regexp_replace(name, '[\\W]', '', 'g') = 'MüllerGmbH'";
    String insert = "INSERT INTO consignee VALUES (4, 'Müller GmbH')";
    assertThat(runSql(cluster, 1, lookup)).isEqualTo(hasDuplicate ? "1,2" : "1");
    assertThatThrownBy(() -> runSql(cluster, 1, insert)).hasMessageContaining("duplicate key");
    if (hasDuplicate) {
      CommandResult result = runCommand(cluster, "verify");
      assertThat(result.exitCode()).isOne();
      assertThat(result.output()).contains("consignee_normalized", "=(MüllerGmbH) is duplicated");
      runSql(cluster, 1, "DELETE FROM consignee WHERE id = 2; REINDEX INDEX consignee_normalized");
    }
    assertThat(runCommand(cluster, "verify").assertSuccess()).contains("All indexes");
    assertThat(runSql(cluster, 1, "EXPLAIN (FORMAT JSON) " + lookup))
        .contains("consignee_normalized");
    assertThat(runSql(cluster, 1, lookup)).isEqualTo("1");
    assertThatThrownBy(() -> runSql(cluster, 1, insert)).hasMessageContaining("duplicate key");
    assertThat(runSql(cluster, 1, "SELECT id FROM consignee WHERE code = 'MüllerGmbH'"))
        .isEqualTo("1");
    assertThat(
            runSql(cluster, 1, "SELECT id FROM consignee WHERE rate::text = '0.30000000000000004'"))
        .isEqualTo("1");
    assertThat(runSql(cluster, 1, "SELECT id FROM consignee WHERE name !~ '[\\W]' AND id < 100"))
        .isEqualTo("3");
    assertThat(runSql(cluster, 1, "SELECT count(*) FROM consignee")).isEqualTo("303");
  }

  /** {@code quorate verify} has waited for the migration. */
  private static void checkVersion4Migration(LocalCluster cluster) throws Exception {
    assertThat(
            runSql(
                cluster,
                1,
                "SELECT has_null FROM pallet WHERE (NULL::int = ANY (ARRAY[codes])) IS NOT NULL"))
        .isEqualTo("f");
    assertThat(runSql(cluster, 1, "SELECT min(id) FROM shared_id")).isEqualTo("1");
    assertThat(runSql(cluster, 1, "TABLE locked_value")).isEqualTo("1");
    assertThat(runSql(cluster, 1, "SELECT concat_ws(' ', handler, signature) FROM hook"))
        .isEqualTo("now pg_cancel_backend(integer)");
    assertThat(runSql(cluster, 1, "SELECT min(indexrelname::text) FROM index_name"))
        .isEqualTo("consignee_code");
  }

  private static void checkVersion4Objects(LocalCluster cluster) throws Exception {
    assertThat(runSql(cluster, 1, "SELECT string_agg(trip::text, ' ' ORDER BY id) FROM trip"))
        .isEqualTo("(1,a,\"(Oslo,1)\",\"[1,5)\") (20,b,\"(Riga,2)\",empty)");
    assertThat(runSql(cluster, 1, "SELECT find_city('B') || count FROM trip_count"))
        .isEqualTo("Riga2");
    runSql(cluster, 1, "INSERT INTO trip VALUES (2, 'c', ('Bonn', 1)), (3, 'd', ('Graz', 3))");
    assertThat(runSql(cluster, 1, "SELECT array_agg(id ORDER BY id) FROM trip_audit"))
        .isEqualTo("{3,20}");
    assertThatThrownBy(() -> runSql(cluster, 1, "INSERT INTO trip VALUES (0)"))
        .hasMessageContaining("domain positive");
  }

  private static void checkCluster(Path root, Path fixture) throws Exception {
    try (LocalCluster cluster = LocalCluster.builder(root).nodeCount(1).memory("512m").start()) {
      checkExpressionIndexes(cluster, fixture.getFileName().toString().contains("reopened"));
      if (fixture.endsWith("data-c8213dc3.tar.gz")) {
        checkVersion4Migration(cluster);
      } else if (fixture.endsWith("data-8459effd.tar.gz")) {
        checkVersion4Objects(cluster);
      }
      assertThat(runSql(cluster, 1, "SELECT string_agg(label, ',' ORDER BY id) FROM parcel"))
          .isEqualTo("flushed,logged");
      assertThat(
              runSql(
                  cluster,
                  1,
                  "SELECT concat_ws(' ', size, weight, shipped_at AT TIME ZONE 'UTC', tags, details) FROM parcel WHERE label = 'flushed'"))
          .isEqualTo("large 1.50 2020-02-29 12:00:00 {a,b} {\"fragile\": true}");
      assertThat(runSql(cluster, 1, "SELECT label FROM large_parcel")).isEqualTo("flushed");
      assertThat(runSql(cluster, 1, "SELECT txid_status(transaction_id) FROM scan"))
          .isEqualTo("committed");
      assertThat(runSql(cluster, 1, "SELECT has_table_privilege('reader', 'parcel', 'SELECT')"))
          .isEqualTo("t");
      assertThat(
              runSql(
                  cluster, 1, "INSERT INTO parcel (label) VALUES ('undecided') RETURNING id > 3"))
          .isEqualTo("t");
      assertThatThrownBy(() -> runSql(cluster, 1, "INSERT INTO parcel (label) VALUES ('logged')"))
          .hasMessageContaining("duplicate key");
      assertThatThrownBy(() -> runSql(cluster, 1, "DELETE FROM parcel"))
          .hasMessageContaining("foreign key");
    }
  }
}
