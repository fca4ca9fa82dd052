package dev.quorate.storage.rows;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.ThreadLocalRandom;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RateLimiter;
import org.rocksdb.RateLimiterMode;
import org.rocksdb.SstPartitionerFixedPrefixFactory;
import org.rocksdb.TablePropertiesCollectorFactory;
import org.rocksdb.WriteBufferManager;

/**
 * RocksDB's settings, derived from one memory budget. See journal/row-store.md,
 * journal/large-data.md and journal/row-store-layout.md.
 */
final class RowStoreOptions implements AutoCloseable {
  private static final long MIB = 1 << 20;
  private static final long MAX_MEMTABLE_BYTES = 256 * MIB;

  /**
   * The size ratio of adjacent levels. Random updates rewrite this much of each level, and
   * RocksDB's default of 10 doubles below the first level in use, whose LZ4 holds half the rows.
   */
  private static final int LEVEL_FAN_OUT = 6;

  /**
   * The size of an index partition. RocksDB gives a filter partition only the percentage of it that
   * {@link BlockSeparators#BLOCK_SIZE_DEVIATION_PERCENT} leaves, which is about 6,500 keys.
   */
  private static final int METADATA_BLOCK_BYTES = 32 << 10;

  /** Never reached. A limit of 0 would make RocksDB always use all its compaction threads. */
  private static final long PENDING_COMPACTION_LIMIT_BYTES = Long.MAX_VALUE / 4;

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

  private static final long SCRATCH_MEMTABLE_BYTES = 16 * MIB;

  /** Above the jobs of one store, so that it and the scratch stores do not queue for a thread. */
  private static final int BACKGROUND_THREAD_COUNT = 8;

  /** Short, so that a paced compaction runs for milliseconds at a time. */
  private static final long RATE_PERIOD_MICROS = 10_000;

  /** It counts the reads of compactions, and of the index of a new file, but no write or query. */
  final RateLimiter compactionLimiter =
      new RateLimiter(
          CompactionPacer.UNLIMITED_BYTES_PER_SECOND,
          RATE_PERIOD_MICROS,
          RateLimiter.DEFAULT_FAIRNESS,
          RateLimiterMode.READS_ONLY);

  private final Cache blockCache;

  /** Charges the memtables of scratch stores to the block cache. It has no limit of its own. */
  private final WriteBufferManager scratchMemory;

  private final BloomFilter bloomFilter = new BloomFilter(10);

  /**
   * Compacts a file early if it has a long run of tombstones, as a bulk delete leaves. The run is
   * longer than a steady purge leaves in one flush, since each such file rewrites the next level.
   */
  private final TablePropertiesCollectorFactory deletionCollector =
      TablePropertiesCollectorFactory.NewCompactOnDeletionCollectorFactory(524_288, 500_000, 0);

  /**
   * Ends a compaction's file after the last table. The index key of its last block, which may hold
   * a wide row, would otherwise cover every later table ID.
   */
  private final SstPartitionerFixedPrefixFactory partitioner =
      new SstPartitionerFixedPrefixFactory(1);

  private final long cacheBytes;
  private final int maxOpenFiles;
  private final CompactionLimits initialLimits;
  private final Options options;
  private final Options fileOptions;

