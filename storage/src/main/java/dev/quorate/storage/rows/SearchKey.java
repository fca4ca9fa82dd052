package dev.quorate.storage.rows;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A key with its first 16 bytes inline, zero-padded, so that most comparisons read no array. */
class SearchKey implements Comparable<SearchKey> {
  static final int INLINE_BYTES = 2 * Long.BYTES;

  private static final VarHandle BIG_ENDIAN_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  final long high;
  final long low;
  final byte[] bytes;

  SearchKey(byte[] bytes) {
    this.bytes = bytes;
    high = readPadded(bytes, 0);
    low = readPadded(bytes, Long.BYTES);
  }

  @Override
  public final int compareTo(SearchKey other) {
    if (high != other.high) {
      return Long.compareUnsigned(high, other.high);
    }
    return low != other.low
        ? Long.compareUnsigned(low, other.low)
        : Arrays.compareUnsigned(bytes, other.bytes);
  }

  private static long readPadded(byte[] bytes, int offset) {
    if (bytes.length >= offset + Long.BYTES) {
      return (long) BIG_ENDIAN_LONG.get(bytes, offset);
    }
    long word = 0;
    for (int index = offset; index < bytes.length; index++) {
      word |= (bytes[index] & 0xFFL) << (Long.SIZE - Byte.SIZE * (index - offset + 1));
    }
    return word;
  }
}
