package dev.quorate.transaction.locks;

import dev.quorate.transaction.Key;
import dev.quorate.transaction.ReservedKeys;
import dev.quorate.transaction.control.MemoryAccount;
import dev.quorate.transaction.spill.SpillOffsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The locks that one transaction has requested, in order, so that a savepoint or the end of a
 * statement can release some of them. A table or schema lock outlasts both.
 */
public final class HeldLocks {
  /** A point in the order of requests. */
  public record Position(int lockCount, int upgradeCount) {
    public static final Position START = new Position(0, 0);
  }

  /**
   * A row lock that is about to spill.
   *
   * @param isRestored whether it is on disk already, possibly with weaker modes
   */
  public record RowLock(Lock entry, int modes, long address, boolean isRestored) {}

  private record Upgrade(Lock entry, int previousModes) {}

  private static final int ENTRY_OVERHEAD_BYTES = 160;

  private final LockOwner owner;
  private final LockTable<?> table;
  private final MemoryAccount memory;
  private final List<Lock> entries = new ArrayList<>();
  private final List<Upgrade> upgrades = new ArrayList<>();

  private Position statementStart = Position.START;

  /** The lock count of the last savepoint since {@link #statementStart}, if there is one. */
  private int savepointLockCount;

  /** Null until the transaction spills. */
  @Nullable SpilledLocks spilled;

  private SpillOffsets entryOffsets = SpillOffsets.NONE;
  private SpillOffsets upgradeOffsets = SpillOffsets.NONE;

  /** The memory of the spilled locks that this transaction has restored since the last spill. */
  private long restoredBytes;

  /** For each lock that is stronger than the running attempt needs, the modes that it needs. */
  private @Nullable Map<Lock, Integer> neededModes;

  private @Nullable Lock lastEntry;

  /** The modes of {@link #lastEntry} that were needed before its request. */
  private int lastNeededModes;

  HeldLocks(LockOwner owner, LockTable<?> table, MemoryAccount memory) {
    this.owner = owner;
    this.table = table;
    this.memory = memory;
  }

  /**
   * Records a request for {@code mode} that was granted or queued while holding {@code heldModes}.
   */
  void addRequest(Lock entry, int heldModes, int mode) {
    Integer needed = neededModes == null ? null : neededModes.remove(entry);
    lastEntry = entry;
    lastNeededModes = needed == null ? heldModes : needed;
    if (needed != null && !LockModes.cover(needed | mode, heldModes)) {
      setNeededModes(entry, needed | mode);
    }
    if (heldModes == 0) {
      entries.add(entry);
      memory.add(getHeapSize(entry));
    } else if (!LockModes.cover(heldModes, mode)) {
      upgrades.add(new Upgrade(entry, heldModes));
    }
  }

  void addRestoredLock(Lock entry) {
    restoredBytes += getHeapSize(entry);
    memory.add(getHeapSize(entry));
  }

  public int getLockCount() {
    return entryOffsets.toPosition(entries.size());
  }

  /** Returns the row locks on the heap, in key order. */
  public List<RowLock> listRowLocksToSpill() {
    SpilledLocks target = Objects.requireNonNull(spilled);
    List<RowLock> locks = new ArrayList<>();
    target
        .copyRestoredAddresses()
        .forEach((entry, address) -> locks.add(new RowLock(entry, getModes(entry), address, true)));
    // An entry is listed twice if it was released in place and then requested again.
    Set<Lock> listed = new HashSet<>();
    for (int index = entryOffsets.toListIndex(entryOffsets.getEnd());
        index < entries.size();
        index++) {
      Lock entry = entries.get(index);
      int modes = isSpillable(entry) ? getModes(entry) : 0;
      if (modes != 0 && listed.add(entry)) {
        long address = target.keys.createLockAddress(entryOffsets.toPosition(index));
        locks.add(new RowLock(entry, modes, address, false));
      }
    }
    locks.sort((left, right) -> left.entry().key.compareTo(right.entry().key));
    return locks;
  }