  /** {@code storedBytes} is the size of the store's files. */
  RowStoreOptions(long memoryBytes, long storedBytes) {
    // Few large memtables mean fewer files for a read to probe, and less compaction.
    int memtableCount = Math.clamp(memoryBytes / 4 / MAX_MEMTABLE_BYTES, 2, 4);
    long maxMemtableBytes =
        Math.clamp(memoryBytes / 4 / memtableCount, 8 * MIB, MAX_MEMTABLE_BYTES);
    // Replicas receive the same writes. With equal memtables they would all flush and compact at
    // the same moment, and a quorum could not route around the ones that are busy.
    long memtableBytes =
        ThreadLocalRandom.current().nextLong(maxMemtableBytes * 2 / 3, maxMemtableBytes);
    cacheBytes = Math.max(8 * MIB, memoryBytes - memtableCount * memtableBytes);
    blockCache = new HyperClockCache(cacheBytes, 0, -1, false);
    scratchMemory = new WriteBufferManager(Long.MAX_VALUE / 8, blockCache);
    BlockBasedTableConfig tableConfig =
        new BlockBasedTableConfig()
            .setBlockCache(blockCache)
            .setBlockSize(BLOCK_BYTES)
            .setBlockSizeDeviation(BlockSeparators.BLOCK_SIZE_DEVIATION_PERCENT)
            .setMetadataBlockSize(METADATA_BLOCK_BYTES)
            .setEnableIndexCompression(false)
            .setFilterPolicy(bloomFilter)
            // Indexes and filters count against the budget, and are loaded in small partitions.
            .setCacheIndexAndFilterBlocks(true)
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setPartitionFilters(true)
            .setPinL0FilterAndIndexBlocksInCache(true);
    int coreCount = Runtime.getRuntime().availableProcessors();
    maxOpenFiles = computeMaxOpenFiles();
    initialLimits = computeLimits(storedBytes);
    options =
        createBaseOptions()
            .setCreateIfMissing(true)
            .setTableFormatConfig(tableConfig)
            .setSstPartitionerFactory(partitioner)
            .setWriteBufferSize(memtableBytes)
            // Only an allocation of several MiB gets huge pages, which a skip list's misses need.
            .setArenaBlockSize(Math.clamp(memtableBytes / 16 / MIB, 1, 8) * MIB)
            .setMaxWriteBufferNumber(memtableCount)
            // After each range deletion, the next read sorts all of those in the memtable again.
            .setMemtableMaxRangeDeletions(256)
            .setMemtableWholeKeyFiltering(true)
            .setMemtablePrefixBloomSizeRatio(0.03)
            .setAllowConcurrentMemtableWrite(false)
            .setCompressionPerLevel(COMPRESSION_PER_LEVEL)
            .setMaxBytesForLevelBase(Math.clamp(128 * MIB, 2 * memtableBytes, 6 * memtableBytes))
            .setMaxBytesForLevelMultiplier(LEVEL_FAN_OUT)
            .setLevel0FileNumCompactionTrigger(CompactionLimits.LEVEL0_FILE_COUNT)
            .setTargetFileSizeBase(initialLimits.baseFileBytes())
            .setTargetFileSizeMultiplier(2)
            .setMaxCompactionBytes(initialLimits.getMaxCompactionBytes())
            // RocksDB adds jobs only under a backlog. Subcompactions would take cores in bursts.
            .setMaxBackgroundJobs(Math.clamp(coreCount / 2, 2, 8))
            .setRateLimiter(compactionLimiter)
            // RocksDB's defaults throttle early and hard, which stalls the applier for seconds.
            .setLevel0SlowdownWritesTrigger(40)
            .setLevel0StopWritesTrigger(80)
            .setDelayedWriteRate(128 * MIB)
            // Dropping a large table shrinks each level's target, on all replicas at once. That
            // raises the estimated backlog, but slows no read, so only level 0 throttles writes.
            .setSoftPendingCompactionBytesLimit(PENDING_COMPACTION_LIMIT_BYTES)
            .setHardPendingCompactionBytesLimit(PENDING_COMPACTION_LIMIT_BYTES)
            // Small syncs keep compaction from delaying the log's fdatasync.
            .setBytesPerSync(MIB)
            .setMaxOpenFiles(maxOpenFiles)
            // The last reader of an obsolete file or memtable may be an event loop.
            .setAvoidUnnecessaryBlockingIO(true)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setMaxLogFileSize(4 * MIB)
            .setKeepLogFileNum(2);
    options.setTablePropertiesCollectorFactory(List.of(deletionCollector));
    fileOptions = new Options(options).setCompressionPerLevel(COMPRESSION_PER_LEVEL.subList(0, 1));
  }

