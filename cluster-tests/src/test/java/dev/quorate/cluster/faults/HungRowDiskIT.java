package dev.quorate.cluster.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cluster.faults.FaultShim.DiskState;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only the syncs of the coordinator's row files hang, so its log and its reads show nothing. */
class HungRowDiskIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** With less memory a write opens a scratch store, and with more it waits for the backlog. */
  @ParameterizedTest
  @ValueSource(strings = {"1g", "3g"})
  void largeWritesThatWaitForTheRowStoreCauseAFailover(String memory, @TempDir Path directory)
      throws Exception {
    FaultShim shim = new FaultShim(directory, 3);
    try (LocalCluster cluster =
        LocalCluster.builder(directory)
            .nodeCount(3)
            .memory(memory)
            .nodeEnvironment(shim::getEnvironment)
            .start()) {
      int coordinatorId = cluster.waitForCoordinator();
      try (Connection connection = cluster.connect(coordinatorId % 3 + 1);
          Statement statement = connection.createStatement()) {
        statement.execute("CREATE TABLE item (id int, note text); INSERT INTO item VALUES (0, '')");
        cluster.waitUntilCaughtUp();
        shim.setDiskState(coordinatorId, DiskState.ROW_SYNC_STALLED);
        FutureTask<Void> writes =
            new FutureTask<>(() -> {
              while (cluster.waitForCoordinator() == coordinatorId) {
                insertRows(statement);
              }
              return null;
            });
        Thread.ofPlatform().daemon().start(writes);
        try {
          assertThat(writes).succeedsWithin(TIMEOUT);
        } finally {
          shim.setDiskState(coordinatorId, DiskState.HEALTHY);
        }
      }
    }
  }

  /** Commits over 32 MiB, from which a writer waits for the row store in place of the applier. */
  private static void insertRows(Statement statement) throws SQLException {
    try {
      statement.execute(
          "INSERT INTO item SELECT n, repeat(md5(n::text), 30) FROM generate_series(1, 40000) n");
    } catch (SQLException e) {
      if (!SqlStates.SERIALIZATION_FAILURE.equals(e.getSQLState())) {
        throw e;
      }
    }
  }
}
