package dev.quorate.transaction.versions;

import dev.quorate.transaction.Key;
import dev.quorate.transaction.RowPredicate;

/** What the commits after a snapshot's position have done to one row. */
public final class LaterVersions {
  private LaterVersions() {}

  /** Implements {@code KeyWriter.isRemovedAfterSnapshot}. */
  public static boolean isRemovedSince(Snapshot snapshot, byte[] key, RowPredicate predicate) {
    RowEntry entry = snapshot.rows.find(new Key(key));
    Version version = entry == null ? null : entry.newest;
    // The transaction's own write is uncommitted, and so is newer than the last commit.
    if (version == null
        || version.commit.sequence <= snapshot.getPosition().sequence
        || version.commit.sequence > snapshot.history.getLast().sequence) {
      return false;
    }
    // No reply waits for the commit: its writer held the row's lock whether or not it survives.
    byte[] value = version.value();
    return value == null || !predicate.matches(key, value);
  }

  /**
   * Returns whether the row that the position has under a locked entry was deleted since, even if
   * its key is in use again. If the row may only have moved to another key, the attempt becomes
   * stale, so that its rerun finds the row there.
   */
  public static boolean checkRemoval(Snapshot snapshot, RowEntry entry, boolean isKeyAbsent) {
    Version firstDeletion = null;
    for (Version version = entry.findCommitted(snapshot.history.getLast());
        version != null && version.commit.sequence > snapshot.getPosition().sequence;
        version = version.older) {
      if (version.value() == null) {
        firstDeletion = version;
      }
    }
    if (firstDeletion == null
        ? isKeyAbsent && !snapshot.history.isCompleteAfter(snapshot.getPosition())
        : firstDeletion.isMove) {
      snapshot.markStale();
    }
    return firstDeletion != null || isKeyAbsent;
  }

  /** Returns whether a locked entry was updated since the position, but never exclusively. */
  public static boolean hasOnlyNonKeyUpdates(Snapshot snapshot, RowEntry entry) {
    boolean isUpdated = false;
    for (Version version = entry.findCommitted(snapshot.history.getLast());
        version != null && version.commit.sequence > snapshot.getPosition().sequence;
        version = version.older) {
      if (version.isExclusive) {
        return false;
      }
      isUpdated = true;
    }
    return isUpdated && snapshot.history.isCompleteAfter(snapshot.getPosition());
  }
}
