package dev.quorate.transaction.locks;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.quorate.transaction.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedList;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The holders and the queue of one key's lock. A short queue is in arrival order, and a long one is
 * ordered by {@link LockOwner#getWaitNumber}, so that a transaction which blocks others does not
 * wait through it. A holder that asks for a stronger mode goes to the front.
 *
 * <p>A commit that needs the lock for microseconds is woken without a grant, and competes for the
 * lock again. Otherwise every hand-off would wait for another thread's wake-up. See
 * journal/hot-row-locks.md.
 */
// A queue can hold thousands of requests, and changes in its middle through an iterator.
@SuppressWarnings("JdkObsolete")
public abstract class Lock {
  /** A queued request. Completing {@code wakeUp} only prompts the owner to look again. */
  record Request(
      LockOwner owner, Lock entry, int mode, boolean competes, CompletableFuture<Void> wakeUp) {}

  /** A queue up to this length is served in arrival order, as in PostgreSQL. */
  private static final int MAX_FIFO_LENGTH = 4;

  /** More than one, so that the wake-ups of a backlog overlap; few, so that few are in vain. */
  private static final int MAX_WOKEN_COUNT = 2;

  public final Key key;

  /** Set when the lock leaves its table, after which it must be looked up again. */
  @GuardedBy("this")
  boolean removed;

  // Most locks have one holder and no waiter, and allocate nothing.
  @GuardedBy("this")
  private @Nullable LockOwner firstHolder;

  @GuardedBy("this")
  private int firstHolderModes;

  @GuardedBy("this")
  private @Nullable Map<LockOwner, Integer> otherHolders;

  @GuardedBy("this")
  private @Nullable LinkedList<Request> queue;

  protected Lock(Key key) {
    this.key = key;
  }

  @GuardedBy("this")
  final int getHeldModes(LockOwner owner) {
    if (owner.equals(firstHolder)) {
      return firstHolderModes;
    }
    return otherHolders == null ? 0 : otherHolders.getOrDefault(owner, 0);
  }

  /** Returns whether the entry must stay in its table even while it is unlocked. */
  @GuardedBy("this")
  protected abstract boolean hasData();

  @GuardedBy("this")
  final boolean isInUse() {
    return hasData() || firstHolder != null || otherHolders != null || queue != null;
  }

  /** Returns whether an open transaction first wrote the key without an exclusive lock. */
  @GuardedBy("this")
  protected abstract boolean hasUncommittedNonKeyUpdate();

  @GuardedBy("this")
  protected final boolean isHeldExclusively() {
    // An exclusive holder is the only one.
    return firstHolder != null
        ? (firstHolderModes & LockModes.EXCLUSIVE) != 0
        : otherHolders != null
            && (otherHolders.values().iterator().next() & LockModes.EXCLUSIVE) != 0;
  }

  /**
   * Returns whether a request for {@code mode} waits even with NOWAIT or SKIP LOCKED. In
   * PostgreSQL, KEY SHARE passes an update that keeps the key, and then waits for a conflict on its
   * new version. Such a waiter can reach its next row before the holder has released that too.
   */
  @GuardedBy("this")
  final boolean alwaysWaits(int mode) {
    if (mode != LockModes.KEY_SHARE) {
      return false;
    }
    LockOwner holder =
        firstHolder != null || otherHolders == null
            ? firstHolder
            : otherHolders.keySet().iterator().next();
    return hasUncommittedNonKeyUpdate() || (holder != null && holder.isReleased());
  }

  /** Grants {@code mode} unless a holder conflicts, or a waiter that it may not overtake. */
  @GuardedBy("this")
  final boolean tryGrant(LockOwner owner, int mode) {
    int heldModes = getHeldModes(owner);
    if (LockModes.cover(heldModes, mode)) {
      return true;
    }
    if (conflictsWithHolder(owner, mode)
        || (heldModes == 0 && LockModes.isFair(mode) && conflictsWithWaiter(mode))) {
      return false;
    }
    grant(owner, mode);
    return true;
  }

  /** Returns a holder that is running its commit, and so is about to release the lock, or null. */
  @GuardedBy("this")
  final @Nullable LockOwner findCommittingHolder(LockOwner other) {
    LockOwner holder = firstHolder;
    return holder != null && !holder.equals(other) && holder.isRunningCommit() ? holder : null;
  }

  /** Weakens the lock of {@code owner} to at most {@code keptModes}. */
  @GuardedBy("this")
  final void retainModes(LockOwner owner, int keptModes) {
    int heldModes = getHeldModes(owner);
    int modes = LockModes.cover(heldModes, keptModes) ? keptModes : heldModes & keptModes;
    removeHolder(owner);
    if (modes != 0) {
      grant(owner, modes);
    }
  }

  @GuardedBy("this")
  final void grant(LockOwner owner, int mode) {
    if (owner.equals(firstHolder)) {
      firstHolderModes |= mode;
    } else if (firstHolder == null && getHeldModes(owner) == 0) {
      firstHolder = owner;
      firstHolderModes = mode;
    } else {
      if (otherHolders == null) {
        otherHolders = new HashMap<>();
      }
      otherHolders.merge(owner, mode, (held, added) -> held | added);
    }
  }

  @GuardedBy("this")
  final void enqueue(Request request) {
    if (queue == null) {
      queue = new LinkedList<>();
    }
    if (getHeldModes(request.owner()) == 0) {
      queue.addLast(request);
      promote(request);
    } else {
      queue.addFirst(request);
    }
  }

  /**
   * Moves {@code request} ahead of those that have waited less, if the queue is long. It passes
   * only requests of its own mode, so no request gets another blocker and no deadlock forms
   * unnoticed.
   */
  @GuardedBy("this")
  final void promote(Request request) {
    if (queue == null
        || queue.size() <= MAX_FIFO_LENGTH
        || isUpgrade(request)
        || (request.competes() && !request.owner().hasLostRepeatedly())) {
      return;
    }
    ListIterator<Request> requests = queue.listIterator(queue.size());
    do {
      if (!requests.hasPrevious()) {
        return;
      }
    } while (!requests.previous().equals(request));
    requests.remove();
    long waitNumber = request.owner().getWaitNumber();
    while (requests.hasPrevious()) {
      Request ahead = requests.previous();
      if (ahead.owner().getWaitNumber() <= waitNumber
          || ahead.mode() != request.mode()
          || isUpgrade(ahead)) {
        requests.next();
        break;
      }
    }
    requests.add(request);
  }

  /** Grants a queued {@code request} that only earlier requests block; returns whether it did. */
  @GuardedBy("this")
  final boolean tryGrantOutOfOrder(Request request) {
    if (!LockModes.isFair(request.mode())
        || conflictsWithHolder(request.owner(), request.mode())
        || !dequeue(request)) {
      return false;
    }
    grant(request.owner(), request.mode());
    return true;
  }

  /** Returns false if {@code request} has been granted. */
  @GuardedBy("this")
  final boolean dequeue(Request request) {
    return queue != null && !isGranted(request) && queue.remove(request);
  }

  @GuardedBy("this")
  private void removeHolder(LockOwner owner) {
    if (owner.equals(firstHolder)) {
      firstHolder = null;
    } else if (otherHolders != null
        && otherHolders.remove(owner) != null
        && otherHolders.isEmpty()) {
      otherHolders = null;
    }
  }

  /**
   * Dequeues and returns the requests that no holder blocks, and grants those that do not compete.
   * An upgrade never waits for another request, which may itself be waiting for the upgrading
   * holder.
   */
  @GuardedBy("this")
  final List<Request> grantWaiters() {
    if (queue == null) {
      return List.of();
    }
    List<Request> granted = new ArrayList<>(1);
    boolean hasBlockedRequest = false;
    int wokenCount = 0;
    for (Iterator<Request> requests = queue.iterator(); requests.hasNext(); ) {
      Request request = requests.next();
      // The release by a woken request serves those behind it.
      boolean followsWoken = wokenCount >= (request.competes() ? MAX_WOKEN_COUNT : 1);
      if ((hasBlockedRequest || followsWoken) && !isUpgrade(request)) {
        break;
      }
      if (conflictsWithHolder(request.owner(), request.mode())) {
        hasBlockedRequest = true;
      } else {
        requests.remove();
        if (request.competes()) {
          request.owner().getGroup().request = null;
          wokenCount++;
        } else {
          grant(request.owner(), request.mode());
        }
        granted.add(request);
      }
    }
    if (queue.isEmpty()) {
      queue = null;
    }
    return granted;
  }

  /**
   * Adds the holders that must finish before {@code request} can be granted: those that block it,
   * and, unless it is an upgrade, those that own or block a request ahead of it. The other waiters
   * wait for nothing else, so they need not be listed.
   */
  @GuardedBy("this")
  @SuppressWarnings("GuardedBy") // The lambda runs before the call returns.
  final void collectBlockers(Request request, List<LockOwner> blockers) {
    if (queue == null
        || isGranted(request)
        || !request.equals(request.owner().getGroup().request)) {
      return;
    }
    forEachHolder((holder, modes) -> {
      if (blocksQueueUpTo(request, holder, modes)) {
        blockers.add(holder);
      }
    });
  }

  @GuardedBy("this")
  final void forEachHolder(ObjIntConsumer<LockOwner> action) {
    if (firstHolder != null) {
      action.accept(firstHolder, firstHolderModes);
    }
    if (otherHolders != null) {
      otherHolders.forEach(action::accept);
    }
  }

  @GuardedBy("this")
  final boolean hasWaiters() {
    return queue != null;
  }

  /** See {@link LockGroup#isQueuedBehind}. */
  @GuardedBy("this")
  final boolean isQueuedBehind(Request request, int count) {
    return queue != null
        && !isGranted(request)
        && queue.stream()
                .takeWhile(earlier -> !earlier.equals(request))
                .filter(earlier -> !earlier.owner().expectsCommit())
                .limit(count)
                .count()
            == count;
  }

  @GuardedBy("this")
  final List<Request> getWaiters() {
    return queue == null ? List.of() : List.copyOf(queue);
  }

  @GuardedBy("this")
  private boolean isGranted(Request request) {
    return LockModes.cover(getHeldModes(request.owner()), request.mode());
  }

  @GuardedBy("this")
  private boolean isUpgrade(Request request) {
    return getHeldModes(request.owner()) != 0;
  }

  @GuardedBy("this")
  private boolean blocksQueueUpTo(Request last, LockOwner holder, int heldModes) {
    if (isUpgrade(last)) {
      return !holder.equals(last.owner()) && LockModes.conflict(heldModes, last.mode());
    }
    if (queue != null) {
      for (Request request : queue) {
        if (request.owner().equals(holder) || LockModes.conflict(heldModes, request.mode())) {
          return true;
        }
        if (request.owner().equals(last.owner())) {
          break;
        }
      }
    }
    return false;
  }

  @GuardedBy("this")
  private boolean conflictsWithHolder(LockOwner owner, int mode) {
    if (firstHolder != null
        && !firstHolder.equals(owner)
        && LockModes.conflict(firstHolderModes, mode)) {
      return true;
    }
    if (otherHolders != null) {
      for (Map.Entry<LockOwner, Integer> holder : otherHolders.entrySet()) {
        if (!holder.getKey().equals(owner) && LockModes.conflict(holder.getValue(), mode)) {
          return true;
        }
      }
    }
    return false;
  }

  @GuardedBy("this")
  private boolean conflictsWithWaiter(int mode) {
    if (queue != null) {
      for (Request request : queue) {
        if (LockModes.conflict(request.mode(), mode)) {
          return true;
        }
      }
    }
    return false;
  }
}
