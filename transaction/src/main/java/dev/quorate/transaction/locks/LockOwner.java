package dev.quorate.transaction.locks;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.quorate.transaction.Key;
import dev.quorate.transaction.ReservedKeys;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.TransactionException.Reason;
import dev.quorate.transaction.control.MemoryAccount;
import dev.quorate.transaction.control.StatementControl;
import dev.quorate.transaction.spill.SpilledKey;
import dev.quorate.transaction.spill.SpilledKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The locks of one transaction.
 *
 * <p>Every writer of a table holds the same intent lock, so that lock would be the hottest in the
 * system. While no transaction requests a stronger table lock, intent locks are only recorded here.
 * A transaction that requests one first raises a shared count, then moves the recorded locks of all
 * others into the lock table, where they are waited for, and checked for deadlocks, like any other.
 */
public final class LockOwner {
  /**
   * A few times as long as a commit holds a lock, and far less than a thread's wake-up under load.
   */
  private static final long MAX_SPIN_NANOS = 50_000;

  /** After this many waits, a commit no longer starts at the end of a queue. */
  private static final int MAX_UNORDERED_WAIT_COUNT = 2;

  /** After this many waits, a commit takes its turn in the queue, so that it cannot starve. */
  private static final int MAX_COMPETING_WAIT_COUNT = 32;

  /** A transaction with fewer locks is no batch. */
  private static final int MIN_LOCKS_TO_CLAIM = 16;

  private record SpilledHolder(SpilledLocks locks, SpilledKey record) {}

  public final HeldLocks held;

  final long transactionId;

  /** The epoch of {@link #markLost}. Its locks do not count as held in later ones. */
  volatile int lastHeldEpoch = Integer.MAX_VALUE;

  private final LockTable<?> table;
  private final StatementControl control;
  private final MemoryAccount memory;

  private Function<byte[], byte @Nullable []> batchEndFinder = _ -> null;
  private @Nullable CompletableFuture<Void> claim;
  private boolean hasAwaitedClaim;
  private long timeoutMillis;
  private Runnable waitGuard = () -> {};

  /** The argument of {@link #releaseDiscardedLocksAtWaits}, if it was called. */
  private @Nullable Runnable releaseListener;

  /** The tables of {@link #lockTableStrongly}; null before its first call. */
  private @Nullable Set<Long> strongTableIds;

  private long strongTableLockMark;
  private boolean hasWaitedForTable;

  /** The request being waited for, which is also that of {@link #group}. */
  private Lock.@Nullable Request request;

  private final LockGroup group;
  private volatile boolean isReleased;
  private volatile boolean isCommitting;
  private volatile boolean hasBlockedOthers;
  private int waitCount;

  /** The lock for which this owner was woken to compete. Its queue waits for this owner. */
  private @Nullable Lock contestedEntry;

  /**
   * The priority in lock queues: the number of the earliest wait of this transaction, or of one
   * that it has blocked. A lost update affects only the order of grants.
   */
  private volatile long waitNumber = Long.MAX_VALUE;

  // Written by the owner under this monitor, which other threads hold to read them.
  private long[] writtenTableIds = new long[8];
  private int writtenTableCount;

  /** The intent locks that other transactions have moved. */
  @GuardedBy("this")
  private @Nullable List<Lock> movedEntries;

  public LockOwner(
      long transactionId,
      LockGroup group,
      LockTable<?> table,
      StatementControl control,
      MemoryAccount memory) {
    this.transactionId = transactionId;
    this.group = group;
    this.table = table;
    this.control = control;
    this.memory = memory;
    held = new HeldLocks(this, table, memory);
  }

  public void setTimeout(long timeoutMillis) {
    this.timeoutMillis = timeoutMillis;
  }

  /**
   * Sets what returns the end of the short range whose rows the statement is locking in key order,
   * given the current key; or null if there is none.
   */
  public void setBatchEndFinder(Function<byte[], byte @Nullable []> finder) {
    batchEndFinder = finder;
  }

