package dev.quorate.storage.rows;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * How often each table's recent cache-only reads were answered. A read that misses costs its event
 * loop a search of every level, which a worker then repeats. The rates affect no result, so
 * concurrent updates may be lost. See journal/row-store-layout.md.
 */
final class HitRates {
  private static final int SCALE = 1 << 16;

  /** The number of reads that the moving average spans. */
  private static final int WINDOW_READ_COUNT = 64;

  /** An attempt costs about an eighth of the hand-off to a worker that a hit saves. */
  private static final int MAX_ATTEMPTED_MISS_RATE = SCALE / 8 * 7;

  /** Above that miss rate, one read in this many is still attempted, to follow the rate. */
  private static final int READS_PER_SAMPLE = 8;

  private final AtomicIntegerArray missRates = new AtomicIntegerArray(RowCache.TABLE_SLOT_COUNT);

  /** A table that only workers read stays at the initial rate, at which it is not mostly cached. */
  HitRates() {
    for (int slot = 0; slot < missRates.length(); slot++) {
      missRates.setPlain(slot, SCALE / 2);
    }
  }

  /** Returns whether a cache-only read in the table of {@code key} is worth its cost. */
  boolean shouldAttemptRead(byte[] key) {
    return missRates.getOpaque(getSlot(key)) <= MAX_ATTEMPTED_MISS_RATE
        || ThreadLocalRandom.current().nextInt(READS_PER_SAMPLE) == 0;
  }

  /** Returns whether the working set of the table of {@code key} appears to fit the block cache. */
  boolean isMostlyCached(byte[] key) {
    return missRates.getOpaque(getSlot(key)) < SCALE / 2;
  }

  void recordAttempt(byte[] key, boolean isHit) {
    int slot = getSlot(key);
    int rate = missRates.getOpaque(slot);
    int change = ((isHit ? 0 : SCALE) - rate) / WINDOW_READ_COUNT;
    if (change != 0) {
      missRates.setOpaque(slot, rate + change);
    }
  }

  private static int getSlot(byte[] key) {
    return RowCache.getTableSlot(ByteStringCodec.readWord(key, 0));
  }
}
