package dev.quorate.storage.rows;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Changes that are written atomically. They are collected in the serialized form of RocksDB's
 * WriteBatch (db/write_batch.cc), so that a batch costs one JNI call instead of one for each key.
 */
public final class RowBatch {
  private static final int COUNT_OFFSET = 8;
  private static final int HEADER_BYTES = 12;
  private static final int MAX_RECORD_OVERHEAD_BYTES = 11;
  private static final int INITIAL_BYTES = 1 << 20;
  private static final byte DELETE = 0x0;
  private static final byte PUT = 0x1;
  private static final byte DELETE_RANGE = 0xF;

  private ByteBuffer buffer = allocate(INITIAL_BYTES);
  private int recordCount;

  public void put(byte[] key, byte[] value) {
    startRecord(PUT, key.length + value.length);
    putString(key);
    putString(value);
  }

  public void delete(byte[] key) {
    startRecord(DELETE, key.length);
    putString(key);
  }

  /** Deletes [{@code from}, {@code to}). */
  public void deleteRange(byte[] from, byte[] to) {
    startRecord(DELETE_RANGE, from.length + to.length);
    putString(from);
    putString(to);
  }

  public int getSizeBytes() {
    return buffer.position();
  }

  public void clear() {
    buffer =
        buffer.capacity() > INITIAL_BYTES ? allocate(INITIAL_BYTES) : buffer.position(HEADER_BYTES);
    recordCount = 0;
  }

  byte[] serialize() {
    buffer.putInt(COUNT_OFFSET, recordCount);
    return Arrays.copyOf(buffer.array(), buffer.position());
  }

  private void startRecord(byte type, int dataBytes) {
    int requiredBytes = Math.addExact(buffer.position(), dataBytes + MAX_RECORD_OVERHEAD_BYTES);
    if (requiredBytes > buffer.capacity()) {
      long doubledBytes = Math.min(2L * buffer.capacity(), Integer.MAX_VALUE - 16);
      buffer = allocate((int) Math.max(requiredBytes, doubledBytes)).clear().put(buffer.flip());
    }
    buffer.put(type);
    recordCount++;
  }

  private void putString(byte[] bytes) {
    ByteStrings.write(buffer, bytes);
  }

  private static ByteBuffer allocate(int capacity) {
    return ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN).position(HEADER_BYTES);
  }
}
