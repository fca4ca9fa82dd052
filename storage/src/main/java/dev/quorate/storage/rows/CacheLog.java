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
 * The entries of the {@link RowCache}, in circular logs off the heap. Changes to one log are
 * serialized. A read takes no lock: it copies the entry, and then checks that the entry has the
 * same batch number, and that the log has not wrapped around to it.
 *
 * <p>An address is a position, which only grows, above the number of a log. It is never 0.
 */
final class CacheLog {
  static final int LOG_COUNT = 64;
  static final int MAX_ROW_BYTES = 2 << 10;

  private static final int MIN_CHUNK_BYTES = 32 << 10;

  /** With few chunks, their objects stay in the processor's cache. */
  private static final int MAX_CHUNK_BYTES = 512 << 10;

  private static final int MIN_CHUNKS_PER_LARGE_LOG = 16;
  private static final int ALIGNMENT = Long.BYTES;

  /**
   * Marks an entry whose value is being replaced. It is below every batch that a reader accepts.
   */
  private static final long CHANGING_BATCH_NUMBER = -1;

  // An entry is its batch number, the key and value lengths, the key, and the value.
  private static final int KEY_LENGTH_OFFSET = Long.BYTES;
  private static final int VALUE_LENGTH_OFFSET = KEY_LENGTH_OFFSET + Character.BYTES;
  private static final int KEY_OFFSET = VALUE_LENGTH_OFFSET + Character.BYTES;

  /** The append state of one log, and its monitor. */
  private static final class Head {
    long position;
  }

  private final Arena arena;

  /** A power of two. */
  private final int chunkBytes;

  private final int chunksPerLog;

  /** Allocated as a log first reaches them, so a small database takes little memory. */
  private final @Nullable MemorySegment[] chunks;

  private final Head[] heads = new Head[LOG_COUNT];

  /** For each log, the lowest position that is intact. Raised before a chunk is overwritten. */
  private final AtomicLongArray tails = new AtomicLongArray(LOG_COUNT);

  CacheLog(Arena arena, long capacityBytes) {
    this.arena = arena;
    chunkBytes =
        Math.clamp(
            Long.highestOneBit(capacityBytes / LOG_COUNT / MIN_CHUNKS_PER_LARGE_LOG),
            MIN_CHUNK_BYTES,
            MAX_CHUNK_BYTES);
    chunksPerLog = (int) Math.max(2, capacityBytes / LOG_COUNT / chunkBytes);
    chunks = new MemorySegment[LOG_COUNT * chunksPerLog];
    for (int log = 0; log < LOG_COUNT; log++) {
      heads[log] = new Head();
      heads[log].position = chunkBytes;
    }
  }

  /** Stores a row of at most {@link #MAX_ROW_BYTES}, and returns its address. */
  long append(int log, byte[] key, byte[] value, long batchNumber) {
    Head head = heads[log];
    synchronized (head) {
      int entryBytes = getEntryBytes(key.length, value.length);
      long position = head.position;
      if (getOffset(position) + entryBytes > chunkBytes) {
        position += chunkBytes - getOffset(position);
      }
      long offset = getOffset(position);
      if (offset == 0) {
        startChunk(log, position);
      }
      MemorySegment chunk = getChunk(log, position);
      chunk.set(JAVA_LONG, offset, batchNumber);
      chunk.set(JAVA_CHAR, offset + KEY_LENGTH_OFFSET, (char) key.length);
      MemorySegment.copy(key, 0, chunk, JAVA_BYTE, offset + KEY_OFFSET, key.length);
      writeValue(chunk, offset, key.length, value);
      head.position = position + entryBytes;
      return position / ALIGNMENT * LOG_COUNT + log;
    }
  }

