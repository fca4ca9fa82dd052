package dev.quorate.storage.rows;

import java.util.List;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;

/** The estimated content of a key range, including deleted rows that await compaction. */
record RangeUsage(long fileBytes, long unflushedKeyCount) {
  private static final int TYPICAL_STORED_ROW_BYTES = 24;

  /** Estimates [{@code from}, {@code to}) from indexes and memtable samples. It may read files. */
  static RangeUsage estimateStored(RocksDB rocksDb, byte[] from, byte[] to) {
    try (Slice start = new Slice(from);
        Slice limit = new Slice(to)) {
      Range range = new Range(start, limit);
      return new RangeUsage(
          rocksDb.getApproximateSizes(List.of(range), SizeApproximationFlag.INCLUDE_FILES)[0],
          rocksDb.getApproximateMemTableStats(range).count);
    }
  }

  long estimateKeyCount() {
    return fileBytes / TYPICAL_STORED_ROW_BYTES + unflushedKeyCount;
  }
}
