package dev.quorate.sql.ddl;

import dev.quorate.sql.codec.KeySpace;
import dev.quorate.transaction.StorageLoader;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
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
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private EntryBlock() {}

  static int countEntries(byte[] block) {
    int entryCount = 0;
    for (int offset = 0; offset < block.length; offset = findEntryEnd(block, offset)) {
      entryCount++;
    }
    return entryCount;
  }

  private static int findEntryEnd(byte[] block, int offset) {
    int keyLength = (int) INT.get(block, offset);
    int valueLength = (int) INT.get(block, offset + Integer.BYTES);
    return offset
        + HEADER_BYTES
        + (keyLength < 0 ? Long.BYTES + ~keyLength : keyLength)
        + valueLength;
  }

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
      byte[][] keys = new byte[entries.size()][];
      Arrays.setAll(keys, index -> entries.get(index).key);
      ByteBuffer block = ByteBuffer.allocate(sizeBytes);
      for (int index : KeyOrder.sortIndexes(keys)) {
        Entry entry = entries.get(index);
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

  /** The entries of a block from offset {@code start} up to {@code end}, which are at least one. */
  record Slice(byte[] bytes, int start, int end) {
    /**
     * Divides {@code block} into slices of up to {@code maxBytes}. A larger entry is a slice of its
     * own.
     */
    static List<Slice> divideBlock(byte[] block, int maxBytes) {
      List<Slice> slices = new ArrayList<>();
      int start = 0;
      for (int offset = 0; offset < block.length; ) {
        int end = findEntryEnd(block, offset);
        if (end - start > maxBytes && offset > start) {
          slices.add(new Slice(block, start, offset));
          start = offset;
        }
        offset = end;
      }
      if (start < block.length) {
        slices.add(new Slice(block, start, block.length));
      }
      return slices;
    }

    /** Returns the offset of the first entry above {@code limit}, or else {@link #end}. */
    int findEntryAbove(Reader limit) {
      for (Reader entry = new Reader(bytes, start, end); entry.next(); ) {
        if (entry.compareTo(limit) > 0) {
          return entry.start;
        }
      }
      return end;
    }

    int getSizeBytes() {
      return end - start;
    }

    Reader readFirstEntry() {
      Reader reader = new Reader(bytes, start, end);
      var _ = reader.next();
      return reader;
    }
  }

  /** Collects entries that are already in order. */
  static final class Writer {
    private byte[] bytes;
    private int sizeBytes;

    Writer(int expectedBytes) {
      bytes = new byte[expectedBytes];
    }

    void add(Reader entry) {
      int entryBytes = entry.end - entry.start;
      if (entryBytes > bytes.length - sizeBytes) {
        bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, sizeBytes + entryBytes));
      }
      System.arraycopy(entry.bytes, entry.start, bytes, sizeBytes, entryBytes);
      sizeBytes += entryBytes;
    }

    byte[] toBlock() {
      return sizeBytes == bytes.length ? bytes : Arrays.copyOf(bytes, sizeBytes);
    }
  }

  /** A position in a block, which starts before the first entry. */
  static final class Reader {
    private final byte[] bytes;
    private final int limit;
    private int start;
    private int keyStart;
    private int valueStart;
    private int end;
    private long lineNumber;

    // The first 16 bytes of the key, zero-padded, which decide most comparisons.
    private long highWord;
    private long lowWord;

    Reader(byte[] block) {
      this(block, 0, block.length);
    }

    private Reader(byte[] block, int startOffset, int endOffset) {
      bytes = block;
      end = startOffset;
      limit = endOffset;
    }

    /** Moves to the next entry, or returns false if there is none. */
    boolean next() {
      if (end == limit) {
        return false;
      }
      start = end;
      int keyLength = (int) INT.get(bytes, start);
      lineNumber = keyLength < 0 ? (long) LONG.get(bytes, start + HEADER_BYTES) : 0;
      keyStart = start + HEADER_BYTES + (keyLength < 0 ? Long.BYTES : 0);
      valueStart = keyStart + (keyLength < 0 ? ~keyLength : keyLength);
      end = valueStart + (int) INT.get(bytes, start + Integer.BYTES);
      highWord = KeyOrder.readWord(bytes, keyStart, valueStart);
      lowWord = KeyOrder.readWord(bytes, keyStart + Long.BYTES, valueStart);
      return true;
    }

    byte[] getKey() {
      return Arrays.copyOfRange(bytes, keyStart, valueStart);
    }

    byte[] getValue() {
      return Arrays.copyOfRange(bytes, valueStart, end);
    }

    int getValueLength() {
      return end - valueStart;
    }

    long getLineNumber() {
      return lineNumber;
    }

    int getStorageId() {
      return KeySpace.getId(bytes, keyStart);
    }

    /** Compares the keys, and then the line numbers. */
    int compareTo(Reader other) {
      if (highWord != other.highWord) {
        return Long.compareUnsigned(highWord, other.highWord);
      }
      if (lowWord != other.lowWord) {
        return Long.compareUnsigned(lowWord, other.lowWord);
      }
      int order =
          Arrays.compareUnsigned(
              bytes, keyStart, valueStart, other.bytes, other.keyStart, other.valueStart);
      return order != 0 ? order : Long.compare(lineNumber, other.lineNumber);
    }

    void writeTo(StorageLoader loader) {
      loader.put(bytes, keyStart, valueStart, bytes, valueStart, end);
    }
  }
}
