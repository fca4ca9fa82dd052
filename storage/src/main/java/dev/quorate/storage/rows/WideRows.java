package dev.quorate.storage.rows;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksIterator;

/**
 * Limits the concurrent reads of tables that have wide rows. RocksDB allocates a row before it
 * reports the size, so until then a read holds permits for the widest row of its table.
 *
 * <p>The widths are stored above {@link RowSnapshot#KEY_LIMIT}, where no scan or checksum reads, so
 * replicas may differ in them. A width that is not stored is learned from the first read.
 */
final class WideRows {
  static final int MIN_WIDE_BYTES = 256 << 10;

  private static final long INTERRUPT_CHECK_MILLIS = 50;

  /** A table's width is its widest row, rounded up to a power of two, in permits. */
  private final Map<Long, Integer> widthsByPrefix = new ConcurrentHashMap<>();

  /** Only the thread that writes uses it. */
  private final Map<Long, Integer> storedWidthsByPrefix = new HashMap<>();

  private final AtomicBoolean hasUnstoredWidth = new AtomicBoolean();
  private final int permitCount;

  /** Each stands for {@link #MIN_WIDE_BYTES}. A fair one would switch threads at each row. */
  private final Semaphore permits;

  WideRows(RocksDB rocksDb, long capacityBytes) {
    permitCount = Math.clamp(capacityBytes / MIN_WIDE_BYTES, 1, Integer.MAX_VALUE);
    permits = new Semaphore(permitCount);
    // A damaged block ends the loop. The widths in it are then learned again.
    try (RocksIterator stored = rocksDb.newIterator()) {
      for (stored.seek(RowSnapshot.KEY_LIMIT); stored.isValid(); stored.next()) {
        storedWidthsByPrefix.put(
            ByteBuffer.wrap(stored.key()).getLong(RowSnapshot.KEY_LIMIT.length),
            ByteBuffer.wrap(stored.value()).getInt());
      }
    }
    widthsByPrefix.putAll(storedWidthsByPrefix);
  }

  /** Records the rows of {@code batch} before it is sorted, and adds the changed widths to it. */
  void update(RowBatch batch) {
    batch.forEachWideTable(this::recordRow);
    if (hasUnstoredWidth.getAndSet(false)) {
      widthsByPrefix.forEach((prefix, width) -> {
        if (!width.equals(storedWidthsByPrefix.put(prefix, width))) {
          batch.put(encodeKey(prefix), ByteBuffer.allocate(Integer.BYTES).putInt(width).array());
        }
      });
    }
    for (RowBatch.KeyRange range : batch.deletedRanges) {
      long prefix = Keys.getTablePrefix(range.from());
      if (range.contains(Keys.encodeTablePrefix(prefix))
          && Arrays.compareUnsigned(range.to(), Keys.encodeTablePrefix(prefix + 1)) >= 0
          && storedWidthsByPrefix.remove(prefix) != null) {
        widthsByPrefix.remove(prefix);
        batch.delete(encodeKey(prefix));
      }
    }
  }

  /** Returns the permits that a read in the table of {@code key} needs, which is mostly 0. */
  int getWidth(byte[] key) {
    return widthsByPrefix.isEmpty()
        ? 0
        : Math.min(permitCount, widthsByPrefix.getOrDefault(Keys.getTablePrefix(key), 0));
  }

  /** Returns a live view of the prefixes of the tables that have wide rows. */
  Set<Long> getPrefixes() {
    return widthsByPrefix.keySet();
  }

  long getMaxRowBytes() {
    return (long) MIN_WIDE_BYTES * widthsByPrefix.values().stream().reduce(0, Math::max);
  }

  /** A reader that may not wait for the disk may not wait for permits either. */
  void acquirePermits(int width, DiskPolicy policy) {
    if (width == 0 || permits.tryAcquire(width)) {
      return;
    }
    policy.requireDiskAccess();
    try {
      while (!permits.tryAcquire(width, INTERRUPT_CHECK_MILLIS, TimeUnit.MILLISECONDS)) {
        policy.checkInterrupt();
      }
    } catch (InterruptedException _) {
      // Like the read that follows, the wait ignores an interrupt of the thread.
      permits.acquireUninterruptibly(width);
      Thread.currentThread().interrupt();
    }
  }

  void releasePermits(int width) {
    if (width > 0) {
      permits.release(width);
    }
  }

  /** Charges the reader for a row of {@code sizeBytes} in the table of {@code key}. */
  void reserveRow(byte[] key, int sizeBytes, DiskPolicy policy) {
    if (sizeBytes >= MIN_WIDE_BYTES) {
      recordRow(Keys.getTablePrefix(key), sizeBytes);
      policy.reserveRow(sizeBytes);
    }
  }

  private void recordRow(long prefix, int sizeBytes) {
    int width = 2 * Integer.highestOneBit(sizeBytes - 1) / MIN_WIDE_BYTES;
    if (width > widthsByPrefix.getOrDefault(prefix, 0)) {
      widthsByPrefix.merge(prefix, width, Math::max);
      hasUnstoredWidth.set(true);
    }
  }

  static byte[] encodeKey(long prefix) {
    // The tag replaces the highest byte of the prefix, which is 0.
    byte[] bytes = ByteBuffer.allocate(Long.BYTES).putLong(prefix).array();
    return InternalKeySpace.ROW_WIDTH
        .startKey(Long.BYTES - 1)
        .put(bytes, 1, Long.BYTES - 1)
        .array();
  }
}
