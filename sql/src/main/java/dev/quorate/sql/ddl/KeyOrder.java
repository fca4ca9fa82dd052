package dev.quorate.sql.ddl;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A stable sort of byte strings. It packs a few bytes of each key above its index, sorts those
 * words, and repeats that with the next bytes of the keys that tie. So no comparison reads a key.
 */
final class KeyOrder {
  /** Holds how many of the packed bytes a key has, which orders it before its extensions. */
  private static final int LENGTH_BITS = 3;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final byte[][] keys;
  private final long[] words;
  private final int indexBits;
  private final int packedByteCount;

  private KeyOrder(byte[][] keys) {
    this.keys = keys;
    words = new long[keys.length];
    Arrays.setAll(words, index -> index);
    indexBits = Integer.SIZE - Integer.numberOfLeadingZeros(keys.length);
    packedByteCount = (Long.SIZE - 1 - LENGTH_BITS - indexBits) / Byte.SIZE;
  }

  /** Returns the indexes of {@code keys}, in the unsigned order of the keys. */
  static int[] sortIndexes(byte[][] keys) {
    KeyOrder order = new KeyOrder(keys);
    if (!isSorted(keys)) {
      order.sortRange(0, keys.length, 0);
    }
    int[] indexes = new int[keys.length];
    Arrays.setAll(indexes, order::getIndex);
    return indexes;
  }

  /** Returns eight bytes from {@code offset}, with zeros for those from {@code end} on. */
  static long readWord(byte[] bytes, int offset, int end) {
    int byteCount = Math.min(end - offset, Long.BYTES);
    if (byteCount <= 0) {
      return 0;
    }
    long word =
        offset + Long.BYTES <= bytes.length
            ? (long) WORD.get(bytes, offset)
            : (long) WORD.get(Arrays.copyOfRange(bytes, offset, offset + Long.BYTES), 0);
    return word & (-1L << (Byte.SIZE * (Long.BYTES - byteCount)));
  }

  private static boolean isSorted(byte[][] keys) {
    for (int index = 1; index < keys.length; index++) {
      if (Arrays.compareUnsigned(keys[index - 1], keys[index]) > 0) {
        return false;
      }
    }
    return true;
  }

  private int getIndex(int position) {
    return (int) (words[position] & ((1L << indexBits) - 1));
  }

  /** The keys from {@code start} up to {@code end} share their first {@code knownLength} bytes. */
  private void sortRange(int start, int end, int knownLength) {
    int offset = findCommonLength(start, end, knownLength);
    for (int position = start; position < end; position++) {
      int index = getIndex(position);
      byte[] key = keys[index];
      long prefix = readWord(key, offset, key.length) >>> (Long.SIZE - Byte.SIZE * packedByteCount);
      long length = Math.min(key.length - offset, packedByteCount);
      words[position] = (prefix << LENGTH_BITS | length) << indexBits | index;
    }
    Arrays.sort(words, start, end);
    for (int tieStart = start, position = start + 1; position <= end; position++) {
      if (position == end || words[position] >>> indexBits != words[tieStart] >>> indexBits) {
        if (position - tieStart > 1
            && keys[getIndex(tieStart)].length >= offset + packedByteCount) {
          sortRange(tieStart, position, offset + packedByteCount);
        }
        tieStart = position;
      }
    }
  }

  private int findCommonLength(int start, int end, int knownLength) {
    byte[] first = keys[getIndex(start)];
    int length = first.length;
    for (int position = start + 1; position < end && length > knownLength; position++) {
      byte[] key = keys[getIndex(position)];
      int mismatch =
          Arrays.mismatch(
              first, knownLength, length, key, knownLength, Math.min(length, key.length));
      length = mismatch < 0 ? length : knownLength + mismatch;
    }
    return length;
  }
}
