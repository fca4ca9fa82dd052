package dev.quorate.storage.rows;

/** Whether a reader's thread may wait for the disk, as an event loop may not, and hold a row. */
public interface DiskPolicy {
  /** For a thread that may always wait. */
  DiskPolicy ALWAYS =
      new DiskPolicy() {
        @Override
        public boolean mayReadDisk() {
          return true;
        }

        @Override
        public void requireDiskAccess() {
          // Always satisfied.
        }
      };

  boolean mayReadDisk();

  /** Throws the reader's own exception unless {@link #mayReadDisk}. */
  void requireDiskAccess();

  /**
   * Returns whether a reader without {@link #mayReadDisk} has the CPU time for one more lookup or
   * seek in files that the page cache holds, and counts it.
   */
  default boolean tryChargeResidentRead() {
    return false;
  }

  /** Returns whether the blocks that a scan reads from files should enter the block cache. */
  default boolean fillsBlockCache() {
    return true;
  }

  /** Throws the reader's own exception if it is to stop waiting. */
  default void checkInterrupt() {}

  /** Throws the reader's own exception if it has no memory for a wide row. It must not wait. */
  default void reserveRow(int sizeBytes) {}
}
