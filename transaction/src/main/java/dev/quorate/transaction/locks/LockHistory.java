package dev.quorate.transaction.locks;

import dev.quorate.transaction.Key;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a lock has had a holder since another transaction lost it. Each loss ends an epoch
 * and starts the recording, which stops when its table is full, so that a release costs one
 * volatile read at other times. It is thread-safe.
 */
public final class LockHistory {
  /** An epoch after which every lock counts as having had another holder. */
  public static final int UNKNOWN_EPOCH = 0;

  private volatile @Nullable ReleasedLocks released;
  private volatile int epoch = 1;

  /** Precedes a loss of locks, and returns the last epoch in which they were held. */
  public synchronized int endEpoch() {
    if (epoch == ReleasedLocks.MAX_EPOCH) {
      released = null;
      return epoch;
    }
    if (released == null) {
      released = new ReleasedLocks(epoch + 1);
    }
    return epoch++;
  }

  /** Precedes the release of {@code modes}, whose holder had lost them after {@code maxEpoch}. */
  void recordRelease(Key key, int modes, int maxEpoch) {
    ReleasedLocks current = released;
    if (current != null) {
      current.addLock(key, modes, Math.min(epoch, maxEpoch));
      if (current.isFull()) {
        released = null;
      }
    }
  }

  /** Precedes a release of locks that are not listed, so that any lock may have had a holder. */
  void recordUnlistedRelease() {
    released = null;
  }

  boolean isRecording() {
    return released != null;
  }

  /** Returns false only if no mode that conflicts with {@code modes} was held after the epoch. */
  boolean mayHaveConflictAfter(Key key, int modes, int lastHeldEpoch) {
    ReleasedLocks current = released;
    return current == null
        || current.firstEpoch > lastHeldEpoch + 1
        || current.hasLockAfter(key, LockModes.getConflicts(modes), lastHeldEpoch);
  }
}
