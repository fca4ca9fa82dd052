package dev.quorate.sql.executor;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** An append-only file that has no name, so it disappears when it is closed or the process dies. */
final class TemporaryFile implements AutoCloseable {
  private final FileChannel channel;
  private final IntConsumer writeListener;
  private long sizeBytes;
  private @Nullable Arena mapping;

  /** {@code writeListener} receives the size of each write, and may throw to refuse it. */
  TemporaryFile(Path directory, IntConsumer writeListener) {
    this.writeListener = writeListener;
    try {
      channel =
          FileChannel.open(
              Files.createTempFile(Files.createDirectories(directory), "spill", null),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    } catch (IOException e) {
      throw toSqlException(e);
    }
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  void append(ByteBuffer bytes) {
    writeListener.accept(bytes.remaining());
    try {
      while (bytes.hasRemaining()) {
        sizeBytes += channel.write(bytes, sizeBytes);
      }
    } catch (IOException e) {
      throw toSqlException(e);
    }
  }

  byte[] readBytes(long offset, int length) {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    try {
      while (bytes.hasRemaining()) {
        if (channel.read(bytes, offset + bytes.position()) < 0) {
          throw new IOException("the file ends before offset " + (offset + length));
        }
      }
    } catch (IOException e) {
      throw toSqlException(e);
    }
    return bytes.array();
  }

  /** Maps all that has been appended, for reading and writing until the file is closed. */
  @SuppressWarnings("MustBeClosedChecker") // close() closes the arena.
  MemorySegment mapContents() {
    mapping = Arena.ofShared();
    try {
      return channel.map(FileChannel.MapMode.READ_WRITE, 0, sizeBytes, mapping);
    } catch (IOException e) {
      throw toSqlException(e);
    }
  }

  boolean isClosed() {
    return !channel.isOpen();
  }

  @Override
  public void close() {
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

  private static SqlException toSqlException(IOException cause) {
    return new SqlException(SqlState.IO_ERROR, "could not access a temporary file: " + cause);
  }
}
