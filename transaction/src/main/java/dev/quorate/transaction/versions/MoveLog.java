package dev.quorate.transaction.versions;

import dev.quorate.storage.rows.Keys;
import dev.quorate.transaction.Key;
import java.util.HashSet;
import java.util.Set;

/**
 * The last commits of the term that gave rows other keys, in bounded memory. It outlasts their
 * versions, and may report a move that did not happen.
 */
final class MoveLog {
  /** The old keys of the rows that one transaction has moved, even if it has undone that. */
  static final class Moves {
    private static final int MAX_KEY_COUNT = 4_096;

    private final Set<Long> keyHashes = new HashSet<>();
    private final Set<Long> tablePrefixes = new HashSet<>();
    private final Set<Long> overflowedPrefixes = new HashSet<>();

    void addKey(Key key) {
      long prefix = Keys.getTablePrefix(key.bytes);
      tablePrefixes.add(prefix);
      if (keyHashes.size() < MAX_KEY_COUNT) {
        keyHashes.add((long) key.hashCode());
      } else {
        overflowedPrefixes.add(prefix);
      }
    }
  }

  private final AlterationLog keys = new AlterationLog();
  private final AlterationLog tables = new AlterationLog();

  /** The tables with moves that are not in {@link #keys}. */
  private final AlterationLog overflowedTables = new AlterationLog();

  void addCommit(long sequence, Moves moves) {
    keys.addCommit(sequence, moves.keyHashes);
    tables.addCommit(sequence, moves.tablePrefixes);
    overflowedTables.addCommit(sequence, moves.overflowedPrefixes);
  }

  /**
   * Returns whether a commit after {@code sequence} may have moved a row from {@code key}. Among
   * very many moves, it assumes so for each key of the table, since an equal row may have taken it.
   */
  boolean mayBeMovedAfter(long sequence, Key key) {
    long prefix = Keys.getTablePrefix(key.bytes);
    return tables.findLastAlteration(prefix) > sequence
        && (keys.findLastAlteration(key.hashCode()) > sequence
            || overflowedTables.findLastAlteration(prefix) > sequence);
  }
}
