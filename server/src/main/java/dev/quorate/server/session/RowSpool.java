package dev.quorate.server.session;

import dev.quorate.server.execution.Reply;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The DataRow messages of a portal that the client has not read yet, addressable by row index.
 * Chunks beyond a memory limit go to a temporary file, which has no name and so never outlives the
 * process.
 */
final class RowSpool implements AutoCloseable {
  /** For all cursors of a node, which must leave file descriptors for its log. */
  static final int MAX_FILE_COUNT = 1_024;

  private static final int MAX_MEMORY_BYTES = 1 << 20;
  private static final long MAX_FILE_BYTES = 4L << 30;

  /** Consecutive rows, in {@code bytes} or, if that is null, at {@code fileOffset}. */
  private record Chunk(int rowCount, int length, byte @Nullable [] bytes, long fileOffset) {}

  private final SessionServices services;
  private final NavigableMap<Long, Chunk> chunksByFirstRow = new TreeMap<>();
  private long rowCount;
  private long memoryBytes;
  private long fileBytes;
  private @Nullable FileChannel file;
  private boolean isClosed;

  private long loadedFirstRow;
  private byte[] loadedBytes = {};

  /** The offset of each row of the loaded chunk, followed by the chunk's length. */
  private int[] loadedOffsets = {0};

  RowSpool(SessionServices services) {
    this.services = services;
  }

  long getRowCount() {
    return rowCount;
  }

  /** Appends {@code rows}, which holds exactly {@code count} DataRow messages. */
  void append(byte[] rows, int count) {
    if (isClosed) {
      return;
    }
    if (memoryBytes + rows.length <= MAX_MEMORY_BYTES
        && services.memory().tryReserveRows(rows.length)) {
      chunksByFirstRow.put(rowCount, new Chunk(count, rows.length, rows, 0));
      memoryBytes += rows.length;
    } else {
      writeToFile(rows);
      chunksByFirstRow.put(rowCount, new Chunk(count, rows.length, null, fileBytes));
      fileBytes += rows.length;
    }
    rowCount += count;
  }

  /** Returns the message of the row at the zero-based {@code rowIndex}. */
  ByteBuffer readRow(long rowIndex) {
    if (rowIndex < loadedFirstRow || rowIndex >= loadedFirstRow + loadedOffsets.length - 1) {
      loadChunk(Objects.requireNonNull(chunksByFirstRow.floorEntry(rowIndex)));
    }
    int index = (int) (rowIndex - loadedFirstRow);
    int start = loadedOffsets[index];
    return ByteBuffer.wrap(loadedBytes, start, loadedOffsets[index + 1] - start);
  }

  /** Frees the chunks that end before {@code rowIndex}; they must not be read again. */
  void discardBefore(long rowIndex) {
    for (var first = chunksByFirstRow.firstEntry();
        first != null && first.getKey() + first.getValue().rowCount() <= rowIndex;
        first = chunksByFirstRow.firstEntry()) {
      chunksByFirstRow.pollFirstEntry();
      if (first.getValue().bytes() != null) {
        memoryBytes -= first.getValue().length();
        services.memory().releaseBytes(first.getValue().length());
      }
    }
    if (chunksByFirstRow.isEmpty()) {
      fileBytes = 0;
    }
  }

  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    discardBefore(rowCount);
    try {
      if (file != null) {
        services.cursorFileBudget().release();
        file.close();
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private void writeToFile(byte[] rows) {
    if (fileBytes + rows.length > MAX_FILE_BYTES) {
      throw new SqlException(
          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
          "the unread rows of a cursor exceed the limit of " + MAX_FILE_BYTES + " bytes");
    }
    try {
      if (file == null) {
        file = openFile();
      }
      for (ByteBuffer buffer = ByteBuffer.wrap(rows); buffer.hasRemaining(); ) {
        file.write(buffer, fileBytes + buffer.position());
      }
    } catch (IOException error) {
      throw new SqlException(SqlState.IO_ERROR, "cannot write a cursor's rows to disk: " + error);
    }
  }

  private FileChannel openFile() throws IOException {
    if (!services.cursorFileBudget().tryAcquire()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "this node has its limit of " + MAX_FILE_COUNT + " cursors with unread rows on disk");
    }
    try {
      return FileChannel.open(
          Files.createTempFile(services.temporaryDirectory(), "cursor", null),
          StandardOpenOption.READ,
          StandardOpenOption.WRITE,
          StandardOpenOption.DELETE_ON_CLOSE);
    } catch (IOException error) {
      services.cursorFileBudget().release();
      throw error;
    }
  }

  private void loadChunk(Map.Entry<Long, Chunk> entry) {
    Chunk chunk = entry.getValue();
    loadedBytes = chunk.bytes() != null ? chunk.bytes() : readFromFile(chunk);
    loadedFirstRow = entry.getKey();
    loadedOffsets = new int[chunk.rowCount() + 1];
    for (int index = 0; index < chunk.rowCount(); index++) {
      int offset = loadedOffsets[index];
      loadedOffsets[index + 1] = offset + Reply.getMessageSize(loadedBytes, offset);
    }
  }

  private byte[] readFromFile(Chunk chunk) {
    ByteBuffer buffer = ByteBuffer.allocate(chunk.length());
    try {
      while (buffer.hasRemaining()) {
        if (Objects.requireNonNull(file).read(buffer, chunk.fileOffset() + buffer.position()) < 0) {
          throw new IOException("the file is truncated");
        }
      }
    } catch (IOException error) {
      throw new SqlException(SqlState.IO_ERROR, "cannot read a cursor's rows from disk: " + error);
    }
    return buffer.array();
  }
}
