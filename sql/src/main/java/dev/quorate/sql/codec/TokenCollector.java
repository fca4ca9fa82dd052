package dev.quorate.sql.codec;

import dev.quorate.transaction.StatementMemory;
import java.util.Arrays;
import java.util.function.LongConsumer;

/** Collects the {@link IndexTokens} of one row, which can have millions, in reserved memory. */
public final class TokenCollector implements LongConsumer {
  /** The token, its sorted copy, and its entry in the block of a bulk load. */
  private static final int BYTES_PER_TOKEN = 48;

  private long[] tokens = new long[16];
  private int count;

  @Override
  public void accept(long token) {
    if (count == tokens.length) {
      StatementMemory.reserveStructure(2L * count * BYTES_PER_TOKEN);
      tokens = Arrays.copyOf(tokens, 2 * count);
    }
    tokens[count++] = token;
  }

  /** Returns the distinct tokens in ascending order. */
  public long[] toSortedArray() {
    Arrays.sort(tokens, 0, count);
    int distinctCount = 0;
    for (int index = 0; index < count; index++) {
      if (distinctCount == 0 || tokens[index] != tokens[distinctCount - 1]) {
        tokens[distinctCount++] = tokens[index];
      }
    }
    count = distinctCount;
    return Arrays.copyOf(tokens, count);
  }
}
