package dev.quorate.transaction.locks;

import dev.quorate.storage.rows.DiskPolicy;
import dev.quorate.transaction.Key;
import dev.quorate.transaction.LockInfo;
import dev.quorate.transaction.spill.SpilledKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The locks of one term, and the detection of deadlocks among them.
 *
 * @param <E> a key's lock, with whatever else is kept for that key
 */
public abstract class LockTable<E extends Lock> {
  private static final int STRONG_LOCK_STAMP_COUNT = 1 << 12;

  /** A {@code request} whose owner blocks that of {@code previous}. */
  private record WaitPath(Lock.Request request, @Nullable WaitPath previous) {
    List<Lock.Request> listRequests() {
      List<Lock.Request> requests = new ArrayList<>();
      for (WaitPath path = this; path != null; path = path.previous) {
        requests.add(path.request);
      }
      return requests;
    }
  }

  /** The number of transactions that hold or request a table lock that conflicts with writing. */
  final AtomicInteger strongTableLockerCount = new AtomicInteger();

  /** How many such transactions have ended. It rises before the count above falls. */
  private final AtomicLong endedStrongTableLockerCount = new AtomicLong();

  /** By table ID modulo the length, the count above at the end of the last strong locker. */
  private final AtomicLongArray strongLockStamps = new AtomicLongArray(STRONG_LOCK_STAMP_COUNT);

  /** Lists the owners of the open transactions. */
  final Supplier<Stream<LockOwner>> openOwners;

  final RangeClaims claims = new RangeClaims();

  public final LockHistory lockHistory = new LockHistory();

  private final ConcurrentHashMap<Key, E> entries = new ConcurrentHashMap<>(1 << 15);

  /** Serializes detection, so that a cycle has one victim. Taken before any entry's monitor. */
  private final Object detectionMutex = new Object();

  private final AtomicLong lastWaitNumber = new AtomicLong();

  /**
   * Those of the open transactions. Each spill replaces the array before its locks leave their
   * entries, so a request that still finds the same array has missed none of them.
   */
  @SuppressWarnings("VolatileArrayField") // An array is never modified.
  volatile SpilledLocks[] spilledLocks = {};

  protected LockTable(Supplier<Stream<LockOwner>> openOwners) {
    this.openOwners = openOwners;
  }

  protected abstract E createEntry(Key key);

  /** Returns whether a transaction holds or requests a table lock that conflicts with writing. */
  public boolean hasStrongTableLocker() {
    return strongTableLockerCount.get() != 0;
  }

  /** Returns a mark for {@link #hasHadStrongTableLockerSince}. */
  public long getStrongTableLockMark() {
    return endedStrongTableLockerCount.get();
  }

  /** Returns whether {@link #hasStrongTableLocker} has held at any time since {@code mark}. */
  public boolean hasHadStrongTableLockerSince(long mark) {
    return hasStrongTableLocker() || endedStrongTableLockerCount.get() != mark;
  }

  /** Returns false only if no strong locker of {@code tableId} has ended since {@code mark}. */
  boolean hasStrongLockerEndedSince(long tableId, long mark) {
    return strongLockStamps.get(Math.floorMod(tableId, STRONG_LOCK_STAMP_COUNT)) > mark;
  }

  /**
   * Follows the commit, if any, of a strong locker of {@code tableIds}, and precedes its release.
   */
  void recordStrongLockerEnd(Set<Long> tableIds) {
    long stamp = endedStrongTableLockerCount.incrementAndGet();
    for (long tableId : tableIds) {
      strongLockStamps.accumulateAndGet(
          Math.floorMod(tableId, STRONG_LOCK_STAMP_COUNT), stamp, Math::max);
    }
  }

  synchronized void publishSpilledLocks(SpilledLocks changed) {
    spilledLocks =
        Stream.concat(Stream.of(spilledLocks), Stream.of(changed))
            .distinct()
            .toArray(SpilledLocks[]::new);
  }

