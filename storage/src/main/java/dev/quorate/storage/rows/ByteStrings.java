package dev.quorate.storage.rows;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Hashes byte strings, and encodes them after their length as an unsigned LEB128 number. */
public final class ByteStrings {
  private ByteStrings() {}

  /** Returns a hash for tables in memory. Arrays.hashCode collides on big-endian integers. */
  public static int hash(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, bytes.length);
    return (int) crc.getValue();
  }

  public static int getEncodedSize(byte[] bytes) {
    return (38 - Integer.numberOfLeadingZeros(bytes.length | 1)) / 7 + bytes.length;
  }

  public static void write(ByteBuffer buffer, byte[] bytes) {
    int length = bytes.length;
    for (; length >= 0x80; length >>>= 7) {
      buffer.put((byte) (length | 0x80));
    }
    buffer.put((byte) length).put(bytes);
  }

  /**
   * Reads one string.
   *
   * @throws BufferUnderflowException if its length exceeds what remains of {@code buffer}
   */
  public static byte[] read(ByteBuffer buffer) {
    int length = 0;
    byte next = -1;
    for (int shift = 0; next < 0; shift += 7) {
      next = buffer.get();
      length |= (next & 0x7F) << shift;
    }
    if (length < 0 || length > buffer.remaining()) {
      throw new BufferUnderflowException();
    }
    byte[] bytes = new byte[length];
    buffer.get(bytes);
    return bytes;
  }
}
