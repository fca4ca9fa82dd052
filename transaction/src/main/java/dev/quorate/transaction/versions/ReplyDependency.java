package dev.quorate.transaction.versions;

import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.RowPredicate;
import org.jspecify.annotations.Nullable;

/** The newest commit that must be durable before a transaction's replies leave the server. */
public final class ReplyDependency {
  /** Bounds the work under a row's lock while commits pile up. A reply waits for older ones. */
  private static final int MAX_TESTED_VERSION_COUNT = 256;

  private @Nullable Commit dependency;

  public @Nullable Commit getCommit() {
    return dependency;
  }

  public void dependOn(Commit commit) {
    if (dependency == null || commit.sequence > dependency.sequence) {
      dependency = commit;
    }
  }

  /** Implements {@code KeyWriter.dependOnPendingChanges} for the transaction of {@code writes}. */
  public void dependOnPendingChanges(
      @Nullable RowEntry entry,
      WriteSet writes,
      long columnMask,
      @Nullable RowPredicate givesSameReply) {
    Version version = entry == null ? null : entry.newest;
    boolean readsOwnWrite = writes.getSpilledKeys() != null;
    for (; version != null && writes.isOwn(version); version = version.older) {
      readsOwnWrite |= version.conflictsWith(columnMask);
    }
    if (readsOwnWrite) {
      // An earlier statement may have derived these columns from any other.
      dependOnChanges(version, ColumnMasks.ALL, null);
    } else {
      dependOnChanges(version, columnMask, givesSameReply);
    }
  }

  /**
   * Makes replies wait for the newest undurable change to {@code columnMask}, from the committed
   * version {@code newest} back, whose previous value {@code givesSameReply} does not accept. The
   * commits that survive a failover are a prefix, so every later change may be lost unnoticed.
   */
  void dependOnChanges(
      @Nullable Version newest, long columnMask, @Nullable RowPredicate givesSameReply) {
    int testedCount = 0;
    for (Version version = newest; version != null; version = version.older) {
      if (version.commit.isDurable()
          || (dependency != null && version.commit.sequence <= dependency.sequence)) {
        return;
      }
      if (version.conflictsWith(columnMask)
          && (givesSameReply == null
              || version.oldValue == null
              || RowEntry.isUnknown(version.oldValue)
              || ++testedCount > MAX_TESTED_VERSION_COUNT
              || !givesSameReply.matches(version.key(), version.oldValue))) {
        dependOn(version.commit);
        return;
      }
    }
  }
}