  synchronized void removeSpilledLocks(SpilledLocks removed) {
    spilledLocks =
        Stream.of(spilledLocks)
            .filter(locks -> !locks.equals(removed))
            .toArray(SpilledLocks[]::new);
  }

  /** Returns whether an open transaction has spilled a write of {@code key}, undone or not. */
  public boolean hasSpilledWrite(byte[] key, DiskPolicy policy) {
    for (SpilledLocks locks : spilledLocks) {
      SpilledKey record = locks.keys.findLock(key, policy);
      if (record != null && record.newestWrite() != null) {
        return true;
      }
    }
    return false;
  }

  long allocateWaitNumber() {
    return lastWaitNumber.incrementAndGet();
  }

  public @Nullable E find(Key key) {
    return entries.get(key);
  }

  /** The caller must check {@link Lock#removed} under the entry's monitor. */
  Lock findOrCreate(Key key) {
    E entry = entries.get(key);
    if (entry != null) {
      return entry;
    }
    E created = createEntry(key);
    entry = entries.putIfAbsent(key, created);
    return entry == null ? created : entry;
  }

  /** Grants {@code mode} whatever else is held or queued, and returns the entry. */
  Lock forceGrant(Key key, LockOwner owner, int mode) {
    while (true) {
      Lock entry = findOrCreate(key);
      synchronized (entry) {
        if (!entry.removed) {
          entry.grant(owner, mode);
          return entry;
        }
      }
    }
  }

  /**
   * Precedes the release or downgrade of a lock on which the client of {@code owner} has relied.
   */
  void recordRelease(Lock entry, LockOwner owner) {
    if (lockHistory.isRecording()) {
      synchronized (entry) {
        lockHistory.recordRelease(entry.key, entry.getHeldModes(owner), owner.lastHeldEpoch);
      }
    }
  }

  void release(Lock entry, LockOwner owner) {
    downgrade(entry, owner, 0);
  }

  /** Leaves {@code owner} with at most {@code keptModes} of {@code entry}. */
  void downgrade(Lock entry, LockOwner owner, int keptModes) {
    List<Lock.Request> granted;
    synchronized (entry) {
      entry.retainModes(owner, keptModes);
      granted = entry.grantWaiters();
      removeIfUnused(entry);
    }
    wake(granted);
  }

  /** Serves the requests for {@code entry} that no holder blocks. */
  void wakeWaiters(Lock entry) {
    List<Lock.Request> granted;
    synchronized (entry) {
      granted = entry.grantWaiters();
      removeIfUnused(entry);
    }
    wake(granted);
  }

  /** Withdraws {@code request}; returns false if it has left the queue. */
  boolean cancel(Lock.Request request) {
    Lock entry = request.entry();
    List<Lock.Request> granted;
    synchronized (entry) {
      if (!entry.dequeue(request)) {
        return false;
      }
      granted = entry.grantWaiters();
      removeIfUnused(entry);
    }
    wake(granted);
    return true;
  }

  /**
   * Withdraws {@code request} if it closes a cycle of waits. Only a new wait can close one, so this
   * check finds every deadlock when it forms. As in PostgreSQL, a cycle that is due only to the
   * order of a queue is broken by changing that order.
   */
  boolean cancelIfDeadlocked(Lock.Request request) {
    synchronized (detectionMutex) {
      for (List<Lock.Request> cycle = findCycle(request);
          !cycle.isEmpty();
          cycle = findCycle(request)) {
        if (cycle.stream().noneMatch(this::tryGrantOutOfOrder)) {
          return request.owner().cancelRequest();
        }
      }
      return false;
    }
  }

