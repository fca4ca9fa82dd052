package dev.quorate.storage.rows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Changes that arrive in key order before their commit, and go straight into table files. No reader
 * sees them until a {@link RowBatch} includes them, whose write takes time in proportion to the
 * number of files. One thread uses an instance. See journal/spilled-transactions.md.
 */
public final class SortedFiles {
  private static final long MIN_FILE_BYTES = 64 << 20;

  /** The writer keeps the filter of a file in memory. */
  private static final long MAX_FILE_BYTES = 1 << 30;

  private static final long FLUSH_CHECK_INTERVAL_BYTES = 4 << 20;

  /** The keys of one table or index. */
  static final class TableRange {
    final byte[] firstKey;
    byte[] lastKey;

    TableRange(byte[] firstKey) {
      this.firstKey = firstKey;
      lastKey = firstKey;
    }
  }

  final List<String> paths = new ArrayList<>();
  final NavigableMap<Long, TableRange> rangesByPrefix = new TreeMap<>();
  final Map<Long, Integer> wideRowBytesByPrefix = new HashMap<>();

  private final RowStore store;

  private final Path directory;
  private @Nullable SstFileWriter writer;
  private @Nullable TableRange table;
  private long tablePrefix;
  private long sizeBytes;
  private long fileEndBytes;
  private long flushCheckBytes;

  SortedFiles(RowStore store, Path directory) {
    this.store = store;

    this.directory = directory;
  }

  /** Adds a put, or with a null {@code value} a deletion, of a key above all earlier ones. */
  public void add(byte[] key, byte @Nullable [] value) {
    try {
      long prefix = Keys.getTablePrefix(key);
      if (table == null || prefix != tablePrefix) {
        endTable();
        table = new TableRange(key);
        tablePrefix = prefix;
        rangesByPrefix.put(prefix, table);
        byte[] separator = BlockSeparators.encodeTombstoneKey(prefix, false);
        if (Arrays.compareUnsigned(separator, key) < 0) {
          write(separator, null);
        }
      }
      table.lastKey = key;
      if (value != null && BlockSeparators.isWide(value)) {
        wideRowBytesByPrefix.merge(prefix, value.length, Math::max);
      }
      write(key, value);
    } catch (RocksDBException e) {
      throw new RowStoreException(e);
    } catch (IOException e) {
      throw new RowStoreException(e);
    }
  }

  /** Removes the files in the background, unless a batch has moved them into the store. */
  public void discard() {
    SstFileWriter unfinished = writer;
    writer = null;
    if (unfinished != null) {
      unfinished.close();
    }
    store.removeInBackground(directory);
  }

  /** Completes and syncs the last file. Nothing may be added afterwards. */
  void finish() {
    try {
      endTable();
      finishFile();
    } catch (RocksDBException e) {
      throw new RowStoreException(e);
    } catch (IOException e) {
      throw new RowStoreException(e);
    }
  }

  /**
   * Returns a lower bound of the keys at or above {@code from}, or null if there is no such key.
   */
  byte @Nullable [] findCeiling(byte[] from) {
    for (TableRange range : rangesByPrefix.tailMap(Keys.getTablePrefix(from)).values()) {
      if (Arrays.compareUnsigned(from, range.lastKey) <= 0) {
        return Arrays.compareUnsigned(from, range.firstKey) < 0 ? range.firstKey : from;
      }
    }
    return null;
  }

  private void endTable() throws RocksDBException, IOException {
    if (table != null && wideRowBytesByPrefix.containsKey(tablePrefix)) {
      byte[] separator = BlockSeparators.encodeTombstoneKey(tablePrefix, true);
      if (Arrays.compareUnsigned(table.lastKey, separator) < 0) {
        write(separator, null);
      }
    }
  }

  private void write(byte[] key, byte @Nullable [] value) throws RocksDBException, IOException {
    if (writer == null || sizeBytes >= fileEndBytes) {
      finishFile();
      writer = openFile();
    }
    if (value == null) {
      writer.delete(key);
    } else {
      writer.put(key, value);
    }
    sizeBytes += key.length + (value == null ? 0 : value.length);
    if (sizeBytes >= flushCheckBytes) {
      flushCheckBytes = sizeBytes + FLUSH_CHECK_INTERVAL_BYTES;
      store.startFlushOfLargeMemtable();
    }
  }

  private SstFileWriter openFile() throws RocksDBException, IOException {
    // Files grow with the transaction, since each can enter level 0, whose count throttles writes.
    fileEndBytes = sizeBytes + Math.clamp(sizeBytes / 2, MIN_FILE_BYTES, MAX_FILE_BYTES);
    paths.add(Files.createDirectories(directory).resolve(paths.size() + ".ingest").toString());
    Options fileOptions = store.getFileOptions(sizeBytes);
    try (EnvOptions environment = new EnvOptions().setBytesPerSync(fileOptions.bytesPerSync())) {
      SstFileWriter opened = new SstFileWriter(environment, fileOptions);
      try {
        opened.open(paths.getLast());
      } catch (RocksDBException e) {
        opened.close();
        throw e;
      }
      return opened;
    }
  }

  private void finishFile() throws RocksDBException {
    try (SstFileWriter finished = writer) {
      writer = null;
      if (finished != null) {
        finished.finish();
      }
    }
  }
}