  /**
   * Replaces the value at {@code address}, if that entry has {@code key} and room for {@code
   * value}. No reader may have a snapshot of {@code batchNumber} yet.
   */
  boolean tryReplace(long address, byte[] key, byte[] value, long batchNumber) {
    int log = getLog(address);
    long position = getPosition(address);
    synchronized (heads[log]) {
      if (position < tails.get(log)) {
        return false;
      }
      MemorySegment chunk = getChunk(log, position);
      long offset = getOffset(position);
      int oldValueLength = chunk.get(JAVA_CHAR, offset + VALUE_LENGTH_OFFSET);
      if (getEntryBytes(key.length, value.length) > getEntryBytes(key.length, oldValueLength)
          || !hasKey(chunk, offset, key)) {
        return false;
      }
      chunk.set(JAVA_LONG, offset, CHANGING_BATCH_NUMBER);
      VarHandle.storeStoreFence();
      writeValue(chunk, offset, key.length, value);
      VarHandle.storeStoreFence();
      chunk.set(JAVA_LONG, offset, batchNumber);
      return true;
    }
  }

  /** Loads the start of the entry into the processor's cache, and returns an arbitrary number. */
  long prefetchEntry(long address) {
    long position = getPosition(address);
    return getChunk(getLog(address), position).get(JAVA_LONG, getOffset(position));
  }

  /** Returns how far the entry is from being overwritten, or a negative number if it has been. */
  long getDistanceFromTail(long address) {
    return getPosition(address) - tails.get(getLog(address));
  }

  /**
   * Returns the value at {@code address}, or null if the entry has been overwritten, has another
   * key, or is not from {@code minBatchNumber} to {@code maxBatchNumber}.
   */
  byte @Nullable [] read(long address, byte[] key, long minBatchNumber, long maxBatchNumber) {
    int log = getLog(address);
    long position = getPosition(address);
    if (position < tails.get(log)) {
      return null;
    }
    MemorySegment chunk = getChunk(log, position);
    long offset = getOffset(position);
    long batchNumber = chunk.get(JAVA_LONG, offset);
    VarHandle.acquireFence();
    long keyEnd = offset + KEY_OFFSET + key.length;
    int valueLength = chunk.get(JAVA_CHAR, offset + VALUE_LENGTH_OFFSET);
    // The lengths are arbitrary if the entry is being overwritten.
    if (keyEnd + valueLength > chunkBytes
        || batchNumber < minBatchNumber
        || batchNumber > maxBatchNumber
        || !hasKey(chunk, offset, key)) {
      return null;
    }
    byte[] value = new byte[valueLength];
    MemorySegment.copy(chunk, JAVA_BYTE, keyEnd, value, 0, valueLength);
    VarHandle.acquireFence();
    return position < tails.get(log) || chunk.get(JAVA_LONG, offset) != batchNumber ? null : value;
  }

  private static boolean hasKey(MemorySegment chunk, long offset, byte[] key) {
    long keyStart = offset + KEY_OFFSET;
    return chunk.get(JAVA_CHAR, offset + KEY_LENGTH_OFFSET) == key.length
        && MemorySegment.mismatch(
                chunk, keyStart, keyStart + key.length, MemorySegment.ofArray(key), 0, key.length)
            == -1;
  }

  private static void writeValue(MemorySegment chunk, long offset, int keyLength, byte[] value) {
    chunk.set(JAVA_CHAR, offset + VALUE_LENGTH_OFFSET, (char) value.length);
    MemorySegment.copy(value, 0, chunk, JAVA_BYTE, offset + KEY_OFFSET + keyLength, value.length);
  }

  private static int getEntryBytes(int keyLength, int valueLength) {
    return (KEY_OFFSET + keyLength + valueLength + ALIGNMENT - 1) & -ALIGNMENT;
  }

  private long getOffset(long position) {
    return position & (chunkBytes - 1);
  }

  private static int getLog(long address) {
    return (int) (address % LOG_COUNT);
  }

  private static long getPosition(long address) {
    return address / LOG_COUNT * ALIGNMENT;
  }

  private void startChunk(int log, long position) {
    tails.set(log, position - (chunksPerLog - 1L) * chunkBytes);
    VarHandle.storeStoreFence();
    int index = getChunkIndex(log, position);
    if (chunks[index] == null) {
      chunks[index] = arena.allocate(chunkBytes, ALIGNMENT);
    }
  }

  private MemorySegment getChunk(int log, long position) {
    return Objects.requireNonNull(chunks[getChunkIndex(log, position)]);
  }

  private int getChunkIndex(int log, long position) {
    return log * chunksPerLog
        + (int) ((position >>> Integer.numberOfTrailingZeros(chunkBytes)) % chunksPerLog);
  }
}
