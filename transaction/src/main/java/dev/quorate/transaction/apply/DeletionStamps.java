package dev.quorate.transaction.apply;

import dev.quorate.transaction.Key;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * An upper bound, in constant memory, on the LSN of each key's last deletion. Every replica keeps
 * one, so a successor knows of keys that came and went in earlier terms. As in a Bloom filter, a
 * key has several slots. Only the apply thread writes.
 */
public final class DeletionStamps {
  private static final int SLOT_BITS = 19;
  private static final long[] HASH_MULTIPLIERS = {
    0x9E3779B97F4A7C15L, 0xC2B2AE3D27D4EB4FL, 0xD6E8FEB86659FD93L
  };

  private final AtomicLongArray lsns = new AtomicLongArray(1 << SLOT_BITS);

  /** Any key may have been deleted up to this LSN. */
  private volatile long unknownLsn;

  /** Returns an LSN after which no applied commit has deleted {@code key}. */
  public long findUpperBound(Key key) {
    long lsn = Long.MAX_VALUE;
    for (long multiplier : HASH_MULTIPLIERS) {
      lsn = Math.min(lsn, lsns.get(getSlot(key, multiplier)));
    }
    return Math.max(lsn, unknownLsn);
  }

  public void addDeletion(Key key, long lsn) {
    for (long multiplier : HASH_MULTIPLIERS) {
      lsns.lazySet(getSlot(key, multiplier), lsn);
    }
  }

  /** Records that the commits up to {@code lsn} may have deleted any key. */
  void addUnknownDeletions(long lsn) {
    unknownLsn = lsn;
  }

  private static int getSlot(Key key, long multiplier) {
    return (int) ((key.hashCode() * multiplier) >>> (Long.SIZE - SLOT_BITS));
  }
}
