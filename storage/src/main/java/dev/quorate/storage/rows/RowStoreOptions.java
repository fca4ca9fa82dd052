package dev.quorate.storage.rows;

import java.util.List;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompressionType;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.TablePropertiesCollectorFactory;

/** RocksDB's settings, derived from one memory budget. See journal/row-store.md. */
final class RowStoreOptions implements AutoCloseable {
  private static final long MIB = 1 << 20;
  private static final int MEMTABLE_COUNT = 4;

  private final Cache blockCache;
  private final BloomFilter bloomFilter = new BloomFilter(10);

  /** Compacts a file early if it has a long run of tombstones, as a queue or a purge leaves. */
  private final TablePropertiesCollectorFactory deletionCollector =
      TablePropertiesCollectorFactory.NewCompactOnDeletionCollectorFactory(65_536, 60_000, 0);

  private final Options options;

  RowStoreOptions(long memoryBytes) {
    long memtableBytes = Math.clamp(memoryBytes / 4 / MEMTABLE_COUNT, 4 * MIB, 128 * MIB);
    long cacheBytes = Math.max(8 * MIB, memoryBytes - MEMTABLE_COUNT * memtableBytes);
    blockCache = new HyperClockCache(cacheBytes, 0, -1, false);
    BlockBasedTableConfig tableConfig =
        new BlockBasedTableConfig()
            .setBlockCache(blockCache)
            .setFilterPolicy(bloomFilter)
            // Indexes and filters count against the budget, and are loaded in small partitions.
            .setCacheIndexAndFilterBlocks(true)
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setPartitionFilters(true)
            .setPinL0FilterAndIndexBlocksInCache(true);
    int coreCount = Runtime.getRuntime().availableProcessors();
    options =
        new Options()
            .setCreateIfMissing(true)
            .setTableFormatConfig(tableConfig)
            .setWriteBufferSize(memtableBytes)
            .setMaxWriteBufferNumber(MEMTABLE_COUNT)
            .setMemtableWholeKeyFiltering(true)
            .setMemtablePrefixBloomSizeRatio(0.03)
            .setAllowConcurrentMemtableWrite(false)
            .setMaxBytesForLevelBase(4 * memtableBytes)
            .setCompressionPerLevel(
                List.of(CompressionType.NO_COMPRESSION, CompressionType.LZ4_COMPRESSION))
            .setMaxBackgroundJobs(Math.clamp(coreCount / 4, 2, 8))
            // Small syncs keep compaction from delaying the log's fdatasync.
            .setBytesPerSync(MIB)
            .setMaxOpenFiles(4096)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setMaxLogFileSize(4 * MIB)
            .setKeepLogFileNum(2);
    options.setTablePropertiesCollectorFactory(List.of(deletionCollector));
  }

  Options get() {
    return options;
  }

  @Override
  public void close() {
    options.close();
    deletionCollector.close();
    bloomFilter.close();
    blockCache.close();
  }
}
