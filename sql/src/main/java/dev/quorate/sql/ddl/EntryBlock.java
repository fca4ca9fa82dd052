package dev.quorate.sql.ddl;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Entries of new storage, packed into one array in the order of their keys and line numbers. An
 * entry is its key length, its value length, its line number, its key and its value. A line number
 * of 0 is omitted; otherwise the key length is complemented.
 */
final class EntryBlock {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private EntryBlock() {}

  /** Collects entries in any order, up to an amount that sorts within a core's cache. */
  static final class Builder {
    private static final int MAX_ENTRY_COUNT = 16_384;
    private static final int MAX_BYTES = 512 << 10;

    private record Entry(byte[] key, byte[] value, long lineNumber) {}

    private final List<Entry> entries = new ArrayList<>();
    private int sizeBytes;

    void add(byte[] key, byte[] value, long lineNumber) {
      entries.add(new Entry(key, value, lineNumber));
      sizeBytes += HEADER_BYTES + (lineNumber == 0 ? 0 : Long.BYTES) + key.length + value.length;
    }

    boolean isFull() {
      return entries.size() >= MAX_ENTRY_COUNT || sizeBytes >= MAX_BYTES;
    }

    /** Returns the block, and starts a new one. Line numbers must have been added in order. */
    byte[] takeBlock() {
      entries.sort((left, right) -> Arrays.compareUnsigned(left.key, right.key));
      ByteBuffer block = ByteBuffer.allocate(sizeBytes);
      for (Entry entry : entries) {
        if (entry.lineNumber == 0) {
          block.putInt(entry.key.length).putInt(entry.value.length);
        } else {
          block.putInt(~entry.key.length).putInt(entry.value.length).putLong(entry.lineNumber);
        }
        block.put(entry.key).put(entry.value);
      }
      entries.clear();
      sizeBytes = 0;
      return block.array();
    }
  }

  /** Collects entries that are already in order. */
  static final class Writer {
    private byte[] bytes = new byte[256];
    private int sizeBytes;

    void add(Reader entry) {
      int entryBytes = entry.end - entry.start;
      if (entryBytes > bytes.length - sizeBytes) {
        bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, sizeBytes + entryBytes));
      }
      System.arraycopy(entry.bytes, entry.start, bytes, sizeBytes, entryBytes);
      sizeBytes += entryBytes;
    }

    int getSizeBytes() {
      return sizeBytes;
    }

    /** Returns the block, and starts a new one. */
    byte[] takeBlock() {
      byte[] block = Arrays.copyOf(bytes, sizeBytes);
      sizeBytes = 0;
      return block;
    }
  }

  /** A position in a block, which starts before the first entry. */
  static final class Reader {
    private final byte[] bytes;
    private final ByteBuffer buffer;
    private int start;
    private int keyStart;
    private int valueStart;
    private int end;
    private long lineNumber;

    // The first 16 bytes of the key, zero-padded, which decide most comparisons.
    private long highWord;
    private long lowWord;

    Reader(byte[] block) {
      bytes = block;
      buffer = ByteBuffer.wrap(block);
    }

    /** Moves to the next entry, or returns false if there is none. */
    boolean next() {
      if (end == bytes.length) {
        return false;
      }
      start = end;
      int keyLength = buffer.getInt(start);
      lineNumber = keyLength < 0 ? buffer.getLong(start + HEADER_BYTES) : 0;
      keyStart = start + HEADER_BYTES + (keyLength < 0 ? Long.BYTES : 0);
      valueStart = keyStart + (keyLength < 0 ? ~keyLength : keyLength);
      end = valueStart + buffer.getInt(start + Integer.BYTES);
      highWord = readKeyWord(keyStart);
      lowWord = readKeyWord(keyStart + Long.BYTES);
      return true;
    }

    private long readKeyWord(int offset) {
      if (offset + Long.BYTES <= valueStart) {
        return buffer.getLong(offset);
      }
      long word = 0;
      for (int index = offset; index < valueStart; index++) {
        word |= (bytes[index] & 0xFFL) << (Long.SIZE - Byte.SIZE * (index - offset + 1));
      }
      return word;
    }

    byte[] getKey() {
      return Arrays.copyOfRange(bytes, keyStart, valueStart);
    }

    byte[] getValue() {
      return Arrays.copyOfRange(bytes, valueStart, end);
    }

    long getLineNumber() {
      return lineNumber;
    }

    boolean precedes(Reader other) {
      if (highWord != other.highWord) {
        return Long.compareUnsigned(highWord, other.highWord) < 0;
      }
      if (lowWord != other.lowWord) {
        return Long.compareUnsigned(lowWord, other.lowWord) < 0;
      }
      int order =
          Arrays.compareUnsigned(
              bytes, keyStart, valueStart, other.bytes, other.keyStart, other.valueStart);
      return order != 0 ? order < 0 : lineNumber < other.lineNumber;
    }
  }
}
