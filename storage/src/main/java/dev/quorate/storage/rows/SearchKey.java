package dev.quorate.storage.rows;

import java.util.Arrays;

/** A key with its first 16 bytes inline, zero-padded, so that most comparisons read no array. */
class SearchKey implements Comparable<SearchKey> {
  static final int INLINE_BYTES = 2 * Long.BYTES;

  final long high;
  final long low;
  final byte[] bytes;

  SearchKey(byte[] bytes) {
    this.bytes = bytes;
    high = ByteStringCodec.readWord(bytes, 0);
    low = ByteStringCodec.readWord(bytes, Long.BYTES);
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
}
