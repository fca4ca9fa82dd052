package dev.quorate.transaction.engine;

import dev.quorate.transaction.RowLockSet;
import dev.quorate.transaction.versions.RowEntry;
import dev.quorate.transaction.versions.WriteSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The stored rows that the running attempt of a READ COMMITTED transaction has locked. */
final class RowLockLog {
  /** Bounds what a reply and a replay record carry. */
  private static final int MAX_LOCK_COUNT = 2_048;

  private int[] hashes = new int[8];
  private int hashCount;
  private final List<RowEntry> recheckedRows = new ArrayList<>();
  private boolean isFull;

  void clear() {
    hashCount = 0;
    recheckedRows.clear();
    isFull = false;
  }

  /** With {@code isRechecked}, the row has changed after the statement's snapshot. */
  void addRow(RowEntry entry, boolean isRechecked) {
    if (hashCount + recheckedRows.size() == MAX_LOCK_COUNT) {
      isFull = true;
    } else if (isRechecked) {
      recheckedRows.add(entry);
    } else {
      hashes = hashCount < hashes.length ? hashes : Arrays.copyOf(hashes, 2 * hashCount);
      hashes[hashCount++] = entry.key.hashCode();
    }
  }

  boolean hasRecheckedRow() {
    return !recheckedRows.isEmpty();
  }

  /** Returns null after more than {@link #MAX_LOCK_COUNT} locks. */
  @Nullable RowLockSet findLockSet(WriteSet writes) {
    if (isFull) {
      return null;
    }
    Set<Integer> required = new HashSet<>();
    Set<Integer> optional = new HashSet<>();
    for (int index = 0; index < hashCount; index++) {
      required.add(hashes[index]);
    }
    for (RowEntry entry : recheckedRows) {
      (writes.hasWritten(entry) ? required : optional).add(entry.key.hashCode());
    }
    return new RowLockSet(required, optional);
  }
}
