package dev.quorate.storage.rows;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * The newest values of recently written or read keys, off the heap. A hit costs about three cache
 * misses, where RocksDB's memtable, filters, index and block cost dozens. RocksDB's own row cache
 * sits below the memtable and is keyed by file, and a heap cache of rows that keep changing feeds
 * the collector; see journal/row-store.md.
 *
 * <p>Each shard is a circular log of entries and a lossy hash index into it. Batches are numbered.
 * Invariant: an indexed entry is its key's value in every snapshot from its batch number on. The
 * writer keeps this by updating the cache before a batch becomes visible.
 */
final class RowCache implements AutoCloseable {
  private static final int SHARD_COUNT = 256;
  private static final int CHUNK_BYTES = 16 << 10;
  private static final int MAX_ROW_BYTES = 2 << 10;
  private static final int MAX_READ_ATTEMPTS = 3;

  // An entry is its batch number, the key and value lengths, the key, and the value.
  private static final int KEY_LENGTH_OFFSET = Long.BYTES;
  private static final int VALUE_LENGTH_OFFSET = KEY_LENGTH_OFFSET + Short.BYTES;
  private static final int KEY_OFFSET = VALUE_LENGTH_OFFSET + Short.BYTES;

  // A bucket is one cache line: the last batch that wrote any of its keys, then its slots. A slot
  // is a log position above a 16-bit tag of the key's hash, or 0. Tags in a bucket are distinct.
  private static final int BUCKET_BYTES = 64;
  private static final int TAG_BITS = 16;
  private static final int LOG_BYTES_PER_BUCKET = 640;

  private final Arena arena = Arena.ofShared();
  private final Shard[] shards = new Shard[SHARD_COUNT];

  RowCache(long capacityBytes) {
    long bucketCount = capacityBytes / SHARD_COUNT / (BUCKET_BYTES + LOG_BYTES_PER_BUCKET);
    int chunkCount = (int) Math.max(2, bucketCount * LOG_BYTES_PER_BUCKET / CHUNK_BYTES);
    Arrays.setAll(shards, index -> new Shard(Math.max(1, bucketCount), chunkCount));
  }

  /** Returns the value of {@code key} as of {@code batchNumber}, or null if it is not cached. */
  byte @Nullable [] get(byte[] key, long batchNumber) {
    long hash = hashKey(key);
    return getShard(hash).get(hash, key, batchNumber);
  }

  /** Caches a value that was read as of {@code batchNumber}, unless it may have changed since. */
  void offer(byte[] key, byte[] value, long batchNumber) {
    long hash = hashKey(key);
    getShard(hash).offer(hash, key, value, batchNumber);
  }

  /** Records a write, or with a null {@code value} a deletion, of the newest batch. */
  void update(byte[] key, byte @Nullable [] value, long batchNumber) {
    long hash = hashKey(key);
    getShard(hash).update(hash, key, value, batchNumber);
  }

  @Override
  public void close() {
    arena.close();
  }

  private Shard getShard(long hash) {
    return shards[(int) (hash >>> TAG_BITS) & (SHARD_COUNT - 1)];
  }

  private static long hashKey(byte[] key) {
    long hash = ByteStrings.hash(key) * 0x9E3779B97F4A7C15L;
    return hash ^ (hash >>> 32);
  }

  private final class Shard {
    private final StampedLock lock = new StampedLock();
    private final long bucketCount;
    private final MemorySegment index;

    /** Allocated as the log first reaches them, so a small database takes little memory. */
    private final @Nullable MemorySegment[] chunks;

    /** The position of the next entry. It only grows, and starts above 0. */
    private long head = CHUNK_BYTES;

    Shard(long bucketCount, int chunkCount) {
      this.bucketCount = bucketCount;
      index = arena.allocate(bucketCount * BUCKET_BYTES, BUCKET_BYTES);
      chunks = new MemorySegment[chunkCount];
    }

    /** Takes no lock, so readers share no written cache line. A concurrent write makes it miss. */
    byte @Nullable [] get(long hash, byte[] key, long batchNumber) {
      for (int attempt = 0; attempt < MAX_READ_ATTEMPTS; attempt++) {
        long stamp = lock.tryOptimisticRead();
        byte[] value = readUnvalidated(hash, key, batchNumber);
        if (lock.validate(stamp)) {
          return value;
        }
      }
      return null;
    }

