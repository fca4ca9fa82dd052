package dev.quorate.storage.rows;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The key prefixes of one length in one section, while the {@link PrefixCache} maintains them. A
 * section is a table prefix and the next byte, which for an integer column determines its length.
 *
 * <p>Its credit is what the cache has saved less what it has cost, in steps of an iterator.
 */
final class PrefixFamily {
  static final int SECTION_BYTES = Keys.TABLE_PREFIX_BYTES + 1;

  /** What a seek or a lookup in RocksDB costs when its memory is not in the processor's cache. */
  static final int SEEK_COST = 48;

  /** Readers count one hit in this many, so that they rarely write to shared memory. */
  static final int SAMPLING_INTERVAL = 16;

  private static final int MAX_READ_AHEAD_ROW_COUNT = 64;

  /** The read-ahead grows with the evidence that scans will go on. */
  private static final int LOADS_PER_READ_AHEAD_ROW = 128;

  final long section;
  final int prefixLength;

  /** Earlier snapshots may not use the entries, since the writes before it did not update them. */
  final long firstBatchNumber;

  /** Distinguishes the entries from those of a removed family, which are stale. */
  private final int id;

  private final long maxCredit;
  private final AtomicLong credit;
  private final AtomicLong loadCount = new AtomicLong();

  PrefixFamily(int id, byte[] prefix, long firstBatchNumber, long maxCredit) {
    this.id = id;
    this.firstBatchNumber = firstBatchNumber;
    this.maxCredit = maxCredit;
    section = getSection(ByteStringCodec.readWord(prefix, 0));
    prefixLength = prefix.length;
    credit = new AtomicLong(maxCredit);
  }

  /** Returns the section of a key that starts with {@code firstWord}. */
  static long getSection(long firstWord) {
    return firstWord >>> (Long.SIZE - SECTION_BYTES * Byte.SIZE);
  }

  /** Returns the key in the {@link RowCache} for the prefix of {@code key}. No row has that key. */
  byte[] createEntryKey(byte[] key) {
    int variableBytes = prefixLength - SECTION_BYTES;
    return InternalKeySpace.PREFIX_ROWS
        .startKey(Integer.BYTES + variableBytes)
        .putInt(id)
        .put(key, SECTION_BYTES, variableBytes)
        .array();
  }

  /** Counts a load, and returns how many rows it may read after those of its own prefix. */
  int startLoad() {
    return (int)
        Math.min(loadCount.incrementAndGet() / LOADS_PER_READ_AHEAD_ROW, MAX_READ_AHEAD_ROW_COUNT);
  }

  void recordHit() {
    if (ThreadLocalRandom.current().nextInt(SAMPLING_INTERVAL) == 0 && credit.get() < maxCredit) {
      credit.addAndGet(SAMPLING_INTERVAL * SEEK_COST);
    }
  }

  void recordCost(int cost) {
    credit.addAndGet(-cost);
  }

  boolean hasCredit() {
    return credit.get() > 0;
  }
}
