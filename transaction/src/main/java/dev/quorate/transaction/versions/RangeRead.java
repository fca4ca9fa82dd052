package dev.quorate.transaction.versions;

import dev.quorate.storage.rows.Keys;
import dev.quorate.transaction.RowPredicate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A scanned key range [{@link #from}, {@link #to}), with the columns and rows that mattered. */
public final class RangeRead {
  // One fork may validate the range while the cursor of another shrinks it.
  volatile byte[] from;
  volatile byte[] to;

  public long columnMask;
  private final @Nullable RowPredicate predicate;

  /** The bounds as of the last {@link #getRange}. It is immutable, so a race only rebuilds it. */
  private KeyWords.@Nullable Range range;

  public RangeRead(byte[] from, byte[] to, long columnMask, @Nullable RowPredicate predicate) {
    this.from = from;
    this.to = to;
    this.columnMask = columnMask;
    this.predicate = predicate;
  }

  long estimateBytes() {
    return (long) from.length + to.length + (predicate == null ? 0 : predicate.estimateBytes());
  }

  /** Narrows the range to what a scan that stopped at {@code lastKey} has consumed. */
  public void shrinkTo(byte @Nullable [] lastKey, boolean reverse) {
    if (lastKey == null) {
      to = from;
    } else if (reverse) {
      from = lastKey;
    } else {
      to = Keys.getSuccessor(lastKey);
    }
  }

  @SuppressWarnings("ReferenceEquality") // A bound changes only by being replaced.
  KeyWords.Range getRange() {
    KeyWords.Range current = range;
    if (current == null || current.from() != from || current.to() != to) {
      current = KeyWords.Range.of(from, to);
      range = current;
    }
    return current;
  }

  /** Returns whether {@code commit} changed the scan's result; {@code scratch} is overwritten. */
  boolean conflictsWith(Commit commit, List<Version> scratch) {
    scratch.clear();
    commit.collectVersions(getRange(), scratch);
    for (Version version : scratch) {
      if (version.conflictsWith(columnMask)
          && (matches(version.key(), version.oldValue)
              || matches(version.key(), version.value()))) {
        return true;
      }
    }
    return false;
  }

  boolean matches(byte[] key, byte @Nullable [] value) {
    if (value == null) {
      return false;
    }
    try {
      return predicate == null || RowEntry.isUnknown(value) || predicate.matches(key, value);
    } catch (RuntimeException e) {
      // The scan would have failed on this row, which is a different result.
      return true;
    }
  }
}
