package dev.quorate.storage.rows;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** One RocksDB instance. One thread writes; any thread that holds a reference reads. */
public final class RowStore extends ReferenceCounted {
  static {
    RocksDB.loadLibrary();
  }

  final EmptyPrefixes emptyPrefixes = new EmptyPrefixes();
  final KeyCeilings keyCeilings;

  private final RowStoreOptions options;
  private final RocksDB rocksDb;
  private final RowCache cache;
  private final Runnable onFreed;
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
  private volatile @Nullable RowStoreException readCorruption;

  private long lastBatchNumber;

  private RowStore(RowStoreOptions options, RocksDB rocksDb, long cacheBytes, Runnable onFreed) {
    cache = new RowCache(cacheBytes);
    keyCeilings = new KeyCeilings(rocksDb);
    this.options = options;
    this.rocksDb = rocksDb;
    this.onFreed = onFreed;
  }

  /** Opens or creates the store in {@code directory}, with a budget for caches and memtables. */
  public static RowStore open(Path directory, long memoryBytes) {
    return open(directory, memoryBytes, () -> {});
  }

  static RowStore open(Path directory, long memoryBytes, Runnable onFreed) {
    long cacheBytes = memoryBytes / 4;
    RowStoreOptions options = new RowStoreOptions(memoryBytes - cacheBytes);
    try {
      RocksDB rocksDb = RocksDB.open(options.get(), directory.toString());
      return new RowStore(options, rocksDb, cacheBytes, onFreed);
    } catch (RocksDBException e) {
      options.close();
      throw new RowStoreException(e);
    }
  }

  /** Writes {@code batch} atomically. It is durable only after a flush. */
  public void write(RowBatch batch) {
    batch.sort();
    batch.updateCache(cache, ++lastBatchNumber);
    emptyPrefixes.update(batch, lastBatchNumber);
    keyCeilings.update(batch, lastBatchNumber);
    try (WriteBatch writeBatch = new WriteBatch(batch.serialize())) {
      rocksDb.write(writeOptions, writeBatch);
    } catch (RocksDBException e) {
      throw new RowStoreException(e);
    }
  }

  /** Throws if any read has met a damaged block. */
  public void checkIntact() {
    RowStoreException corruption = readCorruption;
    if (corruption != null) {
      throw corruption;
    }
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
    return new RowSnapshot(this, rocksDb, cache, lastBatchNumber);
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
    try (FlushOptions flushOptions = new FlushOptions().setWaitForFlush(true)) {
      rocksDb.flush(flushOptions);
    } catch (RocksDBException e) {
      throw new RowStoreException(e);
    }
  }

  /** Hard-links a consistent copy into {@code directory}, which must not exist. */
  public void createCheckpoint(Path directory) {
    try (Checkpoint checkpoint = Checkpoint.create(rocksDb)) {
      checkpoint.createCheckpoint(directory.toString());
    } catch (RocksDBException e) {
      throw new RowStoreException(e);
    }
  }

  /** Reads one key of the checkpoint in {@code directory} without changing its files. */
  public static byte @Nullable [] getFromCheckpoint(Path directory, byte[] key) {
    try (RowStoreOptions options = new RowStoreOptions(0);
        RocksDB checkpoint = RocksDB.openReadOnly(options.get(), directory.toString())) {
      return checkpoint.get(key);
    } catch (RocksDBException e) {
      throw new RowStoreException(e);
    }
  }

  @Override
  protected void free() {
    rocksDb.close();
    cache.close();
    writeOptions.close();
    options.close();
    onFreed.run();
  }
}