  /**
   * Makes each wait first release the row locks that the running attempt does not need, which could
   * otherwise close a cycle. {@code listener} follows each such release.
   */
  public void releaseDiscardedLocksAtWaits(Runnable listener) {
    releaseListener = listener;
  }

  /** Sets what runs before a request is queued, and can throw instead. */
  public void setWaitGuard(Runnable guard) {
    waitGuard = guard;
  }

  /** Declares that the transaction will commit without waiting for its client. */
  public void expectCommit() {
    isCommitting = true;
  }

  /** Returns whether this commit has been woken in vain so often that it keeps its position. */
  boolean hasLostRepeatedly() {
    return waitCount > MAX_UNORDERED_WAIT_COUNT;
  }

  boolean expectsCommit() {
    return isCommitting;
  }

  boolean isRunningCommit() {
    return isCommitting && group.request == null;
  }

  /** Returns the request that keeps this owner from releasing its locks, if there is one. */
  public Lock.@Nullable Request getBlockingRequest() {
    Lock.Request groupRequest = group.request;
    // Read second: after the release, the request may belong to the group's next transaction.
    return isReleased ? null : groupRequest;
  }

  public LockGroup getGroup() {
    return group;
  }

  long getWaitNumber() {
    return waitNumber;
  }

  /** Returns whether another transaction has waited for this one, directly or not. */
  public boolean hasBlockedOthers() {
    return hasBlockedOthers;
  }

  void markAsBlocker() {
    if (!hasBlockedOthers) {
      hasBlockedOthers = true;
    }
  }

  /** Returns whether {@code number} is lower than this owner's, which it then replaces. */
  boolean inheritWaitNumber(long number) {
    boolean isLower = number < waitNumber;
    if (isLower) {
      waitNumber = number;
    }
    return isLower;
  }

  public Lock acquire(Key key, int mode) {
    if (held.getLockCount() == 0) {
      awaitClaim(key);
    }
    while (true) {
      Lock entry = request(key, mode, true);
      if (entry != null) {
        return entry;
      }
      claimRemainingRange(key);
      waitForGrant();
    }
  }

  /** A commit holds its locks too briefly to delay a batch, and a lock timeout must be kept. */
  private void awaitClaim(Key key) {
    CompletableFuture<?> claimEnd = table.claims.findClaimEnd(key.bytes);
    if (claimEnd != null && !hasAwaitedClaim && !isCommitting && timeoutMillis == 0) {
      hasAwaitedClaim = true;
      group.startClaimWait(key.bytes, claimEnd);
      control.awaitShared(claimEnd);
    }
  }

  private void claimRemainingRange(Key key) {
    if (held.getLockCount() >= MIN_LOCKS_TO_CLAIM && (claim == null || claim.isDone())) {
      byte[] end = batchEndFinder.apply(key.bytes);
      claim = end == null ? null : table.claims.claim(key.bytes, end);
    }
  }

  public void endStatement() {
    held.endStatement();
    endClaim();
  }

  private void endClaim() {
    if (claim != null) {
      claim.complete(null);
      claim = null;
    }
  }

  /** Returns false if the lock needs a wait, except for one that {@link Lock#alwaysWaits}. */
  public boolean tryAcquire(Key key, int mode) {
    while (request(key, mode, false) == null) {
      if (request == null) {
        return false;
      }
      waitForGrant();
    }
    return true;
  }

  /** Weakens the lock on {@code key}, which must be held, to at most {@code mode}. */
  public void downgrade(Key key, int mode) {
    Lock entry = table.find(key);
    // A spilled lock keeps its modes.
    if (held.spilled == null || (entry != null && !held.spilled.isRestored(entry))) {
      table.downgrade(Objects.requireNonNull(entry), this, mode);
    }
  }

  /** Lets {@link #held} move row locks to {@code keys}. */
  public void startSpilling(SpilledKeys keys) {
    held.spilled = new SpilledLocks(this, keys);
  }

