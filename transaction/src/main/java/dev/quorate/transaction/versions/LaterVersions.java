package dev.quorate.transaction.versions;

import dev.quorate.transaction.Key;
import dev.quorate.transaction.RowPredicate;
import org.jspecify.annotations.Nullable;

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
   * its key is in use again. If the row may have moved to a key that is no longer known, the
   * attempt becomes stale, so that its rerun finds the row there.
   */
  public static boolean checkRemoval(
      Snapshot snapshot, RowEntry entry, byte @Nullable [] newestValue) {
    Version removal = findRemoval(snapshot, entry, null);
    snapshot.followsMoves |= removal != null && removal.isMove;
    if (removal == null && mayHaveLostMove(snapshot, entry.key)) {
      snapshot.markStale();
    }
    return removal != null || newestValue == null;
  }

  /** Returns false if the chain of {@code key} has every move of its row after the position. */
  private static boolean mayHaveLostMove(Snapshot snapshot, Key key) {
    Commit position = snapshot.getPosition();
    return (snapshot.history.isPrunedAfter(position)
            || snapshot.rows.spilledCommits.findWriter(key.bytes, position.sequence) != 0)
        && snapshot.history.moves.mayBeMovedAfter(position.sequence, key);
  }

  /**
   * Returns the last committed move or deletion of the row that the position has under {@code key},
   * or null if that row has never moved. If versions were pruned from an attempt that has met a
   * move, it can no longer tell the rows of one key apart, and becomes stale.
   */
  public static @Nullable Version followMoves(Snapshot snapshot, byte[] key) {
    Version removal = findRemoval(snapshot, snapshot.rows.find(new Key(key)), null);
    Version lastRemoval = null;
    while (removal != null && removal.movedKey != null) {
      Version next = findRemoval(snapshot, snapshot.rows.find(new Key(removal.movedKey)), removal);
      lastRemoval = next == null ? removal : next;
      removal = next;
    }
    if (lastRemoval != null) {
      snapshot.followsMoves = true;
      snapshot.dependOn(lastRemoval.commit);
    }
    if (snapshot.followsMoves && !snapshot.history.isCompleteAfter(snapshot.getPosition())) {
      snapshot.markStale();
      return null;
    }
    return lastRemoval;
  }

  /** Returns whether the row that the position has under {@code key} was deleted under that key. */
  public static boolean isDeletedWithoutMove(Snapshot snapshot, byte[] key) {
    Version removal = findRemoval(snapshot, snapshot.rows.find(new Key(key)), null);
    return removal != null && !removal.isMove;
  }

  /** Is {@link #isDeletedWithoutMove} for a statement whose reply shows the deletion. */
  public static boolean checkDeletion(Snapshot snapshot, byte[] key) {
    Version removal = findRemoval(snapshot, snapshot.rows.find(new Key(key)), null);
    if (removal == null || removal.isMove) {
      return false;
    }
    if (mayHaveLostMove(snapshot, new Key(key))) {
      // The deleted row may be one that took the key of a moved one.
      snapshot.markStale();
    }
    snapshot.dependOn(removal.commit);
    return true;
  }

  /**
   * Returns the first committed deletion in {@code entry} after {@code move}, or else the position.
   */
  private static @Nullable Version findRemoval(
      Snapshot snapshot, @Nullable RowEntry entry, @Nullable Version move) {
    long sequence = (move == null ? snapshot.getPosition() : move.commit).sequence;
    int index = move == null ? Integer.MAX_VALUE : move.index;
    Version removal = null;
    for (Version version = entry == null ? null : entry.findCommitted(snapshot.history.getLast());
        version != null
            && (version.commit.sequence == sequence
                ? version.index > index
                : version.commit.sequence > sequence);
        version = version.older) {
      if (version.value() == null) {
        removal = version;
      }
    }
    return removal;
  }

  /** Returns whether a commit after the position is known to have written {@code key}. */
  public static boolean isWrittenSince(Snapshot snapshot, byte[] key) {
    RowEntry entry = snapshot.rows.find(new Key(key));
    Version version = entry == null ? null : entry.findCommitted(snapshot.history.getLast());
    return version != null && version.commit.sequence > snapshot.getPosition().sequence;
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
