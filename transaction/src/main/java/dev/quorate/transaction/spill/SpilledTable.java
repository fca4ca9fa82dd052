package dev.quorate.transaction.spill;

import org.jspecify.annotations.Nullable;

/**
 * A summary of what a transaction has spilled of one table or index, rolled back or not.
 *
 * @param writtenKeys null if it has only locked keys there
 * @param firstWritePosition no spilled write of the table precedes it
 */
public record SpilledTable(
    KeyBounds lockedKeys, @Nullable KeyBounds writtenKeys, int firstWritePosition, long putCount) {
  public SpilledTable unite(SpilledTable other) {
    return new SpilledTable(
        lockedKeys.unite(other.lockedKeys),
        writtenKeys == null || other.writtenKeys == null
            ? (writtenKeys == null ? other.writtenKeys : writtenKeys)
            : writtenKeys.unite(other.writtenKeys),
        Math.min(firstWritePosition, other.firstWritePosition),
        putCount + other.putCount);
  }
}
