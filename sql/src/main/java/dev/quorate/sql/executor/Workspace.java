package dev.quorate.sql.executor;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The memory limit and the temporary files of one execution. Closing it deletes the files. */
public final class Workspace implements AutoCloseable {
  /** Temporary files share a disk with the log, so they must leave it this much free space. */
  private static final long RESERVED_DISK_BYTES = 1L << 30;

  private static final long DISK_CHECK_INTERVAL_BYTES = 16L << 20;

  private final long memoryLimitBytes;
  private final Path temporaryDirectory;
  private final List<TemporaryFile> files = new ArrayList<>();
  private long uncheckedBytes;

  /** {@code memoryLimitBytes} applies to each operator that holds rows, like {@code work_mem}. */
  public Workspace(long memoryLimitBytes, Path temporaryDirectory) {
    this.memoryLimitBytes = memoryLimitBytes;
    this.temporaryDirectory = temporaryDirectory;
  }

  long getMemoryLimitBytes() {
    return memoryLimitBytes;
  }

  TemporaryFile createFile() {
    files.removeIf(TemporaryFile::isClosed);
    files.add(new TemporaryFile(temporaryDirectory, this::checkDiskSpace));
    return files.getLast();
  }

  private void checkDiskSpace(int writtenBytes) {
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

  @Override
  public void close() {
    files.forEach(TemporaryFile::close);
  }
}
