package dev.quorate.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.Options;
import org.rocksdb.PerfLevel;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/** The settings of a store of 2 TB, checked on a small one. */
class RowStoreOptionsTest {
  static {
    RocksDB.loadLibrary();
  }

  private static final long STORED_BYTES = 2_000_000_000_000L;
  private static final int MEMORY_BYTES = 24 << 20;
  private static final int KEY_COUNT = 300_000;

  @TempDir Path directory;

  @Test
  void filterIndexPinsUnderOneBitForEachKey() throws RocksDBException {
    try (RowStoreOptions options = new RowStoreOptions(MEMORY_BYTES, 0);
        RocksDB rocksDb = openWithEvenKeys(options)) {
      assertThat(rocksDb.getLongProperty("rocksdb.block-cache-pinned-usage"))
          .isBetween(1L, (long) KEY_COUNT / Byte.SIZE);
    }
  }

  @Test
  void filtersOfTheLastLevelAnswerForAbsentKeys() throws RocksDBException {
    try (RowStoreOptions options = new RowStoreOptions(MEMORY_BYTES, STORED_BYTES);
        RocksDB rocksDb = openWithEvenKeys(options)) {
      rocksDb.setPerfLevel(PerfLevel.ENABLE_COUNT);
      rocksDb.getPerfContext().reset();
      int lookupCount = 10_000;
      for (int id : new SplittableRandom(1).ints(lookupCount, 0, KEY_COUNT).toArray()) {
        assertThat(rocksDb.get(encodeKey(2 * id + 1))).isNull();
      }
      assertThat(rocksDb.getPerfContext().getBlockReadCount()).isLessThan(lookupCount / 50);
    }
  }

  @Test
  void estimatedBacklogAfterAnyDropDoesNotThrottleWrites() {
    try (RowStoreOptions storeOptions = new RowStoreOptions(MEMORY_BYTES, 0)) {
      Options options = storeOptions.get();
      long maxEstimateBytes =
          (long) (STORED_BYTES * (options.maxBytesForLevelMultiplier() + 1) * options.numLevels());
      assertThat(options.softPendingCompactionBytesLimit()).isGreaterThan(maxEstimateBytes);
      assertThat(options.hardPendingCompactionBytesLimit()).isGreaterThan(maxEstimateBytes);
    }
  }

  @Test
  void filesOfTheLastLevelCanAllStayOpen() {
    try (RowStoreOptions storeOptions = new RowStoreOptions(MEMORY_BYTES, STORED_BYTES)) {
      Options options = storeOptions.get();
      // Five levels are in use, and the multiplier applies from the third.
      double fileBytes =
          (double) options.targetFileSizeBase() * Math.pow(options.targetFileSizeMultiplier(), 3);
      assertThat(STORED_BYTES / fileBytes).isLessThan(Math.max(1_000, options.maxOpenFiles()));
    }
  }

  private RocksDB openWithEvenKeys(RowStoreOptions options) throws RocksDBException {
    RocksDB rocksDb = RocksDB.open(options.get(), directory.toString());
    try (WriteOptions write = new WriteOptions().setDisableWAL(true);
        CompactRangeOptions compaction = new CompactRangeOptions()) {
      for (int id = 0; id < KEY_COUNT; id++) {
        rocksDb.put(write, encodeKey(2 * id), new byte[8]);
      }
      compaction.setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForce);
      rocksDb.compactRange(rocksDb.getDefaultColumnFamily(), null, null, compaction);
    }
    return rocksDb;
  }

  /** Returns a key of the length of an idempotency key. */
  private static byte[] encodeKey(int id) {
    return ByteBuffer.allocate(46).put((byte) 6).putInt(1).putInt(id).array();
  }
}
