package dev.quorate.storage.rows;

import dev.quorate.storage.log.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * One RocksDB instance behind a write buffer and a row cache. One thread writes; any thread that
 * holds a reference reads.
 */
public final class RowStore extends ReferenceCounted {
  static {
    RocksDB.loadLibrary();
  }

  /** The process's open file limit, divided by this, is that of a store. */
  public static final int FILE_LIMIT_DIVISOR = 6;

  private static final long MIN_BUFFER_BYTES = 1 << 20;
  private static final long MAX_BUFFER_BYTES = 64 << 20;

  /** Ingesting less of a load at a time would leave many small files. */
  private static final long MIN_GROUP_BYTES = 48 << 20;

  /** A smaller deleted range is left to the ordinary compactions. */
  private static final long MIN_RECLAIMED_BYTES = 64 << 20;

  private static final Duration RECLAMATION_DELAY = Duration.ofSeconds(5);

  /** An iterator keeps open a file of each level, and every file of level 0. */
  private static final int FILES_PER_ITERATOR = 16;

  /** Holds the files of undecided transactions, none of which survive a restart. */
  private static final String TEMPORARY_DIRECTORY_NAME = "undecided";

  /** An ingestion first flushes the memtable. This much takes about a fifth of a second. */
  private static final long MAX_MEMTABLE_BYTES_BEFORE_INGESTION = 32 << 20;

  final RowCache cache;
  final EmptyRanges emptyRanges;
  final MaxKeyCache maxKeyCache;
  final PrefixCache prefixCache;
  final WideRows wideRows;
  final WritePipeline pipeline;
  final FileResidency fileResidency;
  final HitRates lookupHitRates = new HitRates();
  final HitRates seekHitRates = new HitRates();

  /** The open {@link StoredIterator}s. From the maximum on, a scan gets a {@link ChunkedCursor}. */
  final AtomicInteger iteratorCount = new AtomicInteger();

  final int maxIteratorCount;