  /**
   * Returns the requests of a cycle through {@code request}, or none. Blockers get its priority.
   */
  private static List<Lock.Request> findCycle(Lock.Request request) {
    List<LockOwner> blockers = new ArrayList<>();
    Set<LockOwner> visited = new HashSet<>();
    List<WaitPath> unvisited = new ArrayList<>();
    unvisited.add(new WaitPath(request, null));
    while (!unvisited.isEmpty()) {
      WaitPath path = unvisited.removeLast();
      blockers.clear();
      collectBlockers(path.request(), blockers);
      for (LockOwner blocker : blockers) {
        if (blocker.getGroup().equals(request.owner().getGroup())) {
          return path.listRequests();
        }
        blocker.markAsBlocker();
        boolean hasInherited = blocker.inheritWaitNumber(request.owner().getWaitNumber());
        Lock.Request blockerRequest = blocker.getBlockingRequest();
        if (blockerRequest != null && visited.add(blocker)) {
          if (hasInherited) {
            synchronized (blockerRequest.entry()) {
              blockerRequest.entry().promote(blockerRequest);
            }
          }
          unvisited.add(new WaitPath(blockerRequest, path));
        }
      }
    }
    return List.of();
  }

  private boolean tryGrantOutOfOrder(Lock.Request request) {
    synchronized (request.entry()) {
      if (!request.entry().tryGrantOutOfOrder(request)) {
        return false;
      }
    }
    request.wakeUp().complete(null);
    wakeWaiters(request.entry());
    return true;
  }

  /**
   * Returns the IDs of the transactions whose locks on {@code entry} conflict with {@code mode}.
   */
  public List<Long> listConflictingHolders(Lock entry, int mode) {
    List<Long> transactionIds = new ArrayList<>();
    synchronized (entry) {
      entry.forEachHolder((owner, modes) -> {
        if (LockModes.conflict(modes, mode)) {
          transactionIds.add(owner.transactionId);
        }
      });
    }
    return transactionIds;
  }

  /** Lists the awaited keys first, so that {@code maxCount} omits only uncontended ones. */
  public List<LockInfo> listLocks(int maxCount) {
    Set<Lock> awaited =
        openOwners
            .get()
            .map(LockOwner::getBlockingRequest)
            .filter(Objects::nonNull)
            .map(Lock.Request::entry)
            .collect(Collectors.toSet());
    List<LockInfo> locks = new ArrayList<>();
    appendLocks(awaited, Set.of(), maxCount, locks);
    appendLocks(entries.values(), awaited, maxCount, locks);
    return locks;
  }

  private static void appendLocks(
      Collection<? extends Lock> source, Set<Lock> excluded, int maxCount, List<LockInfo> locks) {
    for (Lock entry : source) {
      if (excluded.contains(entry)) {
        continue;
      }
      if (locks.size() >= maxCount) {
        break;
      }
      synchronized (entry) {
        entry.forEachHolder((owner, modes) -> locks.add(describe(entry, owner, modes, true)));
        for (Lock.Request request : entry.getWaiters()) {
          locks.add(describe(entry, request.owner(), request.mode(), false));
        }
      }
    }
  }

  public int getEntryCount() {
    return entries.size();
  }

  private static LockInfo describe(Lock entry, LockOwner owner, int modes, boolean granted) {
    return new LockInfo(
        entry.key.bytes,
        owner.transactionId,
        LockModes.describe(modes),
        granted,
        owner.getGroup().processId);
  }

  private static void collectBlockers(Lock.Request request, List<LockOwner> blockers) {
    synchronized (request.entry()) {
      request.entry().collectBlockers(request, blockers);
    }
  }

  private static void wake(List<Lock.Request> granted) {
    for (int index = 0; index < granted.size(); index++) {
      granted.get(index).wakeUp().complete(null);
    }
  }

  @SuppressWarnings("GuardedBy") // The annotation cannot name a parameter's monitor.
  protected final void removeIfUnused(Lock entry) {
    assert Thread.holdsLock(entry);
    if (!entry.isInUse() && !entry.removed) {
      entry.removed = true;
      entries.remove(entry.key);
    }
  }
}
