package dev.quorate.storage.rows;

import dev.quorate.storage.log.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.rocksdb.EnvOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Adds sorted runs to RocksDB as table files, which several threads write, atomically and in
 * constant memory. A write batch would take their size in native memory, and as much again in one
 * memtable. See journal/overload-pacing.md and journal/bulk-loads.md.
 */
final class FileIngester {
  /** RocksDB's own target for the files of a compaction. */
  private static final long MAX_FILE_BYTES = 64 << 20;

  private static final int THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

  /** Bounds how long a backlog of level 0 delays one ingestion, which RocksDB does not throttle. */
  private static final int MAX_THROTTLE_MILLIS = 2_000;

  private static final int THROTTLE_POLL_MILLIS = 20;

  private interface FileContent {
    void writeTo(SstFileWriter writer) throws RocksDBException;
  }

  private final RocksDB rocksDb;
  private final BlockSeparators separators;
  private final RowStoreOptions options;
  private final Path directory;
  private final FileRangePlanner planner = new FileRangePlanner();
  private final AtomicInteger nextFileNumber = new AtomicInteger();

  /** {@code directory} is on the store's file system. What a crash left there is deleted later. */
  FileIngester(
      RocksDB rocksDb, BlockSeparators separators, RowStoreOptions options, Path directory) {
    this.rocksDb = rocksDb;
    this.separators = separators;
    this.options = options;
    this.directory = directory;
  }

  /**
   * Writes the newest entry of each key, and {@code deletedRanges} as {@link PendingDeletions}.
   * {@code runs} is ordered oldest first, and has a key. It replaces the keys of {@code earlier},
   * whose files move in the same step.
   */
  void ingestRuns(
      @Nullable SortedFiles earlier, SortedRun[] runs, List<RowBatch.KeyRange> deletedRanges)
      throws RocksDBException, IOException, InterruptedException {
    DurableFiles.deleteRecursively(directory);
    Files.createDirectory(directory);
    List<String> files = new ArrayList<>();
    if (earlier != null) {
      files.addAll(earlier.paths);
      earlier
          .wideRowBytesByPrefix
          .keySet()
          .forEach(prefix -> separators.onWideRow(Keys.encodeTablePrefix(prefix)));
    }
    files.addAll(writeRanges(runs, RangeUnion.of(deletedRanges)));
    if (!deletedRanges.isEmpty()) {
      byte[] record = PendingDeletions.encodeRecord(deletedRanges);
      files.add(writeFile(writer -> writer.put(PendingDeletions.KEY, record)));
    }

    separators.writePendingRows(rocksDb);
    // With earlier files, the applier waits for this step.
    if (earlier == null) {
      awaitLevel0Capacity();
    }
    try (FlushOptions flush = new FlushOptions().setWaitForFlush(true);
        IngestExternalFileOptions ingestion = new IngestExternalFileOptions().setMoveFiles(true)) {
      // The files are durable at once, and a crash must leave a prefix of the batches.
      rocksDb.flush(flush);
      if (earlier == null) {
        Level0Merger.mergeSmallFiles(rocksDb);
      }
      rocksDb.ingestExternalFile(files, ingestion);
    }
    DurableFiles.deleteRecursively(directory);
  }

  private void awaitLevel0Capacity() throws InterruptedException, RocksDBException {
    int maxFileCount = options.get().level0SlowdownWritesTrigger() * 3 / 4;
    for (int waitedMillis = 0;
        waitedMillis < MAX_THROTTLE_MILLIS
            && Integer.parseInt(rocksDb.getProperty("rocksdb.num-files-at-level0")) > maxFileCount;
        waitedMillis += THROTTLE_POLL_MILLIS) {
      Thread.sleep(THROTTLE_POLL_MILLIS);
    }
  }

