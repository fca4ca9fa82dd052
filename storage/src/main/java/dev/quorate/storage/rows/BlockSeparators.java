package dev.quorate.storage.rows;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/**
 * Entries that keep scans of other tables out of the block of a wide row. In every file, a scan
 * loads the block of the first key beyond its range, and {@link WideRows} does not limit that read.
 * With a separator on each side of a table's wide rows, that block is a small one.
 *
 * <p>Each wide row is written between tombstones. The last level drops those, so its table also has
 * a separator row at each end, which readers skip. A separator replaces only an absent key or
 * itself, so it changes no result. See journal/bugs/coordinator-exceeds-memory-in-the-mix.md.
 */
final class BlockSeparators {
  /** RocksDB then ends a block before an entry that does not fit, if it is over a quarter full. */
  static final int BLOCK_SIZE_DEVIATION_PERCENT = 75;

  /** Over a quarter of a block. */
  private static final int PADDING_BYTES = 4_120;

  /** A separator row's key is a table prefix and a run of 0x00 or 0xFF, as no SQL key is. */
  static final int ROW_KEY_BYTES = PADDING_BYTES + 40;

  /** The separator row of a deleted range is permanent, so small tables get none. */
  private static final int MIN_SEPARATED_DELETION_COUNT = 10_000;

  private static final byte[] ROW_VALUE = "\0quorate block separator 1".getBytes(US_ASCII);

  private final Set<Long> pendingPrefixes = ConcurrentHashMap.newKeySet();
  private volatile boolean writesRows;

  /** Starts to write separator rows, also for {@code widePrefixes}, whose rows are stored. */
  void enableRows(Collection<Long> widePrefixes) {
    writesRows = true;
    pendingPrefixes.addAll(widePrefixes);
  }

  /** Requests separator rows for the table of {@code key}, so they reach the same level as it. */
  void onWideRow(byte[] key) {
    if (writesRows) {
      pendingPrefixes.add(Keys.getTablePrefix(key));
    }
  }

  /** Only the thread that writes to {@code rocksDb} may call it. */
  void writePendingRows(RocksDB rocksDb) throws RocksDBException {
    for (long prefix : List.copyOf(pendingPrefixes)) {
      pendingPrefixes.remove(prefix);
      try (WriteOptions options = new WriteOptions().setDisableWAL(true)) {
        for (byte[] key : List.of(encodeRowKey(prefix, false), encodeRowKey(prefix, true))) {
          if (isAbsent(rocksDb, key, true)) {
            rocksDb.put(options, key, ROW_VALUE);
          }
        }
      }
    }
  }

  /**
   * Ends each large range that was just deleted, or large series of small ones, with a separator
   * row. {@code deletedRanges} is in key order. A backward step from the next table stops there.
   * RocksDB would otherwise pass each deleted row that an older snapshot retains, regardless of the
   * iterator's bounds. Only the thread that writes may call it.
   */
  void writeRowsAfterDeletion(RocksDB rocksDb, List<RowBatch.KeyRange> deletedRanges)
      throws RocksDBException {
    if (!writesRows) {
      return;
    }
    long unseparatedCount = 0;
    for (RowBatch.KeyRange range : deletedRanges) {
      byte[] key = encodeRowKey(Keys.getTablePrefix(range.to()) - 1, true);
      unseparatedCount +=
          RangeUsage.estimateStored(rocksDb, range.from(), range.to()).estimateKeyCount();
      if (unseparatedCount >= MIN_SEPARATED_DELETION_COUNT && range.contains(key)) {
        unseparatedCount = 0;
        try (WriteOptions options = new WriteOptions().setDisableWAL(true)) {
          rocksDb.put(options, key, ROW_VALUE);
        }
      }
    }
  }

  static byte[] encodeRowKey(long prefix, boolean isUpper) {
    byte[] key = Arrays.copyOf(Keys.encodeTablePrefix(prefix), ROW_KEY_BYTES);
    Arrays.fill(key, Keys.TABLE_PREFIX_BYTES, key.length, (byte) (isUpper ? 0xff : 0));
    return key;
  }

  /** Returns a key at one end of a table that neither a SQL key nor a separator row can have. */
  static byte[] encodeTombstoneKey(long prefix, boolean isUpper) {
    return Arrays.copyOf(encodeRowKey(prefix, isUpper), ROW_KEY_BYTES - 1);
  }

  static boolean isSeparatorRow(byte[] key, byte[] value) {
    return key.length == ROW_KEY_BYTES
        && Arrays.equals(value, ROW_VALUE)
        && Arrays.equals(key, encodeRowKey(Keys.getTablePrefix(key), key[ROW_KEY_BYTES - 1] != 0));
  }

  /** Returns {@code storedValue} as a reader sees it: null for a separator row. */
  static byte @Nullable [] filterValue(byte[] key, byte @Nullable [] storedValue) {
    return storedValue != null && isSeparatorRow(key, storedValue) ? null : storedValue;
  }

  static boolean isWide(byte @Nullable [] value) {
    return value != null && value.length >= WideRows.MIN_WIDE_BYTES;
  }

  /**
   * Returns the key of a tombstone just above {@code key}, or null if {@code rocksDb} may hold it.
   * Only the thread that writes to {@code rocksDb} may call it.
   */
  static byte @Nullable [] findKeyAbove(RocksDB rocksDb, byte[] key) {
    byte[] separator = padKey(key);
    return isAbsent(rocksDb, separator, false) ? separator : null;
  }

  private static boolean isAbsent(RocksDB rocksDb, byte[] key, boolean ignoresSeparatorRow) {
    try {
      byte[] value = rocksDb.get(key);
      return value == null || (ignoresSeparatorRow && isSeparatorRow(key, value));
    } catch (RocksDBException _) {
      // A reader of the damaged block reports it.
      return false;
    }
  }

  static byte[] padKey(byte[] key) {
    return Arrays.copyOf(key, key.length + PADDING_BYTES);
  }
}