  /**
   * Follows the spill of {@code locks}. Those that only a discarded attempt needed, and the modes
   * that upgrades added, now last as long as the key's first lock.
   */
  public void removeSpilledLocks(List<RowLock> locks) {
    SpilledLocks target = Objects.requireNonNull(spilled);
    table.publishSpilledLocks(target);
    locks.forEach(lock -> target.evict(lock.entry(), lock.address(), table));
    entryOffsets =
        entryOffsets.removeSpilled(
            entries,
            entry -> {
              memory.add(isSpillable(entry) ? -getHeapSize(entry) : 0);
              return !isSpillable(entry);
            });
    upgradeOffsets =
        upgradeOffsets.removeSpilled(upgrades, upgrade -> !isSpillable(upgrade.entry()));
    memory.add(-restoredBytes);
    restoredBytes = 0;
    neededModes = null;
    lastEntry = null;
  }

  /** Returns whether a rollback to {@code position} releases locks whose keys it does not pass. */
  public boolean hasSpilledAfter(Position position) {
    return position.lockCount() < entryOffsets.getEnd();
  }

  private int getModes(Lock entry) {
    synchronized (entry) {
      return entry.getHeldModes(owner);
    }
  }

  /** Omits the spilled locks. */
  public void forEachKey(Consumer<Key> action) {
    entries.forEach(entry -> action.accept(entry.key));
  }

  /** See {@link LockOwner#mayHaveOtherHolderAfter}. */
  boolean mayHaveOtherHolderAfter(int epoch) {
    if (spilled != null) {
      return true;
    }
    for (Lock entry : entries) {
      synchronized (entry) {
        int modes = entry.getHeldModes(owner);
        if (modes != 0 && table.lockHistory.mayHaveConflictAfter(entry.key, modes, epoch)) {
          return true;
        }
      }
    }
    return false;
  }

  public Position getPosition() {
    return new Position(getLockCount(), upgradeOffsets.toPosition(upgrades.size()));
  }

  /** Returns the position of a new savepoint, which can be in the middle of a statement. */
  public Position markSavepoint() {
    savepointLockCount = getLockCount();
    return getPosition();
  }

  /** Keeps the locks of a discarded attempt for the rerun, which may not request them again. */
  public void discardAttempt() {
    for (Upgrade upgrade :
        upgrades
            .subList(upgradeOffsets.toListIndex(statementStart.upgradeCount()), upgrades.size())
            .reversed()) {
      setNeededModes(upgrade.entry(), upgrade.previousModes());
    }
    for (Lock entry :
        entries.subList(entryOffsets.toListIndex(statementStart.lockCount()), entries.size())) {
      setNeededModes(entry, 0);
    }
  }

  /** Undoes the last request at the statement's end, unless another one needs its mode. */
  public void discardLastRequest() {
    // It is null if the lock has spilled since.
    if (lastEntry != null) {
      setNeededModes(lastEntry, lastNeededModes);
    }
  }

  /** Returns whether {@link #releaseDiscardedLocks} would release or weaken {@code entry}. */
  boolean isDiscarded(Lock entry) {
    return neededModes != null && neededModes.containsKey(entry) && isRowLock(entry);
  }

  boolean hasDiscardedLocks() {
    return neededModes != null
        && !neededModes.isEmpty()
        && neededModes.keySet().stream().anyMatch(HeldLocks::isRowLock);
  }

  /** Releases or weakens the row locks of the statement that its last attempt did not need. */
  public void endStatement() {
    releaseDiscardedLocks(statementStart.lockCount());
    neededModes = null;
    lastEntry = null;
    statementStart = getPosition();
    savepointLockCount = 0;
  }

  /**
   * Is {@link #endStatement} in the middle of an attempt, and returns whether it may have released
   * a lock. Those before a savepoint stay in {@link #entries}, since its position counts them.
   */
  boolean releaseDiscardedLocks() {
    return releaseDiscardedLocks(Math.max(statementStart.lockCount(), savepointLockCount));
  }

