package dev.quorate.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** A read that may not block gives the right answer or none, whichever block it lacks. */
class CacheOnlyReadTest {
  /** More files than RocksDB opens at its start, and more data than the block cache holds. */
  private static final int TABLE_COUNT = 24;

  private static final int ID_COUNT = 9_000;

  /** Blocks of one incompressible row each, which together exceed the smallest block cache. */
  private static final int BLOCK_COUNT = 1_000;

  private static final class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private static final DiskPolicy NEVER =
      new DiskPolicy() {
        @Override
        public boolean mayReadDisk() {
          return false;
        }

        @Override
        public void requireDiskAccess() {
          throw new Refusal();
        }
      };

  @TempDir Path directory;
  private int refusalCount;

  private static byte[] encodeKey(int table, int id) {
    return ByteBuffer.allocate(9).put((byte) 1).putInt(table).putInt(id).array();
  }

  /** A third of the keys are absent, and a third have an empty value. */
  private static byte[] createValue(int table, int id) {
    return id % 3 == 0 ? null : Arrays.copyOf(encodeKey(table, id), id % 3 == 1 ? 0 : 300);
  }

  @Test
  void neverMistakesAnUncachedRowForAnAbsentOrEmptyOne() throws RocksDBException {
    writeFileForEachTable();
    Random random = new Random(1);
    int readCount = 20_000;
    try (RowStore store = RowStore.open(directory, 0);
        RowSnapshot snapshot = store.createSnapshot()) {
      for (int count = 0; count < readCount; count += 2) {
        int table = random.nextInt(TABLE_COUNT);
        int id = random.nextInt(ID_COUNT);
        byte[] value = readWithRetry(policy -> snapshot.get(encodeKey(table, id), policy));
        assertThat(value).isEqualTo(createValue(table, id));
        int first = random.nextInt(ID_COUNT - 150);
        boolean reverse = random.nextBoolean();
        int rowCount = readWithRetry(policy -> countRows(snapshot, table, first, reverse, policy));
        assertThat(rowCount).isEqualTo(100);
      }
      store.checkIntact();
    }
    assertThat(refusalCount).isBetween(readCount / 10, readCount * 9 / 10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cachesFewReadsOnlyWhenTheFilesExceedTheBlockCache(boolean scan) {
    Random random = new Random(1);
    try (RowStore store = RowStore.open(directory, 256 << 20)) {
      RowBatch batch = new RowBatch();
      for (int id = 0; id < BLOCK_COUNT; id++) {
        byte[] value = new byte[20 << 10];
        random.nextBytes(value);
        batch.put(encodeKey(0, id), value);
      }
      store.write(batch);
    }
    assertThat(countBlocksCachedByOneRead(256 << 20, scan)).isEqualTo(BLOCK_COUNT);
    assertThat(countBlocksCachedByOneRead(0, scan)).isBetween(1, BLOCK_COUNT / 2);
  }

  private int countBlocksCachedByOneRead(long memoryBytes, boolean scan) {
    refusalCount = 0;
    try (RowStore store = RowStore.open(directory, memoryBytes);
        RowSnapshot snapshot = store.createSnapshot()) {
      for (int id = 0; id < BLOCK_COUNT; id++) {
        byte[] key = encodeKey(0, id);
        byte[] value = scan ? scanValue(snapshot, key, DiskPolicy.ALWAYS) : snapshot.get(key);
        // A scan bypasses the row cache.
        byte[] secondValue = readWithRetry(policy -> scanValue(snapshot, key, policy));
        assertThat(secondValue).isEqualTo(value);
      }
    }
    return BLOCK_COUNT - refusalCount;
  }

  private static byte[] scanValue(RowSnapshot snapshot, byte[] key, DiskPolicy policy) {
    try (RowIterator iterator = snapshot.iterate(key, encodeKey(1, 0), false, policy)) {
      assertThat(iterator.next()).isTrue();
      return iterator.getValue();
    }
  }

  private void writeFileForEachTable() throws RocksDBException {
    try (RowStore store = RowStore.open(directory, 0)) {
      for (int table = 0; table < TABLE_COUNT; table++) {
        RowBatch batch = new RowBatch();
        for (int id = 0; id < ID_COUNT; id++) {
          if (id % 3 != 0) {
            batch.put(encodeKey(table, id), createValue(table, id));
          }
        }
        store.write(batch);
      }
    }
    try (RowStoreOptions options = new RowStoreOptions(0, 0);
        RocksDB rocksDb = RocksDB.open(options.get(), directory.toString());
        CompactRangeOptions compaction = new CompactRangeOptions()) {
      compaction.setBottommostLevelCompaction(BottommostLevelCompaction.kForce);
      rocksDb.compactRange(rocksDb.getDefaultColumnFamily(), null, null, compaction);
      assertThat(rocksDb.getLiveFilesMetaData()).hasSizeGreaterThanOrEqualTo(TABLE_COUNT);
    }
  }

  private <T> T readWithRetry(Function<DiskPolicy, T> read) {
    try {
      return read.apply(NEVER);
    } catch (Refusal _) {
      refusalCount++;
      return read.apply(DiskPolicy.ALWAYS);
    }
  }

  private static int countRows(
      RowSnapshot snapshot, int table, int first, boolean reverse, DiskPolicy policy) {
    int rowCount = 0;
    try (RowIterator iterator =
        snapshot.iterate(encodeKey(table, first), encodeKey(table, first + 150), reverse, policy)) {
      while (iterator.next()) {
        rowCount++;
      }
    }
    return rowCount;
  }
}
