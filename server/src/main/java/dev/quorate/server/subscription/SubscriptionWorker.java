package dev.quorate.server.subscription;

import dev.quorate.server.session.BackgroundProcessIds;
import dev.quorate.sql.SqlEngine;
import dev.quorate.sql.catalog.Subscription;
import dev.quorate.sql.catalog.SubscriptionState;
import dev.quorate.sql.catalog.SubscriptionState.Phase;
import dev.quorate.sql.catalog.SubscriptionState.Progress;
import dev.quorate.sql.catalog.SubscriptionState.TableState;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.sql.type.DateTimes;
import dev.quorate.sql.type.LsnFormat;
import dev.quorate.transaction.engine.Coordinator;
import java.io.InputStream;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one definition of a subscription in one term. It alternates between two modes. While tables
 * are copied, the stream feeds the ready ones. Afterwards the stream starts again from before the
 * copies, until the copied tables have caught up, and continues for all.
 */
final class SubscriptionWorker {
  private static final Logger LOGGER = LoggerFactory.getLogger(SubscriptionWorker.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final long MIN_RETRY_MILLIS = 100;
  private static final long MAX_RETRY_MILLIS = 5_000;
  private static final long MAX_COPY_RETRY_MILLIS = 30_000;

  private record StoredState(
      Subscription subscription,
      SessionSettings settings,
      Progress progress,
      Map<Integer, TableState> tables) {
    List<Integer> listTables(Phase phase) {
      return tables.entrySet().stream()
          .filter(entry -> entry.getValue().phase() == phase)
          .map(Map.Entry::getKey)
          .toList();
    }
  }

  private final long clusterId;
  private final Subscription definition;
  private final SubscriptionState state;
  private final WorkerSession.Scope scope;
  private final Runnable errorCounter;
  private final Thread thread =
      Thread.ofPlatform().name("subscription-apply").daemon().unstarted(this::run);
  private volatile boolean needsDisabling;

  // Only the worker's thread uses these.
  private @Nullable TableCopier copier;
  private long nextCopyNanos = System.nanoTime();
  private long copyRetryMillis = MIN_RETRY_MILLIS;
  private long retryMillis = MIN_RETRY_MILLIS;
  private long isolatedLsn;
  private boolean mayReplay = true;

  SubscriptionWorker(
      SqlEngine engine,
      BackgroundProcessIds processIds,
      Coordinator coordinator,
      long clusterId,
      int databaseOid,
      Subscription definition,
      Runnable errorCounter) {
    this.clusterId = clusterId;
    this.definition = definition;
    this.errorCounter = errorCounter;
    state = new SubscriptionState(definition.oid());
    scope =
        new WorkerSession.Scope(engine, processIds, coordinator, databaseOid, new Cancellation());
  }

  int getDatabaseOid() {
    return scope.databaseOid();
  }

  void start() {
    thread.start();
  }

  /** Makes the worker end soon. It does not block. */
  void cancel() {
    scope.cancellation().cancel();
  }

  /** Returns whether any of its transactions can still run. */
  boolean isAlive() {
    return thread.isAlive();
  }

  void awaitEnd(Duration timeout) throws InterruptedException {
    var _ = thread.join(timeout);
  }

  boolean isCurrent(@Nullable Coordinator coordinator, @Nullable Subscription subscription) {
    return scope.coordinator().equals(coordinator)
        && subscription != null
        && definition.hasSameDefinition(subscription);
  }

  private void run() {
    try {
      while (!scope.cancellation().isCanceled()) {
        try {
          runStep();
        } catch (RuntimeException e) {
          handleFailure("reading its state", e, false);
          waitBeforeRetry();
        }
      }
    } finally {
      cancel();
      // A successor must not advance the resume position while a copy of this worker can commit.
      while (copier != null && !copier.isDone()) {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    }
    if (needsDisabling) {
      disableSubscription();
    }
  }

  private void runStep() {
    boolean hasJustCopied = copier != null && copier.isDone();
    if (hasJustCopied) {
      copier = null;
      nextCopyNanos = System.nanoTime() + Duration.ofMillis(copyRetryMillis).toNanos();
      copyRetryMillis = Math.min(4 * copyRetryMillis, MAX_COPY_RETRY_MILLIS);
    }
    StoredState stored = readState();
    if (stored == null) {
      cancel();
      return;
    }
    List<Integer> initialOids = stored.listTables(Phase.INITIAL);
    if (initialOids.isEmpty()) {
      copyRetryMillis = MIN_RETRY_MILLIS;
    } else if (copier == null && !hasJustCopied && isCopyDue()) {
      copier =
          new TableCopier(
              scope,
              stored.subscription(),
              stored.settings(),
              initialOids,
              (activity, error) -> handleFailure(activity, error, true));
    }
    TableCopier running = copier;
    if (running != null) {
      applyStream(stored, running::isDone);
    } else {
      applyStream(stored, () -> !initialOids.isEmpty() && isCopyDue());
    }
  }

  private boolean isCopyDue() {
    return System.nanoTime() - nextCopyNanos >= 0;
  }

  /** Returns null if the subscription no longer has this worker's definition, or must not run. */
  private @Nullable StoredState readState() {
    try (WorkerSession session = WorkerSession.createInternal(scope)) {
      Subscription subscription = session.lockSubscription(definition.oid());
      if (subscription == null || !definition.hasSameDefinition(subscription)) {
        return null;
      }
      if (!session.evaluateStatement(
          context -> state.tryClaimSlot(context.getTransaction(), clusterId))) {
        session.rollback();
        disableAfterRestore();
        return null;
      }
      session.runStatement(
          context -> scope.processIds().excludeInheritedIds(context.getTransaction()));
      StoredState stored =
          session.evaluateStatement(context ->
              new StoredState(
                  subscription,
                  WorkerSession.createSettings(context.getCatalog(), subscription),
                  state.readProgress(context.getTransaction()),
                  state.readTables(context.getTransaction(), context.getCatalog())));
      session.commit().join();
      return stored;
    }
  }

  /**
   * The original cluster may still be running, and would lose each change that this one confirms.
   */
  private void disableAfterRestore() {
    handleFailure(
        "starting",
        new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the subscription was restored from another cluster; enable it only if that one no longer uses the slot"),
        false);
    needsDisabling = true;
  }

  private void applyStream(StoredState stored, BooleanSupplier shouldStop) {
    long startNanos = System.nanoTime();
    try (WorkerSession session = new WorkerSession(scope, stored.settings())) {
      StreamApplier applier =
          new StreamApplier(
              session,
              stored.subscription(),
              stored.progress(),
              stored.tables(),
              copier != null,
              isolatedLsn);
      try {
        applier.run(scope.cancellation(), shouldStop, mayReplay);
        mayReplay = true;
      } catch (StreamApplier.DefinitionChangedException _) {
        nextCopyNanos = System.nanoTime();
        retryMillis = MIN_RETRY_MILLIS;
      } catch (SQLException | RuntimeException e) {
        session.rollback();
        // PostgreSQL cannot decode a change that is older than one of the publications.
        mayReplay =
            !applier.isReplaying()
                || !Failure.of(e).sqlState().equals(SqlState.UNDEFINED_OBJECT.getCode());
        if (!mayReplay) {
          return;
        }
        long commitLsn = applier.getCommitLsn();
        if (applier.hasDiscardedPredecessors()) {
          // The subscription must stop exactly before the failing transaction.
          isolatedLsn = commitLsn;
          return;
        }
        handleFailure(
            commitLsn == 0
                ? "streaming"
                : "applying the transaction that finished at " + LsnFormat.formatLsn(commitLsn),
            e,
            false);
        if (System.nanoTime() - startNanos > Duration.ofMillis(MAX_RETRY_MILLIS).toNanos()) {
          retryMillis = MIN_RETRY_MILLIS;
        }
        waitBeforeRetry();
      }
    }
  }

  private void waitBeforeRetry() {
    scope.cancellation().sleep(Duration.ofMillis(retryMillis));
    retryMillis = Math.min(2 * retryMillis, MAX_RETRY_MILLIS);
  }

  /** Any thread of the worker can call it. */
  private void handleFailure(String activity, Exception error, boolean isCopy) {
    if (scope.cancellation().isCanceled()) {
      return;
    }
    Failure failure = Failure.of(error);
    String message =
        "%s (SQLSTATE %s) while %s".formatted(failure.message(), failure.sqlState(), activity);
    boolean isDefect = failure.sqlState().equals(SqlState.INTERNAL_ERROR.getCode());
    LOGGER.warn("subscription \"{}\": {}", definition.name(), message, isDefect ? error : null);
    errorCounter.run();
    try (WorkerSession session = WorkerSession.createInternal(scope)) {
      if (session.lockSubscription(definition.oid()) != null) {
        session.runStatement(context -> {
          state.addError(context.getTransaction(), isCopy, DateTimes.readClock(), message);
          if (!isCopy) {
            state.updateProgress(
                context.getTransaction(), progress -> progress.asStopped(progress.skipLsn()));
          }
        });
        session.commit().join();
      }
    } catch (RuntimeException e) {
      LOGGER.debug("the error of subscription \"{}\" was not stored", definition.name(), e);
    }
    if (error instanceof StreamApplier.RewindException
        || (definition.options().disableOnError() && !failure.isTransient())) {
      needsDisabling = true;
      cancel();
    }
  }

  private void disableSubscription() {
    WorkerSession.Scope newScope =
        new WorkerSession.Scope(
            scope.engine(),
            scope.processIds(),
            scope.coordinator(),
            scope.databaseOid(),
            new Cancellation());
    try (WorkerSession session = WorkerSession.createInternal(newScope)) {
      session.runStatement(context -> {
        Subscription current = context.getCatalog().find(Subscription.class, definition.oid());
        if (current != null && current.hasSameDefinition(definition)) {
          session.executeSql(
              context,
              "ALTER SUBSCRIPTION " + Identifiers.quote(current.name()) + " DISABLE",
              InputStream.nullInputStream());
        }
      });
      session.commit().join();
      LOGGER.warn("subscription \"{}\" has been disabled because of an error", definition.name());
    } catch (RuntimeException e) {
      LOGGER.debug("subscription \"{}\" was not disabled, and runs again", definition.name(), e);
    }
  }
}
