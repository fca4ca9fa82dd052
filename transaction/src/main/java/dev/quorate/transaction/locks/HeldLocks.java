package dev.quorate.transaction.locks;

import dev.quorate.transaction.Key;
import dev.quorate.transaction.ReservedKeys;
import dev.quorate.transaction.control.MemoryAccount;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The locks that one transaction has requested, in order, so that a savepoint or the end of a
 * statement can release some of them. Only the transaction's end releases a table or schema lock.
 */
public final class HeldLocks {
  /** A point in the order of requests. */
  public record Position(int lockCount, int upgradeCount) {
    public static final Position START = new Position(0, 0);
  }

  private record Upgrade(Lock entry, int previousModes) {}

  private static final int ENTRY_OVERHEAD_BYTES = 160;

  private final LockOwner owner;
  private final LockTable<?> table;
  private final MemoryAccount memory;
  private final List<Lock> entries = new ArrayList<>();
  private final List<Upgrade> upgrades = new ArrayList<>();

  private Position statementStart = Position.START;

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

  public int getLockCount() {
    return entries.size();
  }

  public void forEachKey(Consumer<Key> action) {
    entries.forEach(entry -> action.accept(entry.key));
  }

  /** See {@link LockOwner#mayHaveOtherHolderAfter}. */
  boolean mayHaveOtherHolderAfter(int epoch) {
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
    return new Position(entries.size(), upgrades.size());
  }

  /** Keeps the locks of a discarded attempt for the rerun, which may not request them again. */
  public void discardAttempt() {
    for (Upgrade upgrade :
        upgrades.subList(statementStart.upgradeCount(), upgrades.size()).reversed()) {
      setNeededModes(upgrade.entry(), upgrade.previousModes());
    }
    for (Lock entry : entries.subList(statementStart.lockCount(), entries.size())) {
      setNeededModes(entry, 0);
    }
  }

  /** Undoes the last request at the statement's end, unless another one needs its mode. */
  public void discardLastRequest() {
    setNeededModes(Objects.requireNonNull(lastEntry), lastNeededModes);
  }

  /** Releases or weakens the row locks of the statement that its last attempt did not need. */
  public void endStatement() {
    Map<Lock, Integer> needed = neededModes;
    neededModes = null;
    lastEntry = null;
    if (needed != null && !needed.isEmpty()) {
      needed.forEach((entry, modes) -> {
        if (modes != 0 && isRowLock(entry)) {
          table.downgrade(entry, owner, modes);
        }
      });
      releaseRowLocks(
          statementStart.lockCount(), entry -> needed.getOrDefault(entry, -1) == 0, _ -> {});
    }
    statementStart = getPosition();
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
    while (upgrades.size() > position.upgradeCount()) {
      Upgrade upgrade = upgrades.removeLast();
      if (isRowLock(upgrade.entry())) {
        releaseListener.accept(upgrade.entry());
        table.downgrade(upgrade.entry(), owner, upgrade.previousModes());
      }
    }
    releaseRowLocks(position.lockCount(), _ -> true, releaseListener);
    statementStart = getPosition();
  }

  void releaseAll() {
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

  private void releaseRowLocks(int firstIndex, Predicate<Lock> filter, Consumer<Lock> onReleased) {
    List<Lock> later = entries.subList(firstIndex, entries.size());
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

  private static int getHeapSize(Lock entry) {
    return ENTRY_OVERHEAD_BYTES + entry.key.bytes.length;
  }
}
