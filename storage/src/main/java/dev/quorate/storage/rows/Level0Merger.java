package dev.quorate.storage.rows;

import java.util.ArrayList;
import java.util.List;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;

/**
 * Keeps the small files that a load leaves in level 0 from starting a compaction. They hold the
 * applied state and the catalog, and so span every table. Their compaction would rewrite the whole
 * base level, and send the files that are ingested meanwhile to level 0, which starts the next one.
 * See journal/bulk-loads.md.
 */
final class Level0Merger {
  /** Each merge rewrites at most this much, which takes about a tenth of a second. */
  private static final long MAX_ENTRY_COUNT = 200_000;

  private static final long MAX_BYTES = 8 << 20;
  private static final int MIN_FILE_COUNT = 5;

  /** A file with more entries is rewritten only with newer ones of a comparable total size. */
  private static final long SMALL_ENTRY_COUNT = 20_000;

  private static final int SIZE_RATIO = 4;

  private Level0Merger() {}

  /**
   * Replaces the newest files of level 0 by one, as far as they are small and not being compacted.
   */
  static void mergeSmallFiles(RocksDB rocksDb) {
    List<String> names = new ArrayList<>();
    long entryCount = 0;
    long sizeBytes = 0;
    for (SstFileMetaData file : rocksDb.getColumnFamilyMetaData().levels().getFirst().files()) {
      boolean isMuchLarger =
          file.numEntries() > Math.max(SMALL_ENTRY_COUNT, SIZE_RATIO * entryCount);
      entryCount += file.numEntries();
      sizeBytes += file.size();
      if (file.beingCompacted()
          || isMuchLarger
          || entryCount > MAX_ENTRY_COUNT
          || sizeBytes > MAX_BYTES) {
        break;
      }
      names.add(file.fileName());
    }
    if (names.size() < MIN_FILE_COUNT) {
      return;
    }
    try (CompactionOptions options =
        new CompactionOptions().setCompression(CompressionType.LZ4_COMPRESSION)) {
      rocksDb.compactFiles(options, names, 0, 0, null);
    } catch (RocksDBException _) {
      // A compaction has taken the files, or RocksDB reports the failure to the next write.
    }
  }
}
