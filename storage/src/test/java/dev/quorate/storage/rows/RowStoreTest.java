package dev.quorate.storage.rows;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class RowStoreTest {
  private record Expectation(RowSnapshot snapshot, Map<Integer, byte[]> rows) {}

  @TempDir Path directory;

  /** Keys share their first 16 bytes, which are all that a batch compares inline. */
  private static byte[] encodeKey(int id) {
    return ("0123456789abcdef" + id).getBytes(US_ASCII);
  }

  @Test
  void neverReturnsATornValueWhileTheCacheIsWritten() {
    long hash = RowCache.hashKey(encodeKey(0));
    try (RowCache cache = new RowCache(0)) {
      CompletableFuture<?> writer =
          CompletableFuture.runAsync(() -> {
            for (int batchNumber = 1; batchNumber <= 500_000; batchNumber++) {
              byte[] value = new byte[1 + batchNumber % 100 * 10];
              Arrays.fill(value, (byte) (batchNumber % 100));
              cache.update(List.of(new RowBatch.Write(encodeKey(0), value)), batchNumber);
            }
          });
      while (!writer.isDone()) {
        byte[] value = cache.get(hash, encodeKey(0), Long.MAX_VALUE);
        if (value != null) {
          assertThat(value).hasSize(1 + value[0] * 10).containsOnly(value[0]);
        }
      }
      writer.join();
      assertThat(cache.get(hash, encodeKey(0), Long.MAX_VALUE)).containsExactly(0);
    }
  }

  @Test
  void givesEachSnapshotItsOwnValuesWhileTheCacheWraps() {
    Random random = new Random(1);
    Map<Integer, byte[]> rows = new HashMap<>();
    List<Expectation> open = new ArrayList<>();
    try (RowStore store = RowStore.open(directory, 8 << 20)) {
      for (int round = 0; round < 600; round++) {
        RowBatch batch = new RowBatch();
        for (int count = 0; count < 100; count++) {
          int id = random.nextInt(1 + random.nextInt(3_000));
          byte[] value = new byte[random.nextInt(10) == 0 ? 0 : random.nextInt(2_400)];
          random.nextBytes(value);
          if (random.nextInt(8) == 0) {
            batch.delete(encodeKey(id));
            rows.remove(id);
          } else {
            batch.put(encodeKey(id), value);
            rows.put(id, value);
          }
        }
        store.write(batch);
        open.add(new Expectation(store.createSnapshot(), Map.copyOf(rows)));
        for (int count = 0; count < 300; count++) {
          Expectation expected = open.get(random.nextInt(open.size()));
          int id = random.nextInt(1 + random.nextInt(3_000));
          assertThat(expected.snapshot().get(encodeKey(id))).isEqualTo(expected.rows().get(id));
        }
        if (open.size() > 5) {
          open.remove(random.nextInt(open.size())).snapshot().close();
        }
      }
      open.forEach(expectation -> expectation.snapshot().close());
    }
  }

  @Test
  void cachesValueOnlyForSnapshotsThatHoldIt() {
    try (RowCache cache = new RowCache(1 << 20)) {
      byte[] key = encodeKey(1);
      long hash = RowCache.hashKey(key);
      cache.update(List.of(new RowBatch.Write(key, new byte[] {5})), 5);
      assertThat(cache.get(hash, key, 4)).isNull();
      assertThat(cache.get(hash, key, 6)).containsExactly(5);
      cache.update(List.of(new RowBatch.Write(key, null)), 7);
      cache.offer(hash, key, new byte[] {5}, 6);
      assertThat(cache.get(hash, key, 7)).isNull();
    }
  }

  @Test
  void keepsCachedRowsWhileOthersAreUpdatedOrAppended() {
    try (RowStore store = RowStore.open(directory, 32 << 20)) {
      RowBatch first = new RowBatch();
      first.put(encodeKey(0), new byte[] {7});
      store.write(first);
      // Each of the two tables writes several times the cache's size.
      for (int round = 0; round < 500; round++) {
        RowBatch batch = new RowBatch();
        for (int id = 1; id <= 50; id++) {
          batch.put(("updated" + id).getBytes(US_ASCII), new byte[1_000]);
          batch.put("appended%05d%02d".formatted(round, id).getBytes(US_ASCII), new byte[1_000]);
        }
        store.write(batch);
      }
      assertThat(store.cache.get(RowCache.hashKey(encodeKey(0)), encodeKey(0), Long.MAX_VALUE))
          .containsExactly(7);
    }
  }

  @Test
  void reportsOnlyFlushedValuesAsDurable() {
    try (RowStore store = RowStore.open(directory, 0)) {
      RowBatch batch = new RowBatch();
      batch.put(encodeKey(1), new byte[] {1});
      store.write(batch);
      assertThat(store.getFlushed(encodeKey(1))).isNull();
      store.flush();
      assertThat(store.getFlushed(encodeKey(1))).containsExactly(1);
    }
  }

  @Test
  void scansKeysAndValuesOfEveryLength() {
    Random random = new Random(3);
    List<byte[]> values = new ArrayList<>();
    RowBatch batch = new RowBatch();
    for (int length = 0; length < 600; length++) {
      byte[] value = new byte[length];
      random.nextBytes(value);
      values.add(value);
      batch.put(new byte[600 - length], value);
    }
    try (RowStore store = RowStore.open(directory, 0)) {
      store.write(batch);
      try (RowSnapshot snapshot = store.createSnapshot();
          RowIterator iterator = snapshot.iterate(new byte[1], new byte[] {1}, true)) {
        for (byte[] expected : values) {
          assertThat(iterator.next()).isTrue();
          assertThat(iterator.getKey()).isEqualTo(new byte[600 - expected.length]);
          assertThat(iterator.getValue()).isEqualTo(expected);
        }
        assertThat(iterator.next()).isFalse();
      }
    }
  }

  @Test
  void compactsManyTablesIntoOneFile() throws RocksDBException {
    RocksDB.loadLibrary();
    try (RowStoreOptions options = new RowStoreOptions(0, 0);
        RocksDB rocksDb = RocksDB.open(options.get(), directory.toString())) {
      for (byte version = 0; version < 2; version++) {
        for (int tableId = 0; tableId < 100; tableId++) {
          rocksDb.put(Keys.encodeTablePrefix(tableId), new byte[] {version});
        }
        rocksDb.compactRange();
      }
      assertThat(rocksDb.getLiveFilesMetaData()).hasSize(1);
    }
  }

  @Test
  void reportsAnUnreadableManifestAsCorruption() throws IOException {
    RowStore.open(directory, 0).close();
    Path manifest = directory.resolve(Files.readString(directory.resolve("CURRENT")).strip());
    Files.delete(manifest);
    Files.createDirectory(manifest); // It can be opened, and every read fails.
    assertThatThrownBy(() -> RowStore.open(directory, 0))
        .isInstanceOfSatisfying(
            RowStoreException.class, e -> assertThat(e.isCorruption()).as(e.getMessage()).isTrue());
  }
}
