package dev.quorate.sql.copy;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.Arrays;

/** The bytes of one row or field. */
final class RowBuffer {
  static final int MAX_LENGTH = 64 << 20;

  byte[] bytes = new byte[256];
  int length;

  void add(int value) {
    if (length == bytes.length) {
      grow(1);
    }
    bytes[length++] = (byte) value;
  }

  void add(byte[] source, int start, int end) {
    int count = end - start;
    if (count > bytes.length - length) {
      grow(count);
    }
    System.arraycopy(source, start, bytes, length, count);
    length += count;
  }

  void add(byte[] source) {
    add(source, 0, source.length);
  }

  /** Adds the low {@code byteCount} bytes of {@code value} in big-endian order. */
  void addInteger(int value, int byteCount) {
    for (int index = byteCount - 1; index >= 0; index--) {
      add(value >> (Byte.SIZE * index));
    }
  }

  static void checkLength(long length) {
    if (length > MAX_LENGTH) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a COPY row exceeds the limit of " + MAX_LENGTH + " bytes");
    }
  }

  private void grow(int count) {
    checkLength((long) length + count);
    bytes = Arrays.copyOf(bytes, Math.clamp(2L * bytes.length, length + count, MAX_LENGTH));
  }
}
