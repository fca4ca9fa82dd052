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

  private final RocksDB rocksDb;
  private final Options fileOptions;
  private final Path directory;

  /** {@code directory} is on the store's file system. What a crash left there is deleted later. */
  FileIngester(RocksDB rocksDb, Options fileOptions, Path directory) {
    this.rocksDb = rocksDb;
    this.fileOptions = fileOptions;
    this.directory = directory;
  }

  /** Writes the newest entry of each key. {@code runs} is ordered oldest first, and has a key. */
  void ingestRuns(SortedRun[] runs) throws RocksDBException, IOException {
    DurableFiles.deleteRecursively(directory);
    Files.createDirectory(directory);
    List<String> files = new ArrayList<>();
    RunCursor cursor = new RunCursor(runs, new byte[0], findEndKey(runs), false);
    while (cursor.hasEntry()) {
      files.add(directory.resolve(files.size() + ".ingest").toString());
      writeFile(files.getLast(), runs, cursor);
    }

    try (FlushOptions flush = new FlushOptions().setWaitForFlush(true);
        IngestExternalFileOptions ingestion = new IngestExternalFileOptions().setMoveFiles(true)) {
      // The files are durable at once, and a crash must leave a prefix of the batches.
      rocksDb.flush(flush);
      rocksDb.ingestExternalFile(files, ingestion);
    }
    DurableFiles.deleteRecursively(directory);
  }

  private void writeFile(String file, SortedRun[] runs, RunCursor cursor) throws RocksDBException {
    try (EnvOptions environment = new EnvOptions().setBytesPerSync(fileOptions.bytesPerSync());
        SstFileWriter writer = new SstFileWriter(environment, fileOptions)) {
      writer.open(file);
      for (long sizeBytes = 0; cursor.hasEntry() && sizeBytes < MAX_FILE_BYTES; ) {
        byte[] key = cursor.getKey(runs);
        byte[] value = cursor.getValue(runs);
        if (value == null) {
          writer.delete(key);
        } else {
          writer.put(key, value);
        }
        sizeBytes += key.length + (value == null ? 0 : value.length);
        cursor.advance(runs);
      }
      writer.finish();
    }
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
