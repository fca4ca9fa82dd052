package dev.quorate.sql.executor;

import dev.quorate.sql.type.Values;
import java.util.Arrays;

/**
 * An in-memory multimap whose keys are the leading values of its rows. Nulls equal each other.
 * Entries are numbered in insertion order.
 *
 * <p>A lookup in a large table costs its cache misses. So one bucket holds both a hash and its
 * newest entry, and keys are not compared where equal hashes prove them equal.
 */
final class RowHashTable {
  static final int NONE = -1;
  private static final int ENTRY_OVERHEAD_BYTES = 32;
  private static final int INITIAL_CAPACITY = 8;

  private final RowOrder keyOrder;
  private Object[][] rows = new Object[INITIAL_CAPACITY][];

  /**
   * Linear probing over distinct hashes. A bucket is a hash above an entry number plus one, or 0.
   */
  private long[] buckets = new long[2 * INITIAL_CAPACITY];

  /** For each entry, the one that a lookup of its hash returns next. */
  private int[] links = new int[INITIAL_CAPACITY];

  private int entryCount;
  private int hashCount;
  private boolean hasOnlyExactHashes = true;
  private long sizeBytes;

  RowHashTable(RowOrder keyOrder) {
    this.keyOrder = keyOrder;
  }

  void add(Object[] row, int hash) {
    if (entryCount == rows.length) {
      rows = Arrays.copyOf(rows, 2 * entryCount);
      links = Arrays.copyOf(links, 2 * entryCount);
    }
    int bucket = findBucket(hash);
    rows[entryCount] = row;
    links[entryCount] = (int) buckets[bucket] - 1;
    hashCount += buckets[bucket] == 0 ? 1 : 0;
    buckets[bucket] = (long) hash << Integer.SIZE | ++entryCount;
    hasOnlyExactHashes &= keyOrder.hasExactHash(row);
    sizeBytes += ENTRY_OVERHEAD_BYTES + Values.estimateRowBytes(row);
    if (2 * hashCount > buckets.length) {
      growBuckets();
    }
  }

  /** Makes lookups return the entries of a hash in insertion order. No addition may follow. */
  void finishBuild() {
    for (int bucket = 0; hashCount < entryCount && bucket < buckets.length; bucket++) {
      int head = NONE;
      for (int entry = (int) buckets[bucket] - 1; entry != NONE; ) {
        int older = links[entry];
        links[entry] = head;
        head = entry;
        entry = older;
      }
      buckets[bucket] = (buckets[bucket] & (-1L << Integer.SIZE)) | (head + 1);
    }
  }

  /** Returns the newest entry that has {@code key}, or {@link #NONE}. */
  int findFirst(Object[] key, int hash) {
    int entry = findCandidate(NONE, hash);
    while (entry != NONE && !hasKey(entry, key)) {
      entry = findCandidate(entry, hash);
    }
    return entry;
  }

  /** Returns the entry after {@code previous}, or the first, that has {@code hash}. */
  int findCandidate(int previous, int hash) {
    if (previous == NONE) {
      return (int) buckets[findBucket(hash)] - 1;
    }
    return hashCount == entryCount ? NONE : links[previous];
  }

  /** Returns whether {@code candidate}, which has the hash of {@code key}, has that key. */
  boolean hasKey(int candidate, Object[] key) {
    return (hasOnlyExactHashes && keyOrder.hasExactHash(key))
        || keyOrder.compare(rows[candidate], key) == 0;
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

  /** Returns the bucket that has {@code hash}, or else the empty one that would. */
  private int findBucket(int hash) {
    int mask = buckets.length - 1;
    int bucket = hash & mask;
    while (buckets[bucket] != 0 && (int) (buckets[bucket] >> Integer.SIZE) != hash) {
      bucket = (bucket + 1) & mask;
    }
    return bucket;
  }

  private void growBuckets() {
    long[] oldBuckets = buckets;
    buckets = new long[2 * oldBuckets.length];
    for (long bucket : oldBuckets) {
      if (bucket != 0) {
        buckets[findBucket((int) (bucket >> Integer.SIZE))] = bucket;
      }
    }
  }
}