  private boolean releaseDiscardedLocks(int firstPosition) {
    Map<Lock, Integer> needed = neededModes;
    if (needed == null || needed.isEmpty()) {
      return false;
    }
    releaseRowLocks(
        Math.max(firstPosition, entryOffsets.getEnd()),
        entry -> needed.getOrDefault(entry, -1) == 0,
        _ -> {});
    needed.forEach((entry, modes) -> {
      if (isRowLock(entry)) {
        table.downgrade(entry, owner, modes);
      }
    });
    return needed.keySet().removeIf(HeldLocks::isRowLock);
  }

  /** See {@link LockOwner#releaseDiscardedTableLocks}. */
  void releaseDiscardedTableLocks(LongPredicate isKept, LongPredicate hasIntentLock) {
    if (neededModes != null) {
      neededModes.forEach((entry, modes) -> {
        long tableId = ReservedKeys.findLockedTableId(entry.key.bytes);
        if (tableId != 0 && !isKept.test(tableId)) {
          table.downgrade(
              entry, owner, hasIntentLock.test(tableId) ? modes | LockModes.INTENT_WRITE : modes);
        }
      });
    }
  }

  /**
   * Restores the row locks of {@code position}, and passes each weakened key to {@code onReleased}.
   */
  public void rollBackTo(Position position, Consumer<Key> onReleased) {
    Consumer<Lock> releaseListener =
        entry -> {
          table.recordRelease(entry, owner);
          onReleased.accept(entry.key);
        };
    upgradeOffsets = upgradeOffsets.truncate(position.upgradeCount());
    while (upgradeOffsets.toPosition(upgrades.size()) > position.upgradeCount()) {
      Upgrade upgrade = upgrades.removeLast();
      if (isRowLock(upgrade.entry())) {
        releaseListener.accept(upgrade.entry());
        table.downgrade(upgrade.entry(), owner, upgrade.previousModes());
      }
    }
    if (spilled != null && hasSpilledAfter(position)) {
      table.lockHistory.recordUnlistedRelease();
      spilled.truncate(position.lockCount(), table);
      entryOffsets = entryOffsets.truncate(position.lockCount());
    }
    releaseRowLocks(position.lockCount(), _ -> true, releaseListener);
    savepointLockCount = 0;
    statementStart = getPosition();
  }

  void releaseAll() {
    if (spilled != null) {
      table.lockHistory.recordUnlistedRelease();
      spilled.releaseAll(table);
    }
    for (Lock entry : entries) {
      table.recordRelease(entry, owner);
      table.release(entry, owner);
    }
    entries.clear();
    upgrades.clear();
    neededModes = null;
    lastEntry = null;
  }

  private void setNeededModes(Lock entry, int modes) {
    if (neededModes == null) {
      neededModes = new HashMap<>();
    }
    neededModes.put(entry, modes);
  }

  private void releaseRowLocks(
      int firstPosition, Predicate<Lock> filter, Consumer<Lock> onReleased) {
    List<Lock> later = entries.subList(entryOffsets.toListIndex(firstPosition), entries.size());
    List<Lock> kept = new ArrayList<>();
    for (Lock entry : later) {
      if (isRowLock(entry) && filter.test(entry)) {
        onReleased.accept(entry);
        table.release(entry, owner);
        memory.add(-getHeapSize(entry));
      } else {
        kept.add(entry);
      }
    }
    later.clear();
    entries.addAll(kept);
  }

  private static boolean isRowLock(Lock entry) {
    return !ReservedKeys.isReserved(entry.key.bytes);
  }

  /** An advisory lock can be released by itself, and its key belongs to no table. */
  private static boolean isSpillable(Lock entry) {
    return isRowLock(entry) && entry.key.bytes[0] != ReservedKeys.ADVISORY_LOCK_MARKER;
  }

  private static int getHeapSize(Lock entry) {
    return ENTRY_OVERHEAD_BYTES + entry.key.bytes.length;
  }
}
