package dev.quorate.transaction;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.quorate.storage.rows.RowStore;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Semaphore;

/**
 * Divides the open file limit, so that clients cannot take the descriptors without which the log or
 * the row store halts the node. SQL sockets and temporary files share one pool. It is thread-safe.
 */
public final class FileDescriptorBudget {
  public static final FileDescriptorBudget PROCESS =
      new FileDescriptorBudget(
          ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
              .getMaxFileDescriptorCount(),
          Runtime.getRuntime().availableProcessors());

  /** For the JVM's files, the log, snapshots and the peers' sockets. */
  private static final int RESERVED_COUNT = 192;

  /** For the event loops and their forwarding channels. */
  private static final int RESERVED_COUNT_PER_CORE = 4;

  private static final int MAX_HTTP_CONNECTION_COUNT = 256;
  private static final int HTTP_DIVISOR = 64;

  /** What sessions leave of the pool, for cancel requests and temporary files. */
  private static final int MIN_SPARE_COUNT = 32;

  /** More than the sessions and temporary files that a node allows. */
  private static final int MAX_POOL_SIZE = 1 << 20;

  private final long fileLimit;
  private final int poolSize;
  private final Semaphore pool;

  FileDescriptorBudget(long fileLimit, int coreCount) {
    this.fileLimit = fileLimit;
    long reservedCount =
        fileLimit / RowStore.FILE_LIMIT_DIVISOR
            + getMaxHttpConnectionCount()
            + RESERVED_COUNT
            + (long) coreCount * RESERVED_COUNT_PER_CORE;
    poolSize = Math.clamp(fileLimit - reservedCount, 2 * MIN_SPARE_COUNT, MAX_POOL_SIZE);
    pool = new Semaphore(poolSize);
  }

  public long getFileLimit() {
    return fileLimit;
  }

  public int getMaxHttpConnectionCount() {
    return Math.clamp(fileLimit / HTTP_DIVISOR, 1, MAX_HTTP_CONNECTION_COUNT);
  }

  public int getMaxSessionCount() {
    return (int) Math.min(fileLimit - fileLimit / 4, poolSize - MIN_SPARE_COUNT);
  }

  /** Takes a descriptor from the pool until {@link #releaseDescriptor}, if one is free. */
  public boolean tryAcquireDescriptor() {
    return pool.tryAcquire();
  }

  public void releaseDescriptor() {
    pool.release();
  }

  /** Takes {@code count} descriptors until {@link #releaseDescriptors}, if that many are free. */
  public boolean tryAcquireDescriptors(int count) {
    return pool.tryAcquire(count);
  }

  public void releaseDescriptors(int count) {
    pool.release(count);
  }
}
