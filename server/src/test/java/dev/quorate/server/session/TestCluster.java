package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.server.CoordinatorView;
import dev.quorate.server.NodeConfig;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.engine.Coordinator;
import dev.quorate.transaction.engine.EmbeddedDatabase;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Two SQL servers over one embedded database. Node 1 coordinates first, and node 2 forwards. */
public final class TestCluster implements AutoCloseable {
  public static final int COORDINATOR = 1;
  public static final int FOLLOWER = 2;

  public final EmbeddedDatabase database;
  private final List<TestNode> nodes = new ArrayList<>();

  public TestCluster(Path directory) throws IOException {
    this(directory, NodeConfig.Secrets.NONE, 100);
  }

  public TestCluster(Path directory, NodeConfig.Secrets secrets, int maxConnections)
      throws IOException {
    database = EmbeddedDatabase.open(directory.resolve("rows"));
    for (int nodeId = COORDINATOR; nodeId <= FOLLOWER; nodeId++) {
      nodes.add(
          new TestNode(
              nodeId,
              directory.resolve("node" + nodeId),
              database.getDatabase(),
              secrets,
              maxConnections,
              this::getNode));
    }
    Transaction upgrade = database.begin(Isolation.READ_COMMITTED);
    getNode(COORDINATOR).getEngine().raiseClusterVersion(upgrade);
    upgrade.commit().join();
    announceCoordinator(COORDINATOR);
  }

  public TestNode getNode(int nodeId) {
    return nodes.get(nodeId - 1);
  }

  public int getPort(int nodeId) {
    return getNode(nodeId).getConfig().sqlPort();
  }

  public Connection connect(int nodeId) throws SQLException {
    return connect(nodeId, "user=quorate&sslmode=disable");
  }

  public Connection connect(int nodeId, String properties) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + getPort(nodeId) + "/quorate?" + properties);
  }

  /** Tells every node that {@code coordinatorId} coordinates the database's current term. */
  public void announceCoordinator(int coordinatorId) {
    Coordinator coordinator = database.getCoordinator();
    for (TestNode node : nodes) {
      boolean isLocal = node.getConfig().nodeId() == coordinatorId;
      node.setView(
          new CoordinatorView(
              coordinator.getTerm(), coordinatorId, isLocal ? coordinator : null, false));
    }
  }

  public void announceElection(boolean isQuorumLost) {
    long term = database.getCoordinator().getTerm();
    nodes.forEach(node ->
        node.setView(
            new CoordinatorView(term, CoordinatorView.NO_COORDINATOR, null, isQuorumLost)));
  }

  /** Ends the term, losing what is stalled, and lets {@code successorId} coordinate the next. */
  public void failOverTo(int successorId) {
    announceElection(false);
    database.restartTerm();
    announceCoordinator(successorId);
  }

  @Override
  public void close() {
    nodes.reversed().forEach(TestNode::close);
    database.close();
  }

  public static int execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
      return statement.getUpdateCount();
    }
  }

  /** Returns the first column of each row. */
  public static List<String> queryColumn(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      List<String> values = new ArrayList<>();
      while (rows.next()) {
        values.add(rows.getString(1));
      }
      return values;
    }
  }

  public static String queryValue(Connection connection, String sql) throws SQLException {
    List<String> values = queryColumn(connection, sql);
    assertThat(values).hasSize(1);
    return values.getFirst();
  }

  public static void assertSqlState(String expectedState, ThrowingCallable action) {
    assertThatThrownBy(action)
        .satisfies(failure -> {
          Throwable error = failure instanceof SQLException ? failure : failure.getCause();
          assertThat(error).isInstanceOf(SQLException.class);
          assertThat(((SQLException) error).getSQLState())
              .as(error.getMessage())
              .isEqualTo(expectedState);
        });
  }

  public static <T> FutureTask<T> startInBackground(Callable<T> action) {
    FutureTask<T> task = new FutureTask<>(action);
    Thread.ofPlatform().daemon().start(task);
    return task;
  }

  public static void waitUntil(Callable<Boolean> condition) throws Exception {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(20);
    while (!condition.call()) {
      assertThat(deadline - System.nanoTime()).as("time left for the condition").isPositive();
      Thread.sleep(5);
    }
  }
}
