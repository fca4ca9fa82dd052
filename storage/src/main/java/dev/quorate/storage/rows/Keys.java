package dev.quorate.storage.rows;

import java.util.Arrays;

/** The structure and the order of keys, which compare as unsigned bytes. */
public final class Keys {
  /** The length of the key prefix that names a table or an index. */
  public static final int TABLE_PREFIX_BYTES = 5;

  private Keys() {}

  /** Returns the table prefix of {@code key}, padded with zeros, as a number. */
  static long getTablePrefix(byte[] key) {
    long prefix = 0;
    for (int index = 0; index < TABLE_PREFIX_BYTES; index++) {
      prefix = prefix << Byte.SIZE | (index < key.length ? key[index] & 0xFF : 0);
    }
    return prefix;
  }

  /** Returns the smallest key above {@code key}. */
  public static byte[] getSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }
}
