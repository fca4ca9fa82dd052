package dev.quorate.sql.ddl;

import java.util.Arrays;

/**
 * Decides from the first keys of an index whether they arrive in order. The few keys of a random
 * order that exceed all earlier ones must not be written early: they spread over the whole index,
 * so every later table file would overlap them and need a compaction.
 */
final class InputOrder {
  // The sample has several sorted blocks of entries, since the keys within one always ascend.
  private static final int MAX_SAMPLE_KEY_COUNT = 49_152;
  private static final int MAX_SAMPLE_BYTES = 4 << 20;

  private static final int MIN_ASCENDING_PERCENT = 60;

  private byte[] highestKey = {};
  private int sampleKeyCount;
  private long sampleBytes;
  private int ascendingCount;

  /** Returns whether {@link #addEntry} will always return false. */
  boolean isUnordered() {
    return isSampled() && 100 * ascendingCount < MIN_ASCENDING_PERCENT * sampleKeyCount;
  }

  private boolean isSampled() {
    return sampleKeyCount == MAX_SAMPLE_KEY_COUNT || sampleBytes > MAX_SAMPLE_BYTES;
  }

  /** Returns whether the sample was in order, and {@code key} is above all earlier keys. */
  boolean addEntry(byte[] key, int valueLength) {
    boolean isHighest = Arrays.compareUnsigned(key, highestKey) > 0;
    if (isHighest) {
      highestKey = key;
    }
    if (!isSampled()) {
      sampleKeyCount++;
      sampleBytes += (long) key.length + valueLength;
      ascendingCount += isHighest ? 1 : 0;
    }
    return isHighest && isSampled() && !isUnordered();
  }
}
