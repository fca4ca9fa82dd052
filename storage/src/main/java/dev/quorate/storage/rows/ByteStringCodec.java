package dev.quorate.storage.rows;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** Hashes byte strings, and encodes them after their length as an unsigned LEB128 number. */
public final class ByteStringCodec {
  private static final VarHandle BIG_ENDIAN_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private ByteStringCodec() {}

  /** Returns a hash for tables in memory. Arrays.hashCode collides on big-endian integers. */
  public static int hash(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, bytes.length);
    return (int) crc.getValue();
  }

  /**
   * Returns eight bytes from {@code offset}, zero-padded. Unsigned words sort as their bytes do.
   */
  public static long readWord(byte[] bytes, int offset) {
    if (bytes.length >= offset + Long.BYTES) {
      return (long) BIG_ENDIAN_LONG.get(bytes, offset);
    }
    long word = 0;
    for (int index = offset; index < bytes.length; index++) {
      word |= (bytes[index] & 0xFFL) << (Long.SIZE - Byte.SIZE * (index - offset + 1));
    }
    return word;
  }

  public static int getEncodedSize(byte[] bytes) {
    return getEncodedSize(bytes.length);
  }

  public static int getEncodedSize(int length) {
    return (38 - Integer.numberOfLeadingZeros(length | 1)) / 7 + length;
  }

  public static void write(ByteBuffer buffer, byte[] bytes) {
    write(buffer, bytes, 0, bytes.length);
  }

  /** Writes the bytes from {@code start} up to {@code end}. */
  public static void write(ByteBuffer buffer, byte[] bytes, int start, int end) {
    int length = end - start;
    for (; length >= 0x80; length >>>= 7) {
      buffer.put((byte) (length | 0x80));
    }
    buffer.put((byte) length).put(bytes, start, end - start);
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
