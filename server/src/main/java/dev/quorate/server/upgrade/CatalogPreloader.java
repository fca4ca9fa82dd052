package dev.quorate.server.upgrade;

import dev.quorate.sql.SqlEngine;
import dev.quorate.transaction.engine.Database;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decodes schema changes as they are applied. A node without sessions would otherwise do that after
 * its election, while every statement waits.
 */
public final class CatalogPreloader implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogPreloader.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private final Database database;
  private final SqlEngine engine;
  private final Thread thread =
      Thread.ofPlatform().name("catalog-preloader").daemon().unstarted(this::run);
  private volatile boolean closed;

  public CatalogPreloader(Database database, SqlEngine engine) {
    this.database = database;
    this.engine = engine;
  }

  public void start() {
    thread.start();
  }

  private void run() {
    while (!closed) {
      try {
        var _ = ClusterUpgrader.readAppliedCatalog(database, engine);
      } catch (RuntimeException e) {
        // The next statement loads the catalog itself, and reports a lasting error.
        LOGGER.debug("cannot preload the catalog; the next attempt follows", e);
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(thread);
  }
}
