package dev.quorate.server.session;

import dev.quorate.server.execution.Reply;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.TemporaryFile;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The DataRow messages of a portal that the client has not read yet, addressable by row index.
 * Chunks beyond a memory limit go to a temporary file, which has no name and so never outlives the
 * process.
 */
final class RowSpool implements AutoCloseable {
  private static final int MAX_MEMORY_BYTES = 1 << 20;
  private static final long MAX_FILE_BYTES = 4L << 30;

  /** Consecutive rows, in {@code bytes} or, if that is null, at {@code fileOffset}. */
  private record Chunk(int rowCount, int length, byte @Nullable [] bytes, long fileOffset) {}

  private final SessionServices services;
  private final Executor eventLoop;
  private final NavigableMap<Long, Chunk> chunksByFirstRow = new TreeMap<>();
  private long rowCount;
  private long memoryBytes;
  private @Nullable TemporaryFile file;
  private boolean isClosed;

  /** A worker owns {@link #file} until this has completed. */
  private CompletableFuture<?> lastWrite = Steps.DONE;

  private long loadedFirstRow;
  private byte[] loadedBytes = {};

  /** The size of the loaded chunk, if that came from the file. */
  private int reservedLoadedBytes;

  /** The offset of each row of the loaded chunk, followed by the chunk's length. */
  private int[] loadedOffsets = {0};

  RowSpool(SessionServices services, Executor eventLoop) {
    this.services = services;
    this.eventLoop = eventLoop;
  }

  long getRowCount() {
    return rowCount;
  }

  /**
   * Appends {@code rows}, which holds exactly {@code count} DataRow messages. Until the result has
   * completed, only {@link #close} may be called.
   */
  CompletableFuture<?> append(byte[] rows, int count) {
    if (isClosed) {
      return Steps.DONE;
    }
    int length = rows.length;
    if (!services.memory().tryReserveRows(length)) {
      // Rows without a reservation must not accumulate while they wait for workers.
      addChunk(new Chunk(count, length, null, writeToFile(rows)));
      return Steps.DONE;
    }
    if (memoryBytes + length <= MAX_MEMORY_BYTES) {
      addChunk(new Chunk(count, length, rows, 0));
      memoryBytes += length;
      return Steps.DONE;
    }
    lastWrite =
        runOnWorker(() -> writeToFile(rows))
            .whenComplete((_, _) -> services.memory().releaseRows(length))
            .thenAccept(offset -> {
              checkOpen();
              addChunk(new Chunk(count, length, null, offset));
            });
    return lastWrite;
  }

  /** Returns whether the row at the zero-based {@code rowIndex} needs {@link #loadRow}. */
  boolean isSpilled(long rowIndex) {
    return !isClosed
        && rowIndex >= 0
        && rowIndex < rowCount
        && !isLoaded(rowIndex)
        && findChunk(rowIndex).getValue().bytes() == null;
  }

  /** Reads the chunk of a row that {@link #isSpilled} on a worker, and ignores any other row. */
  CompletableFuture<?> loadRow(long rowIndex) {
    if (!isSpilled(rowIndex)) {
      return Steps.DONE;
    }
    Map.Entry<Long, Chunk> entry = findChunk(rowIndex);
    Chunk chunk = entry.getValue();
    TemporaryFile source = Objects.requireNonNull(file);
    reserveLoadedBytes(chunk.length());
    return runOnWorker(() -> source.readBytes(chunk.fileOffset(), chunk.length()))
        .thenAccept(bytes -> {
          checkOpen();
          setLoadedChunk(entry, bytes);
        });
  }

  /** Returns the message of the row at {@code rowIndex}, for which {@link #isSpilled} is false. */
  ByteBuffer readRow(long rowIndex) {
    if (!isLoaded(rowIndex)) {
      Map.Entry<Long, Chunk> entry = findChunk(rowIndex);
      reserveLoadedBytes(0);
      setLoadedChunk(entry, Objects.requireNonNull(entry.getValue().bytes()));
    }
    int index = (int) (rowIndex - loadedFirstRow);
    int start = loadedOffsets[index];
    return ByteBuffer.wrap(loadedBytes, start, loadedOffsets[index + 1] - start);
  }

  /** Frees the chunks that end before {@code rowIndex}; they must not be read again. */
  void discardBefore(long rowIndex) {
    releaseChunksBefore(rowIndex);
    if (!isClosed && chunksByFirstRow.isEmpty() && file != null && file.getSizeBytes() > 0) {
      file.clear();
    }
  }

  private void releaseChunksBefore(long rowIndex) {
    for (var first = chunksByFirstRow.firstEntry();
        first != null && first.getKey() + first.getValue().rowCount() <= rowIndex;
        first = chunksByFirstRow.firstEntry()) {
      chunksByFirstRow.pollFirstEntry();
      if (first.getValue().bytes() != null) {
        memoryBytes -= first.getValue().length();
        services.memory().releaseRows(first.getValue().length());
      }
    }
  }

  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    releaseChunksBefore(rowCount);
    services.memory().resizeLoadedRows(reservedLoadedBytes, 0);
    var _ =
        lastWrite.whenComplete((_, _) -> {
          if (file != null) {
            file.close();
          }
        });
  }

  private void checkOpen() {
    if (isClosed) {
      throw new SqlException(SqlState.QUERY_CANCELED, "the session ended");
    }
  }

  private void addChunk(Chunk chunk) {
    chunksByFirstRow.put(rowCount, chunk);
    rowCount += chunk.rowCount();
  }

  /** Returns the offset of {@code rows} in the file. */
  private long writeToFile(byte[] rows) {
    if (file == null) {
      file = new TemporaryFile(services.temporaryDirectory());
    }
    long offset = file.getSizeBytes();
    if (offset + rows.length > MAX_FILE_BYTES) {
      throw new SqlException(
          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
          "the unread rows of a cursor exceed the limit of " + MAX_FILE_BYTES + " bytes");
    }
    file.append(ByteBuffer.wrap(rows));
    return offset;
  }

  private boolean isLoaded(long rowIndex) {
    return rowIndex >= loadedFirstRow && rowIndex < loadedFirstRow + loadedOffsets.length - 1;
  }

  private Map.Entry<Long, Chunk> findChunk(long rowIndex) {
    return Objects.requireNonNull(chunksByFirstRow.floorEntry(rowIndex));
  }

  private <T> CompletableFuture<T> runOnWorker(Supplier<T> fileAccess) {
    return services.runFetchTask(fileAccess, eventLoop);
  }

  private void reserveLoadedBytes(int sizeBytes) {
    services.memory().resizeLoadedRows(reservedLoadedBytes, sizeBytes);
    reservedLoadedBytes = sizeBytes;
  }

  private void setLoadedChunk(Map.Entry<Long, Chunk> entry, byte[] bytes) {
    Chunk chunk = entry.getValue();
    loadedBytes = bytes;
    loadedFirstRow = entry.getKey();
    loadedOffsets = new int[chunk.rowCount() + 1];
    for (int index = 0; index < chunk.rowCount(); index++) {
      int offset = loadedOffsets[index];
      loadedOffsets[index + 1] = offset + Reply.getMessageSize(loadedBytes, offset);
    }
  }
}
