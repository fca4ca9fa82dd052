package dev.quorate.cluster.resources;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Commits short transactions on one node. None may fail or be slow. */
final class ShortWriter implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofMillis(100);

  private final int nodeId;
  private final Connection connection;
  private final Statement statement;

  /** Creates the writer's table, and commits once so that class loading is not measured. */
  ShortWriter(NodeAddress node) throws SQLException {
    nodeId = node.nodeId();
    connection = node.connect();
    statement = connection.createStatement();
    statement.execute("CREATE TABLE entry_%d (id int PRIMARY KEY, amount int)".formatted(nodeId));
    connection.setAutoCommit(false);
    commitEntry(0);
  }

  void writeWhile(BooleanSupplier isRunning, int limitMillis, Findings findings)
      throws InterruptedException {
    long maxMillis = 0;
    int commitCount = 0;
    try {
      while (isRunning.getAsBoolean()) {
        long startNanos = System.nanoTime();
        commitEntry(++commitCount);
        long millis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
        maxMillis = Math.max(maxMillis, millis);
        if (millis >= limitMillis) {
          findings.addViolation("a short write on node %d took %d ms".formatted(nodeId, millis));
        }
        Thread.sleep(INTERVAL);
      }
    } catch (SQLException e) {
      findings.addViolation(
          "a short write on node %d got %s: %s".formatted(nodeId, e.getSQLState(), e));
    }
    findings.printEvent(
        "node %d: %d short writes, the longest %d ms".formatted(nodeId, commitCount, maxMillis));
  }

  private void commitEntry(int id) throws SQLException {
    statement.execute("INSERT INTO entry_%d VALUES (%d, 1)".formatted(nodeId, id));
    statement.execute("UPDATE entry_%d SET amount = amount + 1 WHERE id = 0".formatted(nodeId));
    connection.commit();
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
