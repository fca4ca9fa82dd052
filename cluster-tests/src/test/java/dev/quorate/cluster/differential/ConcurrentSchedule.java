package dev.quorate.cluster.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import org.postgresql.PGConnection;

/**
 * Interleaves READ COMMITTED transactions of several sessions on both databases in lockstep.
 *
 * <p>PostgreSQL's lock table says which statements wait. While one does, the other sessions only
 * read, probe locks or end their transactions, so there is no deadlock and no race between waiters.
 */
final class ConcurrentSchedule implements AutoCloseable {
  private static final int SESSION_COUNT = 3;
  private static final int STEP_COUNT = 150;

  /** Marks a step whose locks during its wait depend on the order in which it takes them. */
  private static final String SEVERAL_LOCKS = "/* several locks */";

  private static final Duration STATEMENT_TIMEOUT = Duration.ofSeconds(20);

  private record Session(Connection postgres, Connection quorate) {}

  private record Step(
      int sessionIndex,
      String sql,
      Future<StatementResult> expected,
      Future<StatementResult> actual) {}

  private final Grammar grammar = new Grammar("schedules.grammar");
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Session> sessions = new ArrayList<>();
  private final List<String> history = new ArrayList<>();
  private final Connection monitor;
  private final Connection quorateMonitor;
  private int waitCount;

  ConcurrentSchedule(String postgresUrl, IntFunction<String> quorateUrls)
      throws IOException, SQLException {
    monitor = DriverManager.getConnection(postgresUrl);
    quorateMonitor = DriverManager.getConnection(quorateUrls.apply(0));
    for (int index = 0; index < SESSION_COUNT; index++) {
      sessions.add(
          new Session(
              DriverManager.getConnection(postgresUrl),
              DriverManager.getConnection(quorateUrls.apply(index))));
    }
  }

  /** Runs one schedule, and fails with its history at the first difference. */
  void run(String stepTemplate, long seed) throws Exception {
    RandomGenerator random = new SplittableRandom(seed);
    history.clear();
    for (int index = 0; index < SESSION_COUNT; index++) {
      finishStep(
          startStep(
              index, "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED"));
      finishStep(startStep(index, "SET app.count = 0"));
    }
    for (String template :
        List.of(
            "DROP TABLE IF EXISTS journal, request, entry, account",
            "<create_account>",
            "<create_entry>",
            "<create_request>",
            "<create_journal>",
            "<fill_account>")) {
      finishStep(startStep(0, grammar.generate(template, 0, random)));
    }
    for (int count = 0; count < STEP_COUNT; count++) {
      Step step =
          startStep(random.nextInt(SESSION_COUNT), grammar.generate(stepTemplate, 0, random));
      if (isWaiting(step)) {
        releaseStep(step, random);
      }
      finishStep(step);
      if (step.expected().get().summary().equals("error 25P02")) {
        finishStep(startStep(step.sessionIndex(), "ROLLBACK"));
      }
    }
    for (int index = 0; index < SESSION_COUNT; index++) {
      finishStep(startStep(index, "COMMIT"));
    }
    for (String table : List.of("account", "entry", "request", "journal")) {
      finishStep(startStep(0, "SELECT * FROM " + table));
    }
  }

  /** Returns how many statements have waited for a lock. */
  int getWaitCount() {
    return waitCount;
  }

  @Override
  public void close() throws SQLException {
    monitor.close();
    quorateMonitor.close();
    for (Session session : sessions) {
      session.postgres().abort(executor);
      session.quorate().abort(executor);
    }
    executor.close();
  }

  private void releaseStep(Step waiter, RandomGenerator random) throws Exception {
    waitCount++;
    history.add("-- waits");
    do {
      waitUntilQueuedOrDone(waiter);
      assertThat(waiter.actual().isDone())
          .as(() -> "must wait:\n" + String.join("\n", history))
          .isFalse();
      int index = (waiter.sessionIndex() + random.nextInt(1, SESSION_COUNT)) % SESSION_COUNT;
      boolean probes = !waiter.sql().startsWith(SEVERAL_LOCKS) && random.nextInt(3) == 0;
      finishStep(
          startStep(
              index, grammar.generate(probes ? "<probe>" : "<step_without_locks>", 0, random)));
    } while (isWaiting(waiter));
  }

  /** Blocks until {@code step} has either ended or queued for a lock in Quorate. */
  private void waitUntilQueuedOrDone(Step step) throws SQLException {
    String waiters = "SELECT 1 FROM quorate_locks WHERE NOT granted";
    while (!step.actual().isDone()
        && StatementResult.execute(quorateMonitor, waiters).rows().isEmpty()) {
      Thread.onSpinWait();
    }
  }

  private Step startStep(int sessionIndex, String sql) {
    history.add(sessionIndex + ": " + sql);
    Session session = sessions.get(sessionIndex);
    return new Step(
        sessionIndex,
        sql,
        executor.submit(() -> StatementResult.execute(session.postgres(), sql)),
        executor.submit(() -> StatementResult.execute(session.quorate(), sql)));
  }

  /** Blocks until {@code step} has either ended or queued for a lock in PostgreSQL. */
  private boolean isWaiting(Step step) throws SQLException {
    int processId =
        sessions.get(step.sessionIndex()).postgres().unwrap(PGConnection.class).getBackendPID();
    while (!step.expected().isDone()) {
      if (!StatementResult.execute(monitor, "SELECT unnest(pg_blocking_pids(" + processId + "))")
          .rows()
          .isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private void finishStep(Step step) throws InterruptedException, ExecutionException {
    assertThat(step.actual())
        .as(() -> "must not wait:\n" + String.join("\n", history))
        .succeedsWithin(STATEMENT_TIMEOUT);
    assertThat(step.expected().get().findDifference(step.sql(), step.actual().get()))
        .as(() -> String.join("\n", history))
        .isEmpty();
    history.add("   " + step.sessionIndex() + " got " + step.expected().get().summary());
  }
}
