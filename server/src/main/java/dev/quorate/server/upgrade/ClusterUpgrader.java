package dev.quorate.server.upgrade;

import dev.quorate.server.NodeStatus;
import dev.quorate.server.replica.LocalReplica;
import dev.quorate.sql.SqlEngine;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.engine.Coordinator;
import dev.quorate.transaction.engine.Database;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's part in an upgrade. Its thread ends when the cluster has the newest version. */
public final class ClusterUpgrader implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterUpgrader.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** Other schema changes queue behind a wait for the schema lock, so the wait is short. */
  private static final Duration LOCK_TIMEOUT = Duration.ofMillis(100);

  /** How long a starting node waits for the version to be raised, once it has a coordinator. */
  private static final Duration RAISE_TIMEOUT = Duration.ofSeconds(10);

  /** The same while a member has not answered, and may be down. */
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(1);

  private final LocalReplica replica;
  private final SqlEngine engine;
  private final CompletableFuture<Void> versionBarrier;
  private final Thread thread = Thread.ofPlatform().name("upgrader").daemon().unstarted(this::run);
  private final RaiseBackoff backoff = new RaiseBackoff(System::nanoTime);
  private long lastNanosWithoutCoordinator = System.nanoTime();
  private volatile boolean closed;

  /** Reads the applied version, which {@code replica} needs before it meets its peers. */
  public ClusterUpgrader(LocalReplica replica, SqlEngine engine) throws IOException {
    this.replica = replica;
    this.engine = engine;
    versionBarrier = replica.getVersionBarrier();
    refreshVersion();
  }

  /** Call this after the replica has started. */
  public void start() {
    thread.start();
  }

  private void run() {
    while (!closed && replica.getClusterVersion() != ClusterVersion.NEWEST) {
      try {
        advanceUpgrade(replica.requestNodeStatus().join());
      } catch (TransactionException | CompletionException e) {
        LOGGER.debug("cannot read the state of the upgrade; the next attempt follows", e);
      } catch (IOException | RuntimeException e) {
        if (!closed) {
          replica.reportFailure(e);
        }
        return;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  private void advanceUpgrade(NodeStatus status) throws IOException {
    ClusterVersion version = refreshVersion();
    if (!isRaiseImminent(status) && version.isAtLeast(ClusterVersion.OLDEST_SERVED)) {
      versionBarrier.complete(null);
    }
    // Every connected peer supports OLDEST_SERVED, so a member that is down does not delay it.
    ClusterVersion target =
        status.members().stream().allMatch(member -> member.connected() && isUpgraded(member))
            ? ClusterVersion.NEWEST
            : ClusterVersion.OLDEST_SERVED;
    Coordinator coordinator = replica.getTracker().getView().localCoordinator();
    if (coordinator != null && !version.isAtLeast(target)) {
      backoff.runIfDue(() -> raiseVersion(coordinator, target));
    }
  }

  private ClusterVersion refreshVersion() throws IOException {
    ClusterVersion version = readAppliedCatalog(replica.getDatabase(), engine).getClusterVersion();
    if (version != replica.getClusterVersion()) {
      LOGGER.info("the cluster version is {}", version.getNumber());
      replica.setClusterVersion(version);
    }
    if (version == ClusterVersion.NEWEST) {
      versionBarrier.complete(null);
    }
    return version;
  }

  public static Catalog readAppliedCatalog(Database database, SqlEngine engine) {
    Transaction reader = database.beginStaleRead();
    try {
      return reader.runStatement(() -> engine.getCatalog(reader));
    } finally {
      var _ = reader.rollback();
    }
  }

  private boolean isRaiseImminent(NodeStatus status) {
    if (status.coordinatorId() == null) {
      lastNanosWithoutCoordinator = System.nanoTime();
    }
    List<NodeStatus.Member> others =
        status.members().stream().filter(member -> !isUpgraded(member)).toList();
    Duration timeout = others.isEmpty() ? RAISE_TIMEOUT : HANDSHAKE_TIMEOUT;
    return others.stream().allMatch(member -> member.supportedClusterVersion() == null)
        && System.nanoTime() - lastNanosWithoutCoordinator < timeout.toNanos();
  }

  private static boolean isUpgraded(NodeStatus.Member member) {
    return member.supportsClusterVersion(ClusterVersion.NEWEST.getNumber());
  }

  private void raiseVersion(Coordinator coordinator, ClusterVersion target) {
    Transaction transaction = coordinator.begin(Isolation.READ_COMMITTED);
    try {
      transaction.setLockTimeout(LOCK_TIMEOUT.toMillis());
      engine.raiseClusterVersion(transaction, target);
      transaction.commit().join();
    } finally {
      var _ = transaction.rollback();
    }
  }

  @Override
  public void close() {
    closed = true;
  }
}