  /** Returns whether a spilled lock of another transaction on {@code key} blocks {@code mode}. */
  public boolean isBlockedBySpilledLock(Key key, int mode) {
    return findSpilledHolders(table.spilledLocks, key, mode).stream()
        .anyMatch(holder -> !holder.locks().owner.equals(this));
  }

  /** Returns this owner's spilled lock on {@code key}, and the others' that block {@code mode}. */
  private List<SpilledHolder> findSpilledHolders(SpilledLocks[] spilled, Key key, int mode) {
    int heldModes = 0;
    Lock entry = table.find(key);
    if (entry != null) {
      synchronized (entry) {
        heldModes = entry.getHeldModes(this);
      }
    }
    List<SpilledHolder> holders = new ArrayList<>(0);
    for (SpilledLocks locks : spilled) {
      boolean isOwn = locks.owner.equals(this);
      if (heldModes == 0 || (!isOwn && !LockModes.cover(heldModes, mode))) {
        SpilledKey record =
            isOwn ? locks.keys.findOwnLock(key.bytes) : locks.keys.findLock(key.bytes, control);
        if (record != null && (isOwn || LockModes.conflict(record.lockModes(), mode))) {
          holders.add(new SpilledHolder(locks, record));
        }
      }
    }
    return holders;
  }

  /** Returns the entry if the lock is granted at once, and otherwise null. */
  @SuppressWarnings("ReferenceEquality") // A spill replaces the array.
  private @Nullable Lock request(Key key, int mode, boolean mayWait) {
    memory.check();
    boolean maySpin = mayWait && isCommitting;
    long spinDeadline = 0;
    while (true) {
      SpilledLocks[] spilled = table.spilledLocks;
      List<SpilledHolder> spilledHolders =
          spilled.length == 0 ? List.of() : findSpilledHolders(spilled, key, mode);
      if (!mayWait
          && !spilledHolders.isEmpty()
          && spilledHolders.stream().anyMatch(other -> other.locks().owner != this)) {
        return null;
      }
      Lock entry = table.findOrCreate(key);
      LockOwner holder;
      boolean hasDiscardedMode;
      synchronized (entry) {
        if (entry.removed || table.spilledLocks != spilled) {
          table.removeIfUnused(entry);
          continue;
        }
        for (int index = 0; index < spilledHolders.size(); index++) {
          SpilledHolder restored = spilledHolders.get(index);
          restored.locks().restore(entry, restored.record());
          if (restored.locks().owner == this) {
            held.addRestoredLock(entry);
          }
        }
        int heldModes = entry.getHeldModes(this);
        boolean granted = entry.tryGrant(this, mode);
        holder = granted || !maySpin ? null : entry.findCommittingHolder(this);
        hasDiscardedMode =
            !granted
                && releaseListener != null
                && (mayWait ? held.hasDiscardedLocks() : heldModes != 0 && held.isDiscarded(entry));
        if (holder == null && !hasDiscardedMode) {
          boolean waits = !granted && (mayWait || entry.alwaysWaits(mode));
          if (waits) {
            waitGuard.run();
            entry.enqueue(createRequest(entry, heldModes, mode));
          }
          if (granted || waits) {
            held.addRequest(entry, heldModes, mode);
          }
          return granted ? entry : null;
        }
      }
      if (hasDiscardedMode) {
        // Another's deadlock check can see a request as soon as it is queued. The upgrades of two
        // holders of a shared mode that neither needs would deadlock too.
        releaseDiscardedLocks();
      } else if (holder != null) {
        spinDeadline = spinDeadline == 0 ? System.nanoTime() + MAX_SPIN_NANOS : spinDeadline;
        maySpin = holder.spinUntilReleased(spinDeadline);
      }
    }
  }

  private void releaseDiscardedLocks() {
    if (releaseListener != null && held.releaseDiscardedLocks()) {
      releaseListener.run();
    }
  }

