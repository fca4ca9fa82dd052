package dev.quorate.jdbc;

import java.sql.Connection;
import java.sql.Driver;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGProperty;
import org.postgresql.core.BaseConnection;

/**
 * Opens physical connections, in turn on each node that has not failed recently. The coordinator
 * comes after those, so that its failure disconnects no client.
 */
final class NodeConnector {
  /** Makes a node refuse an autocommit query whose writes {@link SqlKind} cannot see. */
  static final String REFUSE_HIDDEN_WRITES = "quorate.refuse_hidden_writes";

  private static final long AVOID_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int RETRY_DELAY_MILLIS = 50;
  private static final String TOO_MANY_CONNECTIONS = "53300";
  private static final String AVOID_COORDINATOR = "quorate.avoid_coordinator";

  /**
   * A busy node answers each step of a login in time, and a new login elsewhere would repeat them.
   */
  private static final int TIMEOUTS_PER_LOGIN = 3;

  /** Of a session. Shared by the JVM's connections, so that one timeout warns all of them. */
  private static final Map<String, Long> SESSION_FAILURE_NANOS = new ConcurrentHashMap<>();

  /**
   * Of a session or a login. A node that is too busy or full for a login still serves its sessions.
   */
  private static final Map<String, Long> LAST_FAILURE_NANOS = new ConcurrentHashMap<>();

  /** When each address last refused a login as the coordinator. It saves others the handshake. */
  private static final Map<String, Long> COORDINATOR_REFUSAL_NANOS = new ConcurrentHashMap<>();

  /** Starts at random, so that many processes with one connection each spread too. */
  private static final AtomicInteger NEXT_NODE_INDEX =
      new AtomicInteger(ThreadLocalRandom.current().nextInt());

  /** A pgjdbc connection and the HOST:PORT that it is on. */
  record NodeConnection(BaseConnection connection, String address, long connectedNanos) {
    /** A failure from before the connection was made says nothing about it. */
    boolean hasNodeFailed() {
      Long failureNanos = SESSION_FAILURE_NANOS.get(address);
      return failureNanos != null && isRecent(failureNanos) && failureNanos - connectedNanos > 0;
    }
  }

  private final Driver pgjdbc;
  private final Properties properties = new Properties();
  private final List<String> addresses = new ArrayList<>();
  private final int silenceTimeoutSeconds;
  private final long failoverTimeoutNanos;
  private final boolean avoidsCoordinator;

  /** {@code parsed} is the result of {@link org.postgresql.Driver#parseURL}. */
  NodeConnector(Driver pgjdbc, Properties parsed) throws SQLException {
    this.pgjdbc = pgjdbc;
    parsed.stringPropertyNames().forEach(name -> properties.put(name, parsed.getProperty(name)));
    String[] hosts = parsed.getProperty("PGHOST").split(",");
    String[] ports = parsed.getProperty("PGPORT").split(",");
    for (int index = 0; index < hosts.length; index++) {
      addresses.add(hosts[index] + ":" + ports[index]);
    }
    silenceTimeoutSeconds = readSeconds("socketTimeout", "1");
    failoverTimeoutNanos = TimeUnit.SECONDS.toNanos(readSeconds("failoverTimeout", "10"));
    String avoidance = properties.getProperty("avoidCoordinator", "true");
    if (!avoidance.matches("(?i)true|false")) {
      throw new SQLException("avoidCoordinator=" + avoidance + " is not true or false", "22023");
    }
    avoidsCoordinator = Boolean.parseBoolean(avoidance) && addresses.size() > 1;
  }

  private int readSeconds(String name, String defaultValue) throws SQLException {
    String value = properties.getProperty(name, defaultValue);
    if (!value.matches("[0-9]{1,5}")) {
      throw new SQLException(name + "=" + value + " is not a number of seconds", "22023");
    }
    return Integer.parseInt(value);
  }

  /** Returns how long a node may send nothing during a call; 0 is no limit. */
  int getSilenceTimeoutMillis() {
    return silenceTimeoutSeconds * 1_000;
  }

  boolean isReadOnlyModeAlways() {
    return "always".equalsIgnoreCase(PGProperty.READ_ONLY_MODE.getOrDefault(properties));
  }