  /** Returns the paths of the files, in key order. */
  private List<String> writeRanges(SortedRun[] runs, RangeUnion deletedRanges)
      throws RocksDBException, IOException, InterruptedException {
    List<String> files = new ArrayList<>();
    try (ExecutorService threads =
        Executors.newFixedThreadPool(
            THREAD_COUNT, Thread.ofPlatform().name("row-writer-", 1).daemon().factory())) {
      List<RangeWriter> writers =
          planner.planRanges(runs, THREAD_COUNT).stream()
              .map(range -> new RangeWriter(runs, range, deletedRanges))
              .toList();
      for (Future<List<String>> result : threads.invokeAll(writers)) {
        files.addAll(result.get());
      }
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case RocksDBException cause -> throw cause;
        case IOException cause -> throw cause;
        case null, default -> throw new IllegalStateException("cannot write a table file", e);
      }
    }
    return files;
  }

  /** Creates a file, and returns its path. */
  private String writeFile(FileContent content) throws RocksDBException, IOException {
    Path path = directory.resolve(nextFileNumber.getAndIncrement() + ".ingest");
    Options fileOptions = options.getFileOptions(StoredSnapshot.getFileBytes(rocksDb));
    try (EnvOptions environment = new EnvOptions().setBytesPerSync(fileOptions.bytesPerSync());
        SstFileWriter writer = new SstFileWriter(environment, fileOptions)) {
      writer.open(path.toString());
      content.writeTo(writer);
      writer.finish();
    }
    // Unlike a flush, SstFileWriter drops its file from the page cache.
    try (InputStream input = Files.newInputStream(path)) {
      input.transferTo(OutputStream.nullOutputStream());
    }
    return path.toString();
  }

  /** Writes the files of one key range. */
  private final class RangeWriter implements Callable<List<String>> {
    private static final int SIZE_CHECK_INTERVAL_BYTES = 1 << 20;

    /** No value of this size needs separators. */
    private static final int NARROW_BYTES = 2 << 10;

    private final SortedRun[] runs;
    private final RangeUnion deletedRanges;
    private final RunCursor cursor;
    private final byte[] separatorLimit;

    // JNI reads these in place, and would copy an array to memory that it allocates.
    private final ByteBuffer keyBuffer = ByteBuffer.allocateDirect(NARROW_BYTES);
    private final ByteBuffer valueBuffer = ByteBuffer.allocateDirect(NARROW_BYTES);

    /**
     * The highest key in the files so far, or the start of the range. Null if {@link #keyBuffer}
     * has it.
     */
    private byte @Nullable [] lastKey;

    RangeWriter(SortedRun[] runs, RowBatch.KeyRange range, RangeUnion deletedRanges) {
      this.runs = runs;
      this.deletedRanges = deletedRanges;
      cursor = new RunCursor(runs, range.from(), range.to(), false);
      separatorLimit = Keys.getMin(range.to(), RowSnapshot.KEY_LIMIT);
      lastKey = range.from();
    }

    @Override
    public List<String> call() throws RocksDBException, IOException {
      List<String> files = new ArrayList<>();
      while (skipDeletedKeys(runs, cursor, deletedRanges)) {
        files.add(writeFile(this::copyEntries));
      }
      return files;
    }

    private void copyEntries(SstFileWriter writer) throws RocksDBException {
      for (long uncheckedBytes = 0; skipDeletedKeys(runs, cursor, deletedRanges); ) {
        uncheckedBytes += copyEntry(writer);
        if (uncheckedBytes >= SIZE_CHECK_INTERVAL_BYTES) {
          if (writer.fileSize() >= MAX_FILE_BYTES) {
            return;
          }
          uncheckedBytes = 0;
        }
      }
    }

    /** Returns the size of the entry. */
    private int copyEntry(SstFileWriter writer) throws RocksDBException {
      if (cursor.tryCopyPut(runs, keyBuffer, valueBuffer)) {
        writer.put(keyBuffer, valueBuffer);
        lastKey = null;
        cursor.advance(runs);
        return keyBuffer.limit() + valueBuffer.limit();
      }
      byte[] key = cursor.getKey(runs);
      byte[] value = cursor.getValue(runs);
      if (BlockSeparators.isWide(value)) {
        separators.onWideRow(key);
        byte[] tableStart = Keys.encodeTablePrefix(Keys.getTablePrefix(key));
        byte[] previousKey = getLastKey();
        writeSeparator(
            writer,
            Arrays.compareUnsigned(previousKey, tableStart) < 0 ? tableStart : previousKey,
            key);
      }
      if (value == null) {
        writer.delete(key);
      } else {
        writer.put(key, value);
      }
      lastKey = key;
      cursor.advance(runs);
      if (BlockSeparators.isWide(value)) {
        writeSeparator(writer, key, cursor.hasEntry() ? cursor.getKey(runs) : separatorLimit);
      }
      return key.length + (value == null ? 0 : value.length);
    }

    private byte[] getLastKey() {
      if (lastKey == null) {
        lastKey = new byte[keyBuffer.limit()];
        keyBuffer.get(0, lastKey);
      }
      return lastKey;
    }

    /** The batch must have no key between {@code lowerKey} and {@code upperKey}. */
    private void writeSeparator(SstFileWriter writer, byte[] lowerKey, byte[] upperKey)
        throws RocksDBException {
      byte[] separator = BlockSeparators.findKeyAbove(rocksDb, lowerKey);
      if (separator != null && Arrays.compareUnsigned(separator, upperKey) < 0) {
        writer.delete(separator);
        lastKey = separator;
      }
    }
  }

  /** Advances to a key outside {@code deletedRanges}, and returns false if there is none. */
  private static boolean skipDeletedKeys(
      SortedRun[] runs, RunCursor cursor, RangeUnion deletedRanges) {
    while (cursor.hasEntry()
        && !deletedRanges.isEmpty()
        && deletedRanges.contains(cursor.getKey(runs))) {
      cursor.advance(runs);
    }
    return cursor.hasEntry();
  }
}
