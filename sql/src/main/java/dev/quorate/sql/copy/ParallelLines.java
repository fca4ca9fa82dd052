package dev.quorate.sql.copy;

import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.HelperThreads;
import dev.quorate.sql.executor.Workspace;
import dev.quorate.sql.runtime.ExecutionContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads ahead in a large input, and lets helper threads parse chunks of its lines. A helper stops
 * at a line that fails or needs the session, and the statement parses the rest of that chunk
 * itself. So rows, errors and effects are those of a serial run. See journal/bulk-loads.md.
 */
final class ParallelLines {
  /** A line of the input. {@code values} is null unless a helper has parsed it. */
  static final class Line {
    final byte[] bytes;
    final int length;
    final long number;
    Object @Nullable [] values;
    byte @Nullable [] encodedRow;

    Line(byte[] bytes, int length, long number) {
      this.bytes = bytes;
      this.length = length;
      this.number = number;
    }
  }

  private record Chunk(ArrayDeque<Line> lines, CompletableFuture<@Nullable ParseResult> parsing) {}

  private sealed interface ParseResult {}

  private record ParsedLines(boolean isComplete) implements ParseResult {}

  /**
   * The encoded rows of all lines, which the statement reads sequentially instead of their objects.
   */
  private record PackedRows(byte[] bytes, int[] ends) implements ParseResult {}

  /** Less input takes only milliseconds. */
  private static final int SERIAL_INPUT_BYTES = 1 << 20;

  private static final int CHUNK_BYTES = 128 << 10;

  /** The objects of a line, and of each of its values. */
  private static final int OBJECT_BYTES = 32;

  /** A chunk with its values and encoded rows. */
  private static final int CHUNK_MEMORY_BYTES = 4 * CHUNK_BYTES;

  /** A helper's reservation ends with its task, so it leaves no more than this to the statement. */
  private static final int MAX_PARSED_CHUNK_BYTES = 16 * CHUNK_BYTES;

  private static final int MAX_CHUNK_COUNT = 8;

  /** The errors that belong to a line, and so must follow those of earlier lines. */
  private static final Set<SqlState> INPUT_ERRORS =
      Set.of(
          SqlState.BAD_COPY_FILE_FORMAT,
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          SqlState.UNTRANSLATABLE_CHARACTER);

  private final LineReader reader;
  private final CopyOptions options;
  private final List<Column> columns;
  private final ExecutionContext context;
  private final @Nullable RowEncoder rowEncoder;
  private final Workspace.Reservation memory;
  private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();
  private ArrayDeque<Line> readyLines = new ArrayDeque<>();
  private int maxChunkCount;
  private long inputBytes;

  /** Whether the reader is at the end, at a failure, or at a line that is too long for a chunk. */
  private boolean isStopped;

  private @Nullable Line longLine;
  private @Nullable RuntimeException failure;

  /** Helpers also apply {@code rowEncoder}, which must be thread-safe, to the values of a line. */
  ParallelLines(
      LineReader reader,
      CopyOptions options,
      List<Column> columns,
      ExecutionContext context,
      @Nullable RowEncoder rowEncoder) {
    this.reader = reader;
    this.options = options;
    this.columns = columns;
    this.context = context;
    this.rowEncoder = rowEncoder;
    memory = context.getWorkspace().createReservation();
    maxChunkCount =
        Math.min(MAX_CHUNK_COUNT, 2 * context.getSession().getSettings().getMaxHelperCount());
  }

  /** Returns the number of the line at which {@link #takeLine} has failed or ended. */
  long getLastReadLineNumber() {
    return reader.getLineNumber();
  }

  /**
   * Returns the next line, which is valid until the next call, or null at the end. It first passes
   * any packed rows before that line to the row encoder.
   */
  @Nullable Line takeLine() throws IOException {
    boolean hasChunk = inputBytes >= SERIAL_INPUT_BYTES;
    while (readyLines.isEmpty() && hasChunk) {
      hasChunk = takeChunk();
    }
    if (!readyLines.isEmpty()) {
      return readyLines.removeFirst();
    }
    if (failure != null) {
      throw failure;
    }
    if (!isStopped) {
      return readLine();
    }
    Line line = longLine;
    longLine = null;
    isStopped = line == null;
    return line;
  }