  private Lock.Request createRequest(Lock entry, int heldModes, int mode) {
    hasWaitedForTable |= mode == LockModes.INTENT_WRITE;
    if (waitNumber == Long.MAX_VALUE) {
      inheritWaitNumber(table.allocateWaitNumber());
    }
    boolean competes =
        isCommitting
            && heldModes == 0
            && mode == LockModes.UPDATE
            && waitCount++ < MAX_COMPETING_WAIT_COUNT;
    Lock.Request queued = new Lock.Request(this, entry, mode, competes, new CompletableFuture<>());
    request = queued;
    group.startWait(queued);
    return queued;
  }

  /**
   * Waits, on another transaction's thread, while this commit runs. Returns false at the deadline.
   */
  private boolean spinUntilReleased(long deadlineNanos) {
    do {
      Thread.onSpinWait();
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
    } while (!isReleased && isRunningCommit());
    return true;
  }

  private void waitForGrant() {
    Lock.Request queued = request;
    if (queued == null) {
      return;
    }
    releaseDiscardedLocks();
    if (contestedEntry != null) {
      // The rerun may not have asked for it, or lost it to a holder that blocks no other waiter.
      // No deadlock check would see such a wait.
      table.wakeWaiters(contestedEntry);
    }
    if (table.cancelIfDeadlocked(queued)) {
      throw new TransactionException(Reason.DEADLOCK, "deadlock detected");
    }
    control.await(
        timeoutMillis == 0
            ? queued.wakeUp()
            : queued.wakeUp().completeOnTimeout(null, timeoutMillis, TimeUnit.MILLISECONDS));
    finishWait();
    // The caller repeats the request. Discarding that one must restore the modes from before both.
    held.discardLastRequest();
  }

  /** Ends the last wait. A wake-up with neither a grant nor an interrupt is the lock timeout. */
  public void finishWait() {
    Lock.Request queued = request;
    if (queued == null) {
      return;
    }
    boolean woken = queued.wakeUp().isDone();
    if (cancelRequest() && woken) {
      throw new TransactionException(
          Reason.LOCK_TIMEOUT, "canceling statement due to lock timeout");
    }
  }

  /** Withdraws the request; returns false if there is none, or it has been granted. */
  public boolean cancelRequest() {
    Lock.Request queued = request;
    if (queued == null) {
      return false;
    }
    request = null;
    // A competing request that has been woken is in no queue.
    boolean mayBeQueued = group.request != null;
    group.endWait();
    contestedEntry = queued.competes() ? queued.entry() : null;
    return mayBeQueued && table.cancel(queued);
  }

  /** Takes the intent lock of a table; returns false if it was already held. */
  public boolean lockTableForWrite(long tableId) {
    if (hasWrittenTable(tableId)) {
      return false;
    }
    if (!recordWrittenTable(tableId, false)) {
      acquire(getTableKey(tableId), LockModes.INTENT_WRITE);
      recordWrittenTable(tableId, true);
    }
    hasWaitedForTable |= table.hasStrongLockerEndedSince(tableId, strongTableLockMark);
    return true;
  }

  /** Precedes the snapshot of a statement. */
  public void markStatementStart() {
    strongTableLockMark = table.getStrongTableLockMark();
  }

  /** Returns whether any table has had a strong locker since {@link #markStatementStart}. */
  public boolean hasHadStrongTableLocker() {
    return table.hasHadStrongTableLockerSince(strongTableLockMark);
  }

  /**
   * Returns whether an intent lock was waited for since the last call, or would have been at the
   * last {@link #markStatementStart}.
   */
  public boolean pollTableWait() {
    boolean hasWaited = hasWaitedForTable;
    hasWaitedForTable = false;
    return hasWaited;
  }

  /** Takes a table lock in a {@code mode} that is compatible with intent locks. */
  public void lockTableWeakly(long tableId, int mode) {
    acquire(getTableKey(tableId), mode);
  }

