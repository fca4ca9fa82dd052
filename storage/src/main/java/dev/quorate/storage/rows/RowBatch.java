package dev.quorate.storage.rows;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Changes that are written atomically. The last change of a key wins, and range deletions apply
 * after all other changes.
 *
 * <p>Keys are written in order, because each memtable insertion then follows a path that the
 * previous one left in the CPU cache. See journal/row-store.md.
 */
public final class RowBatch {
  // The serialized form of RocksDB's WriteBatch (db/write_batch.cc), which makes a batch cost one
  // JNI call instead of one for each key.
  private static final int COUNT_OFFSET = 8;
  private static final int HEADER_BYTES = 12;
  private static final byte DELETE = 0x0;
  private static final byte PUT = 0x1;
  private static final byte DELETE_RANGE = 0xF;

  /** Holds the key's first 16 bytes inline, so that most comparisons follow no pointer. */
  private record Write(long high, long low, byte[] key, byte @Nullable [] value)
      implements Comparable<Write> {
    @Override
    public int compareTo(Write other) {
      if (high != other.high) {
        return Long.compareUnsigned(high, other.high);
      }
      return low != other.low
          ? Long.compareUnsigned(low, other.low)
          : Arrays.compareUnsigned(key, other.key);
    }
  }

  private record Range(byte[] from, byte[] to) {}

  private final List<Write> writes = new ArrayList<>();
  private final List<Range> deletedRanges = new ArrayList<>();
  private int sizeBytes = HEADER_BYTES;

  /** The caller must not modify {@code key} or {@code value} until the batch is written. */
  public void put(byte[] key, byte[] value) {
    add(key, value);
  }

  public void delete(byte[] key) {
    add(key, null);
  }

  /** Deletes [{@code from}, {@code to}), whose keys must never be read again: they stay cached. */
  public void deleteRange(byte[] from, byte[] to) {
    deletedRanges.add(new Range(from, to));
    addSize(from, to);
  }

  public boolean hasRangeDeletion() {
    return !deletedRanges.isEmpty();
  }

  public int getSizeBytes() {
    return sizeBytes;
  }

  void updateCache(RowCache cache, long batchNumber) {
    for (Write write : writes) {
      cache.update(write.key(), write.value(), batchNumber);
    }
  }

  /** Orders the writes by key, which {@link #findFirstPut} and {@link #serialize} require. */
  void sort() {
    writes.sort(null);
  }

  /** Returns the lowest key at or above {@code from} that the batch puts, if any. */
  byte @Nullable [] findFirstPut(byte[] from) {
    // The comparator never reports a match, so the search ends before any equal keys.
    int index =
        -1
            - Collections.binarySearch(
                writes, createWrite(from, null), (write, key) -> write.compareTo(key) < 0 ? -1 : 1);
    while (index < writes.size() && writes.get(index).value() == null) {
      index++;
    }
    return index < writes.size() ? writes.get(index).key() : null;
  }

  /** Passes the highest key that the batch puts in each table or index. */
  void forEachLastPutOfTable(Consumer<byte[]> action) {
    int shift = (Long.BYTES - RowStoreOptions.TABLE_PREFIX_BYTES) * Byte.SIZE;
    long lastPrefix = -1;
    for (Write write : writes.reversed()) {
      if (write.high() >>> shift != lastPrefix && write.value() != null) {
        lastPrefix = write.high() >>> shift;
        action.accept(write.key());
      }
    }
  }

  byte[] serialize() {
    ByteBuffer buffer =
        ByteBuffer.allocate(sizeBytes).order(ByteOrder.LITTLE_ENDIAN).position(HEADER_BYTES);
    int recordCount = deletedRanges.size();
    for (int index = 0; index < writes.size(); index++) {
      Write write = writes.get(index);
      // The sort is stable, so the last of equal keys is the newest.
      if (index + 1 == writes.size() || write.compareTo(writes.get(index + 1)) != 0) {
        putRecord(buffer, write.value() == null ? DELETE : PUT, write.key(), write.value());
        recordCount++;
      }
    }
    for (Range range : deletedRanges) {
      putRecord(buffer, DELETE_RANGE, range.from(), range.to());
    }
    buffer.putInt(COUNT_OFFSET, recordCount);
    return buffer.hasRemaining()
        ? Arrays.copyOf(buffer.array(), buffer.position())
        : buffer.array();
  }

  private void add(byte[] key, byte @Nullable [] value) {
    writes.add(createWrite(key, value));
    addSize(key, value);
  }

  private static Write createWrite(byte[] key, byte @Nullable [] value) {
    return new Write(readPadded(key, 0), readPadded(key, Long.BYTES), key, value);
  }

  private void addSize(byte[] key, byte @Nullable [] value) {
    int valueBytes = value == null ? 0 : ByteStrings.getEncodedSize(value);
    sizeBytes = Math.addExact(sizeBytes, 1 + ByteStrings.getEncodedSize(key) + valueBytes);
  }

  private static void putRecord(ByteBuffer buffer, byte type, byte[] key, byte @Nullable [] value) {
    ByteStrings.write(buffer.put(type), key);
    if (value != null) {
      ByteStrings.write(buffer, value);
    }
  }

  private static long readPadded(byte[] key, int offset) {
    long word = 0;
    for (int index = offset; index < offset + Long.BYTES; index++) {
      word = word << Byte.SIZE | (index < key.length ? key[index] & 0xFF : 0);
    }
    return word;
  }
}
