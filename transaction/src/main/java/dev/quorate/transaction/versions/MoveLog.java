package dev.quorate.transaction.versions;

import dev.quorate.storage.rows.Keys;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The last writes of the term that gave rows other keys, in bounded memory. It outlasts their
 * versions, and has those of spilled commits. It is thread-safe.
 */
final class MoveLog {
  /** The limit of the log, and so of one transaction: about 40,000 moves with short keys. */
  private static final long MAX_BYTES = 4 << 20;

  private static final long MOVE_OVERHEAD_BYTES = 80;

  /** The moves of one transaction, in write order. They have no sequence number yet. */
  static final class Moves {
    private final List<Removal> recorded = new ArrayList<>();

    /** These two keep the tables of moves that were undone. */
    private final Set<Long> tablePrefixes = new HashSet<>();

    private final Set<Long> overflowedPrefixes = new HashSet<>();

    private long sizeBytes;

    void addMove(byte[] oldKey, byte[] newKey, int index) {
      tablePrefixes.add(Keys.getTablePrefix(oldKey));
      tablePrefixes.add(Keys.getTablePrefix(newKey));
      Removal move = new Removal(oldKey, newKey, 0, index);
      if (sizeBytes + estimateSize(move) > MAX_BYTES) {
        overflowedPrefixes.add(Keys.getTablePrefix(oldKey));
      } else {
        recorded.add(move);
        sizeBytes += estimateSize(move);
      }
    }

    /** Drops the moves that are not among the first {@code keptCount} changes. */
    void truncate(int keptCount) {
      while (!recorded.isEmpty() && recorded.getLast().index >= keptCount) {
        sizeBytes -= estimateSize(recorded.removeLast());
      }
    }
  }

  private final AlterationLog tables = new AlterationLog();

  /** The tables with moves that have been evicted, or were never recorded. */
  private final AlterationLog incompleteTables = new AlterationLog();

  /** Few statements need {@link #removals}, so a move joins it only at the next lookup. */
  private final ArrayDeque<Removal> unindexedMoves = new ArrayDeque<>();

  private final ArrayDeque<Removal> indexedMoves = new ArrayDeque<>();
  private final TreeSet<Removal> removals = new TreeSet<>(Removal.KEY_ORDER);
  private long sizeBytes;

  synchronized void addCommit(long sequence, Moves moves) {
    tables.addCommit(sequence, moves.tablePrefixes);
    incompleteTables.addCommit(sequence, moves.overflowedPrefixes);
    for (Removal move : moves.recorded) {
      unindexedMoves.addLast(new Removal(move.key, move.movedKey, sequence, move.index));
    }
    sizeBytes += moves.sizeBytes;
    while (sizeBytes > MAX_BYTES) {
      evictOldestMove();
    }
  }

  private void evictOldestMove() {
    Removal move = indexedMoves.pollFirst();
    if (move == null) {
      move = unindexedMoves.removeFirst();
    } else {
      removals.remove(move);
      removals.remove(inferDeletion(move));
    }
    sizeBytes -= estimateSize(move);
    long prefix = Keys.getTablePrefix(move.key);
    if (incompleteTables.findLastAlteration(prefix) < move.sequence) {
      incompleteTables.addCommit(move.sequence, Set.of(prefix));
    }
  }

  /**
   * Returns false if no commit after {@code sequence} has moved a row in the table of {@code key}.
   */
  boolean mayHaveMoveAfter(long sequence, byte[] key) {
    return tables.findLastAlteration(Keys.getTablePrefix(key)) > sequence;
  }

  /** Returns whether the log has each move after {@code sequence} in the table of {@code key}. */
  boolean isCompleteAfter(long sequence, byte[] key) {
    return incompleteTables.findLastAlteration(Keys.getTablePrefix(key)) <= sequence;
  }

  /** Returns the first removal from {@code key} after the write {@code index} of a commit. */
  synchronized @Nullable Removal findRemoval(byte[] key, long sequence, int index) {
    while (!unindexedMoves.isEmpty()) {
      Removal move = unindexedMoves.removeFirst();
      indexedMoves.addLast(move);
      removals.add(move);
      removals.add(inferDeletion(move));
    }
    Removal next = removals.higher(new Removal(key, null, sequence, index));
    return next != null && Arrays.equals(next.key, key) ? next : null;
  }

  /** A row that had the new key of {@code move}, and has not moved away, was deleted before it. */
  private static Removal inferDeletion(Removal move) {
    return new Removal(Objects.requireNonNull(move.movedKey), null, move.sequence, move.index);
  }

  private static long estimateSize(Removal move) {
    return MOVE_OVERHEAD_BYTES + move.key.length + Objects.requireNonNull(move.movedKey).length;
  }
}
