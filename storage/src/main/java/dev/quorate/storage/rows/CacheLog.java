package dev.quorate.storage.rows;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_CHAR;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * The entries of the {@link RowCache}, in circular logs off the heap. Appends to one log are
 * serialized. A read takes no lock: it copies the entry, and then checks that the log has not
 * wrapped around to it.
 *
 * <p>An address is a position, which only grows, above the number of a log. It is never 0.
 */
final class CacheLog {
  static final int LOG_COUNT = 64;
  static final int MAX_ROW_BYTES = 2 << 10;

  private static final int CHUNK_BYTES = 32 << 10;
  private static final int ALIGNMENT = Long.BYTES;

  // An entry is its batch number, the key and value lengths, the key, and the value.
  private static final int KEY_LENGTH_OFFSET = Long.BYTES;
  private static final int VALUE_LENGTH_OFFSET = KEY_LENGTH_OFFSET + Character.BYTES;
  private static final int KEY_OFFSET = VALUE_LENGTH_OFFSET + Character.BYTES;

  /** The append state of one log, and its monitor. */
  private static final class Head {
    long position = CHUNK_BYTES;
  }

  private final Arena arena;
  private final int chunksPerLog;

  /** Allocated as a log first reaches them, so a small database takes little memory. */
  private final @Nullable MemorySegment[] chunks;

  private final Head[] heads = new Head[LOG_COUNT];

  /** For each log, the lowest position that is intact. Raised before a chunk is overwritten. */
  private final AtomicLongArray tails = new AtomicLongArray(LOG_COUNT);

  CacheLog(Arena arena, long capacityBytes) {
    this.arena = arena;
    chunksPerLog = (int) Math.max(2, capacityBytes / LOG_COUNT / CHUNK_BYTES);
    chunks = new MemorySegment[LOG_COUNT * chunksPerLog];
    for (int log = 0; log < LOG_COUNT; log++) {
      heads[log] = new Head();
    }
  }

  /** Returns the monitor that {@link #append} requires for {@code log}. */
  Object getMonitor(int log) {
    return heads[log];
  }

  /** Stores a row of at most {@link #MAX_ROW_BYTES}, and returns its address. */
  long append(int log, byte[] key, byte[] value, long batchNumber) {
    Head head = heads[log];
    int entryBytes = (KEY_OFFSET + key.length + value.length + ALIGNMENT - 1) & -ALIGNMENT;
    long position = head.position;
    if (position % CHUNK_BYTES + entryBytes > CHUNK_BYTES) {
      position += CHUNK_BYTES - position % CHUNK_BYTES;
    }
    long offset = position % CHUNK_BYTES;
    if (offset == 0) {
      startChunk(log, position);
    }
    MemorySegment chunk = getChunk(log, position);
    chunk.set(JAVA_LONG, offset, batchNumber);
    chunk.set(JAVA_CHAR, offset + KEY_LENGTH_OFFSET, (char) key.length);
    chunk.set(JAVA_CHAR, offset + VALUE_LENGTH_OFFSET, (char) value.length);
    MemorySegment.copy(key, 0, chunk, JAVA_BYTE, offset + KEY_OFFSET, key.length);
    MemorySegment.copy(value, 0, chunk, JAVA_BYTE, offset + KEY_OFFSET + key.length, value.length);
    head.position = position + entryBytes;
    return position / ALIGNMENT * LOG_COUNT + log;
  }

  /**
   * Returns the value at {@code address}, or null if the entry has been overwritten, has another
   * key, or is not from {@code minBatchNumber} to {@code maxBatchNumber}.
   */
  byte @Nullable [] read(long address, byte[] key, long minBatchNumber, long maxBatchNumber) {
    int log = (int) (address % LOG_COUNT);
    long position = address / LOG_COUNT * ALIGNMENT;
    if (position < tails.get(log)) {
      return null;
    }
    MemorySegment chunk = getChunk(log, position);
    long offset = position % CHUNK_BYTES;
    long keyStart = offset + KEY_OFFSET;
    long keyEnd = keyStart + chunk.get(JAVA_CHAR, offset + KEY_LENGTH_OFFSET);
    int valueLength = chunk.get(JAVA_CHAR, offset + VALUE_LENGTH_OFFSET);
    long batchNumber = chunk.get(JAVA_LONG, offset);
    // The lengths are arbitrary if the entry is being overwritten.
    if (keyEnd + valueLength > CHUNK_BYTES
        || batchNumber < minBatchNumber
        || batchNumber > maxBatchNumber
        || MemorySegment.mismatch(
                chunk, keyStart, keyEnd, MemorySegment.ofArray(key), 0, key.length)
            != -1) {
      return null;
    }
    byte[] value = new byte[valueLength];
    MemorySegment.copy(chunk, JAVA_BYTE, keyEnd, value, 0, valueLength);
    VarHandle.acquireFence();
    return position < tails.get(log) ? null : value;
  }

  private void startChunk(int log, long position) {
    tails.set(log, position - (chunksPerLog - 1L) * CHUNK_BYTES);
    VarHandle.storeStoreFence();
    int index = getChunkIndex(log, position);
    if (chunks[index] == null) {
      chunks[index] = arena.allocate(CHUNK_BYTES, ALIGNMENT);
    }
  }

  private MemorySegment getChunk(int log, long position) {
    return Objects.requireNonNull(chunks[getChunkIndex(log, position)]);
  }

  private int getChunkIndex(int log, long position) {
    return log * chunksPerLog + (int) (position / CHUNK_BYTES % chunksPerLog);
  }
}
