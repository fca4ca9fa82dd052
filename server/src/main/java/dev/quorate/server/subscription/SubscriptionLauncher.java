package dev.quorate.server.subscription;

import dev.quorate.server.CoordinatorView;
import dev.quorate.server.replica.LocalReplica;
import dev.quorate.server.session.BackgroundProcessIds;
import dev.quorate.server.upgrade.ClusterUpgrader;
import dev.quorate.sql.SqlEngine;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Subscription;
import dev.quorate.transaction.engine.Coordinator;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one worker running for each enabled subscription, while this node coordinates. */
public final class SubscriptionLauncher implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SubscriptionLauncher.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  private final LocalReplica replica;
  private final Counter errorCounter;
  private final Map<Integer, SubscriptionWorker> workersByOid = new ConcurrentHashMap<>();
  private volatile @Nullable Thread thread;
  private volatile @Nullable Coordinator currentCoordinator;
  private volatile boolean isClosed;

  /** Create it before the replica starts, so that it sees every term. */
  public SubscriptionLauncher(LocalReplica replica, MeterRegistry registry) {
    this.replica = replica;
    errorCounter =
        Counter.builder("quorate.subscription.errors")
            .description("Failed attempts of subscriptions to connect, copy or apply")
            .register(registry);
    replica.getTracker().addListener(this::trackTerm);
  }

  /** Call this after the replica has started. */
  public void start(SqlEngine engine, BackgroundProcessIds processIds) {
    thread =
        Thread.ofPlatform().name("subscriptions").daemon().start(() -> run(engine, processIds));
  }

  long getClusterId() {
    return replica.getClusterId();
  }

  void stopWorker(int subscriptionOid) {
    SubscriptionWorker worker = workersByOid.get(subscriptionOid);
    if (worker != null) {
      worker.cancel();
    }
  }

  private void trackTerm(CoordinatorView view) {
    currentCoordinator = view.localCoordinator();
    LockSupport.unpark(thread);
  }

  private void run(SqlEngine engine, BackgroundProcessIds processIds) {
    while (!isClosed) {
      try {
        reconcileWorkers(engine, processIds);
      } catch (RuntimeException e) {
        LOGGER.debug("the subscriptions could not be read; the next attempt follows", e);
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    workersByOid.values().forEach(SubscriptionWorker::cancel);
  }

  private void reconcileWorkers(SqlEngine engine, BackgroundProcessIds processIds) {
    workersByOid.values().removeIf(worker -> !worker.isAlive());
    Coordinator coordinator = currentCoordinator;
    if (coordinator == null) {
      workersByOid.values().forEach(SubscriptionWorker::cancel);
      return;
    }
    Catalog catalog = ClusterUpgrader.readAppliedCatalog(replica.getDatabase(), engine);
    workersByOid.forEach((oid, worker) -> {
      if (!worker.isCurrent(
          coordinator, catalog.inDatabase(worker.getDatabaseOid()).find(Subscription.class, oid))) {
        worker.cancel();
      }
    });
    catalog
        .listDatabaseCatalogs()
        .forEach(database -> startWorkers(engine, processIds, coordinator, database));
  }

  private void startWorkers(
      SqlEngine engine, BackgroundProcessIds processIds, Coordinator coordinator, Catalog catalog) {
    for (Subscription subscription : catalog.list(Subscription.class)) {
      if (subscription.enabled() && !workersByOid.containsKey(subscription.oid())) {
        SubscriptionWorker worker =
            new SubscriptionWorker(
                engine,
                processIds,
                coordinator,
                getClusterId(),
                catalog.getDatabaseOid(),
                subscription,
                errorCounter::increment);
        workersByOid.put(subscription.oid(), worker);
        worker.start();
      }
    }
  }

  @Override
  public void close() {
    isClosed = true;
    Thread launcher = thread;
    LockSupport.unpark(launcher);
    try {
      if (launcher != null) {
        var _ = launcher.join(CLOSE_TIMEOUT);
      }
      for (SubscriptionWorker worker : workersByOid.values()) {
        worker.awaitEnd(CLOSE_TIMEOUT);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
