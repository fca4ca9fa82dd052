package dev.quorate.server.archive;

import dev.quorate.replication.LogEvent;
import dev.quorate.replication.MalformedDataException;
import dev.quorate.storage.log.CorruptDataException;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/** Reads a range of an archive's events in order, and checks each one. */
public final class ArchiveReader implements Closeable {
  private static final int INPUT_BUFFER_BYTES = 64 << 10;
  private static final int BATCH_BYTES = 4 << 20;
  private static final int PROGRESS_INTERVAL_EVENTS = 1 << 12;

  private final NavigableMap<Long, Path> filesByFirstLsn;
  private final long fromLsn;
  private final long toLsn;
  private final LongConsumer progressListener;

  private @Nullable InputStream fileInput;

  /** It is not buffered: reading ahead could fail on the torn bytes after the last event. */
  private @Nullable DataInputStream input;

  private long fileFirstLsn;
  private long nextFileLsn;
  private long nextLsn;

  ArchiveReader(
      NavigableMap<Long, Path> filesByFirstLsn,
      long fromLsn,
      long toLsn,
      LongConsumer progressListener) {
    this.filesByFirstLsn = filesByFirstLsn;
    this.fromLsn = fromLsn;
    this.toLsn = toLsn;
    this.progressListener = progressListener;
    nextLsn = Objects.requireNonNull(filesByFirstLsn.floorKey(fromLsn));
    nextFileLsn = nextLsn;
  }

  public boolean hasNext() {
    return Math.max(nextLsn, fromLsn) <= toLsn;
  }

  /** Returns the next few MiB of events, or none at the end of the range. */
  public List<LogEvent> readBatch() throws IOException {
    List<LogEvent> events = new ArrayList<>();
    for (long batchBytes = 0; batchBytes < BATCH_BYTES && hasNext(); ) {
      events.add(readEvent());
      batchBytes += events.getLast().getEncodedSize();
    }
    return events;
  }

  /**
   * Returns the next event, which {@link #hasNext} has promised.
   *
   * @throws CorruptDataException if it is damaged or missing
   */
  public LogEvent readEvent() throws IOException {
    try {
      LogEvent event;
      do {
        event = decodeEvent();
      } while (event.getLsn() < fromLsn);
      if (event.getLsn() % PROGRESS_INTERVAL_EVENTS == 0) {
        progressListener.accept(event.getLsn());
      }
      return event;
    } catch (EOFException _) {
      throw new CorruptDataException(
          "the archive is incomplete: LSN %d is missing. Either %s is truncated or damaged, or the next file is missing"
              .formatted(nextLsn, filesByFirstLsn.get(fileFirstLsn)));
    } catch (ZipException | MalformedDataException e) {
      throw new CorruptDataException(
          "the archive is damaged: %s is unreadable from LSN %d: %s"
              .formatted(filesByFirstLsn.get(fileFirstLsn), nextLsn, e.getMessage()));
    }
  }

  private LogEvent decodeEvent() throws IOException {
    if (nextLsn == nextFileLsn) {
      openNextFile();
    }
    DataInputStream source = Objects.requireNonNull(input);
    int size = source.readInt();
    if (size < LogEvent.HEADER_BYTES || size - LogEvent.HEADER_BYTES > LogEvent.MAX_PAYLOAD_BYTES) {
      throw new MalformedDataException("invalid log event size " + size);
    }
    byte[] bytes = new byte[size];
    source.readFully(bytes, Integer.BYTES, size - Integer.BYTES);
    LogEvent event = LogEvent.readFrom(ByteBuffer.wrap(bytes).putInt(0, size));
    if (event.getLsn() != nextLsn) {
      throw new MalformedDataException("it has LSN " + event.getLsn() + " there");
    }
    nextLsn++;
    return event;
  }

  private void openNextFile() throws IOException {
    close();
    fileFirstLsn = nextFileLsn;
    nextFileLsn = Objects.requireNonNullElse(filesByFirstLsn.higherKey(nextLsn), Long.MAX_VALUE);
    fileInput = Files.newInputStream(Objects.requireNonNull(filesByFirstLsn.get(fileFirstLsn)));
    input = new DataInputStream(new GZIPInputStream(fileInput, INPUT_BUFFER_BYTES));
  }

  @Override
  public void close() throws IOException {
    if (input != null) {
      input.close();
    }
    if (fileInput != null) {
      fileInput.close(); // It has no wrapper if its gzip header was invalid.
    }
  }
}
