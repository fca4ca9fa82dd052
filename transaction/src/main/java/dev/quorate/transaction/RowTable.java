package dev.quorate.transaction;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The {@link RowEntry}s of one term, and the detection of deadlocks among their locks. */
final class RowTable {
  private final ConcurrentHashMap<Key, RowEntry> entries = new ConcurrentHashMap<>(1 << 15);

  /** Serializes detection, so that a cycle has one victim. Taken before any entry's monitor. */
  private final Object detectionMutex = new Object();

  private final AtomicLong lastWaitNumber = new AtomicLong();

  long allocateWaitNumber() {
    return lastWaitNumber.incrementAndGet();
  }

  @Nullable RowEntry find(Key key) {
    return entries.get(key);
  }

  /** The caller must check {@link RowEntry#removed} under the entry's monitor. */
  RowEntry findOrCreate(Key key) {
    RowEntry entry = entries.get(key);
    if (entry != null) {
      return entry;
    }
    RowEntry created = new RowEntry(key);
    entry = entries.putIfAbsent(key, created);
    return entry == null ? created : entry;
  }

  /** Grants {@code mode} whatever else is held or queued, and returns the entry. */
  RowEntry forceGrant(Key key, LockOwner owner, int mode) {
    while (true) {
      RowEntry entry = findOrCreate(key);
      synchronized (entry) {
        if (!entry.removed) {
          entry.grant(owner, mode);
          return entry;
        }
      }
    }
  }

  void release(RowEntry entry, LockOwner owner) {
    List<Lock.Request> granted;
    synchronized (entry) {
      entry.removeHolder(owner);
      granted = entry.grantWaiters();
      removeIfUnused(entry);
    }
    wake(granted);
  }

  /** Withdraws {@code request}; returns false if it has been granted. */
  boolean cancel(Lock.Request request) {
    RowEntry entry = request.entry();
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

  void prune(Version version) {
    synchronized (version.entry) {
      version.entry.prune(version);
      removeIfUnused(version.entry);
    }
  }

  /**
   * Withdraws {@code request} if it closes a cycle of waits. Only a new wait can close one, so this
   * check finds every deadlock when it forms.
   */
  boolean cancelIfDeadlocked(Lock.Request request) {
    synchronized (detectionMutex) {
      List<LockOwner> unvisited = new ArrayList<>();
      Set<LockOwner> visited = new HashSet<>();
      collectBlockers(request, unvisited);
      while (!unvisited.isEmpty()) {
        LockOwner blocker = unvisited.removeLast();
        if (blocker.getGroup().equals(request.owner().getGroup())) {
          return request.owner().cancelRequest();
        }
        boolean hasInherited = blocker.inheritWaitNumber(request.owner().getWaitNumber());
        Lock.Request blockerRequest = blocker.getBlockingRequest();
        if (blockerRequest != null && visited.add(blocker)) {
          if (hasInherited) {
            synchronized (blockerRequest.entry()) {
              blockerRequest.entry().promote(blockerRequest);
            }
          }
          collectBlockers(blockerRequest, unvisited);
        }
      }
      return false;
    }
  }

  List<LockInfo> listLocks(int maxCount) {
    List<LockInfo> locks = new ArrayList<>();
    for (RowEntry entry : entries.values()) {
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
    return locks;
  }

  int getEntryCount() {
    return entries.size();
  }

  private static LockInfo describe(RowEntry entry, LockOwner owner, int modes, boolean granted) {
    return new LockInfo(entry.key.bytes, owner.transactionId, LockModes.describe(modes), granted);
  }

  private static void collectBlockers(Lock.Request request, List<LockOwner> blockers) {
    synchronized (request.entry()) {
      request.entry().collectBlockers(request, blockers);
    }
  }

  private static void wake(List<Lock.Request> granted) {
    for (Lock.Request request : granted) {
      request.wakeUp().complete(null);
    }
  }

  private void removeIfUnused(RowEntry entry) {
    if (entry.newest == null && !entry.isLocked() && !entry.removed) {
      entry.removed = true;
      entries.remove(entry.key);
    }
  }
}
