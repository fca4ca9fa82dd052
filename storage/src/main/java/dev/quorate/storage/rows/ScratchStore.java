package dev.quorate.storage.rows;

import dev.quorate.storage.log.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A temporary ordered map on disk: a RocksDB instance of its own, whose memory comes from the block
 * cache of a {@link RowStore}. Closing it deletes its files, and so does the next start after a
 * crash. One thread writes, scans and closes; any thread may call {@link #get}.
 */
public final class ScratchStore implements AutoCloseable {
  /** An upper bound of the files that one instance has open, its compaction included. */
  public static final int MAX_OPEN_FILE_COUNT = 40;

  private static final long MAX_BATCH_BYTES = 1 << 20;
  private static final long STALL_RETRY_NANOS = 2_000_000;

  private final RowStore parent;
  private final Path directory;
  private final Options options;
  private final RocksDB rocksDb;
  private final WriteBatch batch = new WriteBatch();
  private final WriteOptions writeOptions =
      new WriteOptions().setDisableWAL(true).setNoSlowdown(true);
  private final ReadOptions cachedReads = new ReadOptions().setReadTier(ReadTier.BLOCK_CACHE_TIER);
  private final ReentrantReadWriteLock closeLock = new ReentrantReadWriteLock();
  private long batchBytes;
  private boolean isClosed;

  private ScratchStore(RowStore parent, Path directory, Options options, RocksDB rocksDb) {
    parent.retain();
    this.parent = parent;
    this.directory = directory;
    this.options = options;
    this.rocksDb = rocksDb;
  }

  /** Takes the ownership of {@code options}. */
  static ScratchStore open(RowStore parent, Path directory, Options options) {
    // Its syncs block the statement as a read would.
    try (var _ = parent.getReadMonitor().startRead()) {
      Files.createDirectories(directory);
      return new ScratchStore(
          parent, directory, options, RocksDB.open(options, directory.toString()));
    } catch (RocksDBException e) {
      options.close();
      parent.removeInBackground(directory);
      throw new RowStoreException(e);
    } catch (IOException e) {
      options.close();
      throw new RowStoreException(e);
    }
  }

  /** Reads see the write after the next {@link #publish} at the latest. */
  public void put(byte[] key, byte[] value, DiskPolicy policy) {
    try {
      batch.put(key, value);
    } catch (RocksDBException e) {
      throw new RowStoreException(e);
    }
    batchBytes += key.length + value.length;
    if (batchBytes >= MAX_BATCH_BYTES) {
      publish(policy);
    }
  }

  /** Makes all puts visible. It waits while flushes or compactions are behind. */
  public void publish(DiskPolicy policy) {
    try {
      while (!tryWriteBatch()) {
        policy.checkInterrupt();
        LockSupport.parkNanos(STALL_RETRY_NANOS);
      }
    } finally {
      batch.clear();
      batchBytes = 0;
    }
  }

  private boolean tryWriteBatch() {
    try {
      rocksDb.write(writeOptions, batch);
      return true;
    } catch (RocksDBException e) {
      if (isIncomplete(e)) {
        return false;
      }
      throw new RowStoreException(e);
    }
  }

  /** Returns the value of {@code key}, or null if there is none or the store is closed. */
  public byte @Nullable [] get(byte[] key, DiskPolicy policy) {
    closeLock.readLock().lock();
    try (var _ = parent.getReadMonitor().startRead()) {
      if (isClosed) {
        return null;
      }
      return policy.mayReadDisk() ? rocksDb.get(key) : rocksDb.get(cachedReads, key);
    } catch (RocksDBException e) {
      if (isIncomplete(e)) {
        policy.requireDiskAccess();
      }
      throw new RowStoreException(e);
    } finally {
      closeLock.readLock().unlock();
    }
  }

  private void moveIterator(Runnable move) {
    try (var _ = parent.getReadMonitor().startRead()) {
      move.run();
    }
  }

  /** Passes the entries of [{@code from}, {@code to}) to {@code visitor} until it returns false. */
  public void scan(byte[] from, byte[] to, boolean reverse, BiPredicate<byte[], byte[]> visitor) {
    try (Slice lowerBound = new Slice(from);
        Slice upperBound = new Slice(to);
        ReadOptions bounds =
            new ReadOptions().setIterateLowerBound(lowerBound).setIterateUpperBound(upperBound);
        RocksIterator entries = rocksDb.newIterator(bounds)) {
      moveIterator(reverse ? entries::seekToLast : () -> entries.seek(from));
      Runnable step = reverse ? entries::prev : entries::next;
      while (entries.isValid() && visitor.test(entries.key(), entries.value())) {
        moveIterator(step);
      }
      entries.status();
    } catch (RocksDBException e) {
      throw new RowStoreException(e);
    }
  }

  public long getFileBytes() {
    return StoredSnapshot.getProperty(rocksDb, "rocksdb.live-sst-files-size");
  }

  public long getUsableDiskBytes() {
    return directory.toFile().getUsableSpace();
  }

  @Override
  public void close() {
    closeLock.writeLock().lock();
    try {
      isClosed = true;
    } finally {
      closeLock.writeLock().unlock();
    }
    try (parent) {
      rocksDb.cancelAllBackgroundWork(true);
      rocksDb.close();
      batch.close();
      writeOptions.close();
      cachedReads.close();
      options.close();
      DurableFiles.deleteRecursively(directory);
    } catch (IOException e) {
      throw new RowStoreException(e);
    }
  }

  private static boolean isIncomplete(RocksDBException failure) {
    return failure.getStatus() != null && failure.getStatus().getCode() == Status.Code.Incomplete;
  }
}
