package dev.quorate.storage.rows;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompressionType;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.SstPartitionerFactory;
import org.rocksdb.SstPartitionerFixedPrefixFactory;
import org.rocksdb.TablePropertiesCollectorFactory;

/**
 * RocksDB's settings, derived from one memory budget. See journal/row-store.md and
 * journal/large-data.md.
 */
final class RowStoreOptions implements AutoCloseable {
  private static final long MIB = 1 << 20;
  private static final int MEMTABLE_COUNT = 4;

  /** Compresses to about one page of the disk, and needs a quarter of the default's index. */
  private static final int BLOCK_BYTES = 16 << 10;

  /**
   * For level 0, the first level in use, and all later ones. Those exist only in a large database,
   * and are rewritten least often.
   */
  private static final List<CompressionType> COMPRESSION_PER_LEVEL =
      List.of(
          CompressionType.LZ4_COMPRESSION,
          CompressionType.LZ4_COMPRESSION,
          CompressionType.ZSTD_COMPRESSION);

  /** The length of the key prefix that names a table or an index. */
  static final int TABLE_PREFIX_BYTES = 5;

  private final SstPartitionerFactory partitioner =
      new SstPartitionerFixedPrefixFactory(TABLE_PREFIX_BYTES);
  private final Cache blockCache;
  private final BloomFilter bloomFilter = new BloomFilter(10);

  /** Compacts a file early if it has a long run of tombstones, as a queue or a purge leaves. */
  private final TablePropertiesCollectorFactory deletionCollector =
      TablePropertiesCollectorFactory.NewCompactOnDeletionCollectorFactory(65_536, 60_000, 0);

  private final Options options;

  RowStoreOptions(long memoryBytes) {
    long maxMemtableBytes = Math.clamp(memoryBytes / 4 / MEMTABLE_COUNT, 4 * MIB, 160 * MIB);
    // Replicas receive the same writes. With equal memtables they would all flush and compact at
    // the same moment, and a quorum could not route around the ones that are busy.
    long memtableBytes =
        ThreadLocalRandom.current().nextLong(maxMemtableBytes * 2 / 3, maxMemtableBytes);
    long cacheBytes = Math.max(8 * MIB, memoryBytes - MEMTABLE_COUNT * memtableBytes);
    blockCache = new HyperClockCache(cacheBytes, 0, -1, false);
    BlockBasedTableConfig tableConfig =
        new BlockBasedTableConfig()
            .setBlockCache(blockCache)
            .setBlockSize(BLOCK_BYTES)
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
            // After each range deletion, the next read sorts all of those in the memtable again.
            .setMemtableMaxRangeDeletions(256)
            .setMemtableWholeKeyFiltering(true)
            .setMemtablePrefixBloomSizeRatio(0.03)
            .setAllowConcurrentMemtableWrite(false)
            .setCompressionPerLevel(COMPRESSION_PER_LEVEL)
            .setMaxBytesForLevelBase(2 * memtableBytes)
            // Files end at table boundaries, so a table's settled rows are not compacted again.
            .setSstPartitionerFactory(partitioner)
            .setMaxBackgroundJobs(Math.clamp(coreCount / 2, 2, 8))
            .setMaxSubcompactions(Math.clamp(coreCount / 2, 1, 4))
            // RocksDB's defaults throttle early and hard, which stalls the applier for seconds.
            .setLevel0SlowdownWritesTrigger(40)
            .setLevel0StopWritesTrigger(80)
            .setDelayedWriteRate(128 * MIB)
            // Small syncs keep compaction from delaying the log's fdatasync.
            .setBytesPerSync(MIB)
            .setMaxOpenFiles(4096)
            // The last reader of an obsolete file or memtable may be an event loop.
            .setAvoidUnnecessaryBlockingIO(true)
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
    partitioner.close();
    bloomFilter.close();
    blockCache.close();
  }
}
