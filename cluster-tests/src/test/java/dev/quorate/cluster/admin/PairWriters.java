package dev.quorate.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Clients that each commit two rows per transaction, and record what was acknowledged. */
final class PairWriters implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** A failed statement or connection of the writer on {@code nodeId}. */
  record Failure(int nodeId, String sqlState, String message) {}

  private final LocalCluster cluster;
  private final AtomicLong nextId = new AtomicLong();
  private final Set<Long> acknowledgedIds = ConcurrentHashMap.newKeySet();
  private final List<Failure> failures = new CopyOnWriteArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean stopped;

  PairWriters(LocalCluster cluster, List<Integer> nodeIds) throws SQLException {
    this.cluster = cluster;
    try (Connection connection = cluster.connect(nodeIds.getFirst());
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE pair (id bigint, part int, PRIMARY KEY (id, part))");
    }
    nodeIds.forEach(nodeId -> threads.add(Thread.ofPlatform().start(() -> runWriter(nodeId))));
    waitForCommits();
  }

  private void runWriter(int nodeId) {
    while (!stopped) {
      try (Connection connection = cluster.connect(nodeId);
          PreparedStatement insert =
              connection.prepareStatement("INSERT INTO pair VALUES (?, ?)")) {
        connection.setAutoCommit(false);
        while (!stopped) {
          long id = nextId.incrementAndGet();
          for (int part = 0; part < 2; part++) {
            insert.setLong(1, id);
            insert.setInt(2, part);
            insert.executeUpdate();
          }
          connection.commit();
          acknowledgedIds.add(id);
        }
      } catch (SQLException e) {
        failures.add(new Failure(nodeId, e.getSQLState(), e.getMessage()));
        LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
      }
    }
  }

  /** Waits until more transactions have been acknowledged. */
  void waitForCommits() {
    int expectedCount = acknowledgedIds.size() + 50;
    waitUntil(() -> acknowledgedIds.size() >= expectedCount);
  }

  static void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadlineNanos).as("time past the deadline").isNegative();
      LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
    }
  }

  Set<Long> getAcknowledgedIds() {
    return Set.copyOf(acknowledgedIds);
  }

  /** Every higher ID belongs to a transaction that begins after this call. */
  long getLastStartedId() {
    return nextId.get();
  }

  List<Failure> getFailures() {
    return List.copyOf(failures);
  }

  /** Asserts that a node has every one of {@code expectedIds}, and no partial transaction. */
  static void assertStored(LocalCluster cluster, int nodeId, Set<Long> expectedIds)
      throws SQLException {
    Set<Long> missingIds = new HashSet<>(expectedIds);
    try (Connection connection = cluster.connect(nodeId);
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT id, count(*) FROM pair GROUP BY id")) {
      while (rows.next()) {
        assertThat(rows.getInt(2)).as("rows of pair %d", rows.getLong(1)).isEqualTo(2);
        missingIds.remove(rows.getLong(1));
      }
    }
    assertThat(missingIds).as("acknowledged pairs missing on node %d", nodeId).isEmpty();
  }

  @Override
  public void close() {
    stopped = true;
    waitUntil(() -> threads.stream().noneMatch(Thread::isAlive));
  }
}
