package dev.quorate.transaction.locks;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.quorate.transaction.spill.SpilledKey;
import dev.quorate.transaction.spill.SpilledKeys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * The row locks that one transaction holds on disk. Each request for a lock looks there first. If
 * the holder asks, or another transaction has to wait, the lock is <em>restored</em>: granted again
 * in its entry, where queues and deadlock detection treat it as any other. The next spill removes
 * it from the entry, unless a request is queued.
 *
 * <p>This monitor is taken after that of an entry.
 */
final class SpilledLocks {
  final LockOwner owner;
  final SpilledKeys keys;

  @GuardedBy("this")
  private final Map<Lock, Long> restoredAddresses = new HashMap<>();

  @GuardedBy("this")
  private boolean isReleased;

  SpilledLocks(LockOwner owner, SpilledKeys keys) {
    this.owner = owner;
    this.keys = keys;
  }

  /** Grants the lock of {@code record} in {@code entry}, unless it has been released since. */
  @SuppressWarnings("GuardedBy") // The caller holds the entry's monitor.
  synchronized void restore(Lock entry, SpilledKey record) {
    if (!isReleased && keys.isLockValid(record.lockAddress())) {
      entry.grant(owner, record.lockModes());
      restoredAddresses.put(entry, record.lockAddress());
    }
  }

  synchronized boolean isRestored(Lock entry) {
    return restoredAddresses.containsKey(entry);
  }

  synchronized Map<Lock, Long> copyRestoredAddresses() {
    return new HashMap<>(restoredAddresses);
  }

  /** Removes the holder from {@code entry}, whose lock is now on disk, unless others wait. */
  void evict(Lock entry, long lockAddress, LockTable<?> table) {
    synchronized (entry) {
      boolean isAwaited = entry.hasWaiters();
      synchronized (this) {
        if (isAwaited) {
          restoredAddresses.put(entry, lockAddress);
        } else {
          restoredAddresses.remove(entry);
        }
      }
      if (!isAwaited) {
        entry.retainModes(owner, 0);
        table.removeIfUnused(entry);
      }
    }
  }

  /** Releases all but the first {@code keptCount} locks of the transaction. */
  void truncate(int keptCount, LockTable<?> table) {
    keys.truncateLocks(keptCount);
    releaseRestored(address -> SpilledKeys.getPosition(address) >= keptCount, table);
  }

  void releaseAll(LockTable<?> table) {
    synchronized (this) {
      isReleased = true;
    }
    table.removeSpilledLocks(this);
    releaseRestored(_ -> true, table);
  }

  private void releaseRestored(LongPredicate filter, LockTable<?> table) {
    List<Lock> released = new ArrayList<>();
    synchronized (this) {
      restoredAddresses
          .entrySet()
          .removeIf(
              restored -> filter.test(restored.getValue()) && released.add(restored.getKey()));
    }
    released.forEach(entry -> table.release(entry, owner));
  }
}
