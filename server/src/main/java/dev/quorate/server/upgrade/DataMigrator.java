package dev.quorate.server.upgrade;

import dev.quorate.server.CoordinatorView;
import dev.quorate.server.replica.LocalReplica;
import dev.quorate.sql.SqlEngine;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.upgrade.Migration;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.engine.Coordinator;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link Migration} while this node coordinates, and publishes its notices on every node.
 * Any term can bring new work, since coordinators may differ in their time zone data.
 */
public final class DataMigrator implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DataMigrator.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** Applies while nothing remains. A new term ends the wait. */
  private static final Duration IDLE_POLL_INTERVAL = Duration.ofMinutes(1);

  private final LocalReplica replica;
  private final SqlEngine engine;
  private final Thread thread = Thread.ofPlatform().name("migrator").daemon().unstarted(this::run);
  private volatile @Nullable Coordinator currentCoordinator;
  private volatile boolean closed;

  /** Create it before the replica starts, so that it sees every term. */
  public DataMigrator(LocalReplica replica, SqlEngine engine) {
    this.replica = replica;
    this.engine = engine;
    replica.getTracker().addListener(this::trackTerm);
  }

  /** Call this after the replica has started. */
  public void start() {
    thread.start();
  }

  private void trackTerm(CoordinatorView view) {
    Coordinator coordinator = view.localCoordinator();
    if (!Objects.equals(currentCoordinator, coordinator)) {
      engine.getUnindexedRowScans().reset();
      currentCoordinator = coordinator;
    }
    LockSupport.unpark(thread);
  }

  private void run() {
    while (!closed) {
      try {
        Catalog catalog = ClusterUpgrader.readAppliedCatalog(replica.getDatabase(), engine);
        List<String> notices = Migration.listNotices(catalog);
        if (!notices.equals(replica.getUpgradeNotices())) {
          notices.forEach(LOGGER::warn);
          replica.setUpgradeNotices(notices);
        }
        Coordinator coordinator = currentCoordinator;
        if (coordinator != null
            && catalog.getClusterVersion().isAtLeast(ClusterVersion.OLDEST_SERVED)
            && (!notices.isEmpty() || Migration.hasOtherTimeZoneData(catalog))) {
          migrate(coordinator);
        } else if (notices.isEmpty() && catalog.getClusterVersion() == ClusterVersion.NEWEST) {
          LockSupport.parkNanos(IDLE_POLL_INTERVAL.toNanos());
          continue;
        }
      } catch (TransactionException | CompletionException e) {
        LOGGER.debug("the migration was interrupted; the next attempt follows", e);
      } catch (RuntimeException e) {
        // Queries stay correct without the migration, so this must not stop the node.
        LOGGER.error("the migration failed, and is repeated in a minute", e);
        LockSupport.parkNanos(Duration.ofMinutes(1).toNanos());
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  private void migrate(Coordinator coordinator) {
    engine
        .createMigration(
            () -> beginReading(coordinator),
            () -> coordinator.begin(Isolation.READ_COMMITTED),
            LOGGER::warn)
        .run();
  }

  /** A scan can take hours, so it ends with the term. */
  private Transaction beginReading(Coordinator coordinator) {
    Transaction reader = replica.getDatabase().beginReadOnly(Isolation.SERIALIZABLE);
    reader.setThrottle(() -> {
      if (closed || !coordinator.equals(currentCoordinator)) {
        throw new TransactionException(
            TransactionException.Reason.TERM_ENDED, "this node is no longer the coordinator");
      }
    });
    return reader;
  }

  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(thread);
  }
}
