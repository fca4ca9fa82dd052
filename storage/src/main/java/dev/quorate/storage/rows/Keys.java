package dev.quorate.storage.rows;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The structure and the order of keys, which compare as unsigned bytes. */
public final class Keys {
  /** The length of the key prefix that names a table or an index. */
  public static final int TABLE_PREFIX_BYTES = 5;

  private Keys() {}

  /** Returns the table prefix of {@code key}, padded with zeros, as a number. */
  public static long getTablePrefix(byte[] key) {
    return getTablePrefix(ByteStringCodec.readWord(key, 0));
  }

  /** Returns the table prefix of a key that starts with {@code firstWord}. */
  static long getTablePrefix(long firstWord) {
    return firstWord >>> (Long.SIZE - TABLE_PREFIX_BYTES * Byte.SIZE);
  }

  /** Returns the smallest key that has the table prefix {@code prefix}. */
  public static byte[] encodeTablePrefix(long prefix) {
    byte[] bytes = ByteBuffer.allocate(Long.BYTES).putLong(prefix).array();
    return Arrays.copyOfRange(bytes, Long.BYTES - TABLE_PREFIX_BYTES, Long.BYTES);
  }

  static byte[] getMin(byte[] key, byte[] otherKey) {
    return Arrays.compareUnsigned(key, otherKey) <= 0 ? key : otherKey;
  }

  /** Returns the smallest key above all that start as {@code key[0, length)}, or null. */
  static byte @Nullable [] findPrefixEnd(byte[] key, int length) {
    for (int index = length - 1; index >= 0; index--) {
      if (key[index] != (byte) 0xff) {
        byte[] end = Arrays.copyOf(key, index + 1);
        end[index]++;
        return end;
      }
    }
    return null;
  }

  /** Returns whether both keys have {@code length} bytes or more, and those are equal. */
  static boolean haveSamePrefix(byte[] key, byte[] otherKey, int length) {
    return key.length >= length
        && otherKey.length >= length
        && Arrays.equals(key, 0, length, otherKey, 0, length);
  }

  /** Returns the smallest key above {@code key}. */
  public static byte[] getSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }
}
