package dev.quorate.cli.bench;

import dev.quorate.cli.local.LocalCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Kills a coordinator when its successor has the most to settle and to ship. */
final class LaggingTakeover {
  private static final int OPEN_TRANSACTION_COUNT = 150;
  private static final int LAG_EVENT_COUNT = 10_000;

  private LaggingTakeover() {}

  /** Returns when the coordinator was killed, in nanoseconds from the start of {@code run}. */
  static long killCoordinator(LocalCluster cluster, int coordinatorId, LedgerRun run)
      throws IOException, SQLException, InterruptedException {
    List<Connection> connections = new ArrayList<>();
    CompletableFuture<Void> batchUpdated = new CompletableFuture<>();
    CompletableFuture<Void> killed = new CompletableFuture<>();
    try {
      while (connections.size() < OPEN_TRANSACTION_COUNT) {
        connections.add(cluster.connect(coordinatorId));
        startWrite(connections.getLast());
      }
      run.setBatchListener(() -> {
        batchUpdated.complete(null);
        killed.join();
      });
      batchUpdated.join();
      return killWithTwoLaggards(cluster, coordinatorId, run);
    } finally {
      killed.complete(null);
      for (Connection connection : connections) {
        connection.close();
      }
    }
  }

  private static void startWrite(Connection connection) throws SQLException {
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement()) {
      statement.execute("INSERT INTO batch_run (first_shipment_id) VALUES (1)");
    }
  }

  /** Three of the four survivors are a majority, so the first commit has to wait for a laggard. */
  private static long killWithTwoLaggards(LocalCluster cluster, int coordinatorId, LedgerRun run)
      throws IOException, InterruptedException {
    List<Integer> laggardIds =
        cluster.getNodeIds().stream().filter(id -> id != coordinatorId).limit(2).toList();
    for (int nodeId : laggardIds) {
      cluster.pause(nodeId);
    }
    long targetLsn = cluster.getStatus(coordinatorId).orElseThrow().commitLsn() + LAG_EVENT_COUNT;
    while (cluster.getStatus(coordinatorId).orElseThrow().commitLsn() < targetLsn) {
      Thread.sleep(5);
    }
    long faultNanos = run.getElapsedNanos();
    cluster.getProcess(coordinatorId).toHandle().destroyForcibly();
    for (int nodeId : laggardIds) {
      cluster.resume(nodeId);
    }
    cluster.kill(coordinatorId);
    return faultNanos;
  }
}
