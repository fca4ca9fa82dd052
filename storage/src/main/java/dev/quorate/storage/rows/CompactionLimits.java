package dev.quorate.storage.rows;

/**
 * The settings of compaction that depend on the size of the store.
 *
 * @param baseFileBytes the size of a file in the first two levels. It doubles with each further one
 */
record CompactionLimits(long baseFileBytes) {
  /**
   * The number of files at which level 0 is compacted. Each costs a scan a seek, but each
   * compaction rewrites the whole base level.
   */
  static final int LEVEL0_FILE_COUNT = 6;

  /** The base level drains a file at a time, so smaller ones let level 0 overfill it sooner. */
  private static final long MIN_BASE_FILE_BYTES = 64 << 20;

  private static final long MAX_BASE_FILE_BYTES = 256 << 20;

  static CompactionLimits compute(long storedBytes, int maxOpenFiles) {
    // At terabytes, the last level's files are at least 8 times this size, so all can stay open.
    long baseFileBytes = Long.highestOneBit(storedBytes / maxOpenFiles / 2);
    return new CompactionLimits(
        Math.clamp(baseFileBytes, MIN_BASE_FILE_BYTES, MAX_BASE_FILE_BYTES));
  }

  long getMaxCompactionBytes() {
    return 64 * baseFileBytes;
  }

  boolean exceeds(CompactionLimits other) {
    return baseFileBytes > other.baseFileBytes;
  }
}
