package dev.quorate.replication.protocol;

import dev.quorate.replication.LogEvent;
import java.util.Arrays;
import java.util.List;

/** The end of the log in memory: a ring that is indexed by LSN and measured in bytes. */
final class EventCache {
  /** The heap cost of an event beyond its encoded bytes. */
  static final int EVENT_OVERHEAD_BYTES = 72;

  private LogEvent[] events = new LogEvent[64];

  /** For each event, the total cost of all events that were added before it. */
  private long[] startOffsets = new long[64];

  private long firstLsn;
  private long nextLsn;
  private long endOffset;

  EventCache(long nextLsn) {
    this.firstLsn = nextLsn;
    this.nextLsn = nextLsn;
  }

  long getFirstLsn() {
    return firstLsn;
  }

  LogEvent get(long lsn) {
    return events[toIndex(lsn, events.length)];
  }

  /** Returns the heap cost of the cached events from {@code lsn} on. */
  long getBytesFrom(long lsn) {
    long start = Math.max(lsn, firstLsn);
    return start >= nextLsn ? 0 : endOffset - startOffsets[toIndex(start, events.length)];
  }

  /** Returns the events from {@code fromLsn} to {@code toLsn} that fit, and at least one. */
  List<LogEvent> slice(long fromLsn, long toLsn, long maxBytes) {
    if (fromLsn < firstLsn || toLsn >= nextLsn || fromLsn > toLsn) {
      throw new IllegalStateException(
          "LSNs " + fromLsn + ".." + toLsn + " are not in " + firstLsn + ".." + (nextLsn - 1));
    }
    long minRemainingBytes = getBytesFrom(fromLsn) - maxBytes;
    long lastLsn = toLsn;
    if (getBytesFrom(toLsn + 1) < minRemainingBytes) {
      lastLsn = fromLsn;
      while (getBytesFrom(lastLsn + 2) >= minRemainingBytes) {
        lastLsn++;
      }
    }
    LogEvent[] slice = new LogEvent[(int) (lastLsn - fromLsn + 1)];
    for (int i = 0; i < slice.length; i++) {
      slice[i] = get(fromLsn + i);
    }
    return Arrays.asList(slice);
  }

  void add(LogEvent event) {
    if (nextLsn - firstLsn == events.length) {
      grow();
    }
    int index = toIndex(nextLsn++, events.length);
    events[index] = event;
    startOffsets[index] = endOffset;
    endOffset += event.getEncodedSize() + EVENT_OVERHEAD_BYTES;
  }

  /** Evicts events before {@code limitLsn}, oldest first, until {@code maxBytes} remain. */
  void evict(long limitLsn, long maxBytes) {
    long oldFirstLsn = firstLsn;
    while (firstLsn < limitLsn && getBytesFrom(firstLsn) > maxBytes) {
      firstLsn++;
    }
    clear(oldFirstLsn, firstLsn);
  }

  /** Empties the cache, which continues at {@code lsn}. */
  void skipTo(long lsn) {
    clear(firstLsn, nextLsn);
    firstLsn = lsn;
    nextLsn = lsn;
  }

  void truncateAfter(long lsn) {
    endOffset -= getBytesFrom(lsn + 1);
    clear(Math.max(lsn + 1, firstLsn), nextLsn);
    nextLsn = lsn + 1;
    firstLsn = Math.min(firstLsn, nextLsn);
  }

  private void clear(long fromLsn, long endLsn) {
    for (long lsn = fromLsn; lsn < endLsn; lsn++) {
      events[toIndex(lsn, events.length)] = null;
    }
  }

  private void grow() {
    int capacity = events.length * 2;
    LogEvent[] grownEvents = new LogEvent[capacity];
    long[] grownOffsets = new long[capacity];
    for (long lsn = firstLsn; lsn < nextLsn; lsn++) {
      grownEvents[toIndex(lsn, capacity)] = get(lsn);
      grownOffsets[toIndex(lsn, capacity)] = startOffsets[toIndex(lsn, events.length)];
    }
    events = grownEvents;
    startOffsets = grownOffsets;
  }

  private static int toIndex(long lsn, int capacity) {
    return (int) lsn & (capacity - 1);
  }
}
