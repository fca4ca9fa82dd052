package dev.quorate.cli.bench;

import dev.quorate.cli.bench.LedgerTransaction.Attempt;
import dev.quorate.cli.bench.driver.ClientLoop;
import dev.quorate.cli.bench.driver.DriverConnection;
import dev.quorate.cli.bench.driver.DriverConnection.Session;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * One connection's retry loop: it reconnects, and resolves an uncertain commit by its ID if it has
 * one, and otherwise by a retry that writes the same key.
 */
final class LedgerClient implements AutoCloseable {
  private static final Duration TRANSACTION_TIMEOUT = Duration.ofSeconds(30);
  private static final String SERIALIZATION_FAILURE = "40001";
  private static final int MAX_BACKOFF_MILLIS = 20;
  private static final int MAX_OVERLOAD_DELAY_MILLIS = 1_000;

  private final Target target;
  private final Workload workload;
  private final Measurements measurements;
  private final CommitHistory history = new CommitHistory();
  private final HostFailures hostFailures;
  private final @Nullable ClientLoop loop;
  private final List<String> hosts;
  private volatile int hostIndex = -1;
  private int initialHostIndex;

  /** When the connection was last known to work, apart from its transactions. */
  private long verifiedNanos;

  private @Nullable StatementPipeline pipeline;

  /** The wrapper's last known session. */
  private @Nullable Session managedSession;

  LedgerClient(
      Target target,
      Workload workload,
      Measurements measurements,
      HostFailures hostFailures,
      @Nullable ClientLoop loop,
      int clientIndex) {
    this.target = target;
    this.workload = workload;
    this.measurements = measurements;
    this.hostFailures = hostFailures;
    this.loop = loop;
    hosts = target.orderHosts(clientIndex);
  }

  /**
   * Starts the thread of this client: on its loop if it has one, and otherwise by {@code threads}.
   */
  void startThread(Thread.Builder threads, Runnable task) {
    if (loop == null) {
      threads.start(task);
    } else {
      loop.startThread(task);
    }
  }

  /** Returns the host of the last connection. Any thread may call this. */
  String getHost() {
    return hosts.get(hostIndex);
  }

  /** Returns the measurements of the host of the last session, which the wrapper chooses itself. */
  HostMeasurements getHostMeasurements() {
    return measurements.getHost(managedSession == null ? getHost() : managedSession.host());
  }

  CommitHistory getHistory() {
    return history;
  }

  /** Opens the first connection, trying each host once. */
  void connectInitially() throws SQLException {
    for (int attempt = 1; pipeline == null; attempt++) {
      try {
        connect();
      } catch (SQLException e) {
        if (attempt == target.hosts.size()) {
          throw e;
        }
      }
    }
    initialHostIndex = hostIndex;
  }

  /** Reconnects to its initial host if it has moved. The wrapper always reconnects, to any host. */
  void rebalance() {
    if (pipeline == null || (hostIndex == initialHostIndex && !workload.useWrapper)) {
      return;
    }
    disconnect();
    try {
      connect(initialHostIndex);
    } catch (SQLException e) {
      measurements.recordError(e, false);
    }
  }

  /** Replaces the idle connection if it has failed with another connection to its host. */
  void reconnectIfHostFailed() throws InterruptedException {
    Long failureNanos = hostFailures.findFailureAfter(getHost(), verifiedNanos);
    if (pipeline == null || failureNanos == null) {
      return;
    }
    verifiedNanos = System.nanoTime();
    if (pipeline.isValid()) {
      return;
    }
    HostMeasurements failedHost = getHostMeasurements();
    disconnect();
    long deadlineNanos = System.nanoTime() + TRANSACTION_TIMEOUT.toNanos();
    for (int attempt = 0; pipeline == null && System.nanoTime() - deadlineNanos < 0; attempt++) {
      backOff(attempt);
      try {
        connect();
      } catch (SQLException e) {
        measurements.recordError(e, false);
      }
    }
    long waitNanos = System.nanoTime() - failureNanos;
    measurements.recordWait(waitNanos);
    failedHost.recordWait(waitNanos);
  }

