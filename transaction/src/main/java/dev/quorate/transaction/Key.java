package dev.quorate.transaction;

import dev.quorate.storage.rows.ByteStringCodec;
import java.util.Arrays;

/**
 * A key for hash maps, where a ByteBuffer would give consecutive integers few distinct hash codes.
 * It is comparable, so that colliding keys cost logarithmic time.
 */
public final class Key implements Comparable<Key> {
  public final byte[] bytes;
  private final int hash;

  public Key(byte[] bytes) {
    this.bytes = bytes;
    // A CRC and the hash maps' bit spreading are both linear, so consecutive keys would share few
    // buckets. The multiplication is not; see journal/bulk-and-scan-speed.md.
    hash = (int) ((ByteStringCodec.hash(bytes) * 0x9E3779B97F4A7C15L) >>> Integer.SIZE);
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
