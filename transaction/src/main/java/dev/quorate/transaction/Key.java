package dev.quorate.transaction;

import java.util.Arrays;
import java.util.zip.CRC32C;

/** A key for hash maps. It is comparable, so that colliding keys cost logarithmic time. */
final class Key implements Comparable<Key> {
  final byte[] bytes;
  private final int hash;

  Key(byte[] bytes) {
    this.bytes = bytes;
    // Arrays.hashCode collides heavily on big-endian integers.
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, bytes.length);
    hash = (int) crc.getValue();
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Key key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int compareTo(Key other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }
}
