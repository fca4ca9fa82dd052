package dev.quorate.cli.bench;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.replication.ReplicaSettings;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Kills a coordinator when its successor has the most to settle and to ship. */
final class LaggingTakeover {
  private static final int OPEN_TRANSACTION_COUNT = 150;
  private static final int LAG_EVENT_COUNT = 10_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final LocalCluster cluster;
  private final int coordinatorId;
  private final List<Connection> connections = new ArrayList<>();

  /** Opens the transactions, which stay open until {@link #killCoordinator}. */
  LaggingTakeover(LocalCluster cluster, int coordinatorId) throws SQLException {
    this.cluster = cluster;
    this.coordinatorId = coordinatorId;
    while (connections.size() < OPEN_TRANSACTION_COUNT) {
      Connection connection = cluster.connect(coordinatorId);
      connections.add(connection);
      connection.setAutoCommit(false);
      try (Statement statement = connection.createStatement()) {
        statement.execute("INSERT INTO batch_run (first_shipment_id) VALUES (1)");
      }
    }
  }

  /** Returns when the coordinator was killed, in nanoseconds from the start of {@code run}. */
  long killCoordinator(LedgerRun run) throws IOException, SQLException, InterruptedException {
    CompletableFuture<Void> batchUpdated = new CompletableFuture<>();
    CompletableFuture<Void> killed = new CompletableFuture<>();
    run.setBatchListener(() -> {
      batchUpdated.complete(null);
      killed.join();
    });
    try {
      batchUpdated.orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
      return killWithTwoLaggards(run);
    } finally {
      killed.complete(null);
      for (Connection connection : connections) {
        connection.close();
      }
    }
  }

  /** Three of the four survivors are a majority, so the first commit has to wait for a laggard. */
  private long killWithTwoLaggards(LedgerRun run) throws IOException, InterruptedException {
    List<Integer> laggardIds =
        cluster.getNodeIds().stream().filter(id -> id != coordinatorId).limit(2).toList();
    for (int nodeId : laggardIds) {
      cluster.pause(nodeId);
    }
    // Until the coordinator stops sending, the laggards' sockets buffer the events.
    Thread.sleep(ReplicaSettings.DEFAULTS.electionTimeoutMillis());
    long targetLsn = cluster.getStatus(coordinatorId).orElseThrow().commitLsn() + LAG_EVENT_COUNT;
    long deadlineNanos = run.getElapsedNanos() + TIMEOUT.toNanos();
    while (cluster.getStatus(coordinatorId).orElseThrow().commitLsn() < targetLsn) {
      if (run.getElapsedNanos() > deadlineNanos) {
        throw new IOException("the load did not write " + LAG_EVENT_COUNT + " events in time");
      }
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
