package dev.quorate.storage.rows;

import dev.quorate.storage.log.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.EnvOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Adds a large batch to RocksDB as table files, atomically and in constant memory. As a write batch
 * it would take its own size in native memory, and then as much again in one memtable. See
 * journal/overload-pacing.md.
 */
final class FileIngester {
  /** RocksDB's own target for the files of a compaction. */
  private static final long MAX_FILE_BYTES = 64 << 20;

  private interface FileContent {
    void writeTo(SstFileWriter writer) throws RocksDBException;
  }

  private final RocksDB rocksDb;
  private final BlockSeparators separators;
  private final Options fileOptions;
  private final Path directory;

  /** The highest key in the files of the current batch. */
  private byte[] lastKey = {};

  /** {@code directory} is on the store's file system. What a crash left there is deleted later. */
  FileIngester(RocksDB rocksDb, BlockSeparators separators, Options fileOptions, Path directory) {
    this.rocksDb = rocksDb;
    this.separators = separators;
    this.fileOptions = fileOptions;
    this.directory = directory;
  }

  /**
   * Writes the newest entry of each key, and {@code deletedRanges} as {@link PendingDeletions}.
   * {@code runs} is ordered oldest first, and has a key.
   */
  void ingestRuns(SortedRun[] runs, List<RowBatch.KeyRange> deletedRanges)
      throws RocksDBException, IOException {
    DurableFiles.deleteRecursively(directory);
    Files.createDirectory(directory);
    List<String> files = new ArrayList<>();
    lastKey = new byte[0];
    RunCursor cursor = new RunCursor(runs, new byte[0], findEndKey(runs), false);
    while (skipDeletedKeys(runs, cursor, deletedRanges)) {
      writeFile(files, writer -> copyEntries(writer, runs, cursor, deletedRanges));
    }
    if (!deletedRanges.isEmpty()) {
      byte[] record = PendingDeletions.encodeRecord(deletedRanges);
      writeFile(files, writer -> writer.put(PendingDeletions.KEY, record));
    }

    separators.writePendingRows(rocksDb);
    try (FlushOptions flush = new FlushOptions().setWaitForFlush(true);
        IngestExternalFileOptions ingestion = new IngestExternalFileOptions().setMoveFiles(true)) {
      // The files are durable at once, and a crash must leave a prefix of the batches.
      rocksDb.flush(flush);
      rocksDb.ingestExternalFile(files, ingestion);
    }
    DurableFiles.deleteRecursively(directory);
  }

  /** Creates the next file, and adds its path to {@code files}. */
  private void writeFile(List<String> files, FileContent content) throws RocksDBException {
    files.add(directory.resolve(files.size() + ".ingest").toString());
    try (EnvOptions environment = new EnvOptions().setBytesPerSync(fileOptions.bytesPerSync());
        SstFileWriter writer = new SstFileWriter(environment, fileOptions)) {
      writer.open(files.getLast());
      content.writeTo(writer);
      writer.finish();
    }
  }

  private void copyEntries(
      SstFileWriter writer,
      SortedRun[] runs,
      RunCursor cursor,
      List<RowBatch.KeyRange> deletedRanges)
      throws RocksDBException {
    for (long sizeBytes = 0;
        sizeBytes < MAX_FILE_BYTES && skipDeletedKeys(runs, cursor, deletedRanges); ) {
      byte[] key = cursor.getKey(runs);
      byte[] value = cursor.getValue(runs);
      if (BlockSeparators.isWide(value)) {
        separators.onWideRow(key);
        byte[] tableStart = Keys.encodeTablePrefix(Keys.getTablePrefix(key));
        writeSeparator(
            writer, Arrays.compareUnsigned(lastKey, tableStart) < 0 ? tableStart : lastKey, key);
      }
      if (value == null) {
        writer.delete(key);
      } else {
        writer.put(key, value);
      }
      sizeBytes += key.length + (value == null ? 0 : value.length);
      lastKey = key;
      cursor.advance(runs);
      if (BlockSeparators.isWide(value)) {
        writeSeparator(
            writer, key, cursor.hasEntry() ? cursor.getKey(runs) : RowSnapshot.KEY_LIMIT);
      }
    }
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

  /** Advances to a key outside {@code deletedRanges}, and returns false if there is none. */
  private static boolean skipDeletedKeys(
      SortedRun[] runs, RunCursor cursor, List<RowBatch.KeyRange> deletedRanges) {
    while (cursor.hasEntry()
        && !deletedRanges.isEmpty()
        && RowBatch.KeyRange.anyContains(deletedRanges, cursor.getKey(runs))) {
      cursor.advance(runs);
    }
    return cursor.hasEntry();
  }

  private static byte[] findEndKey(SortedRun[] runs) {
    return Keys.getSuccessor(
        Arrays.stream(runs)
            .filter(run -> run.size > 0)
            .map(run -> run.pages.getKey(run.getAddress(run.size - 1)))
            .max(Arrays::compareUnsigned)
            .orElseThrow());
  }
}
