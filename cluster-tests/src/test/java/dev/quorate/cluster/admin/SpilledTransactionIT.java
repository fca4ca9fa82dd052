package dev.quorate.cluster.admin;

import static dev.quorate.cluster.admin.AdminCommands.listFollowerIds;
import static dev.quorate.cluster.admin.AdminCommands.runCommand;
import static dev.quorate.cluster.admin.AdminCommands.runSql;
import static dev.quorate.cluster.admin.PairWriters.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/**
 * Faults during transactions that do not fit in memory. To run the kills at the full size, pass
 * {@code -Dspill.rowCount=20000000 -Dspill.noteLength=10 -Dspill.memory=2g -Dspill.nodeCount=5}.
 */
class SpilledTransactionIT {
  private static final int ROW_COUNT = Integer.getInteger("spill.rowCount", 35_000);
  private static final String NOTE = "n".repeat(Integer.getInteger("spill.noteLength", 1_000));
  private static final String UPDATE = "UPDATE item SET amount = amount + 1";

  private enum KillTime {
    BEFORE_COMMIT,
    DURING_COMMIT,
    AFTER_COMMIT
  }

  private interface Work {
    void run(Statement statement) throws SQLException;
  }

  @TempDir Path directory;

  @Test
  @Timeout(value = 30, unit = TimeUnit.MINUTES) // For the full size.
  void killOfTheCoordinatorLeavesAllRowsOrNone() throws Exception {
    try (LocalCluster cluster =
        AdminCommands.createBuilder(directory)
            .nodeCount(Integer.getInteger("spill.nodeCount", 3))
            .memory(System.getProperty("spill.memory", "512m"))
            .start()) {
      createTables(cluster);

      assertThat(commitWithKill(cluster, SpilledTransactionIT::copyRows, KillTime.AFTER_COMMIT))
          .isTrue();
      assertRowsOnEveryNode(cluster, ROW_COUNT, 0);

      Work update = statement -> statement.execute(UPDATE);
      assertThat(commitWithKill(cluster, update, KillTime.BEFORE_COMMIT)).isFalse();
      int amount = commitWithKill(cluster, update, KillTime.DURING_COMMIT) ? 1 : 0;
      assertRowsOnEveryNode(cluster, ROW_COUNT, amount);

      Work deletion = statement -> statement.execute("DELETE FROM item WHERE id > 1");
      assertThat(commitWithKill(cluster, deletion, KillTime.AFTER_COMMIT)).isTrue();
      assertRowsOnEveryNode(cluster, 1, amount);
      runCommand(cluster, "verify").assertSuccess();
    }
  }

  @Test
  void followerRecoversFromAFullDiskAndFromAnEmptyOne() throws Exception {
    try (LocalCluster cluster = DiskErrorIT.startCluster(directory)) {
      createTables(cluster);
      int followerId = listFollowerIds(cluster).getFirst();
      Path fullMarker = directory.resolve("node" + followerId + ".full");
      try (Connection connection = cluster.connect(cluster.waitForCoordinator());
          Statement statement = connection.createStatement()) {
        statement.execute("BEGIN");
        copyRows(statement);
        CompletableFuture<Boolean> commit = startCommit(statement);
        waitForTableFile(cluster, followerId, commit);
        Files.createFile(fullMarker);
        assertThat(commit.join()).isTrue();
        Files.delete(fullMarker);
        assertRowsOnEveryNode(cluster, ROW_COUNT, 0);

        statement.execute("BEGIN; " + UPDATE);
        cluster.kill(followerId);
        cluster.wipe(followerId);
        cluster.start(followerId);
        statement.execute("COMMIT");
      }
      assertRowsOnEveryNode(cluster, ROW_COUNT, 1);
      runCommand(cluster, "verify").assertSuccess();
    }
  }

  @Test
  void slotGetsTheKeptChangesInTheirOrder() throws Exception {
    try (LocalCluster cluster = AdminCommands.createBuilder(directory).nodeCount(1).start()) {
      createTables(cluster);
      runSql(cluster, 1, "CREATE PUBLICATION items FOR TABLE item");
      runSql(cluster, 1, "SELECT pg_create_logical_replication_slot('items', 'pgoutput')");
      try (Connection connection = cluster.connect(1);
          Statement statement = connection.createStatement()) {
        statement.execute("BEGIN");
        copyRows(statement);
        statement.execute("SAVEPOINT loaded; %s; ROLLBACK TO loaded".formatted(UPDATE));
        statement.execute("DELETE FROM item WHERE id = 1; INSERT INTO item VALUES (1); COMMIT");
      }

      String messageTypes =
          runSql(
              cluster,
              1,
              """
              SELECT string_agg(chr(get_byte(data, 0)), '')
              FROM pg_logical_slot_get_binary_changes(
                'items', NULL, NULL, 'proto_version', '1', 'publication_names', 'items')
              """);
      assertThat(messageTypes).isEqualTo("BR" + "I".repeat(ROW_COUNT) + "DIC");
    }
  }

