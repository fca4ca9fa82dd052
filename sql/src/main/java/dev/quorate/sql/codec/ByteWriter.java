package dev.quorate.sql.codec;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A growable byte buffer with the variable-length encodings that keys and rows use. */
final class ByteWriter {
  private byte[] bytes;
  private int size;

  ByteWriter(int initialCapacity) {
    bytes = new byte[initialCapacity];
  }

  int getSize() {
    return size;
  }

  void writeByte(int value) {
    reserve(1);
    bytes[size++] = (byte) value;
  }

  void writeBytes(byte[] source) {
    writeBytes(source, 0, source.length);
  }

  void writeBytes(byte[] source, int start, int end) {
    reserve(end - start);
    System.arraycopy(source, start, bytes, size, end - start);
    size += end - start;
  }

  /** Writes the low {@code byteCount} bytes of {@code value}, most significant first. */
  void writeBigEndian(long value, int byteCount) {
    reserve(byteCount);
    for (int shift = 8 * (byteCount - 1); shift >= 0; shift -= 8) {
      bytes[size++] = (byte) (value >> shift);
    }
  }

  /** Writes a non-negative {@code value} in groups of seven bits, least significant first. */
  void writeVarint(int value) {
    int remaining = value;
    for (; remaining >= 0x80; remaining >>>= 7) {
      writeByte(remaining | 0x80);
    }
    writeByte(remaining);
  }

  void overwriteInt(int offset, int value) {
    ByteBuffer.wrap(bytes).putInt(offset, value);
  }

  /** Complements every byte from {@code start}, which reverses their sort order. */
  void invertFrom(int start) {
    for (int index = start; index < size; index++) {
      bytes[index] = (byte) ~bytes[index];
    }
  }

  /** Returns the content. The writer must not be used afterwards. */
  byte[] toByteArray() {
    return size == bytes.length ? bytes : Arrays.copyOf(bytes, size);
  }

  private void reserve(int byteCount) {
    if (byteCount > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, size + byteCount + 32));
    }
  }
}
