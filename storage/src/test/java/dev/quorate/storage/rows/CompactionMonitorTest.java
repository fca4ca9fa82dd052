package dev.quorate.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.CompactionOptions;
import org.rocksdb.Env;
import org.rocksdb.FlushOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.OptionsUtil;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteOptions;

class CompactionMonitorTest {
  static {
    RocksDB.loadLibrary();
  }

  private static final int LAST_LEVEL = 6;

  private final SplittableRandom random = new SplittableRandom(1);

  @TempDir Path directory;

  @Test
  void overfullBaseLevelDelaysWritersUntilItIsCompacted() throws RocksDBException {
    try (RowStoreOptions options = new RowStoreOptions(0, 0);
        RocksDB rocksDb = openWithoutCompaction(options);
        CompactionMonitor monitor = new CompactionMonitor(rocksDb, options)) {
      writeToLevel(rocksDb, 8, LAST_LEVEL);
      writeToLevel(rocksDb, 1, LAST_LEVEL - 1);
      monitor.checkLevels(false);
      assertThat((Object) monitor.getBackpressure()).isNull();

      writeToLevel(rocksDb, 5, LAST_LEVEL - 1);
      monitor.checkLevels(false);
      CompletableFuture<?> backpressure = monitor.getBackpressure();
      assertThat(backpressure).isNotDone();

      rocksDb.compactRange();
      monitor.checkLevels(false);
      assertThat(backpressure).isCompleted();
      assertThat((Object) monitor.getBackpressure()).isNull();
    }
  }

  @Test
  void level0IsCompactedLessOftenOnlyDuringALoad() throws RocksDBException, IOException {
    try (RowStoreOptions options = new RowStoreOptions(0, 0);
        RocksDB rocksDb = openWithoutCompaction(options);
        CompactionMonitor monitor = new CompactionMonitor(rocksDb, options)) {
      writeToLevel(rocksDb, 1, LAST_LEVEL);
      monitor.checkLevels(false);
      assertThat(readOptionsFile()).contains("level0_file_num_compaction_trigger=6");
      monitor.checkLevels(true);
      assertThat(readOptionsFile()).containsPattern("level0_file_num_compaction_trigger=\\d\\d");
      monitor.checkLevels(false);
      assertThat(readOptionsFile()).contains("level0_file_num_compaction_trigger=6");
    }
  }

  @Test
  void limiterCountsCompactionsButNoQuery() throws RocksDBException {
    try (RowStoreOptions options = new RowStoreOptions(0, 0);
        RocksDB rocksDb = openWithoutCompaction(options)) {
      writeToLevel(rocksDb, 2, LAST_LEVEL);
      long countedBytes = options.compactionLimiter.getTotalBytesThrough();
      assertThat(countedBytes).isBetween(2L << 20, 3L << 20);

      try (RocksIterator rows = rocksDb.newIterator()) {
        rows.seekToFirst();
        assertThat(rocksDb.get(rows.key())).hasSize(1_024);
        while (rows.isValid()) {
          rows.next();
        }
      }
      assertThat(options.compactionLimiter.getTotalBytesThrough()).isEqualTo(countedBytes);
    }
  }

  private String readOptionsFile() throws RocksDBException, IOException {
    return Files.readString(
        directory.resolve(
            OptionsUtil.getLatestOptionsFileName(directory.toString(), Env.getDefault())));
  }

  private RocksDB openWithoutCompaction(RowStoreOptions options) throws RocksDBException {
    options.get().setDisableAutoCompactions(true).setMaxBytesForLevelBase(2 << 20);
    return RocksDB.open(options.get(), directory.toString());
  }

  private void writeToLevel(RocksDB rocksDb, int mebibytes, int level) throws RocksDBException {
    try (WriteOptions write = new WriteOptions().setDisableWAL(true);
        FlushOptions flush = new FlushOptions().setWaitForFlush(true);
        CompactionOptions compaction = new CompactionOptions()) {
      byte[] value = new byte[1_024];
      for (int count = 0; count < mebibytes * 1_024; count++) {
        random.nextBytes(value);
        byte[] key = ByteBuffer.allocate(9).put((byte) 1).putLong(random.nextLong()).array();
        rocksDb.put(write, key, value);
      }
      rocksDb.flush(flush);
      rocksDb.compactFiles(
          compaction,
          rocksDb.getLiveFilesMetaData().stream()
              .filter(file -> file.level() == 0)
              .map(LiveFileMetaData::fileName)
              .toList(),
          level,
          0,
          null);
    }
  }
}
