package dev.quorate.transaction.spill;

import java.util.Arrays;

/** The keys from {@code first} to {@code last}, both included. */
@SuppressWarnings("ArrayRecordComponent") // Bounds are never compared with each other.
public record KeyBounds(byte[] first, byte[] last) {
  public boolean contains(byte[] key) {
    return Arrays.compareUnsigned(key, last) <= 0 && Arrays.compareUnsigned(first, key) <= 0;
  }

  /** Returns whether a key of [{@code from}, {@code to}) is within the bounds. */
  public boolean overlaps(byte[] from, byte[] to) {
    return Arrays.compareUnsigned(from, last) <= 0 && Arrays.compareUnsigned(first, to) < 0;
  }

  public KeyBounds unite(KeyBounds other) {
    return new KeyBounds(
        Arrays.compareUnsigned(first, other.first) <= 0 ? first : other.first,
        Arrays.compareUnsigned(last, other.last) >= 0 ? last : other.last);
  }
}
