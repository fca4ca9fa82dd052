package dev.quorate.cluster.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cluster.faults.FaultShim.DiskState;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A disk hangs while nothing commits, so only the read of an uncached row meets it. With files
 * beyond the block cache, an event loop makes that read, as after an eviction from the page cache.
 */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class HungReadIT {
  /** The disk hangs for longer. BlockedSessionsTest has the exact bounds, in simulated time. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private static FaultShim shim;
  private static LocalCluster cluster;

  HungReadIT(@SuppressWarnings("unused") boolean exceedsBlockCache) {}

  @BeforeParameterizedClassInvocation
  static void startClusterWithEmptyCaches(boolean exceedsBlockCache, @TempDir Path directory)
      throws Exception {
    shim = new FaultShim(directory, 3);
    cluster =
        LocalCluster.builder(directory)
            .nodeCount(3)
            .memory("512m")
            .nodeEnvironment(shim::getEnvironment)
            .start();
    try (Connection connection = cluster.connect(1)) {
      execute(
          connection,
          "CREATE TABLE item (id int PRIMARY KEY, version int, note text);"
              + " INSERT INTO item SELECT n, 0, md5(n::text) FROM generate_series(1, 30000) n");
      execute(connection, "CREATE TABLE padding (payload text)");
      for (int count = 0; exceedsBlockCache && count < 12; count++) {
        execute(
            connection,
            "INSERT INTO padding SELECT string_agg(gen_random_uuid()::text, '')"
                + " FROM generate_series(1, 250000) n GROUP BY n / 100");
      }
    }
    cluster.waitUntilCaughtUp();
    for (int nodeId : cluster.getNodeIds()) {
      cluster.stop(nodeId);
    }
    loadPageCache(directory);
    for (int nodeId : cluster.getNodeIds()) {
      cluster.start(nodeId);
    }
    cluster.waitUntilCaughtUp();
  }

  private static void loadPageCache(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".sst")).toList()) {
        Files.copy(file, OutputStream.nullOutputStream());
      }
    }
  }

  @AfterEach
  void repairDisks() throws Exception {
    for (int nodeId : cluster.getNodeIds()) {
      shim.setDiskState(nodeId, DiskState.HEALTHY);
    }
    cluster.waitUntilCaughtUp();
  }

  @AfterParameterizedClassInvocation
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void coordinatorIsReplaced() throws Exception {
    int coordinatorId = cluster.waitForCoordinator();
    try (Connection writer = cluster.connect(coordinatorId % 3 + 1)) {
      shim.setDiskState(coordinatorId, DiskState.STALLED);

      assertThat(
              startQuery(writer, "UPDATE item SET version = 7 WHERE id = 10000 RETURNING version"))
          .succeedsWithin(TIMEOUT)
          .isEqualTo(7);
      assertThat(cluster.waitForCoordinator()).isNotEqualTo(coordinatorId);
    }
  }

  @Test
  void followerReleasesItsRowLocks() throws Exception {
    int coordinatorId = cluster.waitForCoordinator();
    int followerId = coordinatorId % 3 + 1;
    try (Connection holder = cluster.connect(followerId);
        Connection writer = cluster.connect(coordinatorId)) {
      execute(holder, "SET quorate.local_execution = always");
      holder.setAutoCommit(false);
      execute(holder, "UPDATE item SET version = 100 WHERE id = 1 RETURNING version");
      shim.setDiskState(followerId, DiskState.STALLED);
      FutureTask<Integer> read = startQuery(holder, "SELECT version FROM item WHERE id = 20000");

      assertThat(
              startQuery(
                  writer, "UPDATE item SET version = version + 1 WHERE id = 1 RETURNING version"))
          .succeedsWithin(TIMEOUT)
          .isEqualTo(1);
      shim.setDiskState(followerId, DiskState.HEALTHY);
      assertThat(read).succeedsWithin(TIMEOUT);
      assertThatThrownBy(holder::commit)
          .hasFieldOrPropertyWithValue("SQLState", SqlStates.SERIALIZATION_FAILURE);
    }
  }

  private static void execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private static FutureTask<Integer> startQuery(Connection connection, String sql) {
    FutureTask<Integer> query =
        new FutureTask<>(() -> {
          try (Statement statement = connection.createStatement();
              ResultSet rows = statement.executeQuery(sql)) {
            assertThat(rows.next()).isTrue();
            return rows.getInt(1);
          }
        });
    Thread.ofPlatform().daemon().start(query);
    return query;
  }
}
