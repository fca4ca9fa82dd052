package dev.quorate.cluster.resources;

import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** One client of a load, with its own connection and random numbers. It ends at its first error. */
final class LoadClient {
  /** A request that has no reply after this long is a violation. */
  static final Duration REPLY_TIMEOUT = Duration.ofMinutes(2);

  /** A refusal that comes later than this after its request is a violation. */
  private static final Duration REFUSAL_TIMEOUT = Duration.ofSeconds(30);

  interface Task {
    void run(LoadClient client) throws SQLException, IOException, InterruptedException;
  }

  /**
   * What the clients of one execution of a load share.
   *
   * @param tableName a name that no other execution uses
   * @param sizeFactor multiplies the sizes that {@link #drawSize} returns
   */
  record Execution(
      Load load,
      String tableName,
      NodeAddress node,
      double sizeFactor,
      Duration holdTime,
      Findings findings) {}

  private final Execution execution;
  private final SplittableRandom random;
  private final int index;
  private @Nullable Connection connection;
  private long requestNanos = System.nanoTime();
  private boolean hasStartedClients;

  LoadClient(Execution execution, SplittableRandom random, int index) {
    this.execution = execution;
    this.random = random;
    this.index = index;
  }

  /** Runs {@code task}, which must succeed or be refused in time with class 53 or 54. */
  void runTask(Task task) {
    try {
      try {
        task.run(this);
      } finally {
        if (connection != null) {
          connection.close();
        }
      }
      if (!hasStartedClients) {
        execution.findings.countOutcome(execution.load, Findings.SUCCESS);
      }
    } catch (SQLException e) {
      String state = String.valueOf(e.getSQLState());
      Duration delay = Duration.ofNanos(System.nanoTime() - requestNanos);
      execution.findings.countOutcome(execution.load, state);
      if (!state.matches("5[34]...") || delay.compareTo(REFUSAL_TIMEOUT) > 0) {
        addViolation(
            "%s after %d ms: %s, cause %s".formatted(state, delay.toMillis(), e, e.getCause()));
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      addViolation(e.toString());
    }
  }

  private void addViolation(String description) {
    execution.findings.addViolation(
        "%s (%s): %.400s".formatted(execution.load, execution.tableName, description));
  }

  /** Runs {@code task} on {@code clientCount} new clients at once, and waits for them. */
  void runClients(int clientCount, Task task) {
    hasStartedClients = true;
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int clientIndex = 0; clientIndex < clientCount; clientIndex++) {
        LoadClient client = new LoadClient(execution, random.split(), clientIndex);
        threads.execute(() -> client.runTask(task));
      }
    }
  }

  int getIndex() {
    return index;
  }

  String getTableName() {
    return execution.tableName;
  }

  /** Returns a count from a quarter of {@code maximum} to all of it. */
  int drawCount(int maximum) {
    return random.nextInt(Math.ceilDiv(maximum, 4), maximum + 1);
  }

  /** Returns {@link #drawCount} in proportion to the size of the run. */
  int drawSize(int maximum) {
    return drawCount((int) Math.ceil(maximum * execution.sizeFactor));
  }

  String drawElement(String... elements) {
    return elements[random.nextInt(elements.length)];
  }

  /** Stays idle with all that the session holds, so that the clients' demands add up. */
  void holdResources() throws InterruptedException {
    Thread.sleep(execution.holdTime);
  }

  /** Returns the connection for one request, whose time starts now. */
  Connection beginRequest() throws SQLException {
    requestNanos = System.nanoTime();
    if (connection == null) {
      connection = execution.node.connect();
    }
    return connection;
  }

  PipelineConnection openPipeline() throws IOException, SQLException {
    return new PipelineConnection(execution.node);
  }

  void execute(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = prepareStatement(sql, parameters)) {
      statement.execute();
    }
  }

  /** Runs a query whose first value must be {@code expected}. */
  void checkQuery(long expected, String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = prepareStatement(sql, parameters);
        ResultSet rows = statement.executeQuery()) {
      checkValue(expected, rows.next() ? rows.getLong(1) : -1, sql);
    }
  }

  void checkValue(long expected, long actual, String description) {
    if (actual != expected) {
      addViolation("expected %d, got %d: %s".formatted(expected, actual, description));
    }
  }

  private PreparedStatement prepareStatement(String sql, Object... parameters) throws SQLException {
    PreparedStatement statement = beginRequest().prepareStatement(sql);
    for (int parameterIndex = 0; parameterIndex < parameters.length; parameterIndex++) {
      statement.setObject(parameterIndex + 1, parameters[parameterIndex]);
    }
    return statement;
  }
}
