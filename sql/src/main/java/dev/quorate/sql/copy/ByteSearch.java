package dev.quorate.sql.copy;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Finds the special characters of COPY input, eight bytes at a time. */
final class ByteSearch {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private ByteSearch() {}

  /**
   * Returns the first offset from {@code start} that has one of three ASCII characters, or else
   * {@code end}.
   */
  static int findAny(byte[] bytes, int start, int end, int first, int second, int third) {
    int offset = start;
    for (; offset <= end - Long.BYTES; offset += Long.BYTES) {
      long word = (long) WORD.get(bytes, offset);
      long matches =
          markMatches(word, first) | markMatches(word, second) | markMatches(word, third);
      if (matches != 0) {
        return offset + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
      }
    }
    while (offset < end
        && bytes[offset] != first
        && bytes[offset] != second
        && bytes[offset] != third) {
      offset++;
    }
    return offset;
  }

  /** Sets the high bit of the lowest byte that equals {@code character}, and of none below it. */
  private static long markMatches(long word, int character) {
    long difference = word ^ (LOW_BITS * character);
    return (difference - LOW_BITS) & ~difference & HIGH_BITS;
  }
}
