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
   * Returns whether the row that the position has under a locked entry has left it since, even if
   * its key is in use again.
   */
  public static boolean checkRemoval(
      Snapshot snapshot, RowEntry entry, byte @Nullable [] newestValue) {
    return findRemoval(snapshot, entry.key.bytes, entry, null) != null || newestValue == null;
  }

  /**
   * Returns the last committed move or deletion of the row that the position has under {@code key},
   * or null if that row has never moved.
   */
  public static @Nullable Removal followMoves(Snapshot snapshot, byte[] key) {
    Removal removal = findRemoval(snapshot, key, null);
    Removal lastRemoval = null;
    while (removal != null && removal.movedKey != null) {
      Removal next = findRemoval(snapshot, removal.movedKey, removal);
      lastRemoval = next == null ? removal : next;
      removal = next;
    }
    if (lastRemoval != null) {
      snapshot.dependOn(snapshot.history.findCommitAtOrAfter(lastRemoval.sequence));
    }
    return lastRemoval;
  }

  /** Returns whether the row that the position has under {@code key} was deleted under that key. */
  public static boolean isDeletedWithoutMove(Snapshot snapshot, byte[] key) {
    Removal removal = findRemoval(snapshot, key, null);
    return removal != null && removal.movedKey == null;
  }

  /** Is {@link #isDeletedWithoutMove} for a statement whose reply shows the deletion. */
  public static boolean checkDeletion(Snapshot snapshot, byte[] key) {
    Removal removal = findRemoval(snapshot, key, null);
    if (removal == null || removal.movedKey != null) {
      return false;
    }
    snapshot.dependOn(snapshot.history.findCommitAtOrAfter(removal.sequence));
    return true;
  }

  private static @Nullable Removal findRemoval(
      Snapshot snapshot, byte[] key, @Nullable Removal move) {
    return findRemoval(snapshot, key, snapshot.rows.find(new Key(key)), move);
  }

  /**
   * Returns the first known removal from {@code key} after {@code move}, or else the position. The
   * {@link MoveLog} supplies the moves that have no versions. If it has lost some, the attempt
   * becomes stale, so that its rerun finds each row under its new key.
   */
  private static @Nullable Removal findRemoval(
      Snapshot snapshot, byte[] key, @Nullable RowEntry entry, @Nullable Removal move) {
    History history = snapshot.history;
    Commit position = snapshot.getPosition();
    Commit last = history.getLast();
    long sequence = move == null ? position.sequence : move.sequence;
    int index = move == null ? Integer.MAX_VALUE : move.index;
    Removal removal = null;
    for (Version version = entry == null ? null : entry.findCommitted(last);
        version != null
            && (version.commit.sequence == sequence
                ? version.index > index
                : version.commit.sequence > sequence);
        version = version.older) {
      if (version.value() == null) {
        removal = new Removal(key, version.movedKey, version.commit.sequence, version.index);
      }
    }
    // Each source is checked after it was read, because it can lose writes at any time.
    boolean mayLackVersions =
        history.isPrunedAfter(position)
            || snapshot.rows.spilledCommits.findWriter(key, position.sequence) != 0;
    if (!mayLackVersions || !history.moves.mayHaveMoveAfter(position.sequence, key)) {
      return removal;
    }
    Removal logged = history.moves.findRemoval(key, sequence, index);
    if (!history.moves.isCompleteAfter(position.sequence, key)) {
      snapshot.markStale();
      return null;
    }
    return logged != null
            && logged.sequence <= last.sequence
            && (removal == null || Removal.WRITE_ORDER.compare(logged, removal) < 0)
        ? logged
        : removal;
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
