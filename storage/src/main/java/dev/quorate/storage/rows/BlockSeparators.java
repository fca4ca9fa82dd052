package dev.quorate.storage.rows;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Tombstones that keep scans of other tables out of the block of a wide row. In every file, a scan
 * loads the block of the first key beyond its range, and {@link WideRows} does not limit that read.
 * With a separator on each side of a table's wide rows, that block is a small one.
 *
 * <p>Invariant: a separator deletes only an absent key, so it changes no result. See
 * journal/bugs/scans-load-wide-rows-of-other-tables.md.
 */
final class BlockSeparators {
  /** RocksDB then ends a block before an entry that does not fit, if it is over 1% full. */
  static final int BLOCK_SIZE_DEVIATION_PERCENT = 99;

  /** Over 1% of a block. */
  private static final int PADDING_BYTES = 200;

  private BlockSeparators() {}

  static boolean isWide(byte @Nullable [] value) {
    return value != null && value.length >= WideRows.MIN_WIDE_BYTES;
  }

  /**
   * Returns the key of a separator just above {@code key}, or null if {@code rocksDb} may hold it.
   * Only the thread that writes to {@code rocksDb} may call it.
   */
  static byte @Nullable [] findKeyAbove(RocksDB rocksDb, byte[] key) {
    byte[] separator = padKey(key);
    try {
      return rocksDb.get(separator) == null ? separator : null;
    } catch (RocksDBException _) {
      // A reader of the damaged block reports it.
      return null;
    }
  }

  static byte[] padKey(byte[] key) {
    return Arrays.copyOf(key, key.length + PADDING_BYTES);
  }
}