  /**
   * RocksDB rewrites each file that is ingested into the last level, only to clear its sequence
   * numbers, which doubles the work of a load. The Java interface has no setter for that delay.
   */
  private static Options createBaseOptions() {
    Properties properties = new Properties();
    properties.setProperty(
        "bottommost_file_compaction_delay", Long.toString(Duration.ofDays(1).toSeconds()));
    try (DBOptions database = new DBOptions();
        ColumnFamilyOptions family =
            ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties)) {
      return new Options(database, family);
    }
  }

  /** Client connections may take three quarters of the process's limit, and the log needs some. */
  private static int computeMaxOpenFiles() {
    long processLimit =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount();
    return Math.clamp(processLimit / RowStore.FILE_LIMIT_DIVISOR, 64, 1 << 16);
  }

  CompactionLimits computeLimits(long storedBytes) {
    return CompactionLimits.compute(storedBytes, maxOpenFiles);
  }

  CompactionLimits getInitialLimits() {
    return initialLimits;
  }

  Options get() {
    return options;
  }

  /**
   * Returns the options of a file to ingest. It may go straight to the last level, so it is
   * compressed as that level is in a store of {@code storedBytes}, unless memory holds the store.
   */
  Options getFileOptions(long storedBytes) {
    return storedBytes > Math.max(options.maxBytesForLevelBase(), cacheBytes)
        ? options
        : fileOptions;
  }

  /** Returns the options of a {@link ScratchStore}, which the caller must close. */
  Options createScratchOptions() {
    Env.getDefault().incBackgroundThreadsIfNeeded(BACKGROUND_THREAD_COUNT, Priority.LOW);
    Env.getDefault().incBackgroundThreadsIfNeeded(BACKGROUND_THREAD_COUNT / 2, Priority.HIGH);
    try (CompactionOptionsUniversal tiers = new CompactionOptionsUniversal()) {
      // Keys are rarely overwritten, so merging serves only to bound the number of runs.
      tiers.setMaxSizeAmplificationPercent(Integer.MAX_VALUE).setMinMergeWidth(6).setSizeRatio(50);
      return new Options()
          .setCreateIfMissing(true)
          .setTableFormatConfig(
              new BlockBasedTableConfig()
                  .setBlockCache(blockCache)
                  .setBlockSize(BLOCK_BYTES)
                  .setFilterPolicy(bloomFilter)
                  .setCacheIndexAndFilterBlocks(true)
                  .setIndexType(IndexType.kTwoLevelIndexSearch)
                  .setPartitionFilters(true))
          .setWriteBufferManager(scratchMemory)
          .setWriteBufferSize(SCRATCH_MEMTABLE_BYTES)
          .setMaxWriteBufferNumber(2)
          .setMemtableWholeKeyFiltering(true)
          .setMemtablePrefixBloomSizeRatio(0.03)
          .setAllowConcurrentMemtableWrite(false)
          .setCompressionType(CompressionType.LZ4_COMPRESSION)
          .setCompactionStyle(CompactionStyle.UNIVERSAL)
          .setCompactionOptionsUniversal(tiers)
          .setNumLevels(1)
          .setLevel0FileNumCompactionTrigger(14)
          .setLevel0SlowdownWritesTrigger(26)
          .setLevel0StopWritesTrigger(26)
          .setSoftPendingCompactionBytesLimit(PENDING_COMPACTION_LIMIT_BYTES)
          .setHardPendingCompactionBytesLimit(PENDING_COMPACTION_LIMIT_BYTES)
          .setMaxBackgroundJobs(4)
          .setBytesPerSync(MIB)
          .setMaxOpenFiles(ScratchStore.MAX_OPEN_FILE_COUNT)
          .setAvoidFlushDuringShutdown(true)
          .setAvoidUnnecessaryBlockingIO(true)
          .setStatsDumpPeriodSec(0)
          .setInfoLogLevel(InfoLogLevel.ERROR_LEVEL);
    }
  }

  @Override
  public void close() {
    scratchMemory.close();
    fileOptions.close();
    options.close();
    deletionCollector.close();
    partitioner.close();
    compactionLimiter.close();
    bloomFilter.close();
    blockCache.close();
  }
}
