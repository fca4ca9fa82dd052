package dev.quorate.storage.rows;

/** Whether a reader's thread may wait for the disk. An event loop may not. */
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
}
