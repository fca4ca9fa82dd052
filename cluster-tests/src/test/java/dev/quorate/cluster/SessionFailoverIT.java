package dev.quorate.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.cli.local.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the sessions of surviving nodes see when the coordinator's process fails. */
@Timeout(180)
class SessionFailoverIT {
  private static final String INCREMENT = "UPDATE counter SET n = n + 1 WHERE id = 1 RETURNING n";
  private static final int CLIENT_COUNT = 8;

  @FunctionalInterface
  private interface Action {
    void run() throws Exception;
  }

  @FunctionalInterface
  private interface Increment {
    /** Returns the counter's new value. */
    long run(Connection connection) throws SQLException;
  }

  private final ConcurrentLinkedQueue<Long> acknowledgedValues = new ConcurrentLinkedQueue<>();
  private LocalCluster cluster;
  private int coordinatorId;
  private List<Integer> followerIds;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = LocalCluster.builder(directory).start();
    coordinatorId = cluster.waitForCoordinator();
    followerIds = cluster.getNodeIds().stream().filter(id -> id != coordinatorId).toList();
    try (Connection connection = cluster.connect(coordinatorId)) {
      execute(
          connection,
          "CREATE TABLE counter (id int PRIMARY KEY, n bigint); INSERT INTO counter VALUES (1, 0)");
    }
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void autocommitRunsExactlyOnceThroughAPause() throws Exception {
    runLoad(
        connection -> queryLong(connection, INCREMENT),
        () -> {
          cluster.pause(coordinatorId);
          waitForProgress();
          cluster.kill(coordinatorId);
        });
  }

  @Test
  void killAbortsOrCommitsEachTransactionAndLostQuorumIsReported() throws Exception {
    runLoad(SessionFailoverIT::incrementWithRetry, () -> cluster.kill(coordinatorId));

    try (Connection connection = cluster.connect(followerIds.getFirst())) {
      cluster.kill(followerIds.get(1));
      cluster.kill(followerIds.get(2));
      assertThatThrownBy(() -> queryLong(connection, INCREMENT))
          .extracting("SQLState")
          .isIn("57P03", "08007");
    }
  }

  @Test
  void gracefulStopOfTheCoordinatorFailsNoTransaction() throws Exception {
    runLoad(SessionFailoverIT::incrementInTransaction, () -> cluster.stop(coordinatorId));
  }

  @Test
  void temporaryTableFollowsItsSessionAndIsFreedAfterIt() throws Exception {
    String countOwners = "SELECT count(DISTINCT pid) FROM quorate_temporary_storage";
    try (Connection observer = cluster.connect(followerIds.getLast());
        Connection followerConnection = cluster.connect(followerIds.getFirst());
        Connection coordinatorConnection = cluster.connect(coordinatorId)) {
      execute(followerConnection, "CREATE TEMP TABLE scratch AS SELECT 1 AS n");
      execute(coordinatorConnection, "CREATE TEMP TABLE scratch AS SELECT 100 AS n");
      try (Connection closed = cluster.connect(followerIds.getFirst())) {
        execute(closed, "CREATE TEMP TABLE scratch AS SELECT 200 AS n");
        assertThat(queryLong(observer, countOwners)).isEqualTo(3);
      }
      cluster.kill(coordinatorId);
      execute(followerConnection, "INSERT INTO scratch VALUES (2)");
      cluster.start(coordinatorId);
      while (queryLong(observer, countOwners) > 1) {
        Thread.sleep(100);
      }

      assertThat(queryLong(followerConnection, "SELECT sum(n) FROM scratch")).isEqualTo(3);
      execute(followerConnection, "DISCARD TEMP");
      assertThatThrownBy(() -> execute(followerConnection, "TABLE scratch"))
          .extracting("SQLState")
          .isEqualTo("42P01");
    }
  }

  /** Runs {@code increment} on every follower around {@code fault}; no call may fail. */
  private void runLoad(Increment increment, Action fault) throws Exception {
    AtomicBoolean isStopping = new AtomicBoolean();
    List<Future<?>> clients = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int index = 0; index < CLIENT_COUNT; index++) {
        int nodeId = followerIds.get(index % followerIds.size());
        clients.add(
            threads.submit(() -> {
              try (Connection connection = cluster.connect(nodeId)) {
                while (!isStopping.get()) {
                  acknowledgedValues.add(increment.run(connection));
                }
              }
              return null;
            }));
      }
      try {
        waitForProgress();
        fault.run();
        waitForProgress();
      } finally {
        isStopping.set(true);
        for (Future<?> client : clients) {
          client.get();
        }
      }
    }
    long count = acknowledgedValues.size();
    assertThat(acknowledgedValues.stream().sorted().toList())
        .isEqualTo(LongStream.rangeClosed(1, count).boxed().toList());
    try (Connection connection = cluster.connect(followerIds.getFirst())) {
      assertThat(queryLong(connection, "SELECT n FROM counter")).isEqualTo(count);
    }
  }

  private void waitForProgress() throws InterruptedException {
    int targetCount = acknowledgedValues.size() + 200;
    while (acknowledgedValues.size() < targetCount) {
      Thread.sleep(10);
    }
  }

  private static long incrementInTransaction(Connection connection) throws SQLException {
    execute(connection, "BEGIN");
    long value = queryLong(connection, INCREMENT);
    execute(connection, "COMMIT");
    return value;
  }

  private static long incrementWithRetry(Connection connection) throws SQLException {
    while (true) {
      try {
        return incrementInTransaction(connection);
      } catch (SQLException error) {
        if (!error.getSQLState().equals("40001")) {
          throw error;
        }
        execute(connection, "ROLLBACK");
      }
    }
  }

  private static void execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private static long queryLong(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      assertThat(rows.next()).isTrue();
      return rows.getLong(1);
    }
  }
}