  static void recordFailure(String address) {
    SESSION_FAILURE_NANOS.put(address, System.nanoTime());
    avoidForLogins(address);
  }

  private static void avoidForLogins(String address) {
    LAST_FAILURE_NANOS.put(address, System.nanoTime());
  }

  private static long getFailureNanos(String address) {
    return LAST_FAILURE_NANOS.getOrDefault(address, 0L);
  }

  private static boolean hasFailedRecently(String address) {
    return isRecent(LAST_FAILURE_NANOS.get(address));
  }

  private boolean isAvoidedCoordinator(String address) {
    return avoidsCoordinator && isRecent(COORDINATOR_REFUSAL_NANOS.get(address));
  }

  private static boolean isRecent(@Nullable Long nanos) {
    return nanos != null && System.nanoTime() - nanos < AVOID_NANOS;
  }

  /** Connects to some node, trying them all repeatedly until the failover timeout. */
  NodeConnection connect() throws SQLException {
    return connect(System.nanoTime() + failoverTimeoutNanos);
  }

  private NodeConnection connect(long deadlineNanos) throws SQLException {
    int timeoutSeconds = silenceTimeoutSeconds;
    while (true) {
      List<SQLException> failures = new ArrayList<>();
      boolean timedOut = false;
      Deque<String> remaining = new ArrayDeque<>(orderAddresses(addresses));
      Set<String> refusingAddresses = new HashSet<>();
      while (!remaining.isEmpty()) {
        String address = remaining.remove();
        boolean requestsRefusal =
            avoidsCoordinator
                && !refusingAddresses.contains(address)
                && !isAvoidedCoordinator(address);
        long startNanos = System.nanoTime();
        if (!failures.isEmpty() && startNanos - deadlineNanos >= 0 && failoverTimeoutNanos > 0) {
          break;
        }
        long remainingSeconds =
            Math.max(
                silenceTimeoutSeconds, TimeUnit.NANOSECONDS.toSeconds(deadlineNanos - startNanos));
        try {
          return new NodeConnection(
              connect(
                  address,
                  (int) Math.min(timeoutSeconds, remainingSeconds),
                  Math.min((long) TIMEOUTS_PER_LOGIN * timeoutSeconds, remainingSeconds),
                  requestsRefusal),
              address,
              startNanos);
        } catch (SQLException e) {
          if (requestsRefusal && isCoordinatorRefusal(e)) {
            COORDINATOR_REFUSAL_NANOS.put(address, System.nanoTime());
            refusingAddresses.add(address);
            remaining.add(address);
            // A new rotation, or the next address would get twice its share.
            remaining = new ArrayDeque<>(orderAddresses(remaining));
            continue;
          }
          if (!SqlErrors.isNodeFailure(e) && !TOO_MANY_CONNECTIONS.equals(e.getSQLState())) {
            throw e;
          }
          avoidForLogins(address);
          timedOut |=
              System.nanoTime() - startNanos >= TimeUnit.SECONDS.toNanos(timeoutSeconds) / 2;
          failures.add(e);
        }
      }
      // When thousands of clients reconnect at once, handshakes queue, so a fixed timeout
      // livelocks.
      timeoutSeconds += timedOut ? 1 : 0;
      sleepBeforeRetry(deadlineNanos, createUnavailableError(failures));
    }
  }

  private static boolean isCoordinatorRefusal(SQLException error) {
    return "57P03".equals(error.getSQLState())
        && String.valueOf(error.getMessage()).contains(AVOID_COORDINATOR);
  }

  private SQLException createUnavailableError(List<SQLException> failures) {
    SQLException error =
        new SQLException(
            "no node is available at "
                + addresses
                + "; first error: "
                + failures.get(0).getMessage(),
            "08001");
    failures.forEach(error::addSuppressed);
    return error;
  }

