package dev.quorate.cluster.admin;

import static dev.quorate.cluster.admin.AdminCommands.runSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cluster.CommandResult;
import dev.quorate.storage.log.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens the data directory that {@code scripts/create-fixture} saved for each release. */
class DataFormatIT {
  @TempDir Path directory;

  static List<Path> listFixtures() throws IOException {
    return DurableFiles.listDirectory(Path.of("src/test/resources/fixtures"));
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void opensTheDataDirectoryOfARelease(Path fixture) throws Exception {
    CommandResult.run(
            new ProcessBuilder("tar", "-xzf", fixture.toString(), "-C", directory.toString()))
        .assertSuccess();
    try (LocalCluster cluster =
        LocalCluster.builder(directory).nodeCount(1).memory("512m").start()) {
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