  private final ReadMonitor readMonitor = new ReadMonitor();
  private final BlockSeparators separators = new BlockSeparators();
  private final RowStoreOptions options;
  private final RocksDB rocksDb;
  private final CompactionMonitor compactionMonitor;
  private final RangeReclaimer reclaimer;
  private final Runnable onFreed;
  private final Path temporaryDirectory;
  private final AtomicLong lastTemporaryNumber = new AtomicLong();
  private final ExecutorService fileRemover =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("file-remover").daemon().factory());
  private volatile @Nullable RowStoreException readCorruption;

  private long lastBatchNumber;

  private RowStore(
      RowStoreOptions options,
      RocksDB rocksDb,
      Path directory,
      long cacheBytes,
      long bufferBytes,
      long maxSealedBytes,
      long minGroupBytes,
      Runnable onFreed) {
    cache = new RowCache(cacheBytes);
    prefixCache = new PrefixCache(cache, cacheBytes);
    FileIngester ingester =
        new FileIngester(rocksDb, separators, options, directory.resolve("ingestion"));
    pipeline =
        new WritePipeline(
            rocksDb, ingester, separators, bufferBytes, maxSealedBytes, minGroupBytes);
    maxKeyCache = new MaxKeyCache(rocksDb, pipeline);
    emptyRanges = new EmptyRanges(pipeline);
    wideRows = new WideRows(rocksDb, cacheBytes);
    maxIteratorCount = options.get().maxOpenFiles() / FILES_PER_ITERATOR;
    fileResidency = new FileResidency(directory);
    compactionMonitor = new CompactionMonitor(rocksDb, options);
    reclaimer = new RangeReclaimer(rocksDb, pipeline, RECLAMATION_DELAY, MIN_RECLAIMED_BYTES);
    this.options = options;
    this.rocksDb = rocksDb;
    this.onFreed = onFreed;
    temporaryDirectory = directory.resolve(TEMPORARY_DIRECTORY_NAME);
  }

  /**
   * Opens or creates the store in {@code directory}, with a budget for caches and memtables, which
   * are off the heap. The two write buffers take up to a 32nd of that amount on the heap.
   */
  public static RowStore open(Path directory, long memoryBytes) {
    return open(directory, memoryBytes, () -> {});
  }

  static RowStore open(Path directory, long memoryBytes, Runnable onFreed) {
    return open(directory, memoryBytes, MIN_GROUP_BYTES, onFreed);
  }

  static RowStore open(Path directory, long memoryBytes, long minGroupBytes, Runnable onFreed) {
    long cacheBytes = memoryBytes / 4;
    // A drain takes a core for up to half a second. Equal buffers would fill on all replicas at
    // once.
    long maxBufferBytes =
        ThreadLocalRandom.current().nextLong(MAX_BUFFER_BYTES * 3 / 4, MAX_BUFFER_BYTES);
    long bufferBytes = Math.clamp(memoryBytes / 64, MIN_BUFFER_BYTES, maxBufferBytes);
    long maxSealedBytes = Math.max(memoryBytes / 4, 16 * bufferBytes);
    RowStoreOptions options =
        new RowStoreOptions(memoryBytes - cacheBytes, DurableFiles.sumFileSizes(directory));
    try {
      RocksDB rocksDb = RocksDB.open(options.get(), directory.toString());
      try {
        // The open store holds the directory's lock.
        DurableFiles.deleteRecursively(directory.resolve(TEMPORARY_DIRECTORY_NAME));
        PendingDeletions.applyRecord(rocksDb);
      } catch (RocksDBException | IOException e) {
        rocksDb.close();
        throw e;
      }
      return new RowStore(
          options,
          rocksDb,
          directory,
          cacheBytes,
          bufferBytes,
          maxSealedBytes,
          minGroupBytes,
          onFreed);
    } catch (RocksDBException e) {
      options.close();
      throw new RowStoreException(e);
    } catch (IOException e) {
      options.close();
      throw new RowStoreException(e);
    }
  }

  /**
   * Starts to write the rows of {@link BlockSeparators}, which releases before cluster version 4
   * would return as data. Any thread may call it.
   */
  public void enableSeparatorRows() {
    separators.enableRows(wideRows.getPrefixes());
  }

  /** Writes {@code batch} atomically. It is durable only after a flush. */
  public void write(RowBatch batch) {
    wideRows.update(batch);
    batch.sort();
    maxKeyCache.markAppendedKeys(batch);
    cache.update(batch, ++lastBatchNumber);
    prefixCache.update(batch, lastBatchNumber);
    maxKeyCache.update(batch, lastBatchNumber);
    pipeline.add(batch, lastBatchNumber);
    emptyRanges.update(batch, lastBatchNumber);
    compactionMonitor.pacer.recordWrite(batch.getSizeBytes());
    if (batch.hasStagedWrites()) {
      compactionMonitor.pacer.requestFullSpeed();
    }
    if (batch.hasRangeDeletion()) {
      reclaimer.addDeletedRanges(RangeUnion.of(batch.deletedRanges).getRanges());
    }
  }

  /**
   * Returns null, or a future that a source of staged writes should wait for, so that {@link
   * #write} does not block and compaction keeps up.
   */
  public @Nullable CompletableFuture<?> getBackpressure() {
    CompletableFuture<?> drainBackpressure = pipeline.getBackpressure();
    return drainBackpressure != null ? drainBackpressure : compactionMonitor.getBackpressure();
  }

  /**
   * Calls {@link CompactionMonitor#checkLevels}. {@code cpuNanos} is the CPU time of all
   * compactions so far.
   */
  public void checkCompaction(long cpuNanos) {
    // The backlog, which sets the rate, does not include a deleted range.
    if (reclaimer.isCompacting()) {
      compactionMonitor.pacer.requestFullSpeed();
    }
    try {
      compactionMonitor.checkLevels(pipeline.isIngestingLoad());
      compactionMonitor.updateRate(cpuNanos);
    } catch (RocksDBException e) {
      throw new RowStoreException(e);
    }
  }

  /**
   * Only the thread that writes may use the result. It must be discarded before the store closes.
   */
  public SortedFiles createSortedFiles() {
    return new SortedFiles(this, allocateTemporaryPath());
  }

  /** Returns the size, before compression, of the written batches that are not in files yet. */
  public long getUnflushedBytes() {
    return pipeline.getBufferedBytes()
        + StoredSnapshot.getProperty(rocksDb, "rocksdb.cur-size-all-mem-tables");
  }

  /** Returns a small file on the store's disk, which is missing once the store is replaced. */
  public Path getProbeFile() {
    return temporaryDirectory.resolveSibling("CURRENT");
  }

  public long getUsableDiskBytes() {
    return temporaryDirectory.resolveSibling(".").toFile().getUsableSpace();
  }

  /** The result holds a reference to this store until it is closed. */
  public ScratchStore openScratchStore() {
    return ScratchStore.open(this, allocateTemporaryPath(), options.createScratchOptions());
  }

  /** Returns the options of a file that follows {@code pendingBytes} which are not ingested yet. */
  Options getFileOptions(long pendingBytes) {
    return options.getFileOptions(StoredSnapshot.getFileBytes(rocksDb) + pendingBytes);
  }

  private Path allocateTemporaryPath() {
    return temporaryDirectory.resolve(Long.toString(lastTemporaryNumber.incrementAndGet()));
  }

  /** Deleting gigabytes can take a second, which a takeover must not wait for. */
  void removeInBackground(Path path) {
    fileRemover.execute(() -> {
      try {
        DurableFiles.deleteRecursively(path);
      } catch (IOException _) {
        // The next start removes it.
      }
    });
  }

  /** Bounds the flush for which the next ingestion, and so the writing thread, will wait. */
  void startFlushOfLargeMemtable() throws RocksDBException {
    if (StoredSnapshot.getProperty(rocksDb, "rocksdb.cur-size-active-mem-table")
        > MAX_MEMTABLE_BYTES_BEFORE_INGESTION) {
      try (FlushOptions flush = new FlushOptions()) {
        rocksDb.flush(flush.setWaitForFlush(false).setAllowWriteStall(true));
      }
    }
  }

  /** Throws if any read has met a damaged block, or a buffered write has failed. */
  public void checkIntact() {
    pipeline.checkNoFailure();
    RowStoreException corruption = readCorruption;
    if (corruption != null) {
      throw corruption;
    }
  }

  /** Returns RocksDB's estimate of the bytes to rewrite until each level is within its target. */
  public long getPendingCompactionBytes() {
    return StoredSnapshot.getProperty(rocksDb, "rocksdb.estimate-pending-compaction-bytes");
  }

  public long getBlockCacheBytes() {
    return StoredSnapshot.getProperty(rocksDb, "rocksdb.block-cache-usage");
  }

  /**
   * Lets event loops read files for as long as the page cache holds them all. One thread calls it,
   * several times a second. Smaller stores need no such reads, and a wide row takes too long.
   */
  public void checkFileResidency() {
    if (StoredSnapshot.mayExceedBlockCache(rocksDb) && wideRows.getPrefixes().isEmpty()) {
      fileResidency.checkIfDue(StoredSnapshot.getFileBytes(rocksDb));
    } else {
      fileResidency.invalidate();
    }
  }

  public ReadMonitor getReadMonitor() {
    return readMonitor;
  }

  RowStoreException recordReadFailure(RocksDBException cause) {
    RowStoreException failure = new RowStoreException(cause);
    if (failure.isCorruption()) {
      readCorruption = failure;
    }
    return failure;
  }

  /** Only the thread that writes may call this, so that the snapshot's batch number is exact. */
  public RowSnapshot createSnapshot() {
    RowSnapshot snapshot = new RowSnapshot(this, rocksDb, cache, lastBatchNumber);
    pipeline.attach(snapshot);
    return snapshot;
  }

  /** Returns the value of {@code key} that would survive a power loss. */
  public byte @Nullable [] getFlushed(byte[] key) {
    try (ReadOptions readOptions = new ReadOptions().setReadTier(ReadTier.PERSISTED_TIER)) {
      return rocksDb.get(readOptions, key);
    } catch (RocksDBException e) {
      throw new RowStoreException(e);
    }
  }

  /** Makes every batch written so far durable. */
  public void flush() {
    pipeline.drain();
    try (FlushOptions flushOptions = new FlushOptions().setWaitForFlush(true)) {
      rocksDb.flush(flushOptions);
    } catch (RocksDBException e) {
      throw new RowStoreException(e);
    }
  }

  /** Hard-links a consistent copy into {@code directory}, which must not exist. */
  public void createCheckpoint(Path directory) {
    pipeline.drain();
    try (Checkpoint checkpoint = Checkpoint.create(rocksDb)) {
      checkpoint.createCheckpoint(directory.toString());
    } catch (RocksDBException e) {
      throw recordReadFailure(e);
    }
  }

  /** Reads one key of the checkpoint in {@code directory} without changing its files. */
  public static byte @Nullable [] getFromCheckpoint(Path directory, byte[] key) {
    try (RowStoreOptions options = new RowStoreOptions(0, 0);
        RocksDB checkpoint = RocksDB.openReadOnly(options.get(), directory.toString())) {
      return checkpoint.get(key);
    } catch (RocksDBException e) {
      throw new RowStoreException(e);
    }
  }

  @Override
  protected void free() {
    compactionMonitor.close();
    pipeline.close();
    fileRemover.close();
    reclaimer.close();
    rocksDb.close();
    cache.close();
    options.close();
    onFreed.run();
  }
}
