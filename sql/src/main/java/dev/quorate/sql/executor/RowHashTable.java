package dev.quorate.sql.executor;

import dev.quorate.sql.type.Values;
import java.util.Arrays;

/**
 * An in-memory multimap whose keys are the leading values of its rows. Nulls equal each other.
 * Entries are numbered in insertion order.
 */
final class RowHashTable {
  static final int NONE = -1;
  private static final int ENTRY_OVERHEAD_BYTES = 24;
  private static final int INITIAL_CAPACITY = 8;

  private final RowOrder keyOrder;
  private Object[][] rows = new Object[INITIAL_CAPACITY][];
  private int[] hashes = new int[INITIAL_CAPACITY];

  /** Chain links and bucket heads hold an entry number plus one, so zero ends a chain. */
  private int[] links = new int[INITIAL_CAPACITY];

  private int[] buckets = new int[2 * INITIAL_CAPACITY];
  private int entryCount;
  private long sizeBytes;

  RowHashTable(RowOrder keyOrder) {
    this.keyOrder = keyOrder;
  }

  void add(Object[] row, int hash) {
    if (entryCount == rows.length) {
      growTable();
    }
    rows[entryCount] = row;
    hashes[entryCount] = hash;
    linkEntry(entryCount++);
    sizeBytes += ENTRY_OVERHEAD_BYTES + Values.estimateRowBytes(row);
  }

  /** Returns the newest entry that has {@code key}, or {@link #NONE}. */
  int findFirst(Object[] key, int hash) {
    int entry = findCandidate(NONE, hash);
    while (entry != NONE && keyOrder.compare(rows[entry], key) != 0) {
      entry = findCandidate(entry, hash);
    }
    return entry;
  }

  /** Returns the next older entry than {@code previous}, or the newest, that has {@code hash}. */
  int findCandidate(int previous, int hash) {
    int entry = (previous == NONE ? buckets[hash & (buckets.length - 1)] : links[previous]) - 1;
    while (entry != NONE && hashes[entry] != hash) {
      entry = links[entry] - 1;
    }
    return entry;
  }

  Object[] getRow(int entry) {
    return rows[entry];
  }

  int getEntryCount() {
    return entryCount;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  private void linkEntry(int entry) {
    int bucket = hashes[entry] & (buckets.length - 1);
    links[entry] = buckets[bucket];
    buckets[bucket] = entry + 1;
  }

  private void growTable() {
    int capacity = rows.length * 2;
    rows = Arrays.copyOf(rows, capacity);
    hashes = Arrays.copyOf(hashes, capacity);
    links = new int[capacity];
    buckets = new int[2 * capacity];
    for (int entry = 0; entry < entryCount; entry++) {
      linkEntry(entry);
    }
  }
}
