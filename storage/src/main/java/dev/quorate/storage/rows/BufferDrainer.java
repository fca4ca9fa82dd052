package dev.quorate.storage.rows;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Writes sealed buffers to RocksDB. The changes between two boundaries are one atomic write, so a
 * flush or a checkpoint always holds a prefix of the batches.
 */
final class BufferDrainer implements AutoCloseable {
  /** Key order is random order in the pages. This many cache misses are made to overlap. */
  private static final int PREFETCH_COUNT = 32;

  /**
   * A staged batch is ingested if it is this many times the retained size, a sixteenth of memory.
   */
  private static final int INGESTION_FACTOR = 2;

  /** Fewer keys of a load go through the memtable, and so to {@link Level0Merger}. */
  private static final int MIN_INGESTED_KEY_COUNT = 16_384;

  private final RocksDB rocksDb;
  private final FileIngester ingester;
  private final BlockSeparators separators;
  private final long maxRetainedBytes;
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);

  /** Reused, because faulting in its memory costs more than filling it. */
  private WriteBatch writeBatch = new WriteBatch();

  /** Never read. Storing it keeps the compiler from removing the loads that prefetch. */
  int prefetchResult;

  BufferDrainer(
      RocksDB rocksDb, FileIngester ingester, BlockSeparators separators, long maxRetainedBytes) {
    this.ingester = ingester;
    this.separators = separators;
    this.rocksDb = rocksDb;
    this.maxRetainedBytes = maxRetainedBytes;
  }

  /**
   * Writes {@code buffer}, and moves its open snapshots to equal snapshots of RocksDB. If it {@code
   * isPartOfLoad}, its large parts become table files.
   */
  void drain(WriteBuffer buffer, boolean isPartOfLoad)
      throws RocksDBException, IOException, InterruptedException {
    if (buffer.sortedFiles != null
        || (buffer.isStaged() && buffer.getSizeBytes() > INGESTION_FACTOR * maxRetainedBytes)) {
      RangeUnion deletedRanges = buffer.getBoundaries().getFirst().deletedRanges();
      ingest(buffer.sortedFiles, buffer.getRuns(), deletedRanges);
      return;
    }

    boolean exceedsBlockCache = StoredSnapshot.exceedsBlockCache(rocksDb);
    WriteBuffer.Boundary previous = null;
    for (WriteBuffer.Boundary boundary : buffer.getBoundaries()) {
      if (boundary.isObsolete()) {
        continue;
      }
      List<SortedRun> changes = boundary.collectChanges(previous);
      if (isPartOfLoad
          && changes.stream().mapToLong(run -> run.size).sum() >= MIN_INGESTED_KEY_COUNT) {
        ingest(null, changes.toArray(SortedRun[]::new), boundary.deletedRanges());
      } else {
        writeToMemtable(changes, boundary.deletedRanges());
      }
      if (boundary.snapshot() != null) {
        try (StoredSnapshot stored = new StoredSnapshot(rocksDb, exceedsBlockCache)) {
          boundary.snapshot().setLayers(WriteBuffer.NO_RUNS, stored);
        }
      }
      previous = boundary;
    }
  }

  private void ingest(@Nullable SortedFiles earlier, SortedRun[] runs, RangeUnion deletedRanges)
      throws RocksDBException, IOException, InterruptedException {
    ingester.ingestRuns(earlier, runs, deletedRanges.getRanges());
    PendingDeletions.applyRecord(rocksDb);
    separators.writeRowsAfterDeletion(rocksDb, deletedRanges.getRanges());
  }

  private void writeToMemtable(List<SortedRun> runs, RangeUnion deletedRanges)
      throws RocksDBException {
    for (SortedRun changes : runs) {
      addChanges(changes, deletedRanges);
    }
    for (RowBatch.KeyRange range : deletedRanges.getRanges()) {
      writeBatch.deleteRange(range.from(), range.to());
    }
    separators.writePendingRows(rocksDb);
    writeAndClear();
    separators.writeRowsAfterDeletion(rocksDb, deletedRanges.getRanges());
  }

  private void addChanges(SortedRun changes, RangeUnion deletedRanges) throws RocksDBException {
    for (int index = 0; index < changes.size; index++) {
      if (index % PREFETCH_COUNT == 0) {
        prefetchEntries(changes, index, Math.min(changes.size, index + PREFETCH_COUNT));
      }
      long address = changes.getAddress(index);
      byte[] key = changes.pages.getKey(address);
      if (deletedRanges.contains(key)) {
        // A COPY that turns into a bulk load deletes hundreds of megabytes that it has just
        // written.
        continue;
      }
      if (changes.pages.isDeletion(address)) {
        writeBatch.delete(key);
      } else {
        byte[] value = changes.pages.getValue(address);
        if (BlockSeparators.isWide(value)) {
          writeSeparatorAbove(Keys.encodeTablePrefix(Keys.getTablePrefix(key)));
          writeSeparatorAbove(key);
          separators.onWideRow(key);
        }
        writeBatch.put(key, value);
      }
    }
  }

  /** Writes ahead of {@link #writeBatch}, which may put the separator's key. */
  private void writeSeparatorAbove(byte[] key) throws RocksDBException {
    byte[] separator = BlockSeparators.findKeyAbove(rocksDb, key);
    if (separator != null) {
      rocksDb.delete(writeOptions, separator);
    }
  }

  private void prefetchEntries(SortedRun run, int start, int end) {
    int sum = 0;
    for (int index = start; index < end; index++) {
      sum += run.pages.getKeyLength(run.getAddress(index));
    }
    prefetchResult = sum;
  }

  private void writeAndClear() throws RocksDBException {
    if (writeBatch.count() == 0) {
      return;
    }
    rocksDb.write(writeOptions, writeBatch);
    if (writeBatch.getDataSize() > maxRetainedBytes) {
      writeBatch.close();
      writeBatch = new WriteBatch();
    } else {
      writeBatch.clear();
    }
  }

  @Override
  public void close() {
    writeBatch.close();
    writeOptions.close();
  }
}
