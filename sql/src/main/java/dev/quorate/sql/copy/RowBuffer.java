package dev.quorate.sql.copy;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.transaction.StatementMemory;
import java.util.Arrays;

/** The bytes of one row or field. */
final class RowBuffer {
  /** The largest stored row doubles in size as text, if it is bytea or all escapes. */
  static final int MAX_LENGTH = 129 << 20;

  private static final int SLACK_BYTES = 1 << 10;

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
    // A reservation covers several copies of a value, and this text is up to two of them.
    StatementMemory.reserveValue((length + count) / 2);
    // The slack takes the delimiters after a large field, which would otherwise double the buffer.
    long capacity = Math.max(2L * bytes.length, (long) length + count + SLACK_BYTES);
    bytes = Arrays.copyOf(bytes, (int) Math.min(capacity, MAX_LENGTH));
  }
}