  public void lockTableStrongly(long tableId, int mode) {
    if (strongTableIds == null) {
      strongTableIds = new HashSet<>();
      table.strongTableLockerCount.incrementAndGet();
    }
    strongTableIds.add(tableId);
    table.openOwners.get().forEach(owner -> owner.moveIntentLock(tableId, getTableKey(tableId)));
    acquire(getTableKey(tableId), mode);
  }

  /**
   * Releases the table locks that only discarded attempts of the statement took, except intent
   * locks, which a rerun does not request again, and those of the tables that {@code isKept}.
   */
  public void releaseDiscardedTableLocks(LongPredicate isKept) {
    held.releaseDiscardedTableLocks(isKept, this::hasWrittenTable);
  }

  /** Waits for the present holders of a table's intent lock, under a key that no other requests. */
  public void awaitTableWriters(long tableId) {
    Key key = new Key(ReservedKeys.forWriterWait(tableId, table.allocateWaitNumber()));
    table.openOwners.get().forEach(owner -> owner.moveIntentLock(tableId, key));
    acquire(key, LockModes.FAIR_SHARE);
  }

  /** Precedes a release that the client has not asked for, and returns the epoch that it ends. */
  public int markLost() {
    int epoch = table.lockHistory.endEpoch();
    lastHeldEpoch = epoch;
    return epoch;
  }

  /** Returns false only if none of its locks was held in a conflicting mode after {@code epoch}. */
  public boolean mayHaveOtherHolderAfter(int epoch) {
    return held.mayHaveOtherHolderAfter(epoch)
        || Arrays.stream(writtenTableIds, 0, writtenTableCount)
            .anyMatch(tableId ->
                table.lockHistory.mayHaveConflictAfter(
                    getTableKey(tableId), LockModes.INTENT_WRITE, epoch));
  }

  /** Returns whether {@link #releaseAll} has begun. */
  boolean isReleased() {
    return isReleased;
  }

  public void releaseAll() {
    isReleased = true;
    endClaim();
    cancelRequest();
    if (strongTableIds != null) {
      table.recordStrongLockerEnd(strongTableIds);
    }
    held.releaseAll();
    List<Lock> moved;
    synchronized (this) {
      for (int index = 0; index < writtenTableCount && table.lockHistory.isRecording(); index++) {
        table.lockHistory.recordRelease(
            getTableKey(writtenTableIds[index]), LockModes.INTENT_WRITE, lastHeldEpoch);
      }
      writtenTableCount = 0;
      moved = movedEntries;
    }
    if (moved != null) {
      moved.forEach(entry -> table.release(entry, this));
    }
    if (strongTableIds != null) {
      table.strongTableLockerCount.decrementAndGet();
    }
  }

  private synchronized boolean recordWrittenTable(long tableId, boolean isInLockTable) {
    if (!isInLockTable && table.strongTableLockerCount.get() != 0) {
      return false;
    }
    if (writtenTableCount == writtenTableIds.length) {
      writtenTableIds = Arrays.copyOf(writtenTableIds, 2 * writtenTableCount);
    }
    writtenTableIds[writtenTableCount++] = tableId;
    return true;
  }

  private synchronized void moveIntentLock(long tableId, Key key) {
    if (hasWrittenTable(tableId)) {
      if (movedEntries == null) {
        movedEntries = new ArrayList<>();
      }
      movedEntries.add(table.forceGrant(key, this, LockModes.INTENT_WRITE));
    }
  }

  /** Any thread may call it. */
  public synchronized boolean hasWrittenAnyTable(LongPredicate isTable) {
    return Arrays.stream(writtenTableIds, 0, writtenTableCount).anyMatch(isTable);
  }

  public boolean holdsIntentLock() {
    return writtenTableCount > 0;
  }

  private boolean hasWrittenTable(long tableId) {
    for (int index = 0; index < writtenTableCount; index++) {
      if (writtenTableIds[index] == tableId) {
        return true;
      }
    }
    return false;
  }

  public static Key getTableKey(long tableId) {
    return new Key(ReservedKeys.forTableLock(tableId));
  }
}
