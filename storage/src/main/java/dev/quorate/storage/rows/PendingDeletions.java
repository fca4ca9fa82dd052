package dev.quorate.storage.rows;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The range deletions of an ingested batch. RocksDB's Java interface cannot put them in a file, so
 * the file has a record of them, and one later write applies and deletes that record. A store that
 * is opened between the two, after a crash or from a checkpoint, makes that write first.
 *
 * <p>The record is an int for its format, and then each bound as an int length and its bytes.
 */
final class PendingDeletions {
  /**
   * The highest key of a store. It has the form of a key of {@link WideRows}, so that a version
   * which does not know it reads the format as a width of 0, for a table that cannot exist. Every
   * release looks for these bytes.
   */
  static final byte[] KEY = HexFormat.of().parseHex("ff".repeat(16));

  private static final int FORMAT = 0;

  private PendingDeletions() {}

  static byte[] encodeRecord(List<RowBatch.KeyRange> ranges) {
    int rangeBytes =
        ranges.stream()
            .mapToInt(range -> 2 * Integer.BYTES + range.from().length + range.to().length)
            .sum();
    ByteBuffer record = ByteBuffer.allocate(Integer.BYTES + rangeBytes).putInt(FORMAT);
    for (RowBatch.KeyRange range : ranges) {
      record.putInt(range.from().length).put(range.from());
      record.putInt(range.to().length).put(range.to());
    }
    return record.array();
  }

  /** Durably applies the record of {@code rocksDb}, if it has one. */
  static void applyRecord(RocksDB rocksDb) throws RocksDBException {
    byte[] stored = rocksDb.get(KEY);
    if (stored == null) {
      return;
    }
    ByteBuffer record = ByteBuffer.wrap(stored);
    int format = record.getInt();
    if (format != FORMAT) {
      throw new RocksDBException("the pending range deletions have unknown format " + format);
    }
    try (WriteBatch batch = new WriteBatch();
        WriteOptions write = new WriteOptions().setDisableWAL(true);
        FlushOptions flush = new FlushOptions().setWaitForFlush(true)) {
      while (record.hasRemaining()) {
        batch.deleteRange(readBound(record), readBound(record));
      }
      batch.delete(KEY);
      rocksDb.write(write, batch);
      rocksDb.flush(flush);
    }
  }

  private static byte[] readBound(ByteBuffer record) {
    byte[] bound = new byte[record.getInt()];
    record.get(bound);
    return bound;
  }
}
