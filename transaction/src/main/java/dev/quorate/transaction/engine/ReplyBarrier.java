package dev.quorate.transaction.engine;

import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.CoordinatedTransaction;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Key;
import dev.quorate.transaction.ReplyKind;
import dev.quorate.transaction.versions.Commit;
import dev.quorate.transaction.versions.ReplyDependency;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a reply of a read-write transaction may leave the server. Commits release their
 * locks before they are durable, and the coordinator may have been deposed, so a reply waits for:
 *
 * <ul>
 *   <li>a quorum round that shows that no later term had begun when its snapshot was taken;
 *   <li>the commits whose values it reveals, which reads collect in a {@link ReplyDependency};
 *   <li>the commits of the previous holders of its transaction's locks, or their revocations;
 *   <li>the reservations of the sequence values that its transaction has drawn.
 * </ul>
 */
final class ReplyBarrier {
  private final Coordinator coordinator;

  /** Null while the transaction has no snapshot. */
  private @Nullable ReplyDependency dependency;

  private @Nullable CompletableFuture<?> confirmation;

  /** The round of an earlier READ COMMITTED statement. */
  private @Nullable CompletableFuture<?> earlierConfirmation;

  /** Once it is durable, so are the commits of the previous holders of this transaction's locks. */
  private @Nullable Commit lastLockHolder;

  /** The newest commit that reserved or set a sequence value for this transaction. */
  private @Nullable Commit lastReservation;

  /** Whether any statement has taken a lock whose previous holder's commit may be pending. */
  private boolean followsPendingCommit;

  private boolean expectsCommit;
  private boolean revealsColumns;

  /** The key that the running attempt has read last, unless it has locked it since. */
  private @Nullable Key unlockedKey;

  ReplyBarrier(Coordinator coordinator) {
    this.coordinator = coordinator;
  }

  void setDependency(@Nullable ReplyDependency dependency) {
    this.dependency = dependency;
  }

  /** See {@link CoordinatedTransaction#expectCommit}. */
  void expectCommit() {
    expectsCommit = true;
  }

  boolean expectsCommit() {
    return expectsCommit;
  }

  /** Follows a move of a serializable snapshot that no statement has read yet. */
  void discardConfirmation() {
    confirmation = null;
  }

  void startAttempt(Isolation isolation) {
    if (isolation == Isolation.READ_COMMITTED) {
      earlierConfirmation = confirmation == null ? earlierConfirmation : confirmation;
      confirmation = null;
      revealsColumns = false;
      unlockedKey = null;
    }
    if (expectsCommit) {
      // No reply needs less, and a hot row's pending versions are then not searched under its lock.
      dependOnEarlierCommits();
    }
  }

  /** Notes that the running attempt's reply can depend on the values of {@code columnMask}. */
  void noteRevealedColumns(long columnMask) {
    revealsColumns |= columnMask != ColumnMasks.NONE;
  }

  /** A write locks the keys that it needs. The reply can show whether any other key has a row. */
  void noteKeyRead(Key key) {
    revealsColumns = revealsColumns || (unlockedKey != null && !unlockedKey.equals(key));
    unlockedKey = key;
  }

  /** A write by key reports no stored value, and only its commit can make it true. */
  void noteSuccessfulWrite() {
    if (confirmation == null && !revealsColumns && unlockedKey == null) {
      confirmation = earlierConfirmation;
    }
  }

  /** Follows the grant of the lock of {@code key}. */
  void noteLock(Key key) {
    if (unlockedKey != null && unlockedKey.equals(key)) {
      unlockedKey = null;
    }
    long holderSequence = coordinator.lockStamps.findPendingHolder(key);
    if (holderSequence != 0) {
      dependOnLockHolder(holderSequence);
    }
  }

  /**
   * Makes replies wait for the commit {@code sequence}, which has released a lock before becoming
   * durable. A client that is granted the lock expects every session to see that commit.
   */
  void dependOnLockHolder(long sequence) {
    followsPendingCommit = true;
    // With expectsCommit, the only reply is that of the commit or rollback, and both wait.
    if (!expectsCommit && (lastLockHolder == null || lastLockHolder.sequence < sequence)) {
      lastLockHolder = coordinator.history.findCommitAtOrAfter(sequence);
      dependOn(lastLockHolder);
    }
  }

  void dependOnEarlierCommits() {
    dependOn(coordinator.history.getLast());
  }

  void dependOnReservation(Commit reservation) {
    dependOn(reservation);
    if (lastReservation == null || reservation.sequence > lastReservation.sequence) {
      lastReservation = reservation;
    }
  }

  boolean hasReservation() {
    return lastReservation != null;
  }

  /** Returns what a reply of {@code kind} must wait for, or null if it may leave now. */
  @Nullable CompletableFuture<?> findWait(ReplyKind kind) {
    boolean hasPendingLockHolder = lastLockHolder != null && !lastLockHolder.isDurable();
    if (kind == ReplyKind.WITHHELD || (kind == ReplyKind.REPEATED && !hasPendingLockHolder)) {
      // The session keeps its sequence values, for currval and replays, whatever the outcome.
      return lastReservation == null
          ? null
          : Coordinator.joinBarriers(lastReservation.durability, BaseTransaction.COMPLETED);
    }
    if (dependency == null) {
      return null;
    }
    if (hasPendingLockHolder && !expectsCommit) {
      // The lock is held meanwhile, so this wait limits how often a hot row can be updated.
      coordinator.log.expediteEvents();
    }
    if (confirmation == null) {
      confirmation = coordinator.log.confirmTerm();
    }
    Commit commit = dependency.getCommit();
    return Coordinator.joinBarriers(
        confirmation, commit == null ? BaseTransaction.COMPLETED : commit.durability);
  }

  /**
   * Returns whether an end without a commit record waits for the earlier commits. Its client may
   * have waited for the previous holders in order to read their commits next, which a replica has
   * only once they are durable.
   */
  boolean mustAwaitLockHolders(boolean holdsOnlyLocks) {
    return followsPendingCommit || holdsOnlyLocks;
  }

  private void dependOn(Commit commit) {
    if (dependency != null) {
      dependency.dependOn(commit);
    }
  }
}
