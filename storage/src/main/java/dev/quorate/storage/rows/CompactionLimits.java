package dev.quorate.storage.rows;

/**
 * The settings of compaction that depend on the size of the store.
 *
 * @param level0FileCount the number of files at which level 0 is compacted
 * @param baseFileBytes the size of a file in the first two levels. It doubles with each further one
 */
record CompactionLimits(int level0FileCount, long baseFileBytes) {
  /** The base level drains a file at a time, so smaller ones let level 0 overfill it sooner. */
  private static final long MIN_BASE_FILE_BYTES = 64 << 20;

  private static final long MAX_BASE_FILE_BYTES = 256 << 20;

  static CompactionLimits compute(long storedBytes, long cacheBytes, int maxOpenFiles) {
    // Each file of level 0 costs a scan a seek, which matters where all blocks are cached.
    int level0FileCount = storedBytes > cacheBytes ? 6 : 4;
    // At terabytes, the last level's files are at least 8 times this size, so all can stay open.
    long baseFileBytes = Long.highestOneBit(storedBytes / maxOpenFiles / 2);
    return new CompactionLimits(
        level0FileCount, Math.clamp(baseFileBytes, MIN_BASE_FILE_BYTES, MAX_BASE_FILE_BYTES));
  }

  long getMaxCompactionBytes() {
    return 64 * baseFileBytes;
  }

  boolean exceeds(CompactionLimits other) {
    return level0FileCount > other.level0FileCount || baseFileBytes > other.baseFileBytes;
  }
}
