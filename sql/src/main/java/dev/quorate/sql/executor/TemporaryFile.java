package dev.quorate.sql.executor;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.transaction.FileDescriptorBudget;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * An append-only file that has no name, so it disappears when it is closed or the process dies.
 * Such files share a disk and the process's descriptors with the log, and leave it enough of both.
 */
public final class TemporaryFile implements AutoCloseable {
  private static final long RESERVED_DISK_BYTES = 1L << 30;
  private static final long DISK_CHECK_INTERVAL_BYTES = 256 << 10;
  private static final int MAX_FILE_COUNT = 1_024;
  private static final Semaphore FILE_PERMITS = new Semaphore(MAX_FILE_COUNT);
  private static final FileDescriptorBudget DESCRIPTORS = FileDescriptorBudget.PROCESS;

  /** The JDK copies each transfer through a direct buffer of its size, which the thread keeps. */
  private static final int MAX_TRANSFER_BYTES = 64 << 10;

  private final Path directory;
  private final Counters<DatabaseCounter> counters;
  private final FileChannel channel;
  private long checkedSizeBytes;
  private long sizeBytes;
  private boolean isClosed;
  private @Nullable Arena mapping;

  /** Creates the file, or throws 53000 if the process has too many. */
  public TemporaryFile(Path directory) {
    this(directory, new Counters<>(DatabaseCounter.class));
  }

  TemporaryFile(Path directory, Counters<DatabaseCounter> counters) {
    this.counters = counters;
    this.directory = directory;
    if (!FILE_PERMITS.tryAcquire()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "this node has its limit of "
              + MAX_FILE_COUNT
              + " temporary files for sorts and cursors");
    }
    if (!DESCRIPTORS.tryAcquireDescriptor()) {
      FILE_PERMITS.release();
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "cannot create a temporary file: clients use their share of this node's open file limit of "
              + DESCRIPTORS.getFileLimit());
    }
    try {
      channel =
          FileChannel.open(
              Files.createTempFile(Files.createDirectories(directory), "spill", null),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    } catch (IOException e) {
      releasePermits();
      throw toSqlException(e);
    }
    counters.increment(DatabaseCounter.TEMPORARY_FILES);
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Throws 53100 if the disk would be left with too little space. */
  public void append(ByteBuffer bytes) {
    if (sizeBytes + bytes.remaining() > checkedSizeBytes) {
      checkDiskSpace(bytes.remaining() + DISK_CHECK_INTERVAL_BYTES);
    }
    try {
      while (bytes.hasRemaining()) {
        int writtenBytes = channel.write(sliceTransfer(bytes), sizeBytes);
        bytes.position(bytes.position() + writtenBytes);
        sizeBytes += writtenBytes;
        counters.add(DatabaseCounter.TEMPORARY_BYTES, writtenBytes);
      }
    } catch (IOException e) {
      throw toSqlException(e);
    }
  }

  /** Allocates blocks for a mapping, so a full disk is an error here and not a SIGBUS later. */
  void appendZeros(long byteCount) {
    byte[] zeros = new byte[MAX_TRANSFER_BYTES];
    for (long remaining = byteCount; remaining > 0; remaining -= zeros.length) {
      append(ByteBuffer.wrap(zeros, 0, (int) Math.min(remaining, zeros.length)));
    }
  }

  /** Discards the contents, and frees their disk space. */
  public void clear() {
    try {
      channel.truncate(0);
    } catch (IOException e) {
      throw toSqlException(e);
    }
    sizeBytes = 0;
    checkedSizeBytes = 0;
  }

  public byte[] readBytes(long offset, int length) {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    try {
      while (bytes.hasRemaining()) {
        int readBytes = channel.read(sliceTransfer(bytes), offset + bytes.position());
        if (readBytes < 0) {
          throw new IOException("the file ends before offset " + (offset + length));
        }
        bytes.position(bytes.position() + readBytes);
      }
    } catch (IOException e) {
      throw toSqlException(e);
    }
    return bytes.array();
  }

  /** Maps the bytes from {@code offset} on, for reading and writing until the file is closed. */
  @SuppressWarnings("MustBeClosedChecker") // close() closes the arena.
  MemorySegment mapContents(long offset) {
    mapping = Arena.ofShared();
    try {
      return channel.map(FileChannel.MapMode.READ_WRITE, offset, sizeBytes - offset, mapping);
    } catch (IOException e) {
      throw toSqlException(e);
    }
  }

  boolean isClosed() {
    return isClosed;
  }

  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    releasePermits();
    if (mapping != null) {
      mapping.close();
      mapping = null;
    }
    try {
      channel.close();
    } catch (IOException e) {
      throw toSqlException(e);
    }
  }

  private static void releasePermits() {
    FILE_PERMITS.release();
    DESCRIPTORS.releaseDescriptor();
  }

  private void checkDiskSpace(long addedBytes) {
    if (directory.toFile().getUsableSpace() - addedBytes < RESERVED_DISK_BYTES) {
      throw new SqlException(
          SqlState.DISK_FULL,
          "could not write to a temporary file: less than %d MiB of disk space is free"
              .formatted(RESERVED_DISK_BYTES >> 20));
    }
    checkedSizeBytes = sizeBytes + addedBytes;
  }

  private static ByteBuffer sliceTransfer(ByteBuffer bytes) {
    return bytes.slice(bytes.position(), Math.min(bytes.remaining(), MAX_TRANSFER_BYTES));
  }

  private static SqlException toSqlException(IOException cause) {
    return new SqlException(SqlState.IO_ERROR, "could not access a temporary file: " + cause);
  }
}