  private List<String> orderAddresses(Collection<String> candidates) {
    List<String> healthy = new ArrayList<>();
    List<String> coordinators = new ArrayList<>();
    List<String> failed = new ArrayList<>();
    for (String address : addresses) {
      if (candidates.contains(address)) {
        (hasFailedRecently(address)
                ? failed
                : isAvoidedCoordinator(address) ? coordinators : healthy)
            .add(address);
      }
    }
    int rotation = NEXT_NODE_INDEX.getAndIncrement();
    Collections.rotate(healthy, rotation);
    // After an outage of the whole cluster, the oldest failure is the likeliest to be over.
    Map<String, Long> failureNanos = new HashMap<>();
    failed.forEach(address -> failureNanos.put(address, getFailureNanos(address)));
    failed.sort(Comparator.comparing(address -> failureNanos.getOrDefault(address, 0L)));
    healthy.addAll(coordinators);
    healthy.addAll(failed);
    return healthy;
  }

  private BaseConnection connect(
      String address, int timeoutSeconds, long loginTimeoutSeconds, boolean requestsRefusal)
      throws SQLException {
    Properties attempt = new Properties();
    attempt.setProperty("connectTimeout", Integer.toString(timeoutSeconds));
    attempt.setProperty("loginTimeout", Long.toString(loginTimeoutSeconds));
    // A statement does not return before its cancel request has.
    if (silenceTimeoutSeconds > 0) {
      attempt.setProperty("cancelSignalTimeout", Integer.toString(silenceTimeoutSeconds));
    }
    attempt.putAll(properties);
    attempt.setProperty(
        "options",
        "-c "
            + REFUSE_HIDDEN_WRITES
            + "=on "
            + (requestsRefusal ? "-c " + AVOID_COORDINATOR + "=on " : "")
            + properties.getProperty("options", ""));
    NodeSocketFactory.install(attempt);
    attempt.setProperty("socketTimeout", Integer.toString(timeoutSeconds));
    BaseConnection connection;
    try {
      connection =
          pgjdbc
              .connect("jdbc:postgresql://" + address + "/", attempt)
              .unwrap(BaseConnection.class);
    } catch (RuntimeException e) {
      // pgjdbc reports an interrupt during a timed login as an unchecked exception.
      if (Thread.currentThread().isInterrupted()) {
        throw new SQLException("interrupted while connecting to " + address, "08001", e);
      }
      throw e;
    }
    connection.setNetworkTimeout(Runnable::run, getSilenceTimeoutMillis());
    return connection;
  }

  /**
   * Returns whether a transaction committed, asking any node until the outcome is final.
   *
   * @throws SQLException 08007 if no node tells within the failover timeout
   */
  boolean resolveOutcome(String transactionId, SQLException commitFailure) throws SQLException {
    long deadlineNanos = System.nanoTime() + failoverTimeoutNanos;
    while (true) {
      try {
        return pollOutcome(connect(deadlineNanos), transactionId, deadlineNanos);
      } catch (SQLException e) {
        // Whatever this error is, the caller must not take it for the transaction's own.
        SQLException unknown =
            SqlErrors.createOutcomeUnknown("transaction " + transactionId, commitFailure);
        unknown.addSuppressed(e);
        sleepBeforeRetry(deadlineNanos, unknown);
      }
    }
  }

  private static boolean pollOutcome(NodeConnection node, String transactionId, long deadlineNanos)
      throws SQLException {
    try (Connection connection = node.connection();
        PreparedStatement query =
            connection.prepareStatement("SELECT pg_catalog.pg_xact_status(?::xid8)")) {
      query.setString(1, transactionId);
      while (true) {
        ResultSet rows = query.executeQuery();
        rows.next();
        String status = rows.getString(1);
        if ("committed".equals(status) || "aborted".equals(status)) {
          return "committed".equals(status);
        }
        sleepBeforeRetry(deadlineNanos, new SQLException("pg_xact_status returned " + status));
      }
    } catch (SQLException e) {
      if (SqlErrors.isNodeFailure(e)) {
        recordFailure(node.address());
      }
      throw e;
    }
  }

  /** Throws {@code failure} if the deadline has passed or the thread is interrupted. */
  private static void sleepBeforeRetry(long deadlineNanos, SQLException failure)
      throws SQLException {
    if (System.nanoTime() - deadlineNanos >= 0) {
      throw failure;
    }
    try {
      Thread.sleep(RETRY_DELAY_MILLIS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw failure;
    }
  }
}
