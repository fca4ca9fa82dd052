package dev.quorate.storage.rows;

import java.util.Arrays;

/** The structure and the order of keys, which compare as unsigned bytes. */
public final class Keys {
  /** The length of the key prefix that names a table or an index. */
  public static final int TABLE_PREFIX_BYTES = 5;

  private Keys() {}

  /** Returns the smallest key above {@code key}. */
  public static byte[] getSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }
}
