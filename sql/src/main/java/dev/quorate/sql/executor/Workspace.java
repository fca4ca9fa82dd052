package dev.quorate.sql.executor;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The memory and the temporary files of one execution. Closing it frees both. It is thread-safe,
 * but one thread at a time uses a reservation.
 */
public final class Workspace implements AutoCloseable {
  /** Temporary files share a disk with the log, so they must leave it this much free space. */
  private static final long RESERVED_DISK_BYTES = 1L << 30;

  private static final long DISK_CHECK_INTERVAL_BYTES = 16L << 20;

  /** What each operator may hold without the pool, and the unit in which it takes more. */
  private static final long MEMORY_UNIT_BYTES = 256 << 10;

  private final long memoryLimitBytes;
  private final MemoryPool pool;
  private final Path temporaryDirectory;
  private final List<TemporaryFile> files = new ArrayList<>();
  private long uncheckedBytes;
  private long pooledBytes;

  /** {@code memoryLimitBytes} applies to each operator that holds rows, like {@code work_mem}. */
  public Workspace(long memoryLimitBytes, MemoryPool pool, Path temporaryDirectory) {
    this.pool = pool;
    this.memoryLimitBytes = memoryLimitBytes;
    this.temporaryDirectory = temporaryDirectory;
  }

  Reservation createReservation() {
    return new Reservation(true);
  }

  /** Returns a reservation for state that cannot spill, and so is limited only by the pool. */
  Reservation createUnspillableReservation() {
    return new Reservation(false);
  }

  synchronized TemporaryFile createFile() {
    files.removeIf(TemporaryFile::isClosed);
    files.add(new TemporaryFile(temporaryDirectory, this::checkDiskSpace));
    return files.getLast();
  }

  private synchronized void checkDiskSpace(int writtenBytes) {
    uncheckedBytes += writtenBytes;
    if (uncheckedBytes < DISK_CHECK_INTERVAL_BYTES) {
      return;
    }
    uncheckedBytes = 0;
    if (temporaryDirectory.toFile().getUsableSpace() < RESERVED_DISK_BYTES) {
      throw new SqlException(
          SqlState.DISK_FULL,
          "could not write to a temporary file: less than %d MiB of disk space is free"
              .formatted(RESERVED_DISK_BYTES >> 20));
    }
  }

  private synchronized boolean tryAcquireUnit(boolean mayOverdraw) {
    boolean isAcquired = pool.tryAcquire(MEMORY_UNIT_BYTES, mayOverdraw);
    pooledBytes += isAcquired ? MEMORY_UNIT_BYTES : 0;
    return isAcquired;
  }

  private synchronized void releaseBytes(long bytes) {
    // Closing the workspace has already released everything.
    if (pooledBytes > 0) {
      pool.release(bytes);
      pooledBytes -= bytes;
    }
  }

  @Override
  public synchronized void close() {
    releaseBytes(pooledBytes);
    files.forEach(TemporaryFile::close);
  }

  /** The memory of one operator. */
  final class Reservation {
    private final boolean canSpill;
    private long limitBytes;
    private long acquiredBytes;

    private Reservation(boolean canSpill) {
      this.canSpill = canSpill;
      this.limitBytes = canSpill ? memoryLimitBytes : Long.MAX_VALUE;
    }

    /** Returns whether the operator may hold {@code bytes}. After a refusal it gets no more. */
    boolean tryCover(long bytes) {
      while (bytes < limitBytes && bytes >= MEMORY_UNIT_BYTES + acquiredBytes) {
        if (tryAcquireUnit(!canSpill)) {
          acquiredBytes += MEMORY_UNIT_BYTES;
        } else {
          limitBytes = MEMORY_UNIT_BYTES + acquiredBytes;
        }
      }
      return bytes < limitBytes;
    }

    /** Throws 53200 unless the operator may hold {@code bytes} for {@code purpose}. */
    void require(long bytes, String purpose) {
      if (!tryCover(bytes)) {
        throw new SqlException(
            SqlState.OUT_OF_MEMORY,
            "out of memory: %s needs more than %d bytes".formatted(purpose, limitBytes));
      }
    }

    void release() {
      if (acquiredBytes > 0) {
        releaseBytes(acquiredBytes);
        acquiredBytes = 0;
      }
    }
  }
}
