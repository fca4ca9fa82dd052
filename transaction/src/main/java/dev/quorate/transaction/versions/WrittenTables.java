package dev.quorate.transaction.versions;

import dev.quorate.storage.rows.Keys;
import dev.quorate.transaction.apply.Change;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Tracks which tables a transaction has written since its last mark, through spills and rollbacks.
 * It is updated only at a mark or a spill, so a write costs nothing.
 */
final class WrittenTables {
  /** The first write of each table prefix after a mark, by its position. */
  private final NavigableMap<Integer, Long> prefixesByPosition = new TreeMap<>();

  private final NavigableSet<Integer> markPositions = new TreeSet<>(List.of(0));
  private int endPosition;

  /** Returns the position of the first change that has not been recorded. */
  int getEndPosition() {
    return endPosition;
  }

  /** Records {@code changes}, which start at {@link #getEndPosition}. */
  void recordChanges(List<Change> changes) {
    Set<Long> prefixes = getPrefixes();
    for (Change change : changes) {
      long prefix = Keys.getTablePrefix(change.key());
      if (change.kind() != Change.Kind.DELETE_RANGE && prefixes.add(prefix)) {
        prefixesByPosition.put(endPosition, prefix);
      }
      endPosition++;
    }
  }

  /** Returns the prefixes since the last mark, and sets a mark that the next change belongs to. */
  List<byte[]> takePrefixes() {
    List<byte[]> prefixes = getPrefixes().stream().map(Keys::encodeTablePrefix).toList();
    markPositions.add(endPosition);
    return prefixes;
  }

  private Set<Long> getPrefixes() {
    return new HashSet<>(prefixesByPosition.tailMap(markPositions.last()).values());
  }

  /** Forgets all but the first {@code keptCount} changes, and their marks. */
  void truncate(int keptCount) {
    prefixesByPosition.tailMap(keptCount).clear();
    markPositions.tailSet(Math.max(1, keptCount)).clear();
    endPosition = Math.min(endPosition, keptCount);
  }
}