  /** Runs a transaction until it commits, and returns false if it fails for good. */
  boolean run(LedgerTransaction transaction) throws InterruptedException {
    boolean isWrite = !(transaction instanceof LedgerTransaction.Track);
    long deadlineNanos = System.nanoTime() + TRANSACTION_TIMEOUT.toNanos();
    Attempt inDoubt = null;
    for (int attemptIndex = 0; System.nanoTime() - deadlineNanos < 0; attemptIndex++) {
      backOff(attemptIndex);
      StatementPipeline current = null;
      Attempt attempt = null;
      long startNanos = 0;
      try {
        current = connect();
        startNanos = System.nanoTime();
        attempt = transaction.execute(current, inDoubt);
        if (isWrite) {
          current.commit();
          measurements.recordWriteAttempt(startNanos, false);
        }
        measurements.recordAttemptDuration(System.nanoTime() - startNanos);
        attempt.recorder().accept(history);
        recordSessionChange(current);
        return true;
      } catch (SQLException e) {
        if (current != null) {
          getHostMeasurements().recordAttemptError(e);
          measurements.recordAttemptDuration(System.nanoTime() - startNanos);
        }
        measurements.recordError(e, current != null);
        if (isWrite && getState(e).equals(SERIALIZATION_FAILURE)) {
          measurements.recordWriteAttempt(startNanos, true);
        }
        recover(e);
        long id = current == null ? 0 : current.getTransactionId();
        if (attempt != null && !isRollback(e)) {
          history.uncertainCommitCount++;
          Boolean committed = id == 0 ? null : resolveOutcome(id);
          if (committed == null) {
            inDoubt = attempt;
            id = 0;
          } else if (committed) {
            history.interruptedTransactions.put(id, true);
            attempt.recorder().accept(history);
            return true;
          }
        }
        if (id != 0) {
          history.interruptedTransactions.put(id, false);
        }
        if (!isTransient(e)) {
          break;
        }
        if (isOverload(e)) {
          Thread.sleep(ThreadLocalRandom.current().nextInt(MAX_OVERLOAD_DELAY_MILLIS));
        }
      }
    }
    if (inDoubt != null) {
      history.unresolvedCommitCount++;
    }
    return false;
  }

  /** Returns whether the transaction committed, or null if no node tells before the timeout. */
  private @Nullable Boolean resolveOutcome(long transactionId) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TRANSACTION_TIMEOUT.toNanos();
    for (int attempt = 0; System.nanoTime() - deadlineNanos < 0; attempt++) {
      backOff(attempt);
      try {
        Boolean isCommitted = connect().queryOutcome(transactionId);
        if (isCommitted != null) {
          return isCommitted;
        }
      } catch (SQLException e) {
        measurements.recordError(e, false);
        recover(e);
      }
    }
    return null;
  }

  private static void backOff(int attempt) throws InterruptedException {
    if (attempt > 1) {
      Thread.sleep(
          ThreadLocalRandom.current().nextInt(1, Math.min(attempt, MAX_BACKOFF_MILLIS) + 1));
    }
  }

  private StatementPipeline connect() throws SQLException {
    return connect((hostIndex + 1) % hosts.size());
  }

  private StatementPipeline connect(int nextIndex) throws SQLException {
    if (pipeline == null) {
      hostIndex = nextIndex;
      ScopedValue.CallableOp<DriverConnection, SQLException> login =
          () -> target.connectClient(getHost(), workload);
      long startNanos = System.nanoTime();
      try {
        pipeline =
            new StatementPipeline(loop == null ? login.call() : loop.connect(login), workload);
        managedSession = pipeline.findManagedSession();
      } finally {
        getHostMeasurements().recordLogin(System.nanoTime() - startNanos, pipeline != null);
      }
      verifiedNanos = System.nanoTime();
    }
    return pipeline;
  }

  /** Counts a reconnection by the wrapper. Its duration and its failed logins are not visible. */
  private void recordSessionChange(StatementPipeline current) {
    Session session = current.findManagedSession();
    if (session != null && !session.equals(managedSession)) {
      getHostMeasurements().recordDisconnect();
      managedSession = session;
      getHostMeasurements().recordLogin(0, true);
    }
  }

  private void disconnect() {
    getHostMeasurements().recordDisconnect();
    close();
  }

  /** Ends the failed transaction, and drops the connection unless its node is usable. */
  private void recover(SQLException failure) {
    if (pipeline == null) {
      return;
    }
    try {
      pipeline.rollback();
      if (!isConnectionFailure(failure)) {
        return;
      }
    } catch (SQLException e) {
      failure.addSuppressed(e);
    }
    if (workload.reconnectsIdleClients) {
      hostFailures.reportFailure(getHost(), verifiedNanos);
    }
    disconnect();
  }

  private static String getState(SQLException failure) {
    return Objects.requireNonNullElse(failure.getSQLState(), "");
  }

  private static boolean isRollback(SQLException failure) {
    return getState(failure).equals(SERIALIZATION_FAILURE)
        || getState(failure).equals("40P01")
        || getState(failure).equals("53000");
  }

  private static boolean isConnectionFailure(SQLException failure) {
    return getState(failure).startsWith("08") || getState(failure).startsWith("57P");
  }

  private static boolean isOverload(SQLException failure) {
    return getState(failure).startsWith("53");
  }

  /** Whether a failover, contention or overload explains the error, so that a retry may succeed. */
  static boolean isTransient(SQLException failure) {
    return isRollback(failure)
        || isConnectionFailure(failure)
        || isOverload(failure)
        || getState(failure).equals("55P03");
  }

  @Override
  public void close() {
    try {
      if (pipeline != null) {
        pipeline.close();
      }
    } catch (SQLException e) {
      measurements.recordError(e, false);
    }
    pipeline = null;
  }
}
