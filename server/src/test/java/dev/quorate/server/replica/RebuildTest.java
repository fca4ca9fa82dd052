package dev.quorate.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.CatchUpSettings;
import dev.quorate.server.bootstrap.InProcessCluster;
import dev.quorate.storage.log.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test begins when an empty node has fetched the first of two table files. */
class RebuildTest {
  private static final int VALUE_BYTES = 100_000;
  private static final int ROWS_PER_FILE = 30;

  @TempDir Path directory;
  private InProcessCluster cluster;
  private TestRows rows;
  private int coordinatorId;
  private int followerId;
  private int wipedId;
  private int rowCount;

  @BeforeEach
  void startRebuild() throws IOException {
    cluster = new InProcessCluster(directory, 3, new CatchUpSettings(0, 1 << 20, 0, 1 << 20));
    rows = new TestRows(cluster);
    List<Integer> nodeIds = cluster.listNodeIds();
    coordinatorId = nodeIds.get(0);
    followerId = nodeIds.get(1);
    wipedId = nodeIds.get(2);
    cluster.stopNode(wipedId);
    DurableFiles.deleteRecursively(cluster.getDataDirectory(wipedId));
    writeTableFile();
    writeTableFile();
    cluster.startNode(wipedId);
    cluster.waitUntil("a staged file", () -> !listTableFiles("snapshot/files").isEmpty());
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void resumesFromAFollowerAfterARestart() throws IOException {
    assertThat(cluster.getStatus(wipedId).waitingReason()).contains("from node " + followerId);
    Path firstFile =
        Files.createLink(
            directory.resolve("first"), listTableFiles("snapshot/files").getFirst().toPath());
    cluster.stopNode(wipedId);
    cluster.startNode(wipedId);
    assertRebuiltByOneInstallation();
    ThrowingConsumer<File> isFirstFile =
        file -> assertThat(Files.isSameFile(file.toPath(), firstFile)).isTrue();
    assertThat(listTableFiles("rows/2")).anySatisfy(isFirstFile);
  }

  @Test
  void updatesACheckpointThatTheLogLimitHasOvertaken() throws IOException {
    writeTableFile();
    assertRebuiltByOneInstallation();
  }

  private void writeTableFile() {
    long lastLsn = cluster.getStatus(coordinatorId).lastLsn();
    rows.writeRows(rowCount, ROWS_PER_FILE, VALUE_BYTES).commit().join();
    rowCount += ROWS_PER_FILE;
    for (int nodeId : List.of(coordinatorId, followerId)) {
      rows.assertRows(nodeId, rowCount - 1, 1, VALUE_BYTES);
      cluster.getReplica(nodeId).getDatabase().flush();
    }
    cluster.waitUntil("a trim", () -> cluster.getStatus(coordinatorId).firstLsn() > lastLsn + 1);
  }

  private void assertRebuiltByOneInstallation() {
    cluster.waitUntilReady(wipedId);
    rows.assertRows(wipedId, 0, rowCount, VALUE_BYTES);
    assertThat(cluster.getDataDirectory(wipedId).resolve("rows/2")).exists();
    assertThat(cluster.getDataDirectory(wipedId).resolve("snapshot")).doesNotExist();
  }

  private List<File> listTableFiles(String subdirectory) {
    File parent = cluster.getDataDirectory(wipedId).resolve(subdirectory).toFile();
    File[] files = parent.listFiles((_, name) -> name.endsWith(".sst"));
    return files == null ? List.of() : List.of(files);
  }
}
