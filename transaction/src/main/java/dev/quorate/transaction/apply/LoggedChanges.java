package dev.quorate.transaction.apply;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The count and checksum of a transaction's CHANGES events. The coordinator and each replica
 * compute them separately, and compare them in the commit record.
 */
public final class LoggedChanges {
  /** The cumulative values after each event; index 0 is the empty prefix. */
  private int[] counts = new int[9];

  private long[] checksums = new long[9];
  private int eventCount;

  public void add(ByteBuffer payload) {
    if (eventCount + 1 == counts.length) {
      counts = Arrays.copyOf(counts, 2 * counts.length);
      checksums = Arrays.copyOf(checksums, counts.length);
    }
    counts[eventCount + 1] = getCount() + Payload.getCount(payload);
    checksums[eventCount + 1] = getChecksum() * 0x9E3779B97F4A7C15L + Payload.computeCrc(payload);
    eventCount++;
  }

  /** Drops the events after the first {@code keptCount} changes. */
  public void truncate(int keptCount) {
    while (getCount() > keptCount) {
      eventCount--;
    }
  }

  int getEventCount() {
    return eventCount;
  }

  public int getCount() {
    return counts[eventCount];
  }

  long getChecksum() {
    return checksums[eventCount];
  }
}
