package dev.quorate.transaction.locks;

import dev.quorate.transaction.Key;
import dev.quorate.transaction.ReservedKeys;
import dev.quorate.transaction.control.MemoryAccount;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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

  /** The size of {@link #entries} when the running statement began. */
  private int statementStart;

  /** The locks of the running statement that its current attempt does not need. */
  private @Nullable Set<Lock> unusedEntries;

  /** The lock of the last request, unless the transaction needed it before that request. */
  private @Nullable Lock lastNewEntry;

  HeldLocks(LockOwner owner, LockTable<?> table, MemoryAccount memory) {
    this.owner = owner;
    this.table = table;
    this.memory = memory;
  }

  /**
   * Records a request for {@code mode} that was granted or queued while holding {@code heldModes}.
   */
  void addRequest(Lock entry, int heldModes, int mode) {
    boolean wasUnused = unusedEntries != null && unusedEntries.remove(entry);
    if (heldModes == 0) {
      entries.add(entry);
      memory.add(getHeapSize(entry));
    } else if (!LockModes.cover(heldModes, mode)) {
      upgrades.add(new Upgrade(entry, heldModes));
    }
    lastNewEntry = heldModes == 0 || wasUnused ? entry : null;
  }

  public int getLockCount() {
    return entries.size();
  }

  public Position getPosition() {
    return new Position(entries.size(), upgrades.size());
  }

  /** Keeps the locks of a discarded attempt for the rerun, which may not request them again. */
  public void discardAttempt() {
    if (entries.size() > statementStart) {
      unusedEntries = new HashSet<>(entries.subList(statementStart, entries.size()));
    }
  }

  /** Releases the lock of the last request at the statement's end, unless another one needs it. */
  public void discardLastRequest() {
    if (lastNewEntry != null) {
      if (unusedEntries == null) {
        unusedEntries = new HashSet<>();
      }
      unusedEntries.add(lastNewEntry);
    }
  }

  /** Releases the row locks of the statement that its last attempt did not need. */
  public void endStatement() {
    Set<Lock> unused = unusedEntries;
    unusedEntries = null;
    lastNewEntry = null;
    if (unused != null && !unused.isEmpty()) {
      releaseRowLocks(statementStart, unused::contains, _ -> {});
    }
    statementStart = entries.size();
  }

  /**
   * Restores the row locks of {@code position}, and passes each weakened key to {@code onReleased}.
   */
  public void rollBackTo(Position position, Consumer<Key> onReleased) {
    while (upgrades.size() > position.upgradeCount()) {
      Upgrade upgrade = upgrades.removeLast();
      if (isRowLock(upgrade.entry())) {
        onReleased.accept(upgrade.entry().key);
        table.downgrade(upgrade.entry(), owner, upgrade.previousModes());
      }
    }
    releaseRowLocks(position.lockCount(), _ -> true, onReleased);
    statementStart = entries.size();
  }

  void releaseAll() {
    for (Lock entry : entries) {
      table.release(entry, owner);
    }
    entries.clear();
    upgrades.clear();
    unusedEntries = null;
    lastNewEntry = null;
  }

  private void releaseRowLocks(int firstIndex, Predicate<Lock> filter, Consumer<Key> onReleased) {
    List<Lock> later = entries.subList(firstIndex, entries.size());
    List<Lock> kept = new ArrayList<>();
    for (Lock entry : later) {
      if (isRowLock(entry) && filter.test(entry)) {
        onReleased.accept(entry.key);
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
