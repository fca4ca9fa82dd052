package dev.quorate.storage.rows;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable index, in key order, of the entries that consecutive batches wrote to {@link
 * EntryPages}. It holds each key once. Merging two runs reads and writes memory sequentially, where
 * an insertion into a skip list misses the CPU cache at most of its levels.
 */
final class SortedRun {
  /** An element is the two inline words of a key, then an address above a capped key length. */
  private static final int ELEMENT_LONGS = 3;

  static final int ELEMENT_BYTES = ELEMENT_LONGS * Long.BYTES;

  private static final int LENGTH_BITS = 5;
  private static final int LONG_KEY_LENGTH = SearchKey.INLINE_BYTES + 1;

  /** A merge searches past a longer sequence of older keys, such as those of a load. */
  private static final int MAX_LINEAR_STEP_COUNT = 32;

  final EntryPages pages;
  final int size;
  final long firstBatchNumber;
  final long lastBatchNumber;

  private final long[] elements;

  private SortedRun(
      EntryPages pages, long[] elements, int size, long firstBatchNumber, long lastBatchNumber) {
    this.pages = pages;
    this.elements = elements;
    this.size = size;
    this.firstBatchNumber = firstBatchNumber;
    this.lastBatchNumber = lastBatchNumber;
  }

  /** Appends {@code writes}, which have distinct keys in order, to {@code pages}. */
  static SortedRun create(List<RowBatch.Write> writes, EntryPages pages, long batchNumber) {
    for (RowBatch.Write write : writes) {
      write.appendTo(pages);
    }
    return createIndex(writes, pages, batchNumber);
  }

  /** Indexes {@code writes}, which have distinct keys in order, and are in {@code pages}. */
  static SortedRun createIndex(List<RowBatch.Write> writes, EntryPages pages, long batchNumber) {
    long[] elements = new long[writes.size() * ELEMENT_LONGS];
    int offset = 0;
    for (RowBatch.Write write : writes) {
      elements[offset++] = write.high;
      elements[offset++] = write.low;
      elements[offset++] =
          write.address << LENGTH_BITS | Math.min(write.bytes.length, LONG_KEY_LENGTH);
    }
    return new SortedRun(pages, elements, writes.size(), batchNumber, batchNumber);
  }

  /** Returns the same entries as a run of batch {@code batchNumber}. */
  SortedRun withBatchNumber(long batchNumber) {
    return new SortedRun(pages, elements, size, batchNumber, batchNumber);
  }

  /** Returns the union with the run of the next batches, whose entries replace this run's. */
  SortedRun merge(SortedRun newer) {
    long[] merged = new long[(size + newer.size) * ELEMENT_LONGS];
    int mergedSize = 0;
    int index = 0;
    for (int newerIndex = 0; newerIndex < newer.size; newerIndex++) {
      int end = index;
      int order = 1;
      while (end < size && (order = compare(end, newer, newerIndex)) < 0) {
        end = end - index < MAX_LINEAR_STEP_COUNT ? end + 1 : skipLower(end, newer, newerIndex);
      }
      copyElements(index, merged, mergedSize, end - index);
      mergedSize += end - index;
      newer.copyElement(newerIndex, merged, mergedSize++);
      index = order == 0 ? end + 1 : end;
    }
    copyElements(index, merged, mergedSize, size - index);
    return new SortedRun(
        pages, merged, mergedSize + size - index, firstBatchNumber, newer.lastBatchNumber);
  }

  /**
   * Returns the index of the first key at or above that of {@code other} at {@code otherIndex}. The
   * key at {@code lowerIndex} must be below it. It is an exponential search.
   */
  private int skipLower(int lowerIndex, SortedRun other, int otherIndex) {
    int index = lowerIndex;
    int step = 1;
    for (; index + step < size && compare(index + step, other, otherIndex) < 0; step *= 2) {
      index += step;
    }
    for (step /= 2; step > 0; step /= 2) {
      if (index + step < size && compare(index + step, other, otherIndex) < 0) {
        index += step;
      }
    }
    return index + 1;
  }

  /** Returns the entries that were written at {@code minAddress} or later. */
  SortedRun filterFrom(long minAddress) {
    int keptCount = 0;
    for (int index = 0; index < size; index++) {
      keptCount += getAddress(index) >= minAddress ? 1 : 0;
    }
    if (keptCount == size) {
      return this;
    }
    long[] kept = new long[keptCount * ELEMENT_LONGS];
    for (int index = 0, keptIndex = 0; keptIndex < keptCount; index++) {
      if (getAddress(index) >= minAddress) {
        copyElement(index, kept, keptIndex++);
      }
    }
    return new SortedRun(pages, kept, keptCount, firstBatchNumber, lastBatchNumber);
  }

  /** Returns the index of the first key at or above {@code key}, or {@link #size}. */
  int findLowerBound(SearchKey key) {
    int low = 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compare(middle, key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the same as {@link #findLowerBound}, quickly if that is {@code hint} or the next. */
  int findLowerBoundNear(SearchKey key, int hint) {
    if (hint == 0 || compare(hint - 1, key) < 0) {
      for (int index = hint; index <= hint + 1; index++) {
        if (index == size || compare(index, key) >= 0) {
          return index;
        }
      }
    }
    return findLowerBound(key);
  }

  byte[] getKey(int index) {
    return pages.getKey(getAddress(index));
  }

  /** Returns null for a deletion. */
  byte @Nullable [] getValue(int index) {
    return pages.isDeletion(getAddress(index)) ? null : pages.getValue(getAddress(index));
  }

  long getAddress(int index) {
    return elements[index * ELEMENT_LONGS + 2] >>> LENGTH_BITS;
  }

  int compare(int index, SearchKey key) {
    int order = compareInline(index, key.high, key.low);
    if (order != 0) {
      return order;
    }
    int keyLength = Math.min(key.bytes.length, LONG_KEY_LENGTH);
    return getCappedLength(index) == LONG_KEY_LENGTH && keyLength == LONG_KEY_LENGTH
        ? pages.compareKey(getAddress(index), key.bytes)
        : getCappedLength(index) - keyLength;
  }

  int compare(int index, SortedRun other, int otherIndex) {
    int offset = otherIndex * ELEMENT_LONGS;
    int order = compareInline(index, other.elements[offset], other.elements[offset + 1]);
    if (order != 0) {
      return order;
    }
    // With equal inline words, a key that they hold whole is a prefix of the other.
    int otherLength = other.getCappedLength(otherIndex);
    return getCappedLength(index) == LONG_KEY_LENGTH && otherLength == LONG_KEY_LENGTH
        ? pages.compareKeys(getAddress(index), other.pages, other.getAddress(otherIndex))
        : getCappedLength(index) - otherLength;
  }

  private int compareInline(int index, long high, long low) {
    int offset = index * ELEMENT_LONGS;
    return elements[offset] != high
        ? Long.compareUnsigned(elements[offset], high)
        : Long.compareUnsigned(elements[offset + 1], low);
  }

  private int getCappedLength(int index) {
    return (int) elements[index * ELEMENT_LONGS + 2] & ((1 << LENGTH_BITS) - 1);
  }

  private void copyElement(int index, long[] target, int targetIndex) {
    for (int word = 0; word < ELEMENT_LONGS; word++) {
      target[targetIndex * ELEMENT_LONGS + word] = elements[index * ELEMENT_LONGS + word];
    }
  }

  private void copyElements(int index, long[] target, int targetIndex, int count) {
    System.arraycopy(
        elements,
        index * ELEMENT_LONGS,
        target,
        targetIndex * ELEMENT_LONGS,
        count * ELEMENT_LONGS);
  }
}