    /** A concurrent write can make any field that this reads inconsistent with the others. */
    private byte @Nullable [] readUnvalidated(long hash, byte[] key, long batchNumber) {
      long slot = index.get(JAVA_LONG, findSlot(hash));
      long position = slot >>> TAG_BITS;
      boolean isOverwritten = head / CHUNK_BYTES - position / CHUNK_BYTES >= chunks.length;
      if (slot == 0 || (short) slot != (short) hash || isOverwritten) {
        return null;
      }
      MemorySegment chunk = chunks[getChunkIndex(position)];
      long offset = position % CHUNK_BYTES;
      if (chunk == null
          || chunk.get(JAVA_LONG_UNALIGNED, offset) > batchNumber
          || chunk.get(JAVA_SHORT_UNALIGNED, offset + KEY_LENGTH_OFFSET) != key.length) {
        return null;
      }
      long keyStart = offset + KEY_OFFSET;
      long keyEnd = keyStart + key.length;
      int valueLength = chunk.get(JAVA_SHORT_UNALIGNED, offset + VALUE_LENGTH_OFFSET);
      MemorySegment expectedKey = MemorySegment.ofArray(key);
      if (valueLength < 0
          || keyEnd + valueLength > CHUNK_BYTES
          || MemorySegment.mismatch(chunk, keyStart, keyEnd, expectedKey, 0, key.length) != -1) {
        return null;
      }
      byte[] value = new byte[valueLength];
      MemorySegment.copy(chunk, JAVA_BYTE, keyEnd, value, 0, valueLength);
      return value;
    }

    void offer(long hash, byte[] key, byte[] value, long batchNumber) {
      long stamp = lock.tryWriteLock();
      if (stamp == 0) {
        return;
      }
      try {
        long lastWrite = index.get(JAVA_LONG, getBucket(hash));
        if (lastWrite <= batchNumber) {
          store(hash, key, value, lastWrite);
        }
      } finally {
        lock.unlockWrite(stamp);
      }
    }

    void update(long hash, byte[] key, byte @Nullable [] value, long batchNumber) {
      long stamp = lock.writeLock();
      try {
        index.set(JAVA_LONG, getBucket(hash), batchNumber);
        store(hash, key, value, batchNumber);
      } finally {
        lock.unlockWrite(stamp);
      }
    }

    private void store(long hash, byte[] key, byte @Nullable [] value, long batchNumber) {
      long slotOffset = findSlot(hash);
      // Empty values are index entries, which are scanned rather than looked up.
      if (value != null && value.length > 0 && key.length + value.length <= MAX_ROW_BYTES) {
        long position = append(key, value, batchNumber);
        index.set(JAVA_LONG, slotOffset, (position << TAG_BITS) | (char) hash);
      } else if ((short) index.get(JAVA_LONG, slotOffset) == (short) hash) {
        index.set(JAVA_LONG, slotOffset, 0);
      }
    }

    /** Returns the offset of the slot with this hash's tag, or else of the bucket's oldest slot. */
    private long findSlot(long hash) {
      long bucket = getBucket(hash);
      long oldestOffset = 0;
      long oldestSlot = -1;
      for (long offset = bucket + Long.BYTES;
          offset < bucket + BUCKET_BYTES;
          offset += Long.BYTES) {
        long slot = index.get(JAVA_LONG, offset);
        if (slot != 0 && (short) slot == (short) hash) {
          return offset;
        }
        if (Long.compareUnsigned(slot, oldestSlot) < 0) {
          oldestSlot = slot;
          oldestOffset = offset;
        }
      }
      return oldestOffset;
    }

    private long append(byte[] key, byte[] value, long batchNumber) {
      int entryBytes = KEY_OFFSET + key.length + value.length;
      if (head % CHUNK_BYTES + entryBytes > CHUNK_BYTES) {
        head += CHUNK_BYTES - head % CHUNK_BYTES;
      }
      MemorySegment chunk = chunks[getChunkIndex(head)];
      if (chunk == null) {
        chunk = arena.allocate(CHUNK_BYTES);
        chunks[getChunkIndex(head)] = chunk;
      }
      long offset = head % CHUNK_BYTES;
      chunk.set(JAVA_LONG_UNALIGNED, offset, batchNumber);
      chunk.set(JAVA_SHORT_UNALIGNED, offset + KEY_LENGTH_OFFSET, (short) key.length);
      chunk.set(JAVA_SHORT_UNALIGNED, offset + VALUE_LENGTH_OFFSET, (short) value.length);
      MemorySegment.copy(key, 0, chunk, JAVA_BYTE, offset + KEY_OFFSET, key.length);
      MemorySegment.copy(
          value, 0, chunk, JAVA_BYTE, offset + KEY_OFFSET + key.length, value.length);
      head += entryBytes;
      return head - entryBytes;
    }

    private long getBucket(long hash) {
      return (((hash >>> 32) * bucketCount) >>> 32) * BUCKET_BYTES;
    }

    private int getChunkIndex(long position) {
      return (int) (position / CHUNK_BYTES % chunks.length);
    }
  }
}
