package dev.quorate.transaction.versions;

import dev.quorate.storage.rows.ByteStringCodec;
import dev.quorate.transaction.apply.Change;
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

  /**
   * Returns the index of the first key, from {@code startIndex} on, that may be in [{@code from},
   * {@code to}), or -1 if there is none.
   */
  static int findInRange(long[] words, int startIndex, byte[] from, byte[] to) {
    long fromHigh = ByteStringCodec.readWord(from, 0);
    long fromLow = ByteStringCodec.readWord(from, Long.BYTES);
    long toHigh = ByteStringCodec.readWord(to, 0);
    long toLow = ByteStringCodec.readWord(to, Long.BYTES);
    for (int offset = startIndex * WORDS_PER_KEY; offset < words.length; offset += WORDS_PER_KEY) {
      long high = words[offset];
      // One predictable branch for both bounds. It passes more keys only if the range is empty.
      if (Long.compareUnsigned(high - fromHigh, toHigh - fromHigh) <= 0
          && (high != fromHigh || Long.compareUnsigned(words[offset + 1], fromLow) >= 0)
          && (high != toHigh || Long.compareUnsigned(words[offset + 1], toLow) <= 0)) {
        return offset / WORDS_PER_KEY;
      }
    }
    return -1;
  }
}
