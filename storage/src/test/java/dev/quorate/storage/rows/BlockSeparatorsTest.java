package dev.quorate.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.rocksdb.CompactionOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.PerfLevel;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

class BlockSeparatorsTest {
  /** A staged batch with such a row is ingested by a store with {@link #MEMORY_BYTES}. */
  private static final int ROW_BYTES = 5 << 20;

  private static final int MEMORY_BYTES = 16 << 20;
  private static final int WIDE_TABLE_ID = 30;

  @TempDir Path directory;
  private boolean writesSeparatorRows = true;

  /** 14 rows take two ingested files. */
  @ParameterizedTest
  @CsvSource({"false, 1", "false, 2", "true, 1", "true, 14"})
  void scansOfOtherTablesReadNoNewWideRow(boolean isStaged, int rowCount) throws RocksDBException {
    writeBatch(createWideBatch(rowCount, 10, 50), isStaged);

    assertOtherTablesReadNoWideRow();
  }

  private void assertOtherTablesReadNoWideRow() throws RocksDBException {
    for (int tableId : List.of(10, 20, 29, 31, 40, 50)) {
      assertScanReadsNoWideRow(tableId, false);
      assertScanReadsNoWideRow(tableId, true);
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void scansOfOtherTablesReadNoCompactedWideRow(boolean isStaged, boolean isFromVersion3)
      throws RocksDBException {
    writesSeparatorRows = !isFromVersion3;
    writeBatch(createWideBatch(2, 10, 50), isStaged);
    writesSeparatorRows = true;
    compactRows();

    assertOtherTablesReadNoWideRow();
    assertThat(readWideTableKeys())
        .containsExactly(encodeKey(WIDE_TABLE_ID, 1), encodeKey(WIDE_TABLE_ID, 2));
  }

  @Test
  @ExpectedToFail(
      value = "A compaction has moved the lower separator row out of a level with wide rows",
      withExceptions = AssertionError.class)
  void scanReadsNoWideRowOfAPartlyCompactedLevel() throws RocksDBException {
    writeBatch(createWideBatch(4), false);
    try (RowStoreOptions options = new RowStoreOptions(MEMORY_BYTES, 0);
        RocksDB rocksDb =
            RocksDB.open(options.get().setDisableAutoCompactions(true), directory.toString());
        CompactionOptions compaction = new CompactionOptions().setOutputFileSizeLimit(ROW_BYTES)) {
      for (int level = 5; level <= 6; level++) {
        LiveFileMetaData firstFile = rocksDb.getLiveFilesMetaData().getFirst();
        rocksDb.compactFiles(compaction, List.of(firstFile.fileName()), level, 0, null);
      }
    }

    assertScanReadsNoWideRow(WIDE_TABLE_ID - 1, false);
  }

  @Test
  void version3StoresNoSeparatorRowAndVersion4HidesThem() throws RocksDBException {
    writesSeparatorRows = false;
    writeBatch(createWideBatch(1), false);
    assertThat(countStoredSeparatorRows()).isZero();

    try (RowStore store = RowStore.open(directory, MEMORY_BYTES);
        RowSnapshot before = store.createSnapshot()) {
      store.enableSeparatorRows();
      store.write(createWideBatch(1));
      store.flush();
      try (RowSnapshot after = store.createSnapshot();
          RowIterator rows = after.iterate(encodePrefix(0), encodePrefix(100), true)) {
        assertThat(after.computeChecksum(_ -> {})).isEqualTo(before.computeChecksum(_ -> {}));
        assertThat(after.get(encodeSeparatorKey(false))).isNull();
        assertThat(rows.next()).isTrue();
        assertThat(rows.getKey()).isEqualTo(encodeKey(WIDE_TABLE_ID, 1));
        assertThat(rows.next()).isFalse();
      }
    }
    assertThat(countStoredSeparatorRows()).isEqualTo(2);
  }

  /** A row of zeros is wide, but small in its file. */
  @ParameterizedTest
  @CsvSource({"false, 0", "true, 1"})
  void droppedTableKeepsASeparatorRowOnlyIfItWasLarge(boolean isLarge, int expectedCount) {
    RowBatch compressible = new RowBatch();
    compressible.put(encodeKey(WIDE_TABLE_ID, 1), new byte[ROW_BYTES]);
    writeBatch(isLarge ? createWideBatch(1) : compressible, false);
    RowBatch drop = new RowBatch();
    drop.deleteRange(encodePrefix(WIDE_TABLE_ID), encodePrefix(WIDE_TABLE_ID + 1));
    writeBatch(drop, false);

    assertThat(countStoredSeparatorRows()).isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void backwardScanStopsAtALargeDeletedRange(boolean isStaged) throws RocksDBException {
    Path checkpoint = directory.resolve("checkpoint");
    try (RowStore store = RowStore.open(directory, MEMORY_BYTES)) {
      store.enableSeparatorRows();
      RowBatch rows = new RowBatch();
      for (int id = 0; id < 100_000; id++) {
        rows.put(encodeKey(1, id), new byte[0]);
      }
      rows.put(encodeKey(2, 1), new byte[0]);
      store.write(rows);
      try (var _ = store.createSnapshot()) {
        StagedWrites staged = new StagedWrites();
        staged.add(createWideBatch(1));
        RowBatch truncation = isStaged ? new RowBatch(staged, false) : new RowBatch();
        truncation.deleteRange(encodePrefix(1), encodePrefix(2));
        store.write(truncation);
        store.createCheckpoint(checkpoint);
      }
    }

    try (RowStoreOptions options = new RowStoreOptions(MEMORY_BYTES, 0);
        RocksDB rocksDb = RocksDB.openReadOnly(options.get(), checkpoint.toString());
        RocksIterator iterator = rocksDb.newIterator()) {
      iterator.seekForPrev(encodePrefix(2));
      assertThat(iterator.isValid()).isTrue();
      assertThat(iterator.key())
          .isEqualTo(BlockSeparators.encodeRowKey(Keys.getTablePrefix(encodePrefix(1)), true));
    }
  }

  @Test
  void seriesOfSmallDeletedRangesGetsSomeSeparatorRows() {
    int[] tableIds = IntStream.range(1, 50).map(index -> 2 * index).toArray();
    RowBatch rows = new RowBatch();
    RowBatch drop = new RowBatch();
    for (int tableId : tableIds) {
      IntStream.range(0, 2_000).forEach(id -> rows.put(encodeKey(tableId, id), new byte[0]));
      drop.deleteRange(encodePrefix(tableId), encodePrefix(tableId + 1));
    }
    try (RowStore store = RowStore.open(directory, MEMORY_BYTES)) {
      store.enableSeparatorRows();
      store.write(rows);
      store.flush();
      store.write(drop);
      store.flush();
    }

    long separatorCount =
        IntStream.of(tableIds)
            .mapToObj(
                id -> BlockSeparators.encodeRowKey(Keys.getTablePrefix(encodePrefix(id)), true))
            .filter(key -> RowStore.getFromCheckpoint(directory, key) != null)
            .count();
    assertThat(separatorCount).isBetween(1L, 20L);
  }

  private long countStoredSeparatorRows() {
    return Stream.of(false, true)
        .filter(
            isUpper -> RowStore.getFromCheckpoint(directory, encodeSeparatorKey(isUpper)) != null)
        .count();
  }

  private static byte[] encodeSeparatorKey(boolean isUpper) {
    return BlockSeparators.encodeRowKey(Keys.getTablePrefix(encodePrefix(WIDE_TABLE_ID)), isUpper);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void rowsWithTheKeysOfSeparatorsAreKept(boolean isStaged, boolean isSameBatch) {
    byte[] wideKey = encodeKey(WIDE_TABLE_ID, 1);
    byte[] lowerKey = BlockSeparators.padKey(encodePrefix(WIDE_TABLE_ID));
    byte[] upperKey = BlockSeparators.padKey(wideKey);
    RowBatch wideBatch = createWideBatch(1);
    RowBatch narrowBatch = isSameBatch ? wideBatch : new RowBatch();
    narrowBatch.put(lowerKey, new byte[1]);
    narrowBatch.put(upperKey, new byte[0]);
    narrowBatch.put(encodeSeparatorKey(true), new byte[1]);
    if (!isSameBatch) {
      writeBatch(narrowBatch, false);
    }
    writeBatch(wideBatch, isStaged);

    assertThat(readWideTableKeys())
        .containsExactly(lowerKey, wideKey, upperKey, encodeSeparatorKey(true));
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void wideRowsWithConsecutiveKeysAreStored(boolean isStaged) {
    byte[] firstKey = encodePrefix(WIDE_TABLE_ID);
    byte[] secondKey = Keys.getSuccessor(firstKey);
    RowBatch batch = new RowBatch();
    batch.put(firstKey, new byte[ROW_BYTES]);
    batch.put(secondKey, new byte[ROW_BYTES]);
    writeBatch(batch, isStaged);

    assertThat(readWideTableKeys()).containsExactly(firstKey, secondKey);
  }

  private List<byte[]> readWideTableKeys() {
    List<byte[]> keys = new ArrayList<>();
    try (RowStore store = RowStore.open(directory, MEMORY_BYTES);
        RowSnapshot snapshot = store.createSnapshot();
        RowIterator rows =
            snapshot.iterate(encodePrefix(WIDE_TABLE_ID), encodePrefix(WIDE_TABLE_ID + 1), false)) {
      while (rows.next()) {
        keys.add(rows.getKey());
      }
    }
    return keys;
  }

  private void assertScanReadsNoWideRow(int tableId, boolean reverse) throws RocksDBException {
    try (RowStoreOptions options = new RowStoreOptions(MEMORY_BYTES, 0);
        RocksDB rocksDb = RocksDB.openReadOnly(options.get(), directory.toString());
        Slice lowerBound = new Slice(encodePrefix(tableId));
        Slice upperBound = new Slice(encodePrefix(tableId + 1));
        ReadOptions bounds =
            new ReadOptions().setIterateLowerBound(lowerBound).setIterateUpperBound(upperBound);
        RocksIterator iterator = rocksDb.newIterator(bounds)) {
      rocksDb.setPerfLevel(PerfLevel.ENABLE_COUNT);
      rocksDb.getPerfContext().reset();
      Runnable seek = reverse ? iterator::seekToLast : iterator::seekToFirst;
      Runnable step = reverse ? iterator::prev : iterator::next;
      seek.run();
      while (iterator.isValid()) {
        step.run();
      }
      iterator.status();

      assertThat(rocksDb.getPerfContext().getBlockReadByte())
          .as("bytes read for tableId %d, reverse %b", tableId, reverse)
          .isLessThan(WideRows.MIN_WIDE_BYTES);
    }
  }

  /** Writes a second file, since a compaction would only move a single one. */
  private void compactRows() throws RocksDBException {
    RowBatch narrowBatch = new RowBatch();
    narrowBatch.put(encodeKey(10, 2), new byte[200]);
    writeBatch(narrowBatch, false);
    try (RowStoreOptions options = new RowStoreOptions(MEMORY_BYTES, 0);
        RocksDB rocksDb = RocksDB.open(options.get(), directory.toString())) {
      rocksDb.compactRange();
    }
  }

  private void writeBatch(RowBatch batch, boolean isStaged) {
    try (RowStore store = RowStore.open(directory, MEMORY_BYTES)) {
      if (writesSeparatorRows) {
        store.enableSeparatorRows();
      }
      if (isStaged) {
        StagedWrites staged = new StagedWrites();
        staged.add(batch);
        store.write(new RowBatch(staged, false));
      } else {
        store.write(batch);
      }
      store.flush();
    }
  }

  /** The wide rows are incompressible, so the size of a read shows whether it included one. */
  private static RowBatch createWideBatch(int rowCount, int... narrowTableIds) {
    byte[] value = new byte[ROW_BYTES];
    new SplittableRandom(1).nextBytes(value);
    RowBatch batch = new RowBatch();
    for (int id = 1; id <= rowCount; id++) {
      batch.put(encodeKey(WIDE_TABLE_ID, id), value);
    }
    for (int tableId : narrowTableIds) {
      batch.put(encodeKey(tableId, 1), new byte[1]);
    }
    return batch;
  }

  private static byte[] encodePrefix(int tableId) {
    return Arrays.copyOf(encodeKey(tableId, 0), Keys.TABLE_PREFIX_BYTES);
  }

  private static byte[] encodeKey(int tableId, int id) {
    return ByteBuffer.allocate(9).put((byte) 1).putInt(tableId).putInt(id).array();
  }
}
