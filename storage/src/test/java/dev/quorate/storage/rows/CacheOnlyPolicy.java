package dev.quorate.storage.rows;

/** The policy of an event loop, which must not read a file. */
enum CacheOnlyPolicy implements DiskPolicy {
  INSTANCE;

  /** Thrown by a read that misses the caches. */
  static final class DiskReadException extends RuntimeException {
    private static final long serialVersionUID = 1;

    DiskReadException() {
      super(null, null, false, false);
    }
  }

  @Override
  public boolean mayReadDisk() {
    return false;
  }

  @Override
  public void requireDiskAccess() {
    throw new DiskReadException();
  }
}
