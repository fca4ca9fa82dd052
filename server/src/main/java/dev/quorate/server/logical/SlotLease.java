package dev.quorate.server.logical;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A consumer's exclusive use of a slot. The consumer may send only while a quorum has recently
 * confirmed that the slot still names it. So a successor that cannot reach its node waits for that
 * time to pass. A thread renews the lease, and stores the confirmed position.
 */
final class SlotLease implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlotLease.class);
  private static final Duration RENEWAL_INTERVAL = Duration.ofMillis(200);
  private static final Duration VALIDITY = Duration.ofMillis(1_500);

  /** Exceeds {@link #VALIDITY} by a margin for clock rates and for a send that has begun. */
  private static final Duration TAKEOVER_DELAY = Duration.ofSeconds(2);

  /** A consumer that has just disconnected releases its slot within this time. */
  static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(1);

  private static final int MAX_CHECKPOINT_COUNT = 1_024;

  private final SlotRegistry registry;
  final Slot.Claim claim;

  /** The slot as of its acquisition. */
  final Slot slot;

  private final CompletableFuture<Void> closure = new CompletableFuture<>();
  private volatile long renewalNanos = System.nanoTime() - VALIDITY.toNanos();
  private volatile @Nullable RuntimeException failure;

  /** In log order. The first is the last one that does not follow the stored position. */
  private final List<Slot.Checkpoint> checkpoints = new ArrayList<>();

  private long confirmedPosition;
  private long storedPosition;

  /**
   * The end of the last event that is no write of the slots. Storing a position is such a write,
   * whose confirmation must not cause another.
   */
  private long significantPosition;

  private SlotLease(SlotRegistry registry, Slot.Claim claim, Slot slot) {
    this.registry = registry;
    this.claim = claim;
    this.slot = slot;
    confirmedPosition = slot.confirmedPosition();
    checkpoints.add(slot.checkpoint());
  }

  static SlotLease acquire(SlotRegistry registry, String name, Caller caller) {
    Slot.Claim previous = registry.awaitUnusedSlot(name, caller, RELEASE_TIMEOUT).consumer();
    Slot.Claim claim = registry.startClaim(caller.processId());
    try {
      Slot slot =
          registry.updateSlot(
              name,
              found -> {
                Slot current = SlotRegistry.requireSlot(found, name);
                if (current.databaseOid() != caller.databaseOid()) {
                  throw new SqlException(
                      SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                      "replication slot \"" + name + "\" was not created in this database");
                }
                current.requireNotLost();
                Slot.Claim user = current.consumer();
                if (user != null && !user.equals(previous) && !user.equals(claim)) {
                  throw SlotRegistry.createActiveError(name, user);
                }
                return current.withConsumer(claim);
              });
      if (previous != null && registry.probeClaim(previous) != SlotRegistry.Liveness.ENDED) {
        Waits.sleep(TAKEOVER_DELAY);
      }
      SlotLease lease = new SlotLease(registry, claim, Objects.requireNonNull(slot));
      lease.renew();
      LogicalReplication.EXECUTOR.execute(lease::runRenewals);
      return lease;
    } catch (RuntimeException e) {
      registry.endClaim(claim);
      throw e;
    }
  }

  /** Throws if the lease cannot be renewed any more. */
  void checkNotEnded() {
    RuntimeException reason = failure;
    if (reason != null) {
      throw reason;
    }
  }

  /** Returns whether the consumer may be sent changes now. */
  boolean isValid() {
    return System.nanoTime() - renewalNanos < VALIDITY.toNanos();
  }

  /** Records that everything up to {@code checkpoint} has been decoded. */
  synchronized void addCheckpoint(Slot.Checkpoint checkpoint, long significantLsn) {
    significantPosition = Positions.afterEvent(significantLsn);
    if (checkpoint.lsn() <= checkpoints.getLast().lsn()) {
      return;
    }
    if (checkpoints.size() == MAX_CHECKPOINT_COUNT) {
      // Fewer checkpoints only make a restart read more log.
      for (int index = MAX_CHECKPOINT_COUNT - 1; index > 0; index -= 2) {
        checkpoints.remove(index);
      }
    }
    checkpoints.add(checkpoint);
  }

  synchronized void confirmPosition(long position) {
    confirmedPosition = Math.max(confirmedPosition, position);
  }

  /** Returns the confirmed position, if a failover cannot make it repeat a transaction; else 0. */
  synchronized long findDurablePosition() {
    return storedPosition >= significantPosition
        ? Math.min(confirmedPosition, Positions.afterEvent(checkpoints.getLast().lsn()))
        : 0;
  }

  private void runRenewals() {
    try {
      while (!Waits.tryAwait(closure, RENEWAL_INTERVAL)) {
        renew();
      }
    } catch (RuntimeException e) {
      failure = e;
    }
  }

  private void renew() {
    registry.updateSlot(
        slot.name(),
        current -> {
          Slot owned = requireOwned(current);
          return isProgressSignificant(owned) ? applyProgress(owned) : owned;
        });
    long startNanos = System.nanoTime();
    requireOwned(registry.readCurrentTable().findSlot(slot.name()));
    renewalNanos = startNanos;
  }

  private Slot requireOwned(@Nullable Slot current) {
    if (current == null || !claim.equals(current.consumer())) {
      throw new SqlException(
          SqlState.OBJECT_IN_USE,
          "replication slot \"%s\" was dropped or taken over while this node was unreachable"
              .formatted(slot.name()));
    }
    current.requireNotLost();
    return current;
  }

  private synchronized boolean isProgressSignificant(Slot current) {
    storedPosition = current.confirmedPosition();
    return storedPosition < significantPosition;
  }

  private synchronized Slot applyProgress(Slot current) {
    int index = 0;
    while (index + 1 < checkpoints.size()
        && Positions.afterEvent(checkpoints.get(index + 1).lsn()) <= confirmedPosition) {
      index++;
    }
    checkpoints.subList(0, index).clear();
    return current.withProgress(
        Math.max(confirmedPosition, current.confirmedPosition()), checkpoints.getFirst());
  }

  /** Stores the confirmed position and releases the slot. Nothing may be sent any more. */
  @Override
  public void close() {
    closure.complete(null);
    try {
      registry.updateIfPresent(
          slot,
          current ->
              claim.equals(current.consumer())
                  ? applyProgress(current).withConsumer(null)
                  : current);
    } finally {
      registry.endClaim(claim);
    }
  }

  /** Is {@link #close} for a consumer that cannot be told of a failure. */
  void closeQuietly() {
    try {
      close();
    } catch (RuntimeException e) {
      LOGGER.warn(
          "cannot store the last position of replication slot {}: {}", slot.name(), e.getMessage());
    }
  }
}