  /** The row with ID 0 keeps a COPY from becoming a bulk load, which would not spill. */
  private static void createTables(LocalCluster cluster) throws SQLException {
    runSql(
        cluster,
        1,
        """
        CREATE TABLE probe (id uuid PRIMARY KEY DEFAULT gen_random_uuid());
        CREATE TABLE item (id bigint PRIMARY KEY, amount int, note text);
        INSERT INTO item VALUES (0, 0, '')
        """);
  }

  private static void copyRows(Statement statement) throws SQLException {
    CopyIn copy =
        statement
            .getConnection()
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn("COPY item FROM STDIN");
    for (int id = 1; id <= ROW_COUNT; id++) {
      byte[] line = (id + "\t0\t" + NOTE + "\n").getBytes(UTF_8);
      copy.writeToCopy(line, 0, line.length);
    }
    copy.endCopy();
  }

  /** Returns whether the transaction has committed. It asserts that writes resume in time. */
  private static boolean commitWithKill(LocalCluster cluster, Work work, KillTime killTime)
      throws Exception {
    int coordinatorId = cluster.waitForCoordinator();
    int followerId = listFollowerIds(cluster).getFirst();
    try (Connection connection = cluster.connect(followerId);
        Statement statement = connection.createStatement();
        Connection probeConnection = cluster.connect(followerId);
        Statement probe = probeConnection.createStatement()) {
      probe.execute("INSERT INTO probe DEFAULT VALUES");
      statement.execute("BEGIN");
      // A transaction whose ID is known is not replayed after the failover.
      String transactionId = readValue(statement, "SELECT pg_current_xact_id()");
      work.run(statement);
      assertThat(listTemporaryFiles(cluster, coordinatorId)).as("the spilled writes").isNotEmpty();
      CompletableFuture<Boolean> commit =
          killTime == KillTime.BEFORE_COMMIT
              ? CompletableFuture.completedFuture(false)
              : startCommit(statement);
      if (killTime == KillTime.DURING_COMMIT) {
        waitForTableFile(cluster, followerId, commit);
      } else {
        commit.join();
      }

      long startNanos = System.nanoTime();
      cluster.getProcess(coordinatorId).toHandle().destroyForcibly();
      probe.execute("INSERT INTO probe DEFAULT VALUES");
      Duration outage = Duration.ofNanos(System.nanoTime() - startNanos);
      System.out.printf("A kill %s stopped writes for %d ms%n", killTime, outage.toMillis());
      assertThat(outage).as("the outage %s", killTime).isLessThan(Duration.ofSeconds(3));

      assertThat(readValue(probe, "SELECT pg_xact_status('%s')".formatted(transactionId)))
          .isEqualTo(commit.join() ? "committed" : "aborted");
      cluster.restart(coordinatorId);
      cluster.waitUntilCaughtUp();
      return commit.join();
    }
  }

  /** The result is false after 40001, and fails after any other error. */
  private static CompletableFuture<Boolean> startCommit(Statement statement) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            statement.execute("COMMIT");
            return true;
          } catch (SQLException e) {
            assertThat(e.getSQLState()).as(e.toString()).isEqualTo("40001");
            return false;
          }
        },
        task -> Thread.ofPlatform().daemon().start(task));
  }

  /** Waits until {@code nodeId} writes the rows of {@code commit} to a file, or that has ended. */
  private static void waitForTableFile(
      LocalCluster cluster, int nodeId, CompletableFuture<?> commit) {
    // At the full size, this is a third of the way.
    int fileCount = 1 + ROW_COUNT / 10_000_000;
    while (!commit.isDone() && listTemporaryFiles(cluster, nodeId).size() < fileCount) {
      LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
    }
  }

  private static List<File> listTemporaryFiles(LocalCluster cluster, int nodeId) {
    return listFiles(cluster.getDataDirectory(nodeId).resolve("rows").toFile())
        .flatMap(store -> listFiles(new File(store, "undecided")))
        .flatMap(SpilledTransactionIT::listFiles)
        .toList();
  }

  /** The node can remove {@code parent} at any time. */
  private static Stream<File> listFiles(File parent) {
    return Stream.ofNullable(parent.listFiles()).flatMap(Stream::of);
  }

  private static void assertRowsOnEveryNode(LocalCluster cluster, long rowCount, int amount)
      throws Exception {
    cluster.waitUntilCaughtUp();
    for (int nodeId : cluster.getNodeIds()) {
      assertThat(runSql(cluster, nodeId, "SELECT (count(*), sum(amount)) FROM item WHERE id > 0"))
          .as("the rows of node %d", nodeId)
          .isEqualTo("(%d,%d)".formatted(rowCount, rowCount * amount));
      waitUntil(() -> listTemporaryFiles(cluster, nodeId).isEmpty());
    }
  }

  private static String readValue(Statement statement, String query) throws SQLException {
    try (ResultSet rows = statement.executeQuery(query)) {
      return AdminCommands.readRows(rows).getFirst().getFirst();
    }
  }
}
