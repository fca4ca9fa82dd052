package dev.quorate.transaction.versions;

import dev.quorate.storage.rows.ByteStringCodec;
import dev.quorate.transaction.apply.Change;
import java.util.Arrays;
import java.util.List;

/**
 * The first 16 bytes of each of several keys, as pairs of words in one array. A search of the array
 * is sequential, where reading each key would be a cache miss.
 */
final class KeyWords {
  private static final int WORDS_PER_KEY = 2;

  private KeyWords() {}

  static long[] encode(List<Change> changes) {
    long[] words = new long[changes.size() * WORDS_PER_KEY];
    for (int index = 0; index < words.length; index++) {
      byte[] key = changes.get(index / WORDS_PER_KEY).key();
      words[index] = ByteStringCodec.readWord(key, index % WORDS_PER_KEY * Long.BYTES);
    }
    return words;
  }

  static long[] concatenate(List<long[]> parts) {
    int length = 0;
    for (long[] part : parts) {
      length += part.length;
    }
    long[] words = new long[length];
    int offset = 0;
    for (long[] part : parts) {
      System.arraycopy(part, 0, words, offset, part.length);
      offset += part.length;
    }
    return words;
  }

  /** The range [{@code from}, {@code to}), with the words of its bounds. */
  @SuppressWarnings("ArrayRecordComponent") // Ranges are never compared.
  record Range(byte[] from, byte[] to, long fromHigh, long fromLow, long toHigh, long toLow) {
    static Range of(byte[] from, byte[] to) {
      return new Range(
          from,
          to,
          ByteStringCodec.readWord(from, 0),
          ByteStringCodec.readWord(from, Long.BYTES),
          ByteStringCodec.readWord(to, 0),
          ByteStringCodec.readWord(to, Long.BYTES));
    }

    boolean contains(byte[] key) {
      return Arrays.compareUnsigned(key, from) >= 0 && Arrays.compareUnsigned(key, to) < 0;
    }

    /** Returns the index of the first key from {@code startIndex} on that may be in it, or -1. */
    int findCandidate(long[] words, int startIndex) {
      for (int index = startIndex; index < words.length / WORDS_PER_KEY; index++) {
        long high = words[index * WORDS_PER_KEY];
        long low = words[index * WORDS_PER_KEY + 1];
        // One predictable branch for both bounds. It passes more keys only if the range is empty.
        if (Long.compareUnsigned(high - fromHigh, toHigh - fromHigh) <= 0
            && (high != fromHigh || Long.compareUnsigned(low, fromLow) >= 0)
            && (high != toHigh || Long.compareUnsigned(low, toLow) <= 0)) {
          return index;
        }
      }
      return -1;
    }
  }
}
