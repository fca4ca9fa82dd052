package dev.quorate.cluster.admin;

import static dev.quorate.cluster.admin.AdminCommands.runCommand;
import static dev.quorate.cluster.admin.AdminCommands.runSql;
import static dev.quorate.cluster.admin.PairWriters.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Kills the coordinator while rows move between partitions, and a partition is replaced. */
@Timeout(300)
class PartitionFailoverIT {
  /** Each of these clients moves the parcel with its ID. The next ID replaces a partition. */
  private static final int WRITER_COUNT = 3;

  /** A move to another partition is an insertion there. */
  private static final String SCHEMA =
      """
      CREATE TABLE parcel (id int, depot int, move_count int, PRIMARY KEY (id, depot))
        PARTITION BY LIST (depot);
      CREATE TABLE parcel_0 PARTITION OF parcel FOR VALUES IN (0);
      CREATE TABLE parcel_1 PARTITION OF parcel FOR VALUES IN (1);
      INSERT INTO parcel SELECT n, 0, 0 FROM generate_series(0, %d) n;
      CREATE TABLE movement (parcel_id int);
      CREATE FUNCTION record_movement() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN
        INSERT INTO movement VALUES (NEW.id);
        RETURN NULL;
      END $$;
      CREATE TRIGGER record AFTER INSERT ON parcel FOR EACH ROW EXECUTE FUNCTION record_movement()
      """
          .formatted(WRITER_COUNT - 1);

  private static final String REPLACE_PARTITION =
      """
      BEGIN ISOLATION LEVEL READ COMMITTED;
      LOCK TABLE parcel;
      ALTER TABLE parcel DETACH PARTITION parcel_1;
      CREATE TABLE replacement (LIKE parcel);
      INSERT INTO replacement TABLE parcel_1;
      DROP TABLE parcel_1;
      ALTER TABLE replacement RENAME TO parcel_1;
      ALTER TABLE parcel ATTACH PARTITION parcel_1 FOR VALUES IN (1);
      COMMIT
      """;

  /** The acknowledged commits, by client ID. */
  private final AtomicIntegerArray commitCounts = new AtomicIntegerArray(WRITER_COUNT + 1);

  private volatile boolean isStopped;

  @Test
  void everyAcknowledgedMoveAndItsTriggerTakeEffectOnce(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = AdminCommands.startCluster(directory)) {
      runSql(cluster, 1, SCHEMA);
      for (int round = 0; round < 2; round++) {
        killCoordinatorUnderLoad(cluster);
      }

      for (int nodeId : cluster.getNodeIds()) {
        for (int id = 0; id < WRITER_COUNT; id++) {
          String query =
              "SELECT (count(*), max(move_count), (SELECT count(*) FROM movement WHERE parcel_id = %d)) FROM parcel WHERE id = %<d"
                  .formatted(id);
          assertThat(runSql(cluster, nodeId, query))
              .as("the rows, moves and trigger calls of parcel %d on node %d", id, nodeId)
              .isEqualTo("(1,%d,%<d)".formatted(commitCounts.get(id)));
        }
      }
      runCommand(cluster, "verify").assertSuccess();
    }
  }

  private void killCoordinatorUnderLoad(LocalCluster cluster) throws Exception {
    int coordinatorId = cluster.waitForCoordinator();
    int followerId = AdminCommands.listFollowerIds(cluster).getFirst();
    isStopped = false;
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<?>> clients =
          IntStream.rangeClosed(0, WRITER_COUNT)
              .<Future<?>>mapToObj(id -> executor.submit(() -> runClient(cluster, followerId, id)))
              .toList();
      try {
        waitForCommits(clients);
        cluster.kill(coordinatorId);
        waitForCommits(clients);
      } finally {
        isStopped = true;
      }
      for (Future<?> client : clients) {
        client.get();
      }
    }
    cluster.start(coordinatorId);
    cluster.waitUntilCaughtUp();
  }

  /** Waits until each client has committed several more transactions, or has failed. */
  private void waitForCommits(List<Future<?>> clients) {
    for (int index = 0; index < clients.size(); index++) {
      int clientId = index;
      int expectedCount = commitCounts.get(clientId) + 5;
      waitUntil(
          () -> commitCounts.get(clientId) >= expectedCount || clients.get(clientId).isDone());
    }
  }

  private Void runClient(LocalCluster cluster, int nodeId, int clientId) throws Exception {
    try (Connection connection = cluster.connect(nodeId)) {
      while (!isStopped) {
        try {
          runTransaction(connection, clientId);
          commitCounts.incrementAndGet(clientId);
        } catch (SQLException e) {
          // After these errors, the transaction has not committed.
          assertThat(e.getSQLState()).as(e.toString()).isIn("40001", "40P01", "53000", "57P03");
          runSql(connection, "ROLLBACK");
        }
      }
    }
    return null;
  }

  private void runTransaction(Connection connection, int clientId) throws Exception {
    if (clientId == WRITER_COUNT) {
      runSql(connection, REPLACE_PARTITION);
      Thread.sleep(50);
      return;
    }
    String move =
        "UPDATE parcel SET depot = 1 - depot, move_count = move_count + 1 WHERE id = %d RETURNING move_count"
            .formatted(clientId);
    assertThat(runSql(connection, move))
        .isEqualTo(Integer.toString(commitCounts.get(clientId) + 1));
  }
}
