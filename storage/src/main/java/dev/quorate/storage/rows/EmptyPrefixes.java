package dev.quorate.storage.rows;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Remembers how far a scan's range is empty at its start, so that the next scan seeks past it. A
 * queue deletes from its head, and RocksDB steps over every tombstone there until a compaction
 * drops it: without this, taking n jobs costs n squared steps. See journal/row-store.md.
 */
final class EmptyPrefixes {
  private static final int MAX_WATCH_COUNT = 64;

  /** Older bounds serve the snapshots that are older than the newest one. */
  private static final int MAX_BOUND_COUNT = 16;

  /** No snapshot from {@code batchNumber} on has a key from the watched start up to {@code end}. */
  private static final class Bound {
    final long batchNumber;
    byte[] end;

    Bound(long batchNumber, byte[] end) {
      this.batchNumber = batchNumber;
      this.end = end;
    }
  }

  /** One start key. Guarded by the enclosing monitor. */
  private static final class Watch {
    final ArrayDeque<Bound> newestFirst = new ArrayDeque<>();
    long lastUseNanos = System.nanoTime();

    /** The lowest key, at or above the start, that a batch after {@link #trackedSince} has put. */
    byte @Nullable [] lowestPut;

    long trackedSince;

    Watch(long trackedSince) {
      this.trackedSince = trackedSince;
    }
  }

  private final Map<ByteBuffer, Watch> watches = new ConcurrentHashMap<>();
  private long lastBatchNumber;

  /** Returns a key, not below {@code from}, before which the range has nothing in the snapshot. */
  byte[] skip(byte[] from, long batchNumber) {
    Watch watch = watches.isEmpty() ? null : watches.get(ByteBuffer.wrap(from));
    if (watch == null) {
      return from;
    }
    synchronized (this) {
      watch.lastUseNanos = System.nanoTime();
      for (Bound bound : watch.newestFirst) {
        if (bound.batchNumber <= batchNumber) {
          return bound.end;
        }
      }
      return from;
    }
  }

  /** Notes that a snapshot has no key in [{@code from}, {@code end}), which was slow to find. */
  synchronized void record(byte[] from, byte[] end, long batchNumber) {
    Watch watch = watches.get(ByteBuffer.wrap(from));
    if (watch == null) {
      evictIfFull();
      watch = new Watch(lastBatchNumber);
      watches.put(ByteBuffer.wrap(from), watch);
    }
    // The puts between an older snapshot and the start of tracking are unknown.
    if (batchNumber >= watch.trackedSince) {
      watch.newestFirst.addFirst(new Bound(batchNumber, getLower(end, watch.lowestPut)));
      if (watch.newestFirst.size() > MAX_BOUND_COUNT) {
        watch.newestFirst.removeLast();
      }
      watch.lowestPut = null;
      watch.trackedSince = lastBatchNumber;
    }
  }

  /** Lowers the bounds that {@code batch} crosses, before it becomes visible. */
  synchronized void update(RowBatch batch, long batchNumber) {
    lastBatchNumber = batchNumber;
    watches.forEach((from, watch) -> {
      byte[] put = batch.findFirstPut(from.array());
      if (put != null) {
        watch.lowestPut = getLower(put, watch.lowestPut);
        watch.newestFirst.forEach(bound -> bound.end = getLower(bound.end, put));
      }
    });
  }

  private void evictIfFull() {
    if (watches.size() == MAX_WATCH_COUNT) {
      watches.entrySet().stream()
          .min(Comparator.comparingLong(entry -> entry.getValue().lastUseNanos))
          .ifPresent(entry -> watches.remove(entry.getKey()));
    }
  }

  private static byte[] getLower(byte[] key, byte @Nullable [] other) {
    return other == null || Arrays.compareUnsigned(key, other) <= 0 ? key : other;
  }
}