  /** Returns false if the next line is in no chunk. */
  private boolean takeChunk() throws IOException {
    // Lines that have arrived never wait for the client to send more.
    while (!isStopped
        && chunks.size() < maxChunkCount
        && (chunks.isEmpty() || reader.hasBufferedInput())
        && memory.tryCover((chunks.size() + 2L) * CHUNK_MEMORY_BYTES)) {
      chunks.addLast(startChunk());
    }
    Chunk chunk = chunks.pollFirst();
    if (chunk == null) {
      return false;
    }
    switch (chunk.parsing.join()) {
      case PackedRows(byte[] bytes, int[] ends) ->
          Objects.requireNonNull(rowEncoder).loadRows(bytes, ends);
      case ParsedLines(boolean isComplete) -> {
        // Otherwise the statement is about to fail, or its values need the session or much memory.
        maxChunkCount = isComplete ? maxChunkCount : 0;
        readyLines = chunk.lines;
      }
      case null -> readyLines = chunk.lines;
    }
    return true;
  }

  private Chunk startChunk() throws IOException {
    ArrayDeque<Line> lines = new ArrayDeque<>();
    try {
      for (int sizeBytes = 0;
          !isStopped
              && sizeBytes < CHUNK_BYTES
              && (lines.isEmpty() || reader.hasBufferedInput()); ) {
        Line line = readLine();
        if (line == null || line.length >= CHUNK_BYTES / 4) {
          isStopped = true;
          longLine = line;
        } else {
          lines.addLast(new Line(Arrays.copyOf(line.bytes, line.length), line.length, line.number));
          sizeBytes += line.length + OBJECT_BYTES * (1 + columns.size()) / 4;
        }
      }
    } catch (SqlException e) {
      if (!INPUT_ERRORS.contains(e.getState())) {
        throw e;
      }
      isStopped = true;
      failure = e;
    }
    LineParser parser = new LineParser(options, columns, new DetachedTypeContext(context));
    return new Chunk(lines, HelperThreads.trySupply(() -> parseLines(parser, lines)));
  }

  private @Nullable Line readLine() throws IOException {
    if (!reader.readLine()) {
      return null;
    }
    inputBytes += reader.line.length + 1;
    return new Line(reader.line.bytes, reader.line.length, reader.getLineNumber());
  }

  private ParseResult parseLines(LineParser parser, ArrayDeque<Line> lines) {
    boolean isLoadable = rowEncoder != null;
    long parsedBytes = 0;
    try {
      for (Line line : lines) {
        Object[] values = new Object[columns.size()];
        parsedBytes += parser.parseLine(line.bytes, line.length, values);
        if (parsedBytes > MAX_PARSED_CHUNK_BYTES) {
          return new ParsedLines(false);
        }
        if (rowEncoder != null) {
          Object[] row = rowEncoder.completeRow(values);
          line.encodedRow = rowEncoder.encodeRow(row);
          isLoadable = isLoadable && rowEncoder.isLoadable(row);
        }
        line.values = values;
      }
      return isLoadable ? packRows(lines) : new ParsedLines(true);
    } catch (RuntimeException | StackOverflowError _) {
      return new ParsedLines(false);
    }
  }

  private static PackedRows packRows(ArrayDeque<Line> lines) {
    ByteBuffer rows =
        ByteBuffer.allocate(
            lines.stream().mapToInt(line -> Objects.requireNonNull(line.encodedRow).length).sum());
    int[] ends = new int[lines.size()];
    for (int index = 0; index < ends.length; index++) {
      rows.put(Objects.requireNonNull(lines.removeFirst().encodedRow));
      ends[index] = rows.position();
    }
    return new PackedRows(rows.array(), ends);
  }
}
