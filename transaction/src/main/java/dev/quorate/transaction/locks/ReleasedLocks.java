package dev.quorate.transaction.locks;

import dev.quorate.transaction.Key;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.zip.CRC32;

/**
 * The locks that have been released since some moment, by hash, each with the last epoch in which
 * it was. It is thread-safe and lock-free.
 */
final class ReleasedLocks {
  static final int MAX_ENTRY_COUNT = 750_000;

  private static final int SLOT_COUNT = 1 << 20;
  private static final int EPOCH_BITS = 28;
  static final int MAX_EPOCH = (1 << EPOCH_BITS) - 1;

  /** Releases of earlier epochs are missing. */
  final int firstEpoch;

  /** With linear probing: a second hash of the key, the index of a mode, and a positive epoch. */
  private final AtomicLongArray slots = new AtomicLongArray(SLOT_COUNT);

  private final AtomicInteger entryCount = new AtomicInteger();

  ReleasedLocks(int firstEpoch) {
    this.firstEpoch = firstEpoch;
  }

  /** The caller must stop adding soon after this is true. */
  boolean isFull() {
    return entryCount.get() >= MAX_ENTRY_COUNT;
  }

  void addLock(Key key, int modes, int epoch) {
    for (int remaining = modes; remaining != 0; remaining &= remaining - 1) {
      long tag = computeTag(key, Integer.numberOfTrailingZeros(remaining));
      while (!tryAddEntry(findSlot(key, tag), tag, epoch)) {
        Thread.onSpinWait();
      }
    }
  }

  /** Returns whether {@code key} was released in one of {@code modes} after {@code epoch}. */
  boolean hasLockAfter(Key key, int modes, int epoch) {
    for (int remaining = modes; remaining != 0; remaining &= remaining - 1) {
      long tag = computeTag(key, Integer.numberOfTrailingZeros(remaining));
      long entry = slots.get(findSlot(key, tag));
      if (hasTag(entry, tag) && (entry & MAX_EPOCH) > epoch) {
        return true;
      }
    }
    return false;
  }

  private boolean tryAddEntry(int slot, long tag, int epoch) {
    long entry = slots.get(slot);
    if (entry == 0) {
      entryCount.incrementAndGet();
    } else if (!hasTag(entry, tag)) {
      return false;
    }
    return (entry & MAX_EPOCH) >= epoch || slots.compareAndSet(slot, entry, tag | epoch);
  }

  /** Returns the slot that has {@code tag}, or else the empty one where it belongs. */
  private int findSlot(Key key, long tag) {
    for (int index = key.hashCode(); ; index++) {
      int slot = index & (SLOT_COUNT - 1);
      long entry = slots.get(slot);
      if (entry == 0 || hasTag(entry, tag)) {
        return slot;
      }
    }
  }

  private static boolean hasTag(long entry, long tag) {
    return (entry & ~(long) MAX_EPOCH) == tag;
  }

  /** The polynomial differs from that of {@link Key#hashCode}, so the two are independent. */
  private static long computeTag(Key key, int modeIndex) {
    CRC32 checksum = new CRC32();
    checksum.update(key.bytes);
    return (checksum.getValue() << Integer.SIZE) | ((long) modeIndex << EPOCH_BITS);
  }
}
