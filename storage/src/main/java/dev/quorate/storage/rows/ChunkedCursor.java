package dev.quorate.storage.rows;

import dev.quorate.storage.rows.RowBatch.KeyRange;
import java.util.ArrayDeque;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Copies a few rows at a time, and has no native iterator between calls. A native iterator keeps a
 * file of each level open for as long as its client likes, regardless of {@code max_open_files}.
 */
final class ChunkedCursor implements StoredCursor {
  private static final int MAX_CHUNK_BYTES = 16 << 10;
  private static final int MAX_CHUNK_ROW_COUNT = 256;

  private record Row(byte[] key, byte[] value) {}

  private final Function<KeyRange, StoredCursor> cursorFactory;
  private final boolean reverse;

  /** Its first element is the current row. */
  private final ArrayDeque<Row> chunk = new ArrayDeque<>();

  private @Nullable KeyRange unreadRange;

  /** Doubles with each chunk, so that a scan for one row crosses no tombstones beyond it. */
  private int chunkRowLimit = 1;

  ChunkedCursor(KeyRange range, boolean reverse, Function<KeyRange, StoredCursor> cursorFactory) {
    unreadRange = range;
    this.reverse = reverse;
    this.cursorFactory = cursorFactory;
  }

  @Override
  public boolean next() {
    chunk.pollFirst();
    if (chunk.isEmpty() && unreadRange != null) {
      unreadRange = readChunk(unreadRange);
      chunkRowLimit = Math.min(2 * chunkRowLimit, MAX_CHUNK_ROW_COUNT);
    }
    return !chunk.isEmpty();
  }

  /** Returns the rest of {@code range}, or null if the chunk reached its end. */
  private @Nullable KeyRange readChunk(KeyRange range) {
    try (StoredCursor rows = cursorFactory.apply(range)) {
      for (long sizeBytes = 0; sizeBytes < MAX_CHUNK_BYTES && chunk.size() < chunkRowLimit; ) {
        if (!rows.next()) {
          return null;
        }
        if (!chunk.isEmpty() && rows.getValueLength() >= WideRows.MIN_WIDE_BYTES) {
          // Memory for a wide row is reserved only in the step that reaches it.
          break;
        }
        Row row = new Row(rows.getKey(), rows.getValue());
        chunk.addLast(row);
        sizeBytes += (long) row.key().length + row.value().length;
      }
    }
    byte[] lastKey = chunk.getLast().key();
    return reverse
        ? new KeyRange(range.from(), lastKey)
        : new KeyRange(Keys.getSuccessor(lastKey), range.to());
  }

  @Override
  public byte[] getKey() {
    return chunk.getFirst().key();
  }

  @Override
  public int getValueLength() {
    return getValue().length;
  }

  @Override
  public byte[] getValue() {
    return chunk.getFirst().value();
  }

  @Override
  public void close() {
    chunk.clear();
    unreadRange = null;
  }
}
